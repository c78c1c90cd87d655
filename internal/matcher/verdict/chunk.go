package verdict

import (
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// maxVerifiedPartEnvelopes bounds the signatures that one goroutine verifies, so
// that a large chunk just before a cut does not delay the acknowledgments.
const maxVerifiedPartEnvelopes = 511

// CheckedChunk is a chunk with the results of the work that depends on the
// chunk alone, so that this work can be done on arrival. Afterwards only OpeningCache changes.
type CheckedChunk struct {
	*protocol.Chunk
	network *protocol.Network
	// Digests holds each envelope's ID, or each reveal's commitment.
	Digests         []protocol.Hash
	validSignatures []bool
	// CommonEpoch is the Epoch of every envelope, or 0 if they differ.
	CommonEpoch uint32
	// MinRules is the highest GetMinRules of the envelopes.
	MinRules protocol.RulesVersion
	// OpeningCache belongs to the opening stage, which sets it before the chunk reaches the event loop, or there.
	OpeningCache any
}

// CheckChunk hashes and verifies the envelopes of a commit chunk, or hashes the
// reveals of a reveal chunk. It does not verify the gateway's signature.
// It is safe for concurrent use.
func CheckChunk(network *protocol.Network, chunk *protocol.Chunk) *CheckedChunk {
	checked := HashChunk(network, chunk)
	checked.VerifySignatures()
	return checked
}

// HashChunk is the first step of CheckChunk. A commit chunk then needs VerifySignatures or AdoptSignatures.
func HashChunk(network *protocol.Network, chunk *protocol.Chunk) *CheckedChunk {
	checked := &CheckedChunk{Chunk: chunk, network: network, Digests: chunk.HashEntries(network)}
	for i := range chunk.Envelopes {
		checked.MinRules = max(checked.MinRules, chunk.Envelopes[i].GetMinRules())
		if epoch := chunk.Envelopes[i].Epoch; i == 0 {
			checked.CommonEpoch = epoch
		} else if epoch != checked.CommonEpoch {
			checked.CommonEpoch = 0
		}
	}
	return checked
}

// VerifySignatures is the second step of CheckChunk.
func (c *CheckedChunk) VerifySignatures() {
	count := len(c.Envelopes)
	c.validSignatures = make([]bool, count)
	partCount := count/maxVerifiedPartEnvelopes + 1
	parallel.High.Run(partCount, parallel.CountWorkers(), func(part int) {
		c.verifyEnvelopes(part*count/partCount, (part+1)*count/partCount)
	})
}

var itemBuffers = sync.Pool{New: func() any { return new([maxVerifiedPartEnvelopes]signature.Item) }}

func (c *CheckedChunk) verifyEnvelopes(start, end int) {
	buffer := itemBuffers.Get().(*[maxVerifiedPartEnvelopes]signature.Item)
	defer itemBuffers.Put(buffer)
	items := buffer[:0]
	for i := start; i < end; i++ {
		envelope := &c.Envelopes[i]
		digest := envelope.ComputeSignedDigest(c.network, c.Digests[i], c.Gateway)
		items = append(items, signature.Item{Key: envelope.Key, Digest: digest, Signature: envelope.Signature})
	}
	copy(c.validSignatures[start:], signature.VerifyBatch(items))
}

// AdoptSignatures replaces VerifySignatures if a trusted source has computed ListInvalidSignatures.
func (c *CheckedChunk) AdoptSignatures(invalidIndexes []uint16) {
	c.validSignatures = slices.Repeat([]bool{true}, len(c.Envelopes))
	for _, index := range invalidIndexes {
		c.validSignatures[index] = false
	}
}

// ListInvalidSignatures returns the indexes of the envelopes whose signature is invalid.
func (c *CheckedChunk) ListInvalidSignatures() (indexes []uint16) {
	for index, isValid := range c.validSignatures {
		if !isValid {
			indexes = append(indexes, uint16(index))
		}
	}
	return indexes
}

// GatewayChunks is what one cut includes from one gateway.
type GatewayChunks struct {
	// Head is the position of the gateway's chain after the cut.
	Head protocol.ChainHead
	// Chunks are the commit chunks before Head, in chain order.
	Chunks []*CheckedChunk
}

func (g *GatewayChunks) countEnvelopes() (count int) {
	for _, chunk := range g.Chunks {
		count += len(chunk.Envelopes)
	}
	return count
}
