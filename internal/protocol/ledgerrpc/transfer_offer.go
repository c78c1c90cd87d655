package ledgerrpc

import (
	"encoding/binary"
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// maxTransferBytes exceeds the memory of any sender. It bounds the table of fragments that an offer allocates.
const maxTransferBytes = 1 << 38

// TransferOffer announces a message whose payload the receiver is to request as bulk.Parts.
type TransferOffer struct {
	ID         uint64
	Kind       internode.Kind
	TotalBytes int
}

// Message encodes the offer.
func (o TransferOffer) Message() internode.Message {
	payload := append(binary.BigEndian.AppendUint64([]byte{FormatVersion}, o.ID), byte(o.Kind))
	return internode.Message{Kind: KindTransferOffer, Payload: codec.AppendCount(payload, o.TotalBytes)}
}

// DecodeTransferOffer decodes the payload of a KindTransferOffer message.
func DecodeTransferOffer(payload []byte) (TransferOffer, error) {
	decoder := newDecoder(payload)
	return TransferOffer{decoder.Uint64(), internode.Kind(decoder.Uint8()), decoder.Int(min(maxTransferBytes, math.MaxInt))}, decoder.Finish()
}
