package gateway

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxRevealChunks is the number of one gateway's chunks that a close report lists.
	maxRevealChunks = 128
	// revealFlushesPerWindow bounds the number of timed flushes within the reveal window.
	// The interval doubles after every such number of chunks, so that a trickle of
	// reveals cannot use up maxRevealChunks while the batch is open.
	revealFlushesPerWindow = 32
	// flushesBeforeDeadline divides the time until a batch's deadline to give a longer interval.
	flushesBeforeDeadline = 8
	// unreservedRevealShares is the number of traders that it takes to use up the
	// unreserved bytes.
	unreservedRevealShares = 16
)

// getUnreservedRevealBytes returns the bytes per batch for reveals that the gateway
// cannot match with a member: those of envelopes that another gateway carried.
func getUnreservedRevealBytes(parameters *protocol.Parameters) int {
	return parameters.GatewayRevealBytes / 4
}

// opening is a reveal with the commitment that it opens.
type opening struct {
	reveal     protocol.Reveal
	commitment protocol.Hash
}

type member struct {
	trader     protocol.TraderID
	commitment protocol.Hash
}

// members maps this gateway's unopened envelopes in one batch to their size classes.
type members map[member]uint8

// batchReveals packs the reveals of one batch into chunks.
type batchReveals struct {
	batch   uint64
	members members
	// deadline, if not 0, leaves a reveal the time to reach the matchers. Later ones are still forwarded.
	deadline time.Duration
	// unreservedBytes is the sum of traderBytes.
	unreservedBytes int
	traderBytes     map[protocol.TraderID]int

	buffer      []protocol.Reveal
	bufferBytes int
	timer       flushTimer
	// chunks holds the encoded chunks, for a matcher that reconnects.
	chunks [][]byte
}

func (g *Gateway) getReveals(batch uint64) *batchReveals {
	if g.reveals[batch] == nil {
		g.reveals[batch] = &batchReveals{batch: batch, traderBytes: map[protocol.TraderID]int{}}
	}
	return g.reveals[batch]
}

// expectReveals records the members of a cut, and releases the reveals that
// arrived before the gateway knew of their cut.
func (g *Gateway) expectReveals(batch uint64, admitted members, noticeAt time.Duration) {
	if len(admitted) > 0 {
		reveals := g.getReveals(batch)
		reveals.members, reveals.deadline = admitted, noticeAt+g.network.Parameters.RevealWindow()*3/4
	}
	for _, known := range slices.Sorted(maps.Keys(g.reveals)) {
		g.scheduleRevealFlush(g.reveals[known])
	}
}

// forwardReveals sends openings to the matchers. The first opening of a member is
// never dropped, because its bytes were reserved when its envelope was accepted.
func (g *Gateway) forwardReveals(session *Session, batch uint64, openings []opening) {
	if batch <= g.ledger.Watermark() || batch > g.notices.cutBatch+g.network.Parameters.MaxUnsettledBatches {
		g.recordReveals(len(openings), true)
		session.dropOpenings(openings)
		return
	}
	reveals := g.getReveals(batch)
	g.recordReveals(len(openings), reveals.deadline > 0 && g.environment.Now() > reveals.deadline)
	hadMembers := len(reveals.members) > 0
	var dropped []opening
	accepted := slices.DeleteFunc(openings, func(candidate opening) bool {
		if session.traders[candidate.reveal.Trader] != nil && reveals.tryAccept(&candidate, &g.network.Parameters) {
			return false
		}
		dropped = append(dropped, candidate)
		return true
	})
	if len(dropped) > 0 {
		session.dropOpenings(dropped)
		// A few accepted bodies must not keep a large frame in memory.
		for i := range accepted {
			accepted[i].reveal.Body = bytes.Clone(accepted[i].reveal.Body)
		}
	}
	for i := range accepted {
		g.appendReveal(reveals, accepted[i].reveal)
	}
	if hadMembers && len(reveals.members) == 0 {
		// The batch may be waiting only for these to close early.
		g.flushReveals(reveals)
	}
	g.scheduleRevealFlush(reveals)
}

