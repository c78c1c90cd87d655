package node

// Kinds of the messages of package survey, which any node may send.
const (
	// KindStatusRequest asks a node for its status.
	KindStatusRequest Kind = iota + 27
	// KindStatusReply answers it, with at most MaxStatusReplyBytes.
	KindStatusReply
)

// MaxStatusReplyBytes bounds the payload of KindStatusReply.
const MaxStatusReplyBytes = 1 << 20
