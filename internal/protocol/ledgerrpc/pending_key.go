package ledgerrpc

import "kiwara.example/kiwara/internal/node"

// PendingKey is the answer of a process that has yet to reach the effective batch of its key to a matcher's Fetch of that
// batch. Release 0.4.0 sends no such Fetch.
type PendingKey struct {
	EffectiveBatch uint64
	// StoredBatch is an upper bound of the batches that the key has announced.
	StoredBatch uint64
}

// Message returns p as a message.
func (p PendingKey) Message() node.Message {
	return node.Message{Kind: KindPendingKey, Payload: appendUvarints([]byte{FormatVersion}, p.EffectiveBatch, p.StoredBatch)}
}

// DecodePendingKey decodes the payload of a KindPendingKey message.
func DecodePendingKey(payload []byte) (PendingKey, error) {
	decoder := newDecoder(payload)
	pending := PendingKey{EffectiveBatch: decoder.Uvarint(), StoredBatch: decoder.Uvarint()}
	return pending, decoder.Finish()
}
