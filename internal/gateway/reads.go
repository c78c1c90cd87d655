package gateway

import (
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/gateway/auth"
	"kiwara.example/kiwara/internal/gateway/books"
	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/continuity"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/query"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/stream"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// ledgerState is what the other loops know of the read loop. It is immutable.
type ledgerState struct {
	watermark, publishedBatch uint64
	hasWatermark              bool
	// isProvenCurrent and isCatchingUp are those of the ledgerclient.Replicas and Feed.
	isProvenCurrent, isCatchingUp bool
	// unreachableShard is -1 if a majority of every shard's replicas responds.
	unreachableShard int
	// isAdvancing is false once the watermark has stayed the same for stoppedIntervals.
	isAdvancing bool
}

// Settlement counts as stopped after stoppedIntervals batch intervals, and at least minStoppedTime, without a batch.
const (
	stoppedIntervals = 5
	minStoppedTime   = time.Second
)

// settledLedger implements stream.Ledger and continuity.Ledger, which both follow the batches and read earlier ones.
type settledLedger struct {
	*ledgerclient.Feed
	*ledgerclient.Reader
}

// readPath wires the components of the read loop.
type readPath struct {
	loop          node.Loop
	ledger        *ledgerclient.Client
	authenticator *auth.Authenticator
	publisher     *stream.Publisher
	books         *books.Publisher
	queries       *query.Service
	continuity    *continuity.Checker
	recent        recentBatches
	onSettlement  func(batch uint64)
	state         atomic.Pointer[ledgerState]
	network       *protocol.Network
	// advancedAt is when the watermark last rose.
	advancedAt time.Duration
}

func newReadPath(loop node.Loop, config Config, describeNetwork func() *kiwarav1.NetworkStatus, onSettlement func(batch uint64)) *readPath {
	r, scheduler := &readPath{loop: loop, network: config.Network, onSettlement: onSettlement}, budget.NewScheduler(loop)
	r.ledger = ledgerclient.New(loop, config.Network, config.Index, func() {
		r.updateState()
		r.publisher.PublishBatches()
	})
	r.authenticator = auth.New(loop, config.Network, config.Key.PublicKey(), r.ledger.Reader, scheduler)
	settled := settledLedger{r.ledger.Feed, r.ledger.Reader}
	r.continuity = continuity.New(loop, config.Network, settled, scheduler)
	r.publisher = stream.NewPublisher(loop, config.Network, settled, scheduler, r.handlePublication)
	r.books = books.NewPublisher(loop, config.Network, r.ledger.Feed, r.ledger.Reader, scheduler)
	r.publisher.AnonymousFramesPerSecond, r.books.AnonymousFramesPerSecond = config.AnonymousFramesPerSecond, config.AnonymousFramesPerSecond
	r.queries = query.NewService(loop, r.ledger.Reader, scheduler, func() *kiwarav1.NetworkStatus {
		status := describeNetwork()
		if shard := r.getState().unreachableShard; shard >= 0 {
			status.UnreachableShard = new(uint32(shard))
		}
		return status
	})
	r.queries.Administrator, r.queries.Network = config.Administrator, config.Network
	r.state.Store(&ledgerState{})
	return r
}

func (r *readPath) start() {
	const tickInterval = 100 * time.Millisecond
	r.ledger.Start()
	node.RunPeriodically(r.loop, tickInterval, func() {
		r.continuity.RemoveClosedSessions()
		r.updateState()
	})
}

// getState is safe for concurrent use.
func (r *readPath) getState() *ledgerState { return r.state.Load() }

func (r *readPath) updateState() {
	now, watermark := r.loop.Now(), r.ledger.Reader.Watermark()
	if watermark > r.getState().watermark {
		r.advancedAt = now
	}
	state := &ledgerState{
		watermark: watermark, publishedBatch: r.ledger.Feed.TakenBatch(), hasWatermark: r.ledger.Replicas.IsReady(), isProvenCurrent: r.ledger.Replicas.IsProvenCurrent(),
		isCatchingUp: r.ledger.Feed.IsCatchingUp(), unreachableShard: r.ledger.Replicas.FindUnreachableShard(r.ledger.Feed.TakenBatch()),
		isAdvancing: now-r.advancedAt < max(minStoppedTime, stoppedIntervals*r.network.ParametersAt(watermark+1).BatchInterval()),
	}
	if previous := r.state.Swap(state); state.publishedBatch > previous.publishedBatch {
		r.onSettlement(state.publishedBatch)
	}
	r.queries.HandleProgress(state.publishedBatch)
}

func (r *readPath) handlePublication(batch *ledgerclient.Batch) {
	if err := r.continuity.HandlePublication(&batch.Certificate); err != nil {
		r.loop.Fail(err)
	}
	if recent := r.recent.findBatch(batch.Number()); recent != nil {
		recent.recordSettlement(batch, r.loop.Now())
		node.ObserveSince(r.loop, "acknowledgment_to_publication", recent.cutAt)
	}
	r.books.HandlePublication(batch)
	r.authenticator.ApplyRevocations(batch.Number(), batch.Summary.Revocations)
	r.authenticator.ObserveBatch(batch.Number(), batch.Summary.ChangesCatalog)
	if batch.Summary.ChangesCatalog {
		r.queries.HandleCatalogChange(batch.Number())
	}
	r.updateState()
}

// openStream replaces the stream that requestID names, whichever publisher has it.
func (r *readPath) openStream(client *session.Session, requestID uint64, request *kiwarav1.Subscribe) {
	r.closeStream(client, requestID)
	if request.GetBooks() {
		r.books.OpenStream(client, requestID, request)
	} else {
		r.publisher.OpenStream(client, requestID, request)
	}
}

func (r *readPath) closeStream(client *session.Session, requestID uint64) {
	r.publisher.CloseStream(client, requestID)
	r.books.CloseStream(client, requestID)
}

func (r *readPath) hasStreams(client *session.Session) bool {
	return r.publisher.HasStreams(client) || r.books.HasStreams(client)
}
