package chunks

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// maxLimitedWait bounds the wait of a limited gateway's chunk, so that the gateway soon serves again once it is correct.
const maxLimitedWait = 3 * time.Second

// deferredChunk is an undecoded chunk that waits for the window of its gateway.
type deferredChunk struct {
	queuedChunk
	header    protocol.ChunkHeader
	size      int
	arrivedAt time.Duration
}

// measureChunk returns what a chunk takes of its gateway's window. A late reveal would cost its trader a fee, so one
// that a batch can use takes nothing, and never waits.
func (c *Cache) measureChunk(header protocol.ChunkHeader, envelopeCount, byteCount int) int {
	if c.pool.GetFinalized().IsDueReveal(&header) {
		return 0
	}
	return sequencer.ComputeCommitSize(envelopeCount, byteCount)
}

// admitChunk decodes a gateway's chunk once that gateway's window has room for it.
func (c *Cache) admitChunk(queued queuedChunk) {
	header, envelopeCount, err := protocol.ReadChunkPrefix(queued.payload)
	if err != nil || c.pool.GetFinalized().IsDueReveal(&header) {
		c.startDecoding(queued)
		return
	}
	intake, size := c.intakes[queued.from], c.measureChunk(header, envelopeCount, len(queued.payload))
	intake.deferred = append(intake.deferred, deferredChunk{queued, header, size, c.environment.Now()})
	c.releaseChunks(queued.from.Index, intake)
	if len(intake.deferred) > 0 {
		c.environment.Metrics().AddCounter("deferred_chunks", 1)
	}
}

// ReleaseDeferred starts to decode the chunks that no longer need to wait.
func (c *Cache) ReleaseDeferred() {
	for gateway := range c.network.CountGateways() {
		intake := c.intakes[node.Gateway(gateway)]
		if intake != nil && len(intake.deferred) > 0 {
			c.releaseChunks(gateway, intake)
		}
	}
}

func (c *Cache) releaseChunks(gateway int, intake *intake) {
	for len(intake.deferred) > 0 {
		first := intake.deferred[0]
		isObsolete := c.pool.GetFinalized().IsObsolete(&first.header)
		switch {
		case !isObsolete && c.windows.CanAccept(gateway, 0), c.isSelected(first.header):
			c.windows.RecordAccepted(gateway, first.size)
			c.startDecoding(first.queuedChunk)
		case isObsolete, c.windows.IsLimited(gateway) && c.environment.Now()-first.arrivedAt > maxLimitedWait:
			c.finishQueued(first.queuedChunk)
		default:
			c.windows.SetBacklog(gateway, true, first.arrivedAt)
			return
		}
		intake.deferred[0] = deferredChunk{}
		intake.deferred = intake.deferred[1:]
	}
	c.windows.SetBacklog(gateway, false, 0)
}

// isSelected reports whether a proposed or finalized marker needs a missing chunk with header.
func (c *Cache) isSelected(header protocol.ChunkHeader) bool {
	header = sequencer.NormalizeHeader(header)
	isMatch := func(chunk sequencer.Reference) bool { return chunk.ChunkHeader == header && !c.store.Contains(chunk) }
	return slices.ContainsFunc(c.callbacks.ListProposed(), isMatch) ||
		slices.ContainsFunc(c.awaited, func(handle *Handle) bool { return isMatch(handle.reference) })
}
