package escrow

import (
	"slices"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/node"
)

const (
	// maxEarlyBytes bounds one sender's parts of the batches that this matcher has not opened.
	// Each counts as at least minEarlyPartBytes. A dropped part is requested when it is needed.
	maxEarlyBytes     = 16 << 20
	minEarlyPartBytes = 16 << 10
)

// receivedPart is a VectorPart with its sender and its message kind.
type receivedPart struct {
	VectorPart
	sender int
	kind   node.Kind
	// unwrappedKey is nil unless Key has been unwrapped.
	unwrappedKey *crypto.Key
}

// getPlaintext requires that p is not encrypted, or that its key is unwrapped.
func (p receivedPart) getPlaintext() []byte {
	if p.Key == nil {
		return p.Data
	}
	return p.ApplyKey(*p.unwrappedKey, p.kind)
}

func (p receivedPart) getCostBytes() int { return max(len(p.Data), minEarlyPartBytes) }

// earlyParts buffers the parts that arrive before their cut is finalized here.
type earlyParts struct {
	parts []receivedPart
	// usedBytes is indexed by sender.
	usedBytes []int
}

func (e *earlyParts) addPart(part receivedPart) {
	if e.usedBytes[part.sender]+part.getCostBytes() <= maxEarlyBytes {
		e.usedBytes[part.sender] += part.getCostBytes()
		e.parts = append(e.parts, part)
	}
}

// takeParts removes the parts up to batch, and returns those of batch.
func (e *earlyParts) takeParts(batch uint64) (taken []receivedPart) {
	e.parts = slices.DeleteFunc(e.parts, func(part receivedPart) bool {
		if part.Batch == batch {
			taken = append(taken, part)
		}
		if part.Batch <= batch {
			e.usedBytes[part.sender] -= part.getCostBytes()
		}
		return part.Batch <= batch
	})
	return taken
}
