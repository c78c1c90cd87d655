package gateway

import (
	"errors"
	"slices"

	"kiwara.example/kiwara/internal/ledger/reader"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/parallel"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// progressIntervalBatches is the longest distance between a live stream's messages.
	progressIntervalBatches = 10
	deliveriesPerTask       = 64
	maxEncodingWorkers      = 4
)

// publisher takes the settled batches in order. It first sends each to the live
// streams, and then summarizes it, so a session sees its own key's revocation.
type publisher struct {
	queue node.Queue
	// busy is set from taking a batch until it is summarized.
	busy bool
	// summarizedBatch is publishedBatch or the one before.
	publishedBatch, summarizedBatch uint64
	// streams is in opening order, and may hold closed streams until the next tick.
	streams []*stream
	// closedStreamCount counts the streams closed by request since removeClosedStreams.
	closedStreamCount int

	// replayQueue holds the streams that wait to read their next page.
	replayQueue []*stream
	replayCount int
}

func (p *publisher) removeClosedStreams() {
	isClosed := func(candidate *stream) bool { return candidate.closed }
	p.streams, p.replayQueue = slices.DeleteFunc(p.streams, isClosed), slices.DeleteFunc(p.replayQueue, isClosed)
	p.closedStreamCount = 0
}

// delivery is one live stream's part of a batch.
type delivery struct {
	stream *stream
	// isDue makes a frame even of an empty batch.
	isDue bool
	frame []byte
}

func (g *Gateway) publishNextBatch() {
	publisher := &g.publisher
	if publisher.busy {
		return
	}
	publisher.publishedBatch, publisher.summarizedBatch = g.ledger.TakenBatch(), g.ledger.TakenBatch()
	batch := g.ledger.TakeSettled()
	if batch == nil {
		return
	}
	publisher.busy = true
	deliveries := make([]delivery, 0, len(publisher.streams))
	for _, candidate := range publisher.streams {
		if !candidate.closed && !candidate.replaying && candidate.position == publisher.publishedBatch {
			deliveries = append(deliveries, delivery{stream: candidate, isDue: candidate.everyBatch || batch.Number() >= candidate.dueBatch})
		}
	}
	startedAt := g.environment.Now()
	var err error
	publisher.queue.Run(func() { err = encodeDeliveries(batch, deliveries) }, func() {
		if err != nil {
			g.environment.Fail(err)
			return
		}
		g.deliverBatch(batch.Number(), deliveries)
		g.environment.Metrics().ObserveStage("publish", g.environment.Now()-startedAt)
		g.summarizeBatch(batch)
	})
}

// encodeDeliveries runs off the event loop.
func encodeDeliveries(batch *reader.Batch, deliveries []delivery) error {
	if len(deliveries) == 0 {
		return nil
	}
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

func (g *Gateway) deliverBatch(batch uint64, deliveries []delivery) {
	for _, current := range deliveries {
		current.stream.position = batch
		if current.frame != nil && !current.stream.closed {
			current.stream.dueBatch = batch + progressIntervalBatches
			current.stream.session.sendFrame(current.frame)
		}
	}
	g.publisher.publishedBatch = batch
	g.releaseSettledBatches()
	// A stream that was opened, or caught up, while the batch was encoded has missed it.
	for _, candidate := range g.publisher.streams {
		g.replayIfBehind(candidate)
	}
}

// batchSummary is what the gateway itself needs to know about a settled batch.
type batchSummary struct {
	revocations               []revocation
	changesCatalog            bool
	operationCount, fillCount uint32
}

type revocation struct {
	trader protocol.TraderID
	key    protocol.PublicKey
}

func (s *batchSummary) addRecord(section *protocol.Section, record *protocol.Record) {
	switch record.Kind {
	case protocol.RecordOutcome:
		s.operationCount += uint32(len(record.Outcome.Results))
	case protocol.RecordFill:
		s.fillCount++
	case protocol.RecordKeyRevoked:
		s.revocations = append(s.revocations, revocation{protocol.TraderID(section.ID), record.Key.Key})
	case protocol.RecordAssetRegistered, protocol.RecordInstrumentListed, protocol.RecordHaltChanged:
		s.changesCatalog = true
	default:
	}
}

func (g *Gateway) summarizeBatch(batch *reader.Batch) {
	summary, publishedAt := &batchSummary{}, g.environment.Now()
	var err error
	g.publisher.queue.Run(func() {
		for _, slice := range batch.Slices {
			err = errors.Join(err, protocol.VisitRecords(slice, summary.addRecord))
		}
	}, func() {
		if err != nil {
			g.environment.Fail(err)
			return
		}
		if recent := g.recent.findBatch(batch.Number()); recent != nil {
			recent.summary, recent.settledAt, recent.resultSigners = summary, publishedAt, listSigners(batch.Certificate.Signatures)
			g.environment.Metrics().ObserveStage("acknowledgment_to_publication", max(0, publishedAt-recent.cutAt))
		}
		for _, revoked := range summary.revocations {
			g.applyRevocation(batch.Number(), revoked)
		}
		if summary.changesCatalog {
			g.catalog.changedBatch = batch.Number()
		}
		g.publisher.busy = false
		g.handleLedgerProgress()
	})
}
