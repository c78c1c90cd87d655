package ledgerrpc

import (
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// SnapshotRequest asks a sibling for its certified snapshot of Batch that holds Shard. With
// a Batch of 0 it asks for a SnapshotOffer instead.
type SnapshotRequest struct {
	Batch uint64
	Shard int
}

// Message returns r as a message.
func (r SnapshotRequest) Message() internode.Message {
	return internode.Message{Kind: KindSnapshotRequest, Payload: appendUvarints([]byte{FormatVersion}, r.Batch, uint64(r.Shard))}
}

// DecodeSnapshotRequest decodes the payload of a KindSnapshotRequest message.
func DecodeSnapshotRequest(payload []byte) (SnapshotRequest, error) {
	decoder := newDecoder(payload)
	return SnapshotRequest{decoder.Uvarint(), decoder.Int(math.MaxUint16)}, decoder.Finish()
}

// SnapshotOffer lists the increasing Batches of the sender's certified snapshots of Shard.
type SnapshotOffer struct {
	Shard   int
	Batches []uint64
}

// Message returns o as a message.
func (o SnapshotOffer) Message() internode.Message {
	return internode.Message{Kind: KindSnapshotOffer, Payload: appendIDs(codec.AppendCount([]byte{FormatVersion}, o.Shard), o.Batches)}
}

// DecodeSnapshotOffer decodes the payload of a KindSnapshotOffer message.
func DecodeSnapshotOffer(payload []byte) (SnapshotOffer, error) {
	decoder := newDecoder(payload)
	return SnapshotOffer{decoder.Int(math.MaxUint16), readIDs[uint64](decoder, math.MaxUint64)}, decoder.Finish()
}
