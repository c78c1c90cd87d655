package model

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// isSafetyControl reports whether no limit per batch counts operation.
func (m *Model) isSafetyControl(t *trader, operation *protocol.Operation) bool {
	if !m.hasRules6() || operation.Kind.IsTrading() {
		return false
	}
	needsRole := operation.Kind == protocol.OperationApprove || (&registration{Operation: *operation}).findRole() != 0
	isHolder := slices.ContainsFunc(m.roles[protocol.RoleOperations:], func(r role) bool { return r.holders[t.id] })
	return needsRole && isHolder || operation.Flag == protocol.AccountBlocked && operation.Enabled
}

// startBlock is the first step of a change of the flag blocked under rules 6.
func (m *Model) startBlock(t *trader, r registration) protocol.ResultCode {
	if !m.ownsAccount(t, r.Account) {
		return protocol.ResultUnknownAccount
	}
	if t.nextBlocked == nil {
		t.nextBlocked = maps.Clone(m.accounts.blocked)
		maps.DeleteFunc(t.nextBlocked, func(account protocol.AccountID, _ bool) bool { return !m.ownsAccount(t, account) })
	}
	switch {
	case !r.Enabled:
		delete(t.nextBlocked, r.Account)
	case !t.nextBlocked[r.Account] && len(t.nextBlocked) >= 4096:
		return protocol.ResultLimitExceeded
	default:
		t.nextBlocked[r.Account] = true
		m.closeSelected(t, protocol.CloseCancelled, func(o *order) bool { return o.Account == r.Account })
	}
	t.registrations = append(t.registrations, r)
	return protocol.ResultOK
}

// isApprover reports whether t has the minimum quota of rules 6.
func (m *Model) isApprover(t *trader) bool {
	return m.hasRules6() && slices.ContainsFunc(m.roles[:], func(r role) bool { return r.holders[t.id] && r.threshold > 1 })
}

// updateApproverQuotas follows the registry operations.
func (m *Model) updateApproverQuotas() {
	for _, held := range m.roles {
		for holder := range held.holders {
			m.updateQuota(m.traders[holder])
		}
	}
}
