package protocol

import (
	"kiwara.example/kiwara/internal/protocol/codec"
)

const disputeVersion = 1

// Dispute is a matcher's report, from Rules3 on, that a cut or a result lacks its certificate because signatures differ.
// It serves only the network status.
type Dispute struct {
	// Dissenters has the index of each matcher that signed another header than the sender.
	Dissenters []uint8
}

// Encode returns the payload of a node.KindDispute message.
func (d Dispute) Encode() []byte { return codec.AppendBytes([]byte{disputeVersion}, d.Dissenters) }

// DecodeDispute decodes what Dispute.Encode returned. The result refers to payload.
func DecodeDispute(payload []byte) (Dispute, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(disputeVersion)
	dispute := Dispute{decoder.Bytes(MaxMatchers)}
	return dispute, decoder.Finish()
}
