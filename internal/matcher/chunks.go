package matcher

import (
	"fmt"
	"maps"

	"kiwara.example/kiwara/internal/matcher/admission"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxIntakeBytes bounds one peer's chunks that wait to be decoded. Each counts
	// as at least minIntakeChunkBytes.
	maxIntakeBytes      = 32 << 20
	minIntakeChunkBytes = 16 << 10
)

// chunkHandle is a chunk in memory, or a placeholder while it is read or fetched.
type chunkHandle struct {
	reference sequencer.Reference
	// isLoaded is false while the chunk is awaited.
	isLoaded bool
	// checked is nil until the chunk is loaded and its entries are verified.
	checked *admission.CheckedChunk
}

// intake decodes one peer's chunks, so that neither another peer nor the
// verification of envelopes delays them.
type intake struct {
	queue       node.Queue
	queuedBytes int
}

// chunkCache accepts chunks from the network into the store and the pool, and
// keeps them in memory, verified, until a finalized marker consumes them.
type chunkCache struct {
	*host
	store    *store.Chunks
	pool     *sequencer.Pool
	verifier *verifier
	// isRequired reports whether a marker selects the chunk, which exempts it from quotas.
	isRequired func(chunk sequencer.Reference) bool
	// isCatchingUp reports whether new chunks would be evicted before their use.
	isCatchingUp func() bool
	// onReveals receives each reveal chunk when it is loaded.
	onReveals func(chunk *admission.CheckedChunk)

	handles map[protocol.Hash]*chunkHandle
	intakes map[node.ID]*intake
}

func (c *chunkCache) handleChunk(from node.ID, payload []byte) {
	if c.intakes[from] == nil {
		c.intakes[from] = &intake{queue: c.NewQueue()}
	}
	intake, byteCount := c.intakes[from], max(len(payload), minIntakeChunkBytes)
	if intake.queuedBytes+byteCount > maxIntakeBytes {
		c.Metrics().AddCounter("dropped_chunks", 1)
		return
	}
	intake.queuedBytes += byteCount
	var decoded decodedChunk
	var err error
	intake.queue.Run(func() {
		if decoded, err = decodeChunk(c.network, payload); err == nil {
			err = decoded.Verify(c.network)
		}
	}, func() {
		intake.queuedBytes -= byteCount
		switch {
		case err != nil:
			c.rejectMessage(from, err)
		case from.Role == node.RoleMatcher:
			c.acceptChunk(decoded, from.Index)
		case from.Index == int(decoded.Gateway):
			c.acceptChunk(decoded, sequencer.FromGateway)
		default:
			c.rejectMessage(from, fmt.Errorf("chunk gateway is %d, expected the sender %d", decoded.Gateway, from.Index))
		}
	})
}

// decodedChunk is a chunk after the cheap part of its checks.
type decodedChunk struct {
	*protocol.Chunk
	// checked is set for a reveal chunk, whose check is only hashing.
	checked *admission.CheckedChunk
}

func decodeChunk(network *protocol.Network, encoded []byte) (decodedChunk, error) {
	chunk, err := protocol.DecodeChunk(network, encoded)
	if err != nil || chunk.Kind == protocol.ChunkCommit {
		return decodedChunk{Chunk: chunk}, err
	}
	return decodedChunk{chunk, admission.CheckChunk(network, chunk)}, nil
}

func (c *chunkCache) acceptChunk(chunk decodedChunk, supplier int) {
	reference := sequencer.NewReference(chunk.Chunk)
	handle := c.handles[chunk.Digest]
	isRequired := handle != nil || c.isRequired(reference)
	if c.store.Contains(reference) || (!isRequired && !c.pool.IsMissing(reference)) {
		return
	}
	if !c.store.HasCapacity() || (!isRequired && !c.pool.HasCapacity(reference, supplier)) {
		c.Metrics().AddCounter("dropped_chunks", 1)
		return
	}
	c.store.Put(reference, chunk.Encoded)
	if isRequired {
		// The supplier may not have listed the chunk, and its quota must stay free for what it does list.
		c.pool.Add(reference, c.index)
	} else {
		c.pool.Add(reference, supplier)
	}
	if handle == nil && !c.isCatchingUp() {
		handle = c.addHandle(reference)
	}
	if handle != nil {
		c.fillHandle(handle, chunk, supplier == sequencer.FromGateway)
	}
}

func (c *chunkCache) addHandle(reference sequencer.Reference) *chunkHandle {
	c.handles[reference.Digest] = &chunkHandle{reference: reference}
	return c.handles[reference.Digest]
}

func (c *chunkCache) fillHandle(handle *chunkHandle, chunk decodedChunk, isFromGateway bool) {
	if handle.isLoaded {
		return
	}
	handle.isLoaded, handle.checked = true, chunk.checked
	switch {
	case chunk.Kind == protocol.ChunkReveal:
		c.onReveals(chunk.checked)
	case isFromGateway:
		c.verifier.verifyShared(chunk.Chunk, handle)
	default:
		c.verifier.verifyStored(chunk.Chunk, handle)
	}
}

// acquireChunks returns a handle for each of references, and starts to read those
// that are only on disk. The handles stay valid after their eviction.
func (c *chunkCache) acquireChunks(references []sequencer.Reference) []*chunkHandle {
	handles := make([]*chunkHandle, len(references))
	for i, reference := range references {
		if handles[i] = c.handles[reference.Digest]; handles[i] == nil {
			handles[i] = c.addHandle(reference)
			c.loadChunk(handles[i])
		}
	}
	return handles
}

// findHandles is acquireChunks without side effects. A chunk that is not in memory gets nil.
func (c *chunkCache) findHandles(references []sequencer.Reference) []*chunkHandle {
	handles := make([]*chunkHandle, len(references))
	for i, reference := range references {
		handles[i] = c.handles[reference.Digest]
	}
	return handles
}

func (c *chunkCache) loadChunk(handle *chunkHandle) {
	var decoded decodedChunk
	var err error
	digest := handle.reference.Digest
	c.store.Read(digest, func(encoded []byte) { decoded, err = decodeChunk(c.network, encoded) }, func() {
		switch {
		case err != nil:
			c.Fail(fmt.Errorf("stored chunk %s: %w", digest, err))
		case decoded.Chunk != nil:
			c.fillHandle(handle, decoded, false)
		}
	})
}

// evictObsolete drops the loaded chunks that no marker after finalized can select.
func (c *chunkCache) evictObsolete(finalized sequencer.State) {
	maps.DeleteFunc(c.handles, func(_ protocol.Hash, handle *chunkHandle) bool {
		return handle.isLoaded && finalized.IsObsolete(&handle.reference.ChunkHeader)
	})
}

// evictAll drops every handle, so that awaited chunks are no longer required.
func (c *chunkCache) evictAll() { clear(c.handles) }

// collectChecked returns the chunks of handles, and whether all are checked.
func collectChecked(handles []*chunkHandle) ([]*admission.CheckedChunk, bool) {
	for _, handle := range handles {
		if handle == nil || handle.checked == nil {
			return nil, false
		}
	}
	chunks := make([]*admission.CheckedChunk, len(handles))
	for i, handle := range handles {
		chunks[i] = handle.checked
	}
	return chunks, true
}

// loadReveals returns the pooled reveal chunks of batch that are in memory. The
// others reach onReveals once they are read.
func (c *chunkCache) loadReveals(batch uint64) (chunks []*admission.CheckedChunk) {
	for _, handle := range c.acquireChunks(c.pool.List(sequencer.CloseOf(batch))) {
		if handle.checked != nil {
			chunks = append(chunks, handle.checked)
		}
	}
	return chunks
}
