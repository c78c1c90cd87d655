package chunks

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/matcher/window"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxIntakeBytes bounds one peer's chunks that wait to be decoded. Each counts
	// as at least minIntakeChunkBytes.
	maxIntakeBytes      = 32 << 20
	minIntakeChunkBytes = 16 << 10
	readRetryInterval   = 100 * time.Millisecond
)

// Handle is a chunk in memory, or a placeholder while it is read or fetched.
type Handle struct {
	reference sequencer.Reference
	// isLoaded is false while the chunk is awaited.
	isLoaded bool
	// checked is nil until the chunk is loaded and its entries are verified.
	checked *verdict.CheckedChunk
}

// NewHandle returns the handle of a chunk that no Cache holds.
func NewHandle(chunk *verdict.CheckedChunk) *Handle { return &Handle{isLoaded: true, checked: chunk} }

// intake decodes one peer's chunks, so that neither another peer nor the
// verification of envelopes delays them.
type intake struct {
	queue       node.Queue
	queuedBytes int
	// arrivals is used only for a gateway. A matcher's chunk answers a request, which must be recorded.
	arrivals arrivalSet
	// deferred is oldest first, and counts towards queuedBytes.
	deferred []deferredChunk
}

// queuedChunk is a chunk that an intake has not yet decoded.
type queuedChunk struct {
	from    node.ID
	payload []byte
	arrived *arrival
}

func (q queuedChunk) countBytes() int { return max(len(q.payload), minIntakeChunkBytes) }

// Cache accepts chunks from the network into the store and the pool, and
// keeps them in memory, verified, until a finalized marker consumes them.
type Cache struct {
	environment  node.Environment
	network      *protocol.Network
	peers        *peers.Group
	store        *store.Chunks
	pool         *sequencer.Pool
	verifier     *Verifier
	windows      *window.Set
	callbacks    CacheCallbacks
	expectations Expectations

	handles map[protocol.Hash]*Handle
	intakes map[node.ID]*intake
	// awaited holds the acquired handles that were not loaded, oldest first.
	awaited []*Handle
}

// CacheCallbacks connects a Cache to the components that use its chunks.
type CacheCallbacks struct {
	// IsRequired reports whether a marker selects the chunk, which exempts it from quotas.
	IsRequired func(chunk sequencer.Reference) bool
	// ListProposed returns the chunks of the block that awaits this matcher's vote.
	ListProposed func() []sequencer.Reference
	// OnSupplied receives each valid chunk that a matcher has sent.
	OnSupplied func(chunk sequencer.Reference, matcher int)
	// IsCatchingUp reports whether new chunks would be evicted before their use.
	IsCatchingUp func() bool
	// NewPreparer returns work for a gateway's chunk, which follows its decoding while the processor caches it.
	NewPreparer func() func(chunk *verdict.CheckedChunk)
	// OnChecked receives each chunk once it is in memory and verified.
	OnChecked func(chunk *verdict.CheckedChunk)
}

// NewCache returns an empty Cache.
func NewCache(environment node.Environment, network *protocol.Network, group *peers.Group, log *store.Chunks, pool *sequencer.Pool, verifier *Verifier, windows *window.Set, callbacks CacheCallbacks) *Cache {
	return &Cache{
		environment: environment, network: network, peers: group, store: log, pool: pool, verifier: verifier, windows: windows, callbacks: callbacks,
		handles: map[protocol.Hash]*Handle{}, intakes: map[node.ID]*intake{}, expectations: Expectations{environment.PeerLimits(), network, group.Index()},
	}
}

// HandleChunk takes an encoded chunk from its gateway or from a matcher.
func (c *Cache) HandleChunk(from node.ID, payload []byte) {
	if c.intakes[from] == nil {
		c.intakes[from] = &intake{queue: c.environment.NewQueue()}
	}
	intake, queued := c.intakes[from], queuedChunk{from, payload, &arrival{}}
	if from.Role == node.RoleGateway {
		queued.arrived = intake.arrivals.ensureArrival(payload)
	}
	if queued.arrived.isQueued || c.store.Contains(queued.arrived.reference) {
		c.environment.Metrics().AddCounter("duplicate_chunks", 1)
		return
	}
	if intake.queuedBytes+queued.countBytes() > maxIntakeBytes {
		c.environment.Metrics().AddCounter("dropped_chunks", 1)
		return
	}
	intake.queuedBytes += queued.countBytes()
	queued.arrived.isQueued = true
	if from.Role == node.RoleGateway {
		c.admitChunk(queued)
	} else {
		c.startDecoding(queued)
	}
}

