package protocol

import (
	"crypto/sha256"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Limits on proposals.
const (
	// MaxProposalLifetimeMS bounds the time from a batch to the deadline of a proposal that it approves.
	MaxProposalLifetimeMS = 24 * 60 * 60 * 1000
	// MaxApprovalsPerHolder bounds the proposals with a future deadline that one trader has approved.
	MaxApprovalsPerHolder = 1024
)

// The operation kinds of roles, which exist from rules 5 on.
const (
	// OperationSetRole gives Trader the role Role if Enabled is set, and takes it away otherwise.
	OperationSetRole OperationKind = iota + 28
	// OperationSetThreshold sets the number of approvals that Role needs to Amount.
	OperationSetThreshold
	// OperationApprove approves the next GuardedCount operations, which all need one role, until DeadlineMS. Together they are a proposal.
	OperationApprove
)

// ResultApprovalPending is the result of each operation of a proposal whose approval is recorded, but which needs more.
const ResultApprovalPending ResultCode = 30

// ComputeProposalID takes an OperationApprove and the operations that it guards.
func ComputeProposalID(proposal []Operation) Hash { return sha256.Sum256(AppendBody(nil, proposal...)) }

// Proposal is what the exchange remembers of a proposal until its deadline.
type Proposal struct {
	DeadlineMS int64
	Role       Role
	IsExecuted bool
	// Approvers is in the order of the approvals, and is replaced instead of modified.
	Approvers []TraderID
}

// Append appends the canonical bytes of p.
func (p *Proposal) Append(buffer []byte) []byte {
	return appendTraderIDs(codec.AppendBool(append(appendUvarint(buffer, p.DeadlineMS), byte(p.Role)), p.IsExecuted), p.Approvers)
}

// ReadProposal reads what Proposal.Append wrote.
func ReadProposal(decoder *codec.Decoder) Proposal {
	return Proposal{int64(decoder.Uvarint()), readRole(decoder), decoder.Bool(), readTraderIDs(decoder)}
}

// checkProposed follows each operation that an OperationApprove guards.
func (r *BodyReader) checkProposed() {
	role := r.GetRole()
	if r.proposalRole == 0 {
		r.proposalRole = role
	}
	if role == 0 || role != r.proposalRole {
		r.decoder.Failf("operation %d is %s, but an approve guards only the operations of one role", r.readCount-1, r.Kind)
	}
}
