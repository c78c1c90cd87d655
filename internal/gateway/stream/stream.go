// Package stream sends settled batches to their subscribers, in order.
//
// A stream is live while it has every published batch: its next frame is then encoded together
// with all others. A stream whose frame would exceed its owner's allowance, or whose client does
// not read, gets none and so falls behind. It holds no memory. A market stream or a large trader's catches up from its lane's
// window if it can, and otherwise any stream does so by replaying the ledger's history within its owner's budget, in one scan with the others that lag. A batch that is too large to be sent live takes
// the same path. A trader's own live stream is parked between the batches that concern it.
package stream

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/fairqueue"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// progressIntervalBatches is the longest distance between a live stream's messages, unless it has a maxIdleTime.
	progressIntervalBatches = 10
	// maxIdleTime bounds Subscribe.max_idle_ms, and so the time for which a closed session's stream stays parked.
	maxIdleTime = 10 * time.Second
	// maxAnonymousFramesPerSecond bounds the anonymous streams by a frame for each in every batch. With the writes, that takes up to four cores.
	maxAnonymousFramesPerSecond = 100_000
	// fullRetryDelay keeps the requests of 20,000 refused streams to a tenth of the read loop's time.
	fullRetryDelay = 5 * time.Second
	// An anonymous stream is ended if its replay has lost ground for lagCheckPeriod.
	lagCheckPeriod = 10 * time.Second
	// A stream's memory counts as streamWeight IDs plus its own. One session.Party's streams may weigh
	// maxOwnerWeight, and light sessions may add more, because the clients behind one proxy share a party.
	// All anonymous sources together have maxLightOwnerWeight.
	streamWeight        = 64
	maxOwnerWeight      = 1 << 21
	maxLightOwnerWeight = 1 << 23
	lightSessionWeight  = 4 * streamWeight
	// settledBatchField is the field number of ServerMessage.settled_batch.
	settledBatchField = 8
)

// stream is one subscription.
type stream struct {
	// This group is immutable, and is read off the event loop.
	selection  records.Selection
	requestID  uint64
	session    *session.Session
	everyBatch bool
	// needsCertificates is Subscribe.certificates.
	needsCertificates bool
	// hasSoleTrader is set if selection has one trader and nothing else.
	hasSoleTrader bool
	// maxIdleTime is Subscribe.max_idle_ms.
	maxIdleTime time.Duration
	// party is the one that the stream's weight counts against.
	party session.Party
	// freeTraders holds the traders of selection if the stream is among the first records.FreeCopyCount of each, and is empty otherwise.
	freeTraders []*session.Trader
	// openedBatch is the watermark at which the stream was opened.
	openedBatch uint64
	// filterVersion is the version from which the ledger filter covers selection.
	filterVersion uint64
	lane          *lane

	// anonymousItem is the position of an anonymous stream in registry.anonymous, and marketItem that in anonymousMarkets.
	anonymousItem, marketItem *fairqueue.WeightedItem[session.Source, *stream]
	// position is the last batch that was sent or skipped, and offset the part of the next one that was sent.
	// While isParked is set, that of the lane's parking applies.
	isParked bool
	position uint64
	offset   int
	// isTrading is set once the session has been sent acknowledgments. The stream then precedes its owner's others.
	isTrading bool
	// preparedBatch is the last batch for which the stream has had a delivery.
	preparedBatch uint64
	// dueBatch is the next batch that is sent even if it is empty.
	dueBatch uint64
	// The last batch was charged liveCost, and the last page replayCost for its encoding plus readCost.
	liveCost, replayCost, readCost time.Duration
	isReplaying, isClosed          bool
	// isInScan is set while the stream follows the scan, which it then does however old its position becomes.
	isInScan bool
	// needsReplay is set if the stream's last delivery was expensive and exceeded a limit.
	needsReplay bool
	// checkedLag is the stream's lag in batches at checkedAt, or 0 if the gateway has not caused all of it since then.
	checkedLag uint64
	checkedAt  time.Duration
}

// isFallingBehind takes each batch of an anonymous stream. It reports whether the lag has grown in
// lagCheckPeriod, during which the stream has never been current and its client has always read.
func (s *stream) isFallingBehind(now time.Duration) bool {
	lag := s.lane.publishedBatch - min(s.position, s.lane.publishedBatch)
	switch {
	case lag <= progressIntervalBatches || !s.session.IsWritable():
		s.checkedLag = 0
	case s.checkedLag != 0 && now-s.checkedAt < lagCheckPeriod:
	case s.checkedLag != 0 && lag > s.checkedLag+progressIntervalBatches:
		return true
	default:
		s.checkedLag, s.checkedAt = lag, now
	}
	return false
}

func (s *stream) isOpen() bool { return !s.isClosed && !s.session.IsClosed() }

func (s *stream) getWeight() int { return streamWeight + s.selection.CountIDs() }

// registry holds the streams of each session, and applies the limits on their number and size.
type registry struct {
	sessionStreams map[*session.Session][]*stream
	partyWeights   map[session.Party]int
	owners         ownStreams
	// idCount is the sum of the IDs of the streams that have not been released.
	idCount int
	// anonymous holds the anonymous streams that have not been released or evicted.
	anonymous fairqueue.WeightedSet[session.Source, *stream]
	// anonymousMarkets counts those of them that may need a frame in every batch.
	anonymousMarkets fairqueue.WeightedSet[session.Source, *stream]
}