func (c *Cache) finishQueued(queued queuedChunk) {
	c.intakes[queued.from].queuedBytes -= queued.countBytes()
	queued.arrived.isQueued = false
}

func (c *Cache) startDecoding(queued queuedChunk) {
	from := queued.from
	var decoded *verdict.CheckedChunk
	var err error
	prepare, startedAt := c.callbacks.NewPreparer(), c.environment.Now()
	c.intakes[from].queue.Run(func() {
		if decoded, err = decodeChunk(c.network, queued.payload); err == nil {
			err = decoded.Verify(c.network)
		}
		if err == nil && from.Role == node.RoleGateway {
			prepare(decoded)
		}
	}, func() {
		node.ObserveSince(c.environment, "decode_chunk", startedAt)
		c.finishQueued(queued)
		switch {
		case err != nil && from.Role == node.RoleMatcher:
			node.DropMessage(c.environment, from, err)
		case err != nil:
			node.RejectMessage(c.environment, from, err)
		case from.Role == node.RoleMatcher:
			c.callbacks.OnSupplied(sequencer.NewReference(decoded.Chunk), from.Index)
			c.acceptChunk(decoded, from.Index)
		case from.Index == int(decoded.Gateway):
			queued.arrived.reference = sequencer.NewReference(decoded.Chunk)
			c.acceptChunk(decoded, sequencer.FromGateway)
		default:
			node.RejectMessage(c.environment, from, fmt.Errorf("chunk gateway is %d, expected the sender %d", decoded.Gateway, from.Index))
		}
	})
}

// decodeChunk leaves the signatures unverified.
func decodeChunk(network *protocol.Network, encoded []byte) (*verdict.CheckedChunk, error) {
	chunk, err := protocol.DecodeChunk(network, encoded)
	if err != nil {
		return nil, err
	}
	return verdict.HashChunk(network, chunk), nil
}

func (c *Cache) acceptChunk(chunk *verdict.CheckedChunk, supplier int) {
	reference := sequencer.NewReference(chunk.Chunk)
	handle := c.handles[chunk.Digest]
	isRequired := handle != nil || c.callbacks.IsRequired(reference)
	if c.store.Contains(reference) || (!isRequired && !c.pool.IsMissing(reference)) {
		return
	}
	// A matcher that catches up may have no room for the chunk, but its peers still use it.
	c.expectations.expectPeerMessages(chunk)
	// A matcher of an earlier release could not read a chunk of later rules, so none is listed before they apply.
	// A cut needs a correct matcher's listing, so refusing an incarnation here keeps it from becoming a head.
	isPremature := chunk.MinRules > c.network.RulesAt(c.pool.GetNextBatch()) || chunk.Incarnation > protocol.ComputeMaxIncarnation(c.pool.GetNextBatch())
	if !c.store.HasCapacity() || (!isRequired && (isPremature || !c.pool.HasCapacity(reference, supplier))) {
		c.environment.Metrics().AddCounter("dropped_chunks", 1)
		return
	}
	c.store.Put(reference, chunk.Encoded)
	if supplier != sequencer.FromGateway && !isRequired {
		c.windows.RecordAccepted(int(chunk.Gateway), c.measureChunk(chunk.ChunkHeader, len(chunk.Envelopes), len(chunk.Encoded)))
	}
	c.environment.PeerLimits().RecordChunks(len(chunk.Encoded))
	if isRequired {
		// The supplier may not have listed the chunk, and its quota must stay free for what it does list.
		c.pool.Add(reference, c.peers.Index())
	} else {
		c.pool.Add(reference, supplier)
	}
	if handle == nil && !c.callbacks.IsCatchingUp() {
		handle = c.addHandle(reference)
	}
	if handle != nil {
		c.fillHandle(handle, chunk, supplier == sequencer.FromGateway || !c.callbacks.IsCatchingUp())
	}
}

func (c *Cache) addHandle(reference sequencer.Reference) *Handle {
	c.handles[reference.Digest] = &Handle{reference: reference}
	return c.handles[reference.Digest]
}

