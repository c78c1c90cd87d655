package gateway

import (
	"encoding/binary"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// The limits of the rate at which commit chunks that are not full are sent.
	minFlushesPerBatch = 6
	maxFlushesPerBatch = 64
	// maxPendingChunks is the number of unacknowledged chunks at which every envelope is refused.
	maxPendingChunks = 480

	// A chunk is resent after a delay that doubles between these numbers of batch intervals.
	minResendIntervals = 2
	maxResendIntervals = 8
	// maxNoticeRequests bounds the requests for the lost notice of an included chunk.
	maxNoticeRequests = 14
)

// chain is the gateway's sequence of commit chunks.
type chain struct {
	// next is the header of the next chunk. Its Incarnation is 0 before the first notice.
	next protocol.ChunkHeader
	// includedSequence is the sequence number below which every chunk is known to be included.
	includedSequence uint64
	// lastIncludedAt is when the last chunk of the latest cut was sent. Matchers cut
	// periodically, so it predicts the deadlines of the following cuts.
	lastIncludedAt time.Duration
	// chunks holds the unacknowledged chunks by increasing sequence number.
	chunks []*pendingChunk

	// buffer holds the accepted envelopes that are in no chunk yet.
	buffer []*submission
	timer  flushTimer
	// envelopes is scratch space for flushCommits.
	envelopes []protocol.Envelope
}

// pendingChunk is a commit chunk whose envelopes are not acknowledged. Only its
// resend state changes.
type pendingChunk struct {
	sequence    uint64
	encoded     []byte
	submissions []*submission
	sentAt      time.Duration
	// firstBatch is the lowest batch that can include the chunk.
	firstBatch uint64

	resendAt, resendDelay time.Duration
	noticeRequestCount    int
}

// appendSubmissions adds accepted envelopes to the chain, and retains the slice.
func (g *Gateway) appendSubmissions(accepted []submission) {
	for i := range accepted {
		if g.chain.buffer = append(g.chain.buffer, &accepted[i]); len(g.chain.buffer) == protocol.MaxChunkEnvelopes {
			g.flushCommits()
		}
	}
	if len(g.chain.buffer) > 0 && !g.chain.timer.scheduled {
		flushAt := max(g.environment.Now(), g.chain.timer.earliest)
		g.chain.timer.schedule(g.environment, g.chain.getFlushInterval(flushAt, g.network.Parameters.BatchInterval()), g.flushCommits)
	}
}

// getFlushInterval returns the least time from a flush at flushAt to the next one.
// Each chunk costs every matcher a signature check and a log record, but waiting
// for a flush delays an envelope only if it makes it miss a cut. So the interval
// is half the distance to the nearest expected cut, within limits.
func (c *chain) getFlushInterval(flushAt, batchInterval time.Duration) time.Duration {
	sinceCut := (flushAt - c.lastIncludedAt) % batchInterval
	return min(max(min(sinceCut, batchInterval-sinceCut)/2, batchInterval/maxFlushesPerBatch), batchInterval/minFlushesPerBatch)
}

func (g *Gateway) flushCommits() {
	chain := &g.chain
	if len(chain.buffer) == 0 {
		return
	}
	chain.envelopes = chain.envelopes[:0]
	for _, accepted := range chain.buffer {
		chain.envelopes = append(chain.envelopes, accepted.envelope)
	}
	chunk := protocol.NewCommitChunk(g.network, g.config.Key, chain.next, chain.envelopes)
	now, resendDelay := g.environment.Now(), minResendIntervals*g.network.Parameters.BatchInterval()
	chain.chunks = append(chain.chunks, &pendingChunk{
		sequence: chunk.Sequence, encoded: chunk.Encoded, submissions: slices.Clone(chain.buffer),
		sentAt: now, firstBatch: g.notices.cutBatch + 1, resendAt: now + resendDelay, resendDelay: resendDelay,
	})
	chain.next.Sequence, chain.next.Previous = chunk.Sequence+1, chunk.Digest
	g.environment.Metrics().AddCounter("forwarded_envelopes", uint64(len(chain.buffer)))
	clear(chain.buffer)
	chain.buffer = chain.buffer[:0]
	g.broadcastChunk(chunk.Encoded)
}

