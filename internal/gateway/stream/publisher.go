package stream

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/batchcache"
	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// The filter is rebuilt at most once in filterRebuildIntervalBatches, and for at most rebuiltIDsPerBatch on average.
	filterRebuildIntervalBatches = 16
	rebuiltIDsPerBatch           = 1024
	settlementWorkerCount        = 4
	marketWorkerCount            = 4
	// newStreamCost puts a stream's first batch behind those of the cheap streams that are already live.
	newStreamCost = maxOwnerExtraCost / 64
	// A lane that publishes nothing for stallCheckPeriod counts as stalled.
	stallCheckPeriod = 500 * time.Millisecond
)

// Ledger is the part of a ledgerclient.Feed and Reader that a Publisher uses.
type Ledger interface {
	Watermark() uint64
	TakenBatch() uint64
	PeekComplete() *ledgerclient.Batch
	TakeSettled() *ledgerclient.Batch
	UpdateFilter(update func(*ledgerrpc.Filter) bool) uint64
	ReadHistory(query ledgerclient.HistoryQuery, done func(ledgerclient.HistoryPage, error))
}

// Publisher takes the settled batches in order. It encodes the traders' frames as soon as a
// batch's excerpts have arrived, which is normally before it has settled. One event loop
// must make all calls.
type Publisher struct {
	// AnonymousFramesPerSecond, unless it is 0, lowers maxAnonymousFramesPerSecond.
	AnonymousFramesPerSecond int

	environment node.Environment
	ledger      Ledger
	onPublish   func(*ledgerclient.Batch)
	registry    registry
	replayer    *replayer

	// settlements has the streams that select a trader. It never waits for markets, which has the others.
	settlements, markets lane
	// preparedBatch is the last batch that settlements has prepared.
	preparedBatch uint64
	// hasUnpreparedStreams is set if a stream may have become live since then.
	hasUnpreparedStreams bool
	// settledAt is when the watermark passed the published batch, or 0.
	settledAt time.Duration
	// marketBatches holds the published batches that markets has not started.
	marketBatches []*ledgerclient.Batch
	// hasStaleFilter is set if the ledger filter may select sections for removed streams.
	hasStaleFilter bool
	// rebuiltBatch is the last batch after which the filter was rebuilt.
	rebuiltBatch uint64
	openedCount  uint64
}

// NewPublisher returns a Publisher that calls onPublish after it has sent a batch to its traders.
func NewPublisher(environment node.Environment, network *protocol.Network, ledger Ledger, scheduler *budget.Scheduler, onPublish func(*ledgerclient.Batch)) *Publisher {
	getInterval := func(batch uint64) time.Duration { return network.ParametersAt(batch).BatchInterval() }
	owners := ownStreams{}
	p := &Publisher{
		environment: environment, ledger: ledger, onPublish: onPublish,
		registry:    registry{sessionStreams: map[*session.Session][]*stream{}, partyWeights: map[session.Party]int{}, owners: owners},
		settlements: newLane(environment, settlementWorkerCount, getInterval, owners),
		markets:     newLane(environment, marketWorkerCount, getInterval, nil),
	}
	p.markets.isMarketLane = true
	p.replayer = &replayer{environment: environment, ledger: ledger, scheduler: scheduler, onPage: p.continueStream, getInterval: getInterval}
	p.replayer.scan = scan{replayer: p.replayer, executor: environment.NewQueue()}
	p.replayer.cache = batchcache.New(environment, batchcache.Config{BatchCount: cachedBatchCount, MinReadCount: minCachedReplays, ReadHistory: ledger.ReadHistory})
	p.replayer.recent.executor, p.replayer.old.executor = environment.NewQueue(), environment.NewQueue()
	return p
}

