package protocol

import (
	"kiwara.example/kiwara/internal/protocol/codec"
)

const disputeVersion = 1

// Dispute is a matcher's report, from Rules3 on, that a cut or a result lacks its certificate because signatures differ.
// With IsProven, it reports conflicting signatures instead. It serves only the network status.
type Dispute struct {
	// Dissenters has the index of each matcher that signed another header than the sender.
	Dissenters []uint8
	// IsProven is set if the sender has just seen each of Dissenters contradict itself or a certificate.
	IsProven bool
}

// Encode returns the payload of a internode.KindDispute message.
func (d Dispute) Encode() []byte {
	return codec.AppendBool(codec.AppendBytes([]byte{disputeVersion}, d.Dissenters), d.IsProven)
}

// DecodeDispute decodes what Dispute.Encode returned. The result refers to payload.
func DecodeDispute(payload []byte) (Dispute, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(disputeVersion)
	dispute := Dispute{decoder.Bytes(MaxMatchers), decoder.Bool()}
	return dispute, decoder.Finish()
}