func (c *Cache) fillHandle(handle *Handle, chunk *verdict.CheckedChunk, isRecent bool) {
	if handle.isLoaded {
		return
	}
	handle.isLoaded = true
	c.windows.AddUnchecked(int(chunk.Gateway), len(chunk.Envelopes))
	onChecked := func() {
		c.windows.AddUnchecked(int(chunk.Gateway), -len(chunk.Envelopes))
		handle.checked = chunk
		c.callbacks.OnChecked(chunk)
	}
	switch {
	case chunk.Kind == protocol.ChunkReveal:
		onChecked()
	case isRecent:
		c.verifier.verifyShared(chunk, onChecked)
	default:
		c.verifier.verifyStored(chunk, onChecked)
	}
}

// AcquireChunks returns a handle for each of references, and starts to read those
// that are only on disk. The handles stay valid after their eviction.
func (c *Cache) AcquireChunks(references []sequencer.Reference) []*Handle {
	handles := c.ensureHandles(references)
	c.awaited = append(c.awaited, handles...)
	c.removeLoaded()
	return handles
}

func (c *Cache) removeLoaded() {
	c.awaited = slices.DeleteFunc(c.awaited, func(handle *Handle) bool { return handle.isLoaded })
}

// HasAwaitedChunks reports whether ListAwaitedChunks may return any.
func (c *Cache) HasAwaitedChunks() bool { return len(c.awaited) > 0 }

// ListAwaitedChunks returns the acquired chunks that are not in memory, oldest first.
func (c *Cache) ListAwaitedChunks() (chunks []sequencer.Reference) {
	c.removeLoaded()
	for _, handle := range c.awaited {
		chunks = append(chunks, handle.reference)
	}
	return chunks
}

func (c *Cache) ensureHandles(references []sequencer.Reference) []*Handle {
	handles := make([]*Handle, len(references))
	for i, reference := range references {
		if handles[i] = c.handles[reference.Digest]; handles[i] == nil {
			handles[i] = c.addHandle(reference)
			c.loadChunk(handles[i])
		}
	}
	return handles
}

// FindHandles is AcquireChunks without side effects. A chunk that is not in memory gets nil.
func (c *Cache) FindHandles(references []sequencer.Reference) []*Handle {
	handles := make([]*Handle, len(references))
	for i, reference := range references {
		handles[i] = c.handles[reference.Digest]
	}
	return handles
}

func (c *Cache) loadChunk(handle *Handle) {
	var decoded *verdict.CheckedChunk
	var err error
	digest := handle.reference.Digest
	c.store.Read(digest, func(encoded []byte) { decoded, err = decodeChunk(c.network, encoded) }, func() {
		switch {
		case err != nil:
			c.environment.Fail(fmt.Errorf("stored chunk %s: %w", digest, err))
		case decoded != nil:
			c.expectations.expectPeerMessages(decoded)
			c.fillHandle(handle, decoded, false)
		case c.store.HasDigest(digest) && c.handles[digest] == handle && !handle.isLoaded:
			// No fetch replaces a stored chunk.
			c.environment.After(readRetryInterval, func() { c.loadChunk(handle) })
		}
	})
}

// EvictObsolete drops the loaded chunks that no marker after finalized can select.
func (c *Cache) EvictObsolete(finalized sequencer.State) {
	maps.DeleteFunc(c.handles, func(_ protocol.Hash, handle *Handle) bool {
		return handle.isLoaded && finalized.IsObsolete(&handle.reference.ChunkHeader)
	})
}

// EvictAll drops every handle, so that awaited chunks are no longer required.
func (c *Cache) EvictAll() {
	clear(c.handles)
	c.awaited = nil
}

// CollectChecked returns the chunks of handles, and whether all are checked.
func CollectChecked(handles []*Handle) ([]*verdict.CheckedChunk, bool) {
	for _, handle := range handles {
		if handle == nil || handle.checked == nil {
			return nil, false
		}
	}
	chunks := make([]*verdict.CheckedChunk, len(handles))
	for i, handle := range handles {
		chunks[i] = handle.checked
	}
	return chunks, true
}

// LoadReveals returns the pooled reveal chunks of batch that are in memory. The
// others reach OnChecked once they are read.
func (c *Cache) LoadReveals(batch uint64) (chunks []*verdict.CheckedChunk) {
	for _, handle := range c.ensureHandles(c.pool.List(sequencer.CloseOf(batch))) {
		if handle.checked != nil {
			chunks = append(chunks, handle.checked)
		}
	}
	return chunks
}

// Len returns the number of chunks that are in memory or awaited.
func (c *Cache) Len() int { return len(c.handles) }
