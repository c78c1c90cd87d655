package gateway

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/reader"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxConcurrentReplays bounds the history pages that are read for streams at one time.
	maxConcurrentReplays = 32
	// A replay pauses for replayRetryDelay after a failed read, and while its
	// connection has more than maxReplayQueuedBytes unwritten.
	replayRetryDelay     = 20 * time.Millisecond
	maxReplayQueuedBytes = 1 << 20
)

// stream is one subscription. It is live while its position is the published
// batch, and replays history while it is behind.
type stream struct {
	// selection and requestID are immutable, and are read off the event loop.
	selection  selection
	requestID  uint64
	session    *Session
	everyBatch bool

	// position is the last batch that was sent or skipped.
	position uint64
	// dueBatch is the next batch that is sent even if it is empty.
	dueBatch          uint64
	replaying, closed bool
}

func (g *Gateway) openStream(session *Session, requestID uint64, request *kiwarav1.Subscribe) {
	session.closeStream(requestID)
	if failure := session.checkSubscription(request); failure != nil {
		session.send(requestID, newErrorMessage(failure))
		return
	}
	opened := &stream{
		selection: selection{
			traders: sortIDs[protocol.TraderID](request.Traders), instruments: sortIDs[protocol.InstrumentID](request.Instruments),
			tickers: request.Tickers, canonical: request.Canonical,
		},
		requestID: requestID, session: session, everyBatch: request.EveryBatch, position: g.ledger.Watermark(),
	}
	// Streams that open together are due in different batches.
	opened.dueBatch = opened.position + 1 + uint64(len(g.publisher.streams))%progressIntervalBatches
	if request.AfterBatch != nil {
		opened.position = *request.AfterBatch
	}
	session.streams, g.publisher.streams = append(session.streams, opened), append(g.publisher.streams, opened)
	session.send(requestID, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Subscribed{Subscribed: &kiwarav1.Subscribed{AfterBatch: opened.position}}})
	g.replayIfBehind(opened)
}

func (s *Session) checkSubscription(request *kiwarav1.Subscribe) *kiwarav1.Error {
	for _, trader := range request.Traders {
		if failure := s.checkTrader(trader); failure != nil {
			return failure
		}
	}
	idCount := len(request.Traders) + len(request.Instruments)
	for _, open := range s.streams {
		idCount += len(open.selection.traders) + len(open.selection.instruments)
	}
	return cmp.Or(
		checkArgument("the connection's stream count", len(s.streams)+1, 1, kiwarav1.MaxConnectionStreams),
		checkArgument("the connection's count of subscribed traders and instruments", idCount, 0, kiwarav1.MaxConnectionTraders),
	)
}

// sortIDs returns a strictly increasing copy of ids.
func sortIDs[ID ~uint32 | ~uint64, Raw uint32 | uint64](ids []Raw) []ID {
	sorted := convertEach(ids, func(id *Raw) ID { return ID(*id) })
	slices.Sort(sorted)
	return slices.Clone(slices.Compact(sorted))
}

func (s *Session) closeStream(requestID uint64) {
	index := slices.IndexFunc(s.streams, func(open *stream) bool { return open.requestID == requestID })
	if index < 0 {
		return
	}
	s.streams[index].closed = true
	s.streams = slices.Delete(s.streams, index, index+1)
	publisher := &s.gateway.publisher
	if publisher.closedStreamCount++; publisher.closedStreamCount > kiwarav1.MaxConnectionStreams {
		publisher.removeClosedStreams()
	}
}

func (g *Gateway) replayIfBehind(candidate *stream) {
	if !candidate.closed && !candidate.replaying && candidate.position < g.publisher.publishedBatch {
		candidate.replaying = true
		g.publisher.replayQueue = append(g.publisher.replayQueue, candidate)
		g.startReplays()
	}
}

// startReplays gives the waiting streams one page each, in rotation.
func (g *Gateway) startReplays() {
	publisher := &g.publisher
	for publisher.replayCount < maxConcurrentReplays && len(publisher.replayQueue) > 0 {
		next := publisher.replayQueue[0]
		publisher.replayQueue[0], publisher.replayQueue = nil, publisher.replayQueue[1:]
		switch {
		case next.closed:
		case next.session.connection.QueuedBytes() > maxReplayQueuedBytes:
			g.environment.After(replayRetryDelay, func() { g.continueReplay(next) })
		default:
			publisher.replayCount++
			g.replayPage(next, func() {
				publisher.replayCount--
				g.continueReplay(next)
			})
		}
	}
}

func (g *Gateway) continueReplay(replayed *stream) {
	replayed.replaying = false
	g.replayIfBehind(replayed)
	g.startReplays()
}

// replayPage sends the next page of history to replayed, if it can be read, and
// calls done after returning.
func (g *Gateway) replayPage(replayed *stream, done func()) {
	selected := replayed.selection
	selected.tickers = false
	query := reader.HistoryQuery{
		Traders: selected.traders, Instruments: selected.instruments, FirstBatch: replayed.position + 1, LastBatch: g.ledger.TakenBatch(),
	}
	g.ledger.ReadHistory(query, func(page reader.HistoryPage, err error) {
		if err != nil {
			g.environment.After(replayRetryDelay, done)
			return
		}
		var frames [][]byte
		g.environment.Run(func() {
			var messages []*kiwarav1.SettledBatch
			messages, err = selectBatches(page.Batches, &selected)
			for _, message := range messages {
				frames = append(frames, replayed.encodeBatch(message))
			}
		}, func() {
			if err != nil {
				replayed.session.fail(convertReadError(err))
			}
			for _, frame := range frames {
				if !replayed.closed {
					replayed.session.sendFrame(frame)
				}
			}
			replayed.position = page.LastBatch
			done()
		})
	})
}
