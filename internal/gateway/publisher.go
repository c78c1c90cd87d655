package gateway

import (
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// progressIntervalBatches is the longest distance between a live stream's messages.
	progressIntervalBatches      = 10
	deliveriesPerTask            = 64
	filterRebuildIntervalBatches = 16
	maxEncodingWorkers           = 4
)

// publisher takes the settled batches in order. It encodes each one's frames as soon
// as its excerpts have arrived, which is normally before it has settled.
type publisher struct {
	queue          node.Queue
	publishedBatch uint64
	// deliveries belongs to preparedBatch, and to the queue while isEncoding is set.
	preparedBatch uint64
	deliveries    []delivery
	isEncoding    bool
	// hasUnpreparedStreams is set if a stream may have become live since prepareBatch.
	hasUnpreparedStreams bool
	// settledAt is when the watermark passed publishedBatch, or 0.
	settledAt time.Duration

	// streams is in opening order, and may hold closed streams until the next tick.
	streams []*stream
	// closedStreamCount counts the streams closed by request since removeClosedStreams.
	closedStreamCount int
	// hasStaleFilter is set if the ledger filter may select sections for removed streams.
	hasStaleFilter bool

	recentReplays, oldReplays replayQueue
}

func (p *publisher) removeClosedStreams() {
	isClosed, previousCount := func(candidate *stream) bool { return candidate.closed }, len(p.streams)
	for _, streams := range []*[]*stream{&p.streams, &p.recentReplays.waiting, &p.oldReplays.waiting} {
		*streams = slices.DeleteFunc(*streams, isClosed)
	}
	p.closedStreamCount, p.hasStaleFilter = 0, p.hasStaleFilter || len(p.streams) < previousCount
}

// rebuildFilter reduces filter to what the streams need.
func (p *publisher) rebuildFilter(filter *ledgerrpc.Filter) (isChanged bool) {
	previous := *filter
	*filter, p.hasStaleFilter = ledgerrpc.Filter{}, false
	for _, open := range p.streams {
		open.selection.addToFilter(filter)
	}
	return !filter.Equal(&previous)
}

// delivery is one live stream's part of a batch.
type delivery struct {
	stream *stream
	// isDue makes a frame even of an empty batch.
	isDue bool
	frame []byte
}

func (g *Gateway) publishSettledBatches() {
	publisher := &g.publisher
	for publisher.publishedBatch = g.ledger.TakenBatch(); ; {
		if publisher.settledAt == 0 && g.ledger.Watermark() > publisher.publishedBatch {
			publisher.settledAt = g.environment.Now()
			if publisher.hasUnpreparedStreams {
				publisher.preparedBatch = publisher.publishedBatch
			}
		}
		if next := g.ledger.PeekComplete(); next != nil && !publisher.isEncoding && publisher.preparedBatch < next.Number() {
			g.prepareBatch(next)
		}
		if publisher.isEncoding {
			return
		}
		batch := g.ledger.TakeSettled()
		if batch == nil {
			return
		}
		// The summary comes second, so that a session sees its own key's revocation.
		g.deliverBatch(batch.Number())
		g.applySummary(batch)
	}
}

// prepareBatch encodes the frames of the live streams that have no delivery of batch yet.
func (g *Gateway) prepareBatch(batch *ledgerclient.Batch) {
	publisher, preparedCount := &g.publisher, len(g.publisher.deliveries)
	for _, candidate := range publisher.streams {
		isLive := !candidate.closed && !candidate.replaying && candidate.position == publisher.publishedBatch
		if isLive && candidate.filterVersion <= batch.FilterVersion && candidate.preparedBatch < batch.Number() {
			candidate.preparedBatch = batch.Number()
			publisher.deliveries = append(publisher.deliveries, delivery{stream: candidate, isDue: candidate.everyBatch || batch.Number() >= candidate.dueBatch})
		}
	}
	added := publisher.deliveries[preparedCount:]
	publisher.preparedBatch, publisher.hasUnpreparedStreams, publisher.isEncoding = batch.Number(), false, len(added) > 0
	if len(added) == 0 {
		return
	}
	var err error
	publisher.queue.Run(func() { err = encodeDeliveries(batch, added) }, func() {
		if err != nil {
			g.environment.Fail(err)
			return
		}
		publisher.isEncoding = false
		g.handleLedgerProgress()
	})
}

// encodeDeliveries runs off the event loop.
func encodeDeliveries(batch *ledgerclient.Batch, deliveries []delivery) error {
	view := newBatchView(batch)
	parts := slices.Collect(slices.Chunk(deliveries, deliveriesPerTask))
	errs := make([]error, len(parts))
	parallel.Run(len(parts), maxEncodingWorkers, func(i int) { errs[i] = encodeFrames(*view, parts[i]) })
	return errors.Join(errs...)
}

func encodeFrames(view batchView, deliveries []delivery) error {
	for i := range deliveries {
		current := &deliveries[i]
		if message := view.selectBatch(&current.stream.selection); current.isDue || !isEmptyBatch(message) {
			current.frame = current.stream.encodeBatch(message)
		}
	}
	return view.getError()
}

func (s *stream) encodeBatch(message *kiwarav1.SettledBatch) []byte {
	return encodeFrame(&kiwarav1.ServerMessage{RequestId: s.requestID, Body: &kiwarav1.ServerMessage_SettledBatch{SettledBatch: message}})
}

func (g *Gateway) deliverBatch(batch uint64) {
	publisher := &g.publisher
	for _, current := range publisher.deliveries {
		current.stream.position = batch
		if current.frame != nil && !current.stream.closed {
			current.stream.dueBatch = batch + progressIntervalBatches
			current.stream.session.sendFrame(current.frame)
		}
	}
	g.environment.Metrics().ObserveStage("publish", g.environment.Now()-publisher.settledAt)
	clear(publisher.deliveries)
	publisher.publishedBatch, publisher.settledAt, publisher.deliveries = batch, 0, publisher.deliveries[:0]
	g.releaseSettledBatches()
	// A stream that was opened, or caught up, after the batch's excerpts were selected has missed it.
	for _, candidate := range publisher.streams {
		g.queueReplayIfBehind(candidate)
	}
	g.startReplays()
	if publisher.hasStaleFilter && batch%filterRebuildIntervalBatches == 0 {
		g.ledger.UpdateFilter(publisher.rebuildFilter)
	}
}

func (g *Gateway) applySummary(batch *ledgerclient.Batch) {
	if recent := g.recent.findBatch(batch.Number()); recent != nil {
		recent.summary, recent.settledAt, recent.resultSigners = new(batch.Summary), g.environment.Now(), listSigners(batch.Certificate.Signatures)
		g.environment.Metrics().ObserveStage("acknowledgment_to_publication", max(0, recent.settledAt-recent.cutAt))
	}
	for _, revoked := range batch.Summary.Revocations {
		g.applyRevocation(batch.Number(), revoked)
	}
	if batch.Summary.ChangesCatalog {
		g.catalog.changedBatch = batch.Number()
	}
}
