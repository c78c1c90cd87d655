package model

import (
	"crypto/sha256"
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// role is the state of one role.
type role struct {
	holders   map[protocol.TraderID]bool
	threshold int
}

type proposal struct {
	role       protocol.Role
	deadlineMS int64
	approvers  map[protocol.TraderID]bool
	isExecuted bool
}

var rolesByKind = map[protocol.OperationKind]protocol.Role{
	protocol.OperationSetHalt: protocol.RoleOperations, protocol.OperationSetHaltAll: protocol.RoleOperations, protocol.OperationSchedulePhase: protocol.RoleOperations,
	protocol.OperationRegisterTrader: protocol.RoleListing, protocol.OperationRegisterAsset: protocol.RoleListing,
	protocol.OperationListInstrument: protocol.RoleListing, protocol.OperationSetLimit: protocol.RoleListing, protocol.OperationSetMarket: protocol.RoleListing,
	protocol.OperationSetSuspension: protocol.RoleCompliance, protocol.OperationForceTransfer: protocol.RoleCompliance,
	protocol.OperationSetRole: protocol.RoleGovernance, protocol.OperationSetThreshold: protocol.RoleGovernance,
}

func (r *registration) findRole() protocol.Role {
	if r.Flag == protocol.AccountFrozen {
		return protocol.RoleCompliance
	}
	return rolesByKind[r.Kind]
}

func (r *registration) needsOneHolder() bool {
	return r.Halted || r.Suspended || r.Flag == protocol.AccountFrozen && r.Enabled
}

func (m *Model) initializeRoles() {
	m.proposals = map[protocol.Hash]*proposal{}
	for index := range m.roles {
		m.roles[index] = role{map[protocol.TraderID]bool{m.genesis.Administrator: true}, 1}
	}
}

func (m *Model) logAction(action protocol.AdminAction, operation *protocol.Operation) {
	if m.rules >= protocol.Rules5 {
		administrator := m.traders[m.genesis.Administrator]
		action.Operation = operation
		administrator.active, administrator.records = true, action.Append(administrator.beginRecord(protocol.RecordAdminAction))
	}
}

// applyAlone returns the result of a registry operation outside a proposal.
func (m *Model) applyAlone(t *trader, r *registration) protocol.ResultCode {
	needed := r.findRole()
	if needed == 0 {
		return m.applyRegistration(t, r)
	}
	result := protocol.ResultNotAuthorized
	if !m.roles[needed].holders[t.id] {
		return result
	}
	if m.roles[needed].threshold == 1 || r.needsOneHolder() {
		result = m.applyRegistration(t, r)
	}
	m.logAction(protocol.AdminAction{Sender: t.id, Role: needed, Result: result}, &r.Operation)
	return result
}

// applyProposal takes the registrations from an approve on, and returns how many belong to its proposal.
func (m *Model) applyProposal(t *trader, registrations []registration) (count int) {
	approval := &registrations[0]
	results := approval.outcome.Results[approval.index:][:1+approval.GuardedCount]
	if count = slices.Index(results, protocol.ResultLimitExceeded); count >= 0 {
		copy(results, slices.Repeat([]protocol.ResultCode{protocol.ResultLimitExceeded}, count))
		return count
	}
	count = len(results)
	action := protocol.AdminAction{Sender: t.id, Role: registrations[1].findRole()}
	if !m.roles[action.Role].holders[t.id] {
		copy(results, slices.Repeat([]protocol.ResultCode{protocol.ResultNotAuthorized}, count))
		return count
	}
	body := []byte{protocol.BodyVersion}
	for index := range count {
		body = registrations[index].Append(body)
	}
	action.ProposalID = sha256.Sum256(body)
	approvalResult := m.addApproval(&action, approval.DeadlineMS)
	for index := range count {
		if results[index] = approvalResult; index > 0 && approvalResult == protocol.ResultOK {
			results[index] = m.applyRegistration(t, &registrations[index])
		}
		action.Result = results[index]
		m.logAction(action, &registrations[index].Operation)
	}
	return count
}

// addApproval sets action.ApprovalCount.
func (m *Model) addApproval(action *protocol.AdminAction, deadlineMS int64) protocol.ResultCode {
	if deadlineMS <= m.timeMS || deadlineMS-m.timeMS > 24*3600*1000 {
		return protocol.ResultInvalidTime
	}
	maps.DeleteFunc(m.proposals, func(_ protocol.Hash, p *proposal) bool { return p.deadlineMS <= m.timeMS })
	p := m.proposals[action.ProposalID]
	if p == nil {
		p = &proposal{role: action.Role, deadlineMS: deadlineMS, approvers: map[protocol.TraderID]bool{}}
	}
	if action.ApprovalCount = len(p.approvers); p.isExecuted {
		return protocol.ResultAlreadyApplied
	}
	otherCount := 0
	for _, other := range m.proposals {
		if other != p && other.approvers[action.Sender] {
			otherCount++
		}
	}
	if otherCount >= 1024 {
		return protocol.ResultLimitExceeded
	}
	m.proposals[action.ProposalID], p.approvers[action.Sender] = p, true
	if action.ApprovalCount = len(p.approvers); action.ApprovalCount < m.roles[p.role].threshold {
		return protocol.ResultApprovalPending
	}
	p.isExecuted = true
	return protocol.ResultOK
}

func (m *Model) setRole(r *registration) protocol.ResultCode {
	changed := &m.roles[r.Role]
	switch holderCount := len(changed.holders); {
	case int(r.Trader) >= len(m.traders):
		return protocol.ResultUnknownTrader
	case changed.holders[r.Trader] == r.Enabled:
	case r.Enabled && holderCount >= 32, !r.Enabled && holderCount <= changed.threshold:
		return protocol.ResultLimitExceeded
	case r.Enabled:
		changed.holders[r.Trader] = true
	default:
		m.removeHolder(r.Role, r.Trader)
	}
	return protocol.ResultOK
}

func (m *Model) removeHolder(lost protocol.Role, holder protocol.TraderID) {
	delete(m.roles[lost].holders, holder)
	m.updateQuota(m.traders[holder])
	for _, p := range m.proposals {
		if p.role == lost && !p.isExecuted {
			delete(p.approvers, holder)
		}
	}
}

func (m *Model) setThreshold(r *registration) protocol.ResultCode {
	if r.Amount < 1 || r.Amount > int64(len(m.roles[r.Role].holders)) {
		return protocol.ResultInvalidAmount
	}
	m.roles[r.Role].threshold = int(r.Amount)
	return protocol.ResultOK
}

// restoreRoles follows an amendment of the administrator's key.
func (m *Model) restoreRoles() {
	administrator := m.genesis.Administrator
	if !slices.ContainsFunc(m.roles[:], func(r role) bool { return len(r.holders) > 1 || !r.holders[administrator] }) {
		return
	}
	action := protocol.AdminAction{Sender: math.MaxUint32, Role: protocol.RoleGovernance}
	for restored := protocol.RoleOperations; restored <= protocol.RoleGovernance; restored++ {
		m.logAction(action, &protocol.Operation{Kind: protocol.OperationSetThreshold, Role: restored, Amount: 1})
		for _, holder := range slices.Sorted(maps.Keys(m.roles[restored].holders)) {
			m.removeHolder(restored, holder)
			m.logAction(action, &protocol.Operation{Kind: protocol.OperationSetRole, Role: restored, Trader: holder})
		}
		m.roles[restored] = role{map[protocol.TraderID]bool{administrator: true}, 1}
		m.logAction(action, &protocol.Operation{Kind: protocol.OperationSetRole, Role: restored, Trader: administrator, Enabled: true})
	}
}