// findChunks returns the range of c.chunks that cut includes. It is empty if cut
// has no chunks, has those of another incarnation, or was already acknowledged.
func (c *chain) findChunks(cut *protocol.GatewayCut) (start, end int) {
	if cut.Head.Incarnation != c.next.Incarnation || cut.ChunkCount == 0 {
		return 0, 0
	}
	firstSequence := cut.Head.NextSequence - uint64(cut.ChunkCount)
	start = slices.IndexFunc(c.chunks, func(chunk *pendingChunk) bool { return chunk.sequence == firstSequence })
	if start < 0 || uint64(cut.ChunkCount) > uint64(len(c.chunks)-start) {
		return 0, 0
	}
	return start, start + int(cut.ChunkCount)
}

// adoptHead takes the certified position of the gateway's chain. If that belongs
// to a later incarnation, or none was started yet, it starts one above it.
func (g *Gateway) adoptHead(head protocol.ChainHead) {
	chain := &g.chain
	switch {
	case chain.next.Incarnation == 0 || head.Incarnation > chain.next.Incarnation:
		for _, chunk := range chain.chunks {
			g.abandonChunk(chunk)
		}
		// The random half keeps this chain distinct from that of an earlier process
		// that saw the same head, without a disk or a clock.
		var suffix [4]byte
		g.environment.FillRandom(suffix[:])
		incarnation := (head.Incarnation>>32+1)<<32 | uint64(binary.BigEndian.Uint32(suffix[:]))
		chain.next = protocol.ChunkHeader{Gateway: uint16(g.config.Index), Incarnation: incarnation}
		chain.chunks, chain.includedSequence = nil, 0
	case head.Incarnation == chain.next.Incarnation:
		chain.includedSequence = max(chain.includedSequence, head.NextSequence)
	}
}

// abandonChunk closes the sessions of a chunk that cannot be acknowledged. Their
// clients resend the envelopes, and get the first verdicts if there were any.
func (g *Gateway) abandonChunk(chunk *pendingChunk) {
	g.environment.Metrics().AddCounter("abandoned_chunks", 1)
	failure := newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "chunk %d cannot be acknowledged; reconnect and resend", chunk.sequence)
	for _, abandoned := range chunk.submissions {
		g.limiter.releaseUsage(&abandoned.trader.usage, getUsage(&abandoned.envelope))
		abandoned.session.fail(failure)
	}
}

// retryChunks resends the overdue chunks, and asks for the notices that may have been lost.
func (g *Gateway) retryChunks() {
	now, needsNotice := g.environment.Now(), g.notices.cutBatch == 0
	for _, chunk := range g.chain.chunks {
		switch {
		case chunk.sequence < g.chain.includedSequence:
			chunk.noticeRequestCount++
			needsNotice = true
		case now >= chunk.resendAt:
			chunk.resendDelay = min(2*chunk.resendDelay, maxResendIntervals*g.network.Parameters.BatchInterval())
			chunk.resendAt, needsNotice = now+chunk.resendDelay, true
			g.environment.Metrics().AddCounter("resent_chunks", 1)
			g.broadcastChunk(chunk.encoded)
		}
	}
	// A notice under verification refers to its chunks by their indexes.
	for !g.notices.busy && len(g.chain.chunks) > 0 && g.chain.chunks[0].noticeRequestCount > maxNoticeRequests {
		g.abandonChunk(g.chain.chunks[0])
		g.chain.chunks = slices.Delete(g.chain.chunks, 0, 1)
	}
	if needsNotice {
		g.notices.nextMatcher = (g.notices.nextMatcher + 1) % len(g.matchersConnected)
		g.requestNotices(g.notices.nextMatcher)
	}
}

func (g *Gateway) resendCommits(matcher node.ID) {
	for _, chunk := range g.chain.chunks {
		g.sendChunk(matcher, chunk.encoded)
	}
}
