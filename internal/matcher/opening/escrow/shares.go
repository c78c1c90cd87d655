package escrow

import (
	"slices"
	"sync"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// chunkShares holds this matcher's shares of every copy in a commit chunk. It is the chunk's
// OpeningCache, and is safe for concurrent use.
type chunkShares struct {
	envelopes []protocol.Envelope
	mutex     sync.Mutex
	// vector holds the shares of the envelopes that keyrings cover.
	vector   crypto.Vector
	keyrings []*crypto.Keyring
}

func ensureChunkShares(chunk *verdict.CheckedChunk) *chunkShares {
	if chunk.OpeningCache == nil {
		chunk.OpeningCache = &chunkShares{envelopes: chunk.Envelopes}
	}
	return chunk.OpeningCache.(*chunkShares)
}

// computeShares returns the vector, after adding the shares under those of keyrings that are new.
func (c *chunkShares) computeShares(network *protocol.Network, keyrings []*crypto.Keyring) crypto.Vector {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.vector == nil {
		c.vector = make(crypto.Vector, len(c.envelopes)*crypto.KeyBytes)
	}
	for _, keyring := range keyrings {
		if !slices.Contains(c.keyrings, keyring) {
			keyring.ComputeShares(network, c.envelopes, c.vector)
			c.keyrings = append(c.keyrings, keyring)
		}
	}
	return c.vector
}

// assembleShares returns the shares of the admitted envelopes, whose epochs keyrings must cover. chunks has those of the cut.
func (a *admittedEnvelopes) assembleShares(network *protocol.Network, keyrings []*crypto.Keyring, chunks []*chunkShares) crypto.Vector {
	vectors, workerCount := make([]crypto.Vector, len(chunks)), min(parallel.CountWorkers(), a.count/partEnvelopes+1)
	parallel.High.Run(len(chunks), workerCount, func(i int) { vectors[i] = chunks[i].computeShares(network, keyrings) })
	shares := make(crypto.Vector, a.count*crypto.KeyBytes)
	parallel.High.Run(len(a.tasks), workerCount, func(index int) {
		task := a.tasks[index]
		unfilled := shares[task.keyStart*crypto.KeyBytes:]
		for _, source := range a.cut.Sources[task.start:task.end] {
			if isAdmitted(source) {
				*(*crypto.Key)(unfilled) = crypto.Key(vectors[source.ChunkIndex][int(source.EnvelopeIndex)*crypto.KeyBytes:])
				unfilled = unfilled[crypto.KeyBytes:]
			}
		}
	})
	return shares
}