func (r *registry) checkSubscription(client *session.Session, request *kiwarav1.Subscribe) *kiwarav1.Error {
	streams, addedCount := r.sessionStreams[client], len(request.Traders)+len(request.Instruments)
	idCount := addedCount
	for _, open := range streams {
		idCount += open.selection.CountIDs()
	}
	failure := cmp.Or(
		session.CheckArgument("the connection's stream count", len(streams)+1, 1, kiwarav1.MaxConnectionStreams),
		session.CheckArgument("the connection's count of subscribed traders and instruments", idCount, 0, kiwarav1.MaxConnectionTraders),
	)
	for i := 0; i < len(request.Traders) && failure == nil; i++ {
		if request.Proofs { // A proof has whole sections.
			failure = client.CheckTrader(request.Traders[i])
		} else {
			_, failure = client.GetReadAccess(request.Traders[i])
		}
	}
	maxWeight := maxOwnerWeight
	if len(streams)*streamWeight+idCount <= lightSessionWeight {
		maxWeight = maxLightOwnerWeight
	}
	if failure == nil && r.partyWeights[client.GetParty()]+addedCount > maxWeight {
		return session.NewOverloadedError(session.RetryDelay, "the streams of this trader, or of this anonymous source, exceed %d identifiers", maxWeight)
	}
	return failure
}

// makeRoom ends streams of the sources that have more in set, until weight fits limit. It returns the refusal if that is impossible.
func (r *registry) makeRoom(set *fairqueue.WeightedSet[session.Source, *stream], source session.Source, weight, limit int, unit string) *kiwarav1.Error {
	for set.GetTotalWeight()+weight > limit {
		failure := session.NewOverloadedError(fullRetryDelay,
			"all anonymous clients have reached this gateway's limit of %d %s, and no source has more than this one", limit, unit)
		evicted, isEvicted := set.EvictFor(source, weight)
		if !isEvicted {
			return failure
		}
		if !evicted.isClosed {
			evicted.session.SendError(evicted.requestID, failure)
			r.closeStream(evicted)
		}
	}
	return nil
}

// addStream fails if the anonymous streams have reached maxMarketCount or their weight, unless it can end those of a source that has more.
func (r *registry) addStream(added *stream, maxMarketCount int) *kiwarav1.Error {
	if source := added.party.Source; added.party.IsAnonymous {
		// Every SDK client also has a stream that selects nothing, which is parked. It needs that one for its queries.
		isMarketStream := added.selection.CountIDs() > 0 || added.selection.Tickers || added.everyBatch
		if isMarketStream {
			if failure := r.makeRoom(&r.anonymousMarkets, source, 1, maxMarketCount, "streams"); failure != nil {
				return failure
			}
		}
		if failure := r.makeRoom(&r.anonymous, source, added.getWeight(), maxLightOwnerWeight, "subscribed identifiers"); failure != nil {
			return failure
		}
		added.anonymousItem = r.anonymous.Add(source, added, added.getWeight())
		if isMarketStream {
			added.marketItem = r.anonymousMarkets.Add(source, added, 1)
		}
	}
	r.sessionStreams[added.session] = append(r.sessionStreams[added.session], added)
	r.partyWeights[added.party] += added.getWeight()
	r.idCount += added.selection.CountIDs()
	r.assignFreeCopy(added)
	return nil
}

func (r *registry) assignFreeCopy(added *stream) {
	traders := make([]*session.Trader, len(added.selection.Traders))
	for i, id := range added.selection.Traders {
		traders[i] = added.session.FindTrader(id)
		// The trader is nil if the session has just closed.
		if traders[i] == nil || r.countFreeCopies(traders[i]) >= records.FreeCopyCount {
			return
		}
	}
	for _, id := range added.selection.Traders {
		r.owners[id] = append(r.owners[id], added)
	}
	added.freeTraders = traders
}

// countFreeCopies leaves out the parked streams of closed sessions, which no review has seen yet.
func (r *registry) countFreeCopies(trader *session.Trader) (count int) {
	for _, other := range r.owners[trader.ID] {
		index, _ := slices.BinarySearch(other.selection.Traders, trader.ID)
		if other.freeTraders[index] == trader && (other.isOpen() || !other.isParked) {
			count++
		}
	}
	return count
}

// findStream returns the stream that requestID names, or nil.
func (r *registry) findStream(client *session.Session, requestID uint64) *stream {
	streams := r.sessionStreams[client]
	if index := slices.IndexFunc(streams, func(open *stream) bool { return open.requestID == requestID }); index >= 0 {
		return streams[index]
	}
	return nil
}

// closeStream does nothing to a closed stream. Its weight counts until releaseWeight.
func (r *registry) closeStream(closed *stream) {
	closed.isClosed = true
	closed.lane.wakeStream(closed)
	r.anonymousMarkets.Remove(closed.marketItem)
	if streams := slices.DeleteFunc(r.sessionStreams[closed.session], func(open *stream) bool { return open == closed }); len(streams) > 0 {
		r.sessionStreams[closed.session] = streams
	} else {
		delete(r.sessionStreams, closed.session)
	}
}

// releaseWeight follows the removal of the last reference to a stream.
func (r *registry) releaseWeight(removed *stream) {
	for _, id := range removed.selection.Traders[:len(removed.freeTraders)] {
		r.owners[id] = slices.DeleteFunc(r.owners[id], func(other *stream) bool { return other == removed })
		if len(r.owners[id]) == 0 {
			delete(r.owners, id)
		}
	}
	r.idCount -= removed.selection.CountIDs()
	r.anonymous.Remove(removed.anonymousItem)
	r.partyWeights[removed.party] -= removed.getWeight()
	if r.partyWeights[removed.party] == 0 {
		delete(r.partyWeights, removed.party)
	}
}
