package node

import "kiwara.example/kiwara/internal/protocol/internode"

// The types of package internode that the signatures of Core and Environment use.
type (
	// ID is internode.ID.
	ID = internode.ID
	// Role is internode.Role.
	Role = internode.Role
	// Message is internode.Message.
	Message = internode.Message
	// Kind is internode.Kind.
	Kind = internode.Kind
)

// The constants of package internode.
const (
	RoleMatcher = internode.RoleMatcher
	RoleLedger  = internode.RoleLedger
	RoleGateway = internode.RoleGateway

	MaxPayloadBytes     = internode.MaxPayloadBytes
	MaxStatusReplyBytes = internode.MaxStatusReplyBytes

	KindChunk               = internode.KindChunk
	KindCutNotice           = internode.KindCutNotice
	KindCutNoticeRequest    = internode.KindCutNoticeRequest
	KindSubkeyRequests      = internode.KindSubkeyRequests
	KindSubkeyResponses     = internode.KindSubkeyResponses
	KindCutLeavesRequest    = internode.KindCutLeavesRequest
	KindCutLeaves           = internode.KindCutLeaves
	KindDispute             = internode.KindDispute
	KindAdmissionsRequest   = internode.KindAdmissionsRequest
	KindAdmissions          = internode.KindAdmissions
	KindLoad                = internode.KindLoad
	KindAmendmentProposal   = internode.KindAmendmentProposal
	KindAmendments          = internode.KindAmendments
	KindScheduledAmendments = internode.KindScheduledAmendments
	KindStatusRequest       = internode.KindStatusRequest
	KindStatusReply         = internode.KindStatusReply
	FirstMatcherKind        = internode.FirstMatcherKind
	FirstLedgerKind         = internode.FirstLedgerKind
)

// Matcher is internode.Matcher.
func Matcher(index int) ID { return internode.Matcher(index) }

// Ledger is internode.Ledger.
func Ledger(index int) ID { return internode.Ledger(index) }

// Gateway is internode.Gateway.
func Gateway(index int) ID { return internode.Gateway(index) }
