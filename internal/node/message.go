package node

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
	// KindLoad carries an encoded flow.Load to a gateway.
	KindLoad
)

// Packages that own both ends of an exchange number their kinds from these.
const (
	// FirstMatcherKind starts the kinds sent between matchers.
	FirstMatcherKind Kind = 32
	// FirstLedgerKind starts the kinds sent to and from ledger nodes.
	FirstLedgerKind Kind = 128
)
