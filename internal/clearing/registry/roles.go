package registry

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// applyOperations runs one trader's operations.
func (r *registry) applyOperations(operations []trading.RegistryOperation) {
	for len(operations) > 0 {
		count, first := 1, &operations[0]
		switch {
		case first.Kind == protocol.OperationApprove:
			count = countProposalOperations(operations)
			r.applyProposal(operations[:count])
		case first.GetRole() != 0:
			r.applyUnapproved(first)
		default:
			first.SetResult(r.applyOperation(first))
		}
		operations = operations[count:]
	}
}

// countProposalOperations returns how many operations of the proposal that starts operations have passed step 1.
func countProposalOperations(operations []trading.RegistryOperation) (count int) {
	approval := &operations[0]
	for count < len(operations) && operations[count].Outcome == approval.Outcome && operations[count].Index <= approval.Index+approval.GuardedCount {
		count++
	}
	return count
}

// applyUnapproved applies an administrative operation that is not part of a proposal.
func (r *registry) applyUnapproved(operation *trading.RegistryOperation) {
	action := protocol.AdminAction{Sender: operation.Sender, Role: operation.GetRole(), Result: protocol.ResultNotAuthorized}
	if !r.Roles.HasRole(action.Sender, action.Role) {
		operation.SetResult(protocol.ResultNotAuthorized)
		return
	}
	if r.Roles[action.Role].Threshold == 1 || operation.IsProtective() {
		action.Result = r.applyOperation(operation)
	}
	r.finishAction(action, operation)
}

// applyProposal takes an approve and those of its operations that were within the sender's limit per batch.
func (r *registry) applyProposal(operations []trading.RegistryOperation) {
	approval := &operations[0]
	if len(operations) <= approval.GuardedCount {
		setResults(operations, protocol.ResultLimitExceeded)
		return
	}
	action := protocol.AdminAction{Sender: approval.Sender, Role: operations[1].GetRole()}
	if !r.Roles.HasRole(action.Sender, action.Role) {
		setResults(operations, protocol.ResultNotAuthorized)
		return
	}
	proposed := make([]protocol.Operation, len(operations))
	for i := range operations {
		proposed[i] = operations[i].Operation
	}
	action.ProposalID = protocol.ComputeProposalID(proposed)
	action.Result, action.ApprovalCount = r.countApproval(&action, approval.DeadlineMS)
	isExecuted := action.Result == protocol.ResultOK
	r.finishAction(action, approval)
	for i := range operations[1:] {
		if isExecuted {
			action.Result = r.applyOperation(&operations[1+i])
		}
		r.finishAction(action, &operations[1+i])
	}
}

func setResults(operations []trading.RegistryOperation, code protocol.ResultCode) {
	for i := range operations {
		operations[i].SetResult(code)
	}
}

// countApproval returns the result of an approval, and the number of approvers after it.
func (r *registry) countApproval(action *protocol.AdminAction, deadlineMS int64) (code protocol.ResultCode, approvalCount int) {
	if timeMS := r.Header.TimeMS; deadlineMS <= timeMS || deadlineMS > timeMS+protocol.MaxProposalLifetimeMS {
		return protocol.ResultInvalidTime, 0
	}
	approvalCounts, proposal := r.getApprovalCounts(), r.Proposals[action.ProposalID]
	approvalCount = len(proposal.Approvers)
	switch {
	case proposal.IsExecuted:
		return protocol.ResultAlreadyApplied, approvalCount
	case slices.Contains(proposal.Approvers, action.Sender):
	case approvalCounts[action.Sender] >= protocol.MaxApprovalsPerHolder:
		return protocol.ResultLimitExceeded, approvalCount
	default:
		approvalCounts[action.Sender]++
		approvalCount++
	}
	if approvalCount < r.Roles[action.Role].Threshold {
		return protocol.ResultApprovalPending, approvalCount
	}
	return protocol.ResultOK, approvalCount
}

// getApprovalCounts returns the number of proposals with a future deadline that each trader has approved.
func (r *registry) getApprovalCounts() map[protocol.TraderID]int {
	if r.approvalCounts != nil {
		return r.approvalCounts
	}
	r.approvalCounts = map[protocol.TraderID]int{}
	r.Proposals.RemoveExpired(r.Header.TimeMS)
	for _, proposal := range r.Proposals {
		for _, approver := range proposal.Approvers {
			r.approvalCounts[approver]++
		}
	}
	return r.approvalCounts
}

func (r *registry) finishAction(action protocol.AdminAction, operation *trading.RegistryOperation) {
	operation.SetResult(action.Result)
	action.Operation = &operation.Operation
	r.recordAction(&action)
}

// recordAction also changes the roles and the proposals, so that the log alone determines them.
func (r *registry) recordAction(action *protocol.AdminAction) {
	if r.Version < protocol.Rules5 {
		return
	}
	registrations := r.getRegistrations(r.Administrator)
	registrations.Records = action.Append(append(registrations.Records, byte(protocol.RecordAdminAction)))
	previous := r.Roles
	r.ApplyAdminAction(action)
	if action.ChangesRoles() {
		r.approvalCounts = nil
		r.updateHolderQuotas(previous, action.Operation.Role)
	}
}

func (r *registry) checkRoleChange(operation *protocol.Operation) protocol.ResultCode {
	holders, isHeld := &r.Roles[operation.Role], r.Roles.HasRole(operation.Trader, operation.Role)
	switch {
	case !r.HasTrader(operation.Trader):
		return protocol.ResultUnknownTrader
	case operation.Enabled && !isHeld && len(holders.Traders) == protocol.MaxRoleHolders,
		!operation.Enabled && isHeld && len(holders.Traders) == holders.Threshold:
		return protocol.ResultLimitExceeded
	}
	return protocol.ResultOK
}

func (r *registry) checkThreshold(role protocol.Role, threshold int64) protocol.ResultCode {
	if threshold < 1 || threshold > int64(len(r.Roles[role].Traders)) {
		return protocol.ResultInvalidAmount
	}
	return protocol.ResultOK
}

// resetRoles makes the administrator the only holder of every role, and withdraws every pending approval.
func (r *registry) resetRoles() {
	if r.Roles.IsInitial(r.Administrator) {
		return
	}
	record := func(operation protocol.Operation) {
		r.recordAction(&protocol.AdminAction{Sender: protocol.AmendmentSender, Role: protocol.RoleGovernance, Operation: &operation})
	}
	for role := protocol.RoleOperations; role <= protocol.LastRole; role++ {
		record(protocol.Operation{Kind: protocol.OperationSetThreshold, Role: role, Amount: 1})
		for _, holder := range r.Roles[role].Traders {
			record(protocol.Operation{Kind: protocol.OperationSetRole, Role: role, Trader: holder})
		}
		record(protocol.Operation{Kind: protocol.OperationSetRole, Role: role, Trader: r.Administrator, Enabled: true})
	}
}
