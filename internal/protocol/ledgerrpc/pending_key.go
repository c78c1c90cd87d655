package ledgerrpc

import (
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// PendingKey is the answer of a process that has yet to reach the effective batch of its key to a matcher's Fetch of that
// batch. Release 0.4.0 sends no such Fetch.
type PendingKey struct {
	EffectiveBatch uint64
	// StoredBatch is an upper bound of the batches that the key has announced, unless IsUnconfirmed is set.
	StoredBatch uint64
	// IsUnconfirmed is set if the process started with an empty disk, which it may have lost.
	IsUnconfirmed bool
}

// Message returns p as a message.
func (p PendingKey) Message() node.Message {
	return node.Message{Kind: KindPendingKey, Payload: codec.AppendBool(appendUvarints([]byte{FormatVersion}, p.EffectiveBatch, p.StoredBatch), p.IsUnconfirmed)}
}

// DecodePendingKey decodes the payload of a KindPendingKey message.
func DecodePendingKey(payload []byte) (PendingKey, error) {
	decoder := newDecoder(payload)
	pending := PendingKey{EffectiveBatch: decoder.Uvarint(), StoredBatch: decoder.Uvarint(), IsUnconfirmed: decoder.Bool()}
	return pending, decoder.Finish()
}

// FindUnheardKeyBatch returns the effective batch of the key of ledger that follows the one at heardBatch, if that key may have announced a batch, and otherwise 0.
// A key announces once the batch before its effective one is certified. certifiedBatch must cover the watermark under which that was cut.
func FindUnheardKeyBatch(network *protocol.Network, ledger int, heardBatch, certifiedBatch uint64) uint64 {
	for _, batch := range network.ListKeyChangeBatches(node.Ledger(ledger)) {
		if batch > heardBatch && network.ComputeProvenSettledBatch(batch-1) <= certifiedBatch {
			return batch
		}
	}
	return 0
}

// SiblingEntry is a KindEntry message from a ledger node.
type SiblingEntry struct {
	*Entry
	// IsKeyReplaced is set if the sender holds the effective batch of its key's replacement, so its successor may know later batches.
	// It is an extension of the message.
	IsKeyReplaced bool
}

// Message returns e as a message.
func (e SiblingEntry) Message() node.Message {
	message := e.Entry.Message()
	if e.IsKeyReplaced {
		message.Payload = codec.AppendBool(message.Payload, true)
	}
	return message
}

// DecodeSiblingEntry decodes the payload of a KindEntry message from a ledger node.
func DecodeSiblingEntry(payload []byte) (SiblingEntry, error) {
	decoder := codec.NewDecoder(payload)
	entry := readEntry(decoder)
	return SiblingEntry{&entry, decoder.Remaining() > 0 && decoder.Bool()}, decoder.Finish()
}
