package gateway

import (
	"encoding/binary"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// maxQueuedNotices and maxQueuedNoticeBytes bound one matcher's unverified notices.
	maxQueuedNotices     = 128
	maxQueuedNoticeBytes = 8 << 20
	// invalidNoticePenalty is how long a matcher is ignored after an invalid notice,
	// so that it cannot keep the verification queue busy.
	invalidNoticePenalty = time.Second
)

// notices verifies cut notices one at a time, so the first valid copy of a batch's
// notice makes the others redundant. Each names its own chunks, so batches may be
// handled in any order, and a lost notice delays no later one.
type notices struct {
	queue   node.Queue
	busy    bool
	waiting []queuedNotice
	// senders is indexed by matcher.
	senders []noticeSender
	// cutBatch is the highest batch of a valid notice.
	cutBatch uint64
	// nextMatcher rotates the requests for lost notices.
	nextMatcher int
}

type noticeSender struct {
	queuedCount, queuedBytes int
	ignoredUntil             time.Duration
}

type queuedNotice struct {
	matcher    int
	payload    []byte
	receivedAt time.Duration
}

func (g *Gateway) requestNotices(matcher int) {
	firstBatch := g.notices.cutBatch + 1
	if len(g.chain.chunks) > 0 && g.chain.chunks[0].sequence < g.chain.includedSequence {
		firstBatch = g.chain.chunks[0].firstBatch
	}
	g.environment.Send(node.Matcher(matcher), node.Message{Kind: node.KindCutNoticeRequest, Payload: binary.BigEndian.AppendUint64(nil, firstBatch)})
}

func (g *Gateway) enqueueNotice(matcher int, payload []byte) {
	sender := &g.notices.senders[matcher]
	if sender.queuedCount == maxQueuedNotices || sender.queuedBytes+len(payload) > maxQueuedNoticeBytes {
		return
	}
	sender.queuedCount++
	sender.queuedBytes += len(payload)
	g.notices.waiting = append(g.notices.waiting, queuedNotice{matcher, payload, g.environment.Now()})
	g.verifyNextNotice()
}

func (g *Gateway) verifyNextNotice() {
	for !g.notices.busy && len(g.notices.waiting) > 0 {
		queued := g.notices.waiting[0]
		g.notices.waiting = slices.Delete(g.notices.waiting, 0, 1)
		sender := &g.notices.senders[queued.matcher]
		sender.queuedCount--
		sender.queuedBytes -= len(queued.payload)
		if g.environment.Now() >= sender.ignoredUntil {
			g.verifyNotice(queued)
		}
	}
}

// verifyNotice starts the verification of queued, unless it tells nothing new.
func (g *Gateway) verifyNotice(queued queuedNotice) {
	decoder := codec.NewDecoder(queued.payload)
	proof := protocol.ReadGatewayProof(decoder)
	if err := decoder.Err(); err != nil {
		g.rejectNotice(queued, err)
		return
	}
	start, end := g.chain.findChunks(&proof.Cut)
	if proof.Certificate.Header.Batch <= g.notices.cutBatch && start == end {
		return
	}
	g.notices.busy = true
	chunks := slices.Clone(g.chain.chunks[start:end])
	var cut *acknowledgedCut
	var err error
	g.notices.queue.Run(func() { cut, err = acknowledgeCut(g.config, queued.payload, chunks) }, func() {
		g.notices.busy = false
		if err != nil {
			g.rejectNotice(queued, err)
		} else {
			g.chain.chunks = slices.Delete(g.chain.chunks, start, end)
			g.applyCut(cut, chunks, queued.receivedAt)
		}
		g.verifyNextNotice()
	})
}

func (g *Gateway) rejectNotice(queued queuedNotice, err error) {
	g.notices.senders[queued.matcher].ignoredUntil = g.environment.Now() + invalidNoticePenalty
	g.environment.Metrics().AddCounter("invalid_messages", 1)
	g.environment.Logger().Warn("invalid cut notice", "matcher", queued.matcher, "error", err)
}

// applyCut sends the acknowledgments of a verified cut that included chunks.
func (g *Gateway) applyCut(cut *acknowledgedCut, chunks []*pendingChunk, receivedAt time.Duration) {
	for _, acknowledged := range cut.sessions {
		acknowledged.session.sendFrame(acknowledged.frame)
	}
	batch, now := cut.notice.Certificate.Header.Batch, g.environment.Now()
	included := batchCharges{batch: batch, sentAt: now, charges: make([]charge, len(cut.traders))}
	if len(chunks) > 0 {
		included.sentAt = chunks[len(chunks)-1].sentAt
		g.chain.lastIncludedAt = included.sentAt
		g.environment.Metrics().ObserveStage("first_chunk_to_acknowledgment", now-chunks[0].sentAt)
	}
	for i, total := range cut.traders {
		included.charges[i] = charge{&total.trader.usage, total.usage}
		if total.badSignatureCount*suspicionRatio >= total.pendingEnvelopes {
			total.trader.suspectUntilBatch = batch + suspicionBatches
		}
	}
	g.limiter.recordCut(included, now)
	if batch > g.notices.cutBatch {
		g.notices.cutBatch = batch
		g.recent.recordCut(&cut.notice.Certificate, now)
		latePercent := g.saturation.recordCut(now-receivedAt, g.network.Parameters.RevealWindow(), now < g.limiter.congestedUntil)
		g.limiter.ceiling.recordCut(latePercent, g.limiter.windowCost)
		g.environment.Metrics().ObserveStage("acknowledge", now-receivedAt)
	}
	g.expectReveals(batch, cut.members, receivedAt)
	g.adoptHead(cut.notice.Cut.Head)
	g.releaseSettledBatches()
}

// releaseSettledBatches drops the state of the batches that have settled. A cut
// implies a lower bound on the watermark, which bounds that state even if the
// ledger is unreachable.
func (g *Gateway) releaseSettledBatches() {
	impliedBatch := g.notices.cutBatch - min(g.notices.cutBatch, g.network.Parameters.MaxUnsettledBatches)
	settledBatch := max(g.publisher.publishedBatch, impliedBatch)
	g.limiter.recordSettlement(settledBatch, g.environment.Now())
	g.discardReveals(settledBatch)
}
