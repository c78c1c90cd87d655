package state

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Proposals holds the approved proposals by ID. It may also hold some whose deadline has passed, which reach no output.
type Proposals map[protocol.Hash]protocol.Proposal

// RemoveExpired removes the proposals that no batch from timeMS on can approve.
func (p Proposals) RemoveExpired(timeMS int64) {
	maps.DeleteFunc(p, func(_ protocol.Hash, proposal protocol.Proposal) bool { return proposal.DeadlineMS <= timeMS })
}

// removeApprover withdraws the approvals of trader from the pending proposals of role.
func (p Proposals) removeApprover(trader protocol.TraderID, role protocol.Role) {
	for id, proposal := range p {
		index := slices.Index(proposal.Approvers, trader)
		if index < 0 || proposal.Role != role || proposal.IsExecuted {
			continue
		}
		proposal.Approvers = slices.Concat(proposal.Approvers[:index], proposal.Approvers[index+1:])
		p[id] = proposal
		if len(proposal.Approvers) == 0 {
			delete(p, id)
		}
	}
}

// ApplyAdminAction makes the change of the roles or the proposals that action records, if there is one.
func (s *State) ApplyAdminAction(action *protocol.AdminAction) {
	operation := action.Operation
	switch {
	case action.ChangesRoles():
		if operation.Kind == protocol.OperationSetRole && !operation.Enabled && s.Roles.HasRole(operation.Trader, operation.Role) {
			s.Proposals.removeApprover(operation.Trader, operation.Role)
		}
		s.Roles = s.Roles.ApplyChange(operation)
	case operation.Kind == protocol.OperationApprove && (action.Result == protocol.ResultOK || action.Result == protocol.ResultApprovalPending):
		approvers := s.Proposals[action.ProposalID].Approvers
		if !slices.Contains(approvers, action.Sender) {
			approvers = append(slices.Clip(approvers), action.Sender)
		}
		s.Proposals[action.ProposalID] = protocol.Proposal{
			DeadlineMS: operation.DeadlineMS, Role: action.Role, IsExecuted: action.Result == protocol.ResultOK, Approvers: approvers,
		}
	}
}
