package client

import (
	"context"
	"errors"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Role is the right to send some administrative operations. The administrator starts with all.
type Role = protocol.Role

// The roles.
const (
	// RoleOperations halts and resumes markets, and schedules phases.
	RoleOperations = protocol.RoleOperations
	// RoleListing creates assets, markets and traders, and changes settings and limits.
	RoleListing = protocol.RoleListing
	// RoleCompliance suspends traders, freezes accounts and forces transfers of restricted assets.
	RoleCompliance = protocol.RoleCompliance
	// RoleGovernance changes the holders and the thresholds of the roles.
	RoleGovernance = protocol.RoleGovernance
)

const (
	// ResultApprovalPending is the code of each operation of a proposal that needs more approvals. See IsApprovalPending.
	ResultApprovalPending = protocol.ResultApprovalPending
	// RecordAdminAction is a record of the administrator, whoever sent its operation.
	RecordAdminAction = protocol.RecordAdminAction
	// AmendmentSender is the AdminAction.Sender of the changes that an amendment of the administrator's key makes.
	AmendmentSender = protocol.AmendmentSender
)

// ProposalID identifies a deadline and a list of operations.
type ProposalID = protocol.Hash

// AdminAction is an entry of the log of the role holders' operations.
type AdminAction struct {
	Sender TraderID
	Role   Role
	Result ResultCode
	// ProposalID is zero unless Operation is part of a proposal. ApprovalCount is then the number of its approvers.
	ProposalID    ProposalID
	ApprovalCount int
	// Operation is nil in a Record of another kind.
	Operation *Operation
}

func newAdminAction(source *protocol.AdminAction) AdminAction {
	return AdminAction{source.Sender, source.Role, source.Result, source.ProposalID, source.ApprovalCount, new(newOperation(*source.Operation))}
}

// NewSetRole gives role to trader, or takes it away together with that trader's pending approvals. It needs RoleGovernance.
func NewSetRole(trader TraderID, role Role, isHeld bool) Operation {
	return Operation{Kind: protocol.OperationSetRole, Trader: trader, Role: role, Enabled: isHeld}
}

// NewSetThreshold sets the number of holders that must approve the operations of role. It needs RoleGovernance.
func NewSetThreshold(role Role, threshold int) Operation {
	return Operation{Kind: protocol.OperationSetThreshold, Role: role, Amount: int64(threshold)}
}

// NewProposal returns an approval followed by operations, which must all need one role. They run once, when enough
// holders have each submitted them with the same deadline, which is at most 24 hours ahead.
func NewProposal(deadline time.Time, operations ...Operation) []Operation {
	return append([]Operation{{Kind: protocol.OperationApprove, DeadlineMS: deadline.UnixMilli(), GuardedCount: len(operations)}}, operations...)
}

// ComputeProposalID takes the result of NewProposal.
func ComputeProposalID(proposal []Operation) ProposalID {
	return protocol.ComputeProposalID(appendConverted(nil, proposal))
}

// Describe returns the kind of an administrative operation and every field, in IDs and units.
func (o Operation) Describe() string { return new(o.convert()).Describe() }

// IsApprovalPending reports whether err says that an approval is recorded, and that its operations wait for more.
func IsApprovalPending(err error) bool {
	rejection, isRejection := errors.AsType[*OperationError](err)
	return isRejection && rejection.Code == ResultApprovalPending
}

// GetRoles returns the holders and the threshold of each role. A holder or the administrator must be among Config.Traders.
func (c *Client) GetRoles(ctx context.Context) (*kiwarav1.Roles, error) {
	request := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetRoles{GetRoles: &kiwarav1.GetRoles{}}}
	return clientconn.RunQuery(ctx, c.connection, request, (*kiwarav1.ServerMessage).GetRoles)
}