// OpenStream answers a Subscribe.
func (p *Publisher) OpenStream(client *session.Session, requestID uint64, request *kiwarav1.Subscribe) {
	p.CloseStream(client, requestID)
	failure := p.registry.checkSubscription(client, request)
	if request.Proofs && (request.Tickers || len(request.Instruments) > 0) {
		failure = session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "proofs excludes instruments and tickers")
	}
	if failure != nil {
		client.SendError(requestID, failure)
		return
	}
	opened := &stream{
		selection: records.Selection{
			Traders: records.SortIDs[protocol.TraderID](request.Traders), Instruments: records.SortIDs[protocol.InstrumentID](request.Instruments),
			ExcludedKinds: records.GetUnknownKinds(request.LastRecordKind),
			Tickers:       request.Tickers, Canonical: request.Canonical, Fragments: request.Fragments, Proofs: request.Proofs,
			// A client that cannot skip an unknown kind would otherwise ask for its batch for ever.
			RefusesUnknownProofs: request.Proofs && request.LastRecordKind != 0 && request.LastRecordKind < uint32(protocol.LastUnprefixedKind),
		},
		requestID: requestID, session: client, party: client.GetParty(), everyBatch: request.EveryBatch, lane: &p.settlements,
		openedBatch: p.ledger.Watermark(), position: p.ledger.Watermark(),
		hasSoleTrader:     len(request.Traders) == 1 && len(request.Instruments) == 0 && !request.Tickers,
		needsCertificates: request.Certificates, maxIdleTime: min(time.Duration(request.MaxIdleMs)*time.Millisecond, maxIdleTime),
	}
	for _, trader := range opened.selection.Traders {
		restriction, _ := client.GetReadAccess(uint32(trader)) // It fails only for a closed session, which receives nothing.
		opened.selection.Restrict(trader, restriction)
	}
	opened.liveCost = newStreamCost + opened.selection.GetLookupCost()
	if failure := p.registry.addStream(opened, p.computeAnonymousLimit(opened.position+1)); failure != nil {
		p.environment.Metrics().AddCounter("refused_streams", 1)
		client.SendError(requestID, failure)
		return
	}
	if len(request.Traders) == 0 {
		opened.lane = &p.markets
	}
	opened.filterVersion = p.ledger.UpdateFilter(opened.selection.AddToFilter)
	// Streams that open together are due in different batches.
	opened.dueBatch = opened.position + 1 + p.openedCount%progressIntervalBatches
	p.openedCount++
	if request.AfterBatch != nil {
		opened.position = *request.AfterBatch
	}
	opened.lane.streams = append(opened.lane.streams, opened)
	client.SendMessage(requestID, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Subscribed{Subscribed: &kiwarav1.Subscribed{AfterBatch: opened.position}}})
	p.continueStream(opened, nil)
}

// computeAnonymousLimit returns the number of anonymous market streams that can each have a frame of batch.
func (p *Publisher) computeAnonymousLimit(batch uint64) int {
	rate := min(cmp.Or(p.AnonymousFramesPerSecond, maxAnonymousFramesPerSecond), maxAnonymousFramesPerSecond)
	return max(int(time.Duration(rate)*p.markets.getInterval(batch)/time.Second), 1)
}

// CloseStream answers an Unsubscribe.
func (p *Publisher) CloseStream(client *session.Session, requestID uint64) {
	if closed := p.registry.findStream(client, requestID); closed != nil {
		p.registry.closeStream(closed)
	}
}

// HasStreams reports whether client has an open stream.
func (p *Publisher) HasStreams(client *session.Session) bool {
	return len(p.registry.sessionStreams[client]) > 0
}

// continueStream takes a stream that is new or has replayed a page, unless err ends it.
func (p *Publisher) continueStream(current *stream, err error) {
	if err != nil && !current.isClosed {
		current.session.SendError(current.requestID, records.ConvertError(err))
		p.registry.closeStream(current)
	}
	p.replayer.startIfBehind(current)
	p.monitorStall(current.lane)
	p.hasUnpreparedStreams = p.hasUnpreparedStreams || current.lane == &p.settlements && !current.isReplaying
}

// PublishBatches sends the batches that have settled, and prepares the next one.
func (p *Publisher) PublishBatches() {
	if p.settlements.publishedBatch == 0 {
		p.markets.publishedBatch = p.ledger.TakenBatch()
		p.replayer.cache.AdvanceTo(p.ledger.TakenBatch())
	}
	for p.settlements.publishedBatch = p.ledger.TakenBatch(); ; {
		if p.settledAt == 0 && p.ledger.Watermark() > p.settlements.publishedBatch {
			if p.settledAt = p.environment.Now(); p.hasUnpreparedStreams {
				p.preparedBatch = p.settlements.publishedBatch
			}
		}
		if next := p.ledger.PeekComplete(); next != nil && !p.settlements.isEncoding && p.preparedBatch < next.Number() {
			p.preparedBatch, p.hasUnpreparedStreams = next.Number(), false
			p.settlements.prepareBatch(next, p.PublishBatches)
		}
		if p.settlements.isEncoding {
			return
		}
		batch := p.ledger.TakeSettled()
		if batch == nil {
			return
		}
		p.publishBatch(batch)
	}
}

