package gateway

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// stream is one subscription. It is live while its position is the published
// batch, and replays history while it is behind.
type stream struct {
	// selection and requestID are immutable, and are read off the event loop.
	selection  selection
	requestID  uint64
	session    *Session
	everyBatch bool
	// openedBatch is the watermark at which the stream was opened.
	openedBatch uint64
	// filterVersion is the version from which the ledger filter covers selection.
	filterVersion uint64

	// position is the last batch that was sent or skipped.
	position uint64
	// preparedBatch is the last batch for which the stream has had a delivery.
	preparedBatch uint64
	// dueBatch is the next batch that is sent even if it is empty.
	dueBatch          uint64
	replaying, closed bool
}

// needsTickers excludes a stream that is still replaying what preceded its opening.
func (s *stream) needsTickers() bool { return s.selection.tickers && s.position >= s.openedBatch }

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
		requestID: requestID, session: session, everyBatch: request.EveryBatch, openedBatch: g.ledger.Watermark(), position: g.ledger.Watermark(),
	}
	opened.filterVersion = g.ledger.UpdateFilter(opened.selection.addToFilter)
	// Streams that open together are due in different batches.
	opened.dueBatch = opened.position + 1 + uint64(len(g.publisher.streams))%progressIntervalBatches
	if request.AfterBatch != nil {
		opened.position = *request.AfterBatch
	}
	session.streams, g.publisher.streams = append(session.streams, opened), append(g.publisher.streams, opened)
	session.send(requestID, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Subscribed{Subscribed: &kiwarav1.Subscribed{AfterBatch: opened.position}}})
	g.publisher.hasUnpreparedStreams = true
	g.queueReplayIfBehind(opened)
	g.startReplays()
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