func (g *Gateway) recordReveals(count int, isLate bool) {
	g.saturation.recordReveals(count, isLate)
	if isLate {
		g.environment.Metrics().AddCounter("late_reveals", uint64(count))
	}
}

func (s *Session) dropOpenings(dropped []opening) {
	s.gateway.environment.Metrics().AddCounter("dropped_reveals", uint64(len(dropped)))
	itemCount := len(dropped)
	for i := range dropped {
		itemCount += len(dropped[i].reveal.Body) >> 10
	}
	s.chargeWork(itemWork * time.Duration(itemCount))
}

// tryAccept charges candidate to its member's reservation or to the unreserved bytes.
func (r *batchReveals) tryAccept(candidate *opening, parameters *protocol.Parameters) bool {
	trader, bodyBytes := candidate.reveal.Trader, len(candidate.reveal.Body)
	key := member{trader, candidate.commitment}
	if sizeClass, found := r.members[key]; found && bodyBytes <= protocol.MaxBodyBytesPerSlot<<sizeClass {
		delete(r.members, key)
		return true
	}
	size, limit := protocol.RevealOverheadBytes+bodyBytes, getUnreservedRevealBytes(parameters)
	if r.unreservedBytes+size > limit || r.traderBytes[trader] >= limit/unreservedRevealShares {
		return false
	}
	r.unreservedBytes += size
	r.traderBytes[trader] += size
	return true
}

func (g *Gateway) appendReveal(reveals *batchReveals, reveal protocol.Reveal) {
	size := protocol.RevealOverheadBytes + len(reveal.Body)
	if protocol.ChunkOverheadBytes+reveals.bufferBytes+size > protocol.MaxChunkBytes {
		g.flushReveals(reveals)
	}
	reveals.buffer = append(reveals.buffer, reveal)
	reveals.bufferBytes += size
}

func (g *Gateway) scheduleRevealFlush(reveals *batchReveals) {
	if len(reveals.buffer) == 0 || reveals.timer.scheduled || reveals.batch > g.notices.cutBatch {
		return
	}
	interval := reveals.getFlushInterval(max(g.environment.Now(), reveals.timer.earliest), g.network.Parameters.RevealWindow())
	reveals.timer.schedule(g.environment, interval, func() { g.flushReveals(reveals) })
}

// getFlushInterval returns the least time from a flush at flushAt to the next one. Each chunk
// costs every matcher a message and a signature check, so they are fewer far from the deadline.
func (r *batchReveals) getFlushInterval(flushAt, revealWindow time.Duration) time.Duration {
	minInterval := (revealWindow / revealFlushesPerWindow) << (len(r.chunks) / revealFlushesPerWindow)
	return max(minInterval, (r.deadline-flushAt)/flushesBeforeDeadline)
}

func (g *Gateway) flushReveals(reveals *batchReveals) {
	buffer := reveals.buffer
	reveals.buffer, reveals.bufferBytes = buffer[:0], 0
	defer clear(buffer)
	if len(buffer) == 0 {
		return
	}
	if len(reveals.chunks) == maxRevealChunks {
		g.environment.Metrics().AddCounter("dropped_reveals", uint64(len(buffer)))
		return
	}
	header := protocol.ChunkHeader{
		Gateway: uint16(g.config.Index), Incarnation: g.chain.next.Incarnation, Sequence: uint64(len(reveals.chunks)), Batch: reveals.batch,
	}
	encoded := protocol.NewRevealChunk(g.network, g.config.Key, header, buffer).Encoded
	reveals.chunks = append(reveals.chunks, encoded)
	g.broadcastChunk(encoded)
}

func (g *Gateway) resendReveals(matcher node.ID) {
	for _, batch := range slices.Sorted(maps.Keys(g.reveals)) {
		for _, encoded := range g.reveals[batch].chunks {
			g.sendChunk(matcher, encoded)
		}
	}
}

func (g *Gateway) discardReveals(settledBatch uint64) {
	maps.DeleteFunc(g.reveals, func(batch uint64, _ *batchReveals) bool { return batch <= settledBatch })
}