func (p *Publisher) publishBatch(batch *ledgerclient.Batch) {
	p.settlements.deliverBatch(batch.Number())
	node.ObserveSince(p.environment, "publish", p.settledAt)
	p.settledAt = 0
	// This comes second, so that a session sees its own key's revocation.
	p.onPublish(batch)
	p.replayer.cache.AdvanceTo(batch.Number())
	p.reviewStreams(&p.settlements)
	if p.hasStaleFilter && batch.Number()-p.rebuiltBatch >= uint64(max(filterRebuildIntervalBatches, p.registry.idCount/rebuiltIDsPerBatch)) {
		p.rebuiltBatch = batch.Number()
		p.ledger.UpdateFilter(p.rebuildFilter)
	}
	p.marketBatches = append(slices.Delete(p.marketBatches, 0, len(p.marketBatches)/marketWindowBatches), batch)
	p.publishMarkets()
}

// publishMarkets sends the waiting batches together, so a lane that lags needs fewer writes.
func (p *Publisher) publishMarkets() {
	if len(p.marketBatches) == 0 || p.markets.isEncoding {
		return
	}
	for _, waiting := range p.marketBatches {
		p.markets.window.addBatch(waiting)
	}
	batch := p.marketBatches[len(p.marketBatches)-1]
	p.marketBatches = nil
	deliver := func() {
		p.markets.deliverBatch(batch.Number())
		p.reviewStreams(&p.markets)
		p.publishMarkets()
	}
	p.markets.prepareBatch(batch, deliver)
	if !p.markets.isEncoding {
		deliver()
	}
}

// reviewStreams parks the idle streams of reviewed, removes the closed ones, and starts the replay of those that have missed a batch.
func (p *Publisher) reviewStreams(reviewed *lane) {
	now := p.environment.Now()
	reviewed.streams = slices.DeleteFunc(reviewed.streams, func(current *stream) bool {
		if current.party.IsAnonymous && !current.isClosed && current.isFallingBehind(now) {
			p.environment.Metrics().AddCounter("ended_lagging_streams", 1)
			current.session.SendError(current.requestID, session.NewOverloadedError(fullRetryDelay,
				"the stream is %d batches behind and losing ground, because this gateway is at its limit for anonymous streams", reviewed.publishedBatch-current.position))
			p.registry.closeStream(current)
		}
		if current.isOpen() && reviewed.parked.tryPark(current) {
			return true
		}
		if current.isOpen() || current.isReplaying {
			p.replayer.startIfBehind(current)
			return false
		}
		p.registry.closeStream(current)
		p.registry.releaseWeight(current)
		p.hasStaleFilter = true
		return true
	})
	p.monitorStall(reviewed)
}

// monitorStall lets the streams that wait for the window of monitored replay instead, if no further batch comes.
func (p *Publisher) monitorStall(monitored *lane) {
	if monitored.isMonitored || monitored.isStalled || len(monitored.window.batches) == 0 {
		return
	}
	monitored.isMonitored = true
	batch := monitored.publishedBatch
	p.environment.After(stallCheckPeriod+monitored.getInterval(batch+1), func() {
		monitored.isMonitored = false
		if monitored.publishedBatch != batch || monitored.isMarketLane && monitored.isEncoding {
			p.monitorStall(monitored)
			return
		}
		monitored.isStalled = true
		for _, current := range monitored.streams {
			p.replayer.startIfBehind(current)
		}
	})
}

// rebuildFilter reduces filter to what the streams need.
func (p *Publisher) rebuildFilter(filter *ledgerrpc.Filter) (isChanged bool) {
	previous := *filter
	*filter, p.hasStaleFilter = ledgerrpc.Filter{}, false
	for _, open := range slices.Concat(p.settlements.streams, p.markets.streams) {
		open.selection.AddToFilter(filter)
	}
	// These include the traders of the parked streams.
	for trader := range p.registry.owners {
		filter.Traders.Add(uint32(trader))
	}
	return !filter.Equal(&previous)
}
