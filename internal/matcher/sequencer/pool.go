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
	// listedQuota is the supplier under which the listed reveal chunks are also charged.
	listedQuota = -2
	// maxQuotaChunks bounds the chunk count under one quotaKey.
	maxQuotaChunks = 1024
	// maxQuotaBatches bounds the envelopes under one quotaKey, in full batches.
	// It exceeds what a correct gateway keeps pending, because the gateway may
	// learn of a cut before this matcher does.
	maxQuotaBatches = 4
	// maxListedSmallChunks is the number of one gateway's commit chunks that a report lists beyond the full ones of a batch.
	// It exceeds what a correct gateway sends in an interval, and keeps a backlog from lengthening every report.
	maxListedSmallChunks = 64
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

func (u quotaUsage) hasCapacity(chunkSize, maxChunkCount, maxSize int) bool {
	return u.chunkCount < maxChunkCount && u.size+chunkSize <= maxSize
}

type pooledChunk struct {
	quota quotaKey
	// isListed is set for the reveal chunks that arrived first and fit in a report.
	// So all that a correct matcher ever lists fits in its quota at a peer.
	isListed bool
}

// Pool is the bounded set of held chunks that a future marker may select.
type Pool struct {
	network   *protocol.Network
	finalized State
	chunks    map[Reference]pooledChunk
	usage     map[quotaKey]quotaUsage
}

// NewPool returns an empty pool at the zero State.
func NewPool(network *protocol.Network) *Pool {
	return &Pool{network: network, chunks: map[Reference]pooledChunk{}, usage: map[quotaKey]quotaUsage{}}
}

// GetNextBatch returns the first batch whose cut is not finalized.
func (p *Pool) GetNextBatch() uint64 { return p.finalized.CutBatch + 1 }

// GetFinalized returns the state of the last Advance.
func (p *Pool) GetFinalized() *State { return &p.finalized }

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
	return p.usage[quotaKey{supplier, chunk.Gateway, chunk.Batch}].hasCapacity(chunk.Size, maxQuotaChunks, maxSize) &&
		chunk.Batch <= p.finalized.CutBatch+parameters.MaxUnsettledBatches
}

// Add inserts chunk if it IsMissing, and charges it to supplier even above its quota.
func (p *Pool) Add(chunk Reference, supplier int) {
	if !p.IsMissing(chunk) {
		return
	}
	pooled, listed := pooledChunk{quota: quotaKey{supplier, chunk.Gateway, chunk.Batch}}, quotaKey{listedQuota, chunk.Gateway, chunk.Batch}
	p.chargeQuota(pooled.quota, 1, chunk.Size)
	if chunk.Kind == protocol.ChunkReveal && p.usage[listed].hasCapacity(chunk.Size, getMaxListedChunks(p.network), p.network.Parameters.GatewayRevealBytes) {
		pooled.isListed = true
		p.chargeQuota(listed, 1, chunk.Size)
	}
	p.chunks[chunk] = pooled
}

func (p *Pool) chargeQuota(key quotaKey, chunkCount, size int) {
	p.usage[key] = quotaUsage{p.usage[key].chunkCount + chunkCount, p.usage[key].size + size}
}

// Advance removes the chunks that are obsolete at the finalized state.
func (p *Pool) Advance(finalized State) {
	p.finalized = finalized
	for chunk, pooled := range p.chunks {
		if finalized.IsObsolete(&chunk.ChunkHeader) {
			delete(p.chunks, chunk)
			p.chargeQuota(pooled.quota, -1, -chunk.Size)
		}
	}
	maps.DeleteFunc(p.usage, func(key quotaKey, _ quotaUsage) bool { return key.batch != 0 && key.batch <= finalized.ClosedBatch })
}

// List returns the chunks of a report for id. For a cut it lists one gapless
// chain per gateway, so every listed chunk eventually becomes obsolete.
func (p *Pool) List(id MarkerID) []Reference {
	var chunks []Reference
	for chunk, pooled := range p.chunks {
		if (id.Phase == PhaseCut && chunk.Kind == protocol.ChunkCommit) || (id == CloseOf(chunk.Batch) && pooled.isListed) {
			chunks = append(chunks, chunk)
		}
	}
	slices.SortFunc(chunks, compareReferences)
	if chunks = removeUnregistered(p.network, id.Batch, chunks); id.Phase == PhaseClose {
		return chunks
	}
	var listed []Reference
	maxCount := min(getMaxListedChunks(p.network), maxListedSmallChunks+p.network.Parameters.GatewayBatchEnvelopes/protocol.MaxChunkEnvelopes)
	for chain := range groupByGateway(p.finalized.selectChains(chunks, maxQuotaBatches*p.network.Parameters.GatewayBatchEnvelopes)) {
		listed = append(listed, chain[:min(len(chain), maxCount)]...)
	}
	return listed
}

// ListsAllReveals reports whether a report for the close of batch lists every
// reveal chunk that p holds for it.
func (p *Pool) ListsAllReveals(batch uint64) bool {
	heldCount := 0
	for chunk := range p.chunks {
		if chunk.Batch == batch {
			heldCount++
		}
	}
	return len(p.List(CloseOf(batch))) == heldCount
}
