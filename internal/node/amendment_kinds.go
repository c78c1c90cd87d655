package node

// Kinds of the messages about live amendments, which any node may send.
const (
	// KindAmendmentProposal asks a matcher to put an encoded protocol.LiveAmendment in a block.
	KindAmendmentProposal Kind = iota + 24
	// KindAmendments carries finalized amendments to any node.
	KindAmendments
	// KindScheduledAmendments carries to any node an amendment that no block may carry yet.
	KindScheduledAmendments
)
