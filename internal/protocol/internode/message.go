package internode

// MaxPayloadBytes bounds Message.Payload.
const MaxPayloadBytes = 32 << 20

// Message is one unit of traffic between nodes.
type Message struct {
	Kind Kind
	// KeyEpoch is set on receipt, to the protocol.Member.Epoch of the key that authenticated the sender.
	KeyEpoch uint32
	Payload  []byte
}

// Kind selects the format of Message.Payload.
type Kind uint8

// Kinds of the messages between gateways and matchers.
const (
	// KindChunk carries an encoded protocol.Chunk, from its gateway or, after a
	// fetch, from a matcher.
	KindChunk Kind = iota + 1
	// KindCutNotice carries an encoded protocol.CutNotice to a gateway.
	KindCutNotice
	// KindCutNoticeRequest asks a matcher to resend the notices that it retains,
	// starting at the batch in the payload, a big-endian uint64.
	KindCutNoticeRequest
	// KindSubkeyRequests carries 1 to escrow.MaxSubkeyRequests concatenated
	// escrow.SubkeyRequest values from a gateway to a matcher.
	KindSubkeyRequests
	// KindSubkeyResponses answers them with concatenated escrow.SubkeyResponse values.
	KindSubkeyResponses
	// KindCutLeavesRequest carries an encoded protocol.CutLeavesKey of a recent cut to a matcher.
	KindCutLeavesRequest
	// KindCutLeaves answers it with encoded protocol.CutLeaves.
	KindCutLeaves
	// KindDispute carries an encoded protocol.Dispute to a gateway.
	KindDispute
	// KindAdmissionsRequest carries a recent batch with trader reveals, a big-endian uint64, to a matcher.
	KindAdmissionsRequest
	// KindAdmissions answers it with encoded protocol.Admissions.
	KindAdmissions
	// KindLoad carries an encoded flow.Load from a matcher to a gateway, or a flow.Work from a ledger node to a matcher.
	KindLoad
)

// Kinds of the messages about live amendments, which any node may send.
const (
	// KindAmendmentProposal asks a matcher to put an encoded protocol.LiveAmendment in a block.
	KindAmendmentProposal Kind = iota + 24
	// KindAmendments carries finalized amendments to any node.
	KindAmendments
	// KindScheduledAmendments carries to any node an amendment that no block may carry yet.
	KindScheduledAmendments
)

// Kinds of the messages of package survey, which any node may send.
const (
	// KindStatusRequest asks a node for its status.
	KindStatusRequest Kind = iota + 27
	// KindStatusReply answers it, with at most MaxStatusReplyBytes.
	KindStatusReply
)

// MaxStatusReplyBytes bounds the payload of KindStatusReply.
const MaxStatusReplyBytes = 1 << 20

// Packages that own both ends of an exchange number their kinds from these.
const (
	// FirstMatcherKind starts the kinds sent between matchers.
	FirstMatcherKind Kind = 32
	// FirstLedgerKind starts the kinds sent to and from ledger nodes.
	FirstLedgerKind Kind = 128
)
