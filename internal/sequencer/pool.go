package sequencer

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// FromGateway is the supplier of a chunk that arrived from its own gateway.
	// Any other supplier is the index of the matcher that it was fetched from.
	FromGateway = -1
	// maxQuotaChunks bounds the chunk count under one quotaKey.
	maxQuotaChunks = 1024
	// maxQuotaBatches bounds the envelopes under one quotaKey, in full batches.
	// It exceeds what a correct gateway keeps pending, because the gateway may
	// learn of a cut before this matcher does.
	maxQuotaBatches = 4
)

// quotaKey separates suppliers, so that a faulty gateway cannot fill the pool
// with chunks that keep a matcher from fetching those that its peers list.
type quotaKey struct {
	supplier int
	gateway  uint16
	// batch is 0 for commit chunks.
	batch uint64
}

type quotaUsage struct{ chunkCount, size int }

// Pool is the bounded set of held chunks that a future marker may select.
type Pool struct {
	network   *protocol.Network
	finalized State
	chunks    map[Reference]quotaKey
	usage     map[quotaKey]quotaUsage
}

// NewPool returns an empty pool at the zero State.
func NewPool(network *protocol.Network) *Pool {
	return &Pool{network: network, chunks: map[Reference]quotaKey{}, usage: map[quotaKey]quotaUsage{}}
}

// Len returns the number of chunks in p.
func (p *Pool) Len() int { return len(p.chunks) }

// IsMissing reports whether a future marker may select chunk and p lacks it.
func (p *Pool) IsMissing(chunk Reference) bool {
	_, isHeld := p.chunks[chunk]
	return !isHeld && !p.finalized.IsObsolete(&chunk.ChunkHeader)
}

// HasCapacity reports whether chunk is within the quota of supplier.
func (p *Pool) HasCapacity(chunk Reference, supplier int) bool {
	parameters := &p.network.Parameters
	maxSize := maxQuotaBatches * parameters.GatewayBatchEnvelopes
	if chunk.Kind == protocol.ChunkReveal {
		maxSize = parameters.GatewayRevealBytes
	}
	usage := p.usage[quotaKey{supplier, chunk.Gateway, chunk.Batch}]
	return usage.chunkCount < maxQuotaChunks && usage.size+chunk.Size <= maxSize &&
		chunk.Batch <= p.finalized.CutBatch+parameters.MaxUnsettledBatches
}

// Add inserts chunk if it IsMissing, and charges it to supplier even above its quota.
func (p *Pool) Add(chunk Reference, supplier int) {
	if !p.IsMissing(chunk) {
		return
	}
	key := quotaKey{supplier, chunk.Gateway, chunk.Batch}
	p.chunks[chunk] = key
	p.usage[key] = quotaUsage{p.usage[key].chunkCount + 1, p.usage[key].size + chunk.Size}
}

// Advance removes the chunks that are obsolete at the finalized state.
func (p *Pool) Advance(finalized State) {
	p.finalized = finalized
	for chunk, key := range p.chunks {
		if finalized.IsObsolete(&chunk.ChunkHeader) {
			delete(p.chunks, chunk)
			p.usage[key] = quotaUsage{p.usage[key].chunkCount - 1, p.usage[key].size - chunk.Size}
		}
	}
	maps.DeleteFunc(p.usage, func(_ quotaKey, usage quotaUsage) bool { return usage.chunkCount == 0 })
}

// List returns the chunks of a report for id. For a cut it lists one gapless
// chain per gateway, so every listed chunk eventually becomes obsolete.
func (p *Pool) List(id MarkerID) []Reference {
	if id.Phase == PhaseClose {
		return p.limitGateways(removeUnregistered(p.network, id.Batch, p.collectSorted(id.Batch)), p.network.Parameters.GatewayRevealBytes)
	}
	maxEnvelopes := maxQuotaBatches * p.network.Parameters.GatewayBatchEnvelopes
	chains := p.finalized.selectChains(removeUnregistered(p.network, id.Batch, p.collectSorted(0)), maxEnvelopes)
	return p.limitGateways(chains, maxEnvelopes)
}

// ListsAllReveals reports whether a report for the close of batch lists every
// reveal chunk that p holds for it.
func (p *Pool) ListsAllReveals(batch uint64) bool {
	return len(p.List(CloseOf(batch))) == len(p.collectSorted(batch))
}

// collectSorted returns the reveal chunks of batch, or the commit chunks if batch is 0.
func (p *Pool) collectSorted(batch uint64) []Reference {
	var chunks []Reference
	for chunk := range p.chunks {
		if chunk.Batch == batch {
			chunks = append(chunks, chunk)
		}
	}
	slices.SortFunc(chunks, compareReferences)
	return chunks
}

// limitGateways keeps the prefix of each gateway's chunks that fits in a report and in maxSize.
func (p *Pool) limitGateways(chunks []Reference, maxSize int) []Reference {
	listed := make([]Reference, 0, len(chunks))
	for group := range groupByGateway(chunks) {
		size := 0
		for _, chunk := range group[:min(len(group), getMaxListedChunks(p.network))] {
			if size += chunk.Size; size <= maxSize {
				listed = append(listed, chunk)
			}
		}
	}
	return listed
}
