// Package query answers clients' queries from the ledger, each as a budget.Job.
package query

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/batchcache"
	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// A session.Party may have maxOwnerQueries unanswered queries, and beyond that each of its
	// sessions guaranteedQueries, because the clients behind one proxy share a party.
	maxOwnerQueries   = 1024
	guaranteedQueries = 4
	// maxTotalOwnerQueries ends that guarantee, since the queries of closed sessions also wait.
	// An anonymous source may have as many as are left of it.
	maxTotalOwnerQueries = 1 << 16
	// maxRequestBytes bounds a waiting query, apart from its accounts.
	maxRequestBytes = 1 << 10
	// minBatchTimeout bounds the wait for a query's min_batch.
	minBatchTimeout = time.Second
)

// The nominal CPU time of a query, at the gateway and the ledger.
const (
	queryCost = 50 * time.Microsecond
	// shardCost is for each further shard that a query reads.
	shardCost     = 30 * time.Microsecond
	rowCost       = time.Microsecond
	replyByteCost = 2 * time.Nanosecond
	// jsonByteCost is for converting one byte of a reply to JSON.
	jsonByteCost      = 150 * time.Nanosecond
	scannedOrderCost  = 100 * time.Nanosecond
	typicalShardCount = 32
)

// Service answers the queries of all sessions. One event loop must make all calls.
type Service struct {
	// Administrator has the roles in its row, and their log in its history.
	Administrator protocol.TraderID
	Network       *protocol.Network

	environment      node.Environment
	ledger           *ledgerclient.Reader
	scheduler        *budget.Scheduler
	getStatus        func() *kiwarav1.NetworkStatus
	catalog          catalogCache
	depthCursors     depthCursors
	indicativePrices indicativePrices
	markets          marketsReader
	outcomes         *batchcache.Cache
	scans            scanLimiter
	outcomeListTime  tokenbucket.Bucket

	// publishedBatch is the last batch whose revocations have been applied.
	publishedBatch uint64
	sessionCounts  map[*session.Session]int
	ownerCounts    map[*session.Owner]int
	partyCounts    map[session.Party]int
	// waiters holds the queries whose batch is not published yet.
	waiters []*query
}

// query is one unanswered query. It ends with exactly one call of finish.
type query struct {
	service *Service
	session *session.Session
	party   session.Party
	request *kiwarav1.ClientMessage
	// batch is the lowest acceptable batch while the query waits, and then the one that is read.
	batch    uint64
	deadline time.Duration
	cost     time.Duration
	// finishJob is nil unless the query runs.
	finishJob func(cost time.Duration)
}

// plan says how to answer a query, or why it is invalid.
type plan struct {
	failure  *kiwarav1.Error
	estimate time.Duration
	run      func()
}

// NewService returns a Service that answers GetNetworkStatus with the result of getStatus.
func NewService(environment node.Environment, ledger *ledgerclient.Reader, scheduler *budget.Scheduler, getStatus func() *kiwarav1.NetworkStatus) *Service {
	return &Service{
		environment: environment, ledger: ledger, scheduler: scheduler, getStatus: getStatus, outcomes: newOutcomeCache(environment, ledger),
		sessionCounts: map[*session.Session]int{}, ownerCounts: map[*session.Owner]int{}, partyCounts: map[session.Party]int{},
		outcomeListTime: newOutcomeListBudget(),
	}
}

// StartQuery reads at the watermark or later, which covers every batch that this
// gateway has shown to anyone.
func (s *Service) StartQuery(client *session.Session, request *kiwarav1.ClientMessage) {
	party, sessionCount := client.GetParty(), s.sessionCounts[client]
	partyLimit := maxOwnerQueries
	if sessionCount < guaranteedQueries {
		partyLimit = maxTotalOwnerQueries
	}
	if party.IsAnonymous {
		partyLimit = min(partyLimit, maxTotalOwnerQueries-s.ownerCounts[party.Owner])
	}
	if sessionCount >= kiwarav1.MaxConnectionQueries || s.partyCounts[party] >= partyLimit {
		client.SendError(request.RequestId, session.NewOverloadedError(session.RetryDelay,
			"the client has %d queries in progress, %d of them on this connection", s.partyCounts[party], sessionCount))
		return
	}
	s.sessionCounts[client]++
	s.ownerCounts[party.Owner]++
	s.partyCounts[party]++
	started := &query{
		service: s, session: client, party: party, request: request,
		batch: max(request.MinBatch, s.ledger.Watermark()), deadline: s.environment.Now() + minBatchTimeout,
	}
	maxBytes := maxRequestBytes + binary.MaxVarintLen64*len(request.GetGetBalances().GetAccounts())
	if failure := cmp.Or(started.makePlan().failure, session.CheckArgument("the query's length", request.SizeVT(), 0, maxBytes)); failure != nil {
		started.fail(failure)
	} else if !s.trySubmit(started) {
		s.waiters = append(s.waiters, started)
	}
}

// HandleCatalogChange precedes the HandleProgress of a batch that changed the catalog.
func (s *Service) HandleCatalogChange(batch uint64) { s.catalog.recordChange(batch) }

// HandleProgress takes the last published batch. Call it also periodically, for the timeouts.
func (s *Service) HandleProgress(publishedBatch uint64) {
	if publishedBatch > s.publishedBatch {
		s.outcomes.AdvanceTo(publishedBatch)
	}
	s.publishedBatch = publishedBatch
	if s.catalog.changedBatch == 0 {
		s.catalog.recordChange(publishedBatch)
	}
	s.waiters = slices.DeleteFunc(s.waiters, s.trySubmit)
}

// trySubmit reports whether waiting has stopped waiting. Its batch must be
// published, so that no reply outlives the revocation of the session's key.
func (s *Service) trySubmit(waiting *query) bool {
	switch {
	case waiting.batch <= s.publishedBatch:
		planned := waiting.makePlan()
		waiting.submitJob(planned.estimate, planned.run)
	case s.environment.Now() >= waiting.deadline:
		waiting.fail(session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the query needs batch %d, and this gateway is at batch %d", waiting.batch, s.publishedBatch))
	default:
		return false
	}
	return true
}

// submitJob calls run at the published batch, once the budget of q's session allows it.
func (q *query) submitJob(estimate time.Duration, run func()) {
	q.service.scheduler.SubmitJob(q.session, queryCost+estimate, func(finishJob func(time.Duration)) {
		q.batch, q.finishJob = q.service.publishedBatch, finishJob
		if q.session.IsClosed() {
			q.finish(nil)
			return
		}
		run()
	})
}

// suspendJob lets other jobs run while q waits for shared work. submitJob continues q.
func (q *query) suspendJob() {
	finishJob := q.finishJob
	q.finishJob = nil
	finishJob(queryCost)
}

func (q *query) makePlan() plan {
	switch body := q.request.Body.(type) {
	case *kiwarav1.ClientMessage_GetTrader:
		return q.planTrader(body.GetTrader)
	case *kiwarav1.ClientMessage_ListTraders:
		return q.planTraderList(body.ListTraders)
	case *kiwarav1.ClientMessage_GetRoles:
		return q.planRoles()
	case *kiwarav1.ClientMessage_GetBalances:
		return q.planBalances(body.GetBalances)
	case *kiwarav1.ClientMessage_GetOpenOrders:
		return q.planOpenOrders(body.GetOpenOrders)
	case *kiwarav1.ClientMessage_GetOrderStatus:
		return q.planOrderStatus(body.GetOrderStatus)
	case *kiwarav1.ClientMessage_GetHistory:
		return q.planHistory(body.GetHistory)
	case *kiwarav1.ClientMessage_FindBatch:
		return plan{estimate: historyEstimate, run: func() { q.findBatch(body.FindBatch.GetTimeMs()) }}
	case *kiwarav1.ClientMessage_GetBalanceProof:
		return q.planBalanceProof(body.GetBalanceProof)
	case *kiwarav1.ClientMessage_GetDepth:
		return q.planDepth(body.GetDepth)
	case *kiwarav1.ClientMessage_GetTrades:
		return q.planTrades(body.GetTrades)
	case *kiwarav1.ClientMessage_GetMarket:
		return plan{run: func() { q.readMarket(body.GetMarket) }}
	case *kiwarav1.ClientMessage_GetMarkets:
		return plan{estimate: catalogEstimate, run: q.readAllMarkets}
	case *kiwarav1.ClientMessage_GetCatalog:
		return plan{estimate: catalogEstimate, run: func() { q.service.catalog.readCatalog(q) }}
	case *kiwarav1.ClientMessage_GetNetworkStatus:
		return plan{run: func() {
			q.reply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_NetworkStatus{NetworkStatus: q.service.getStatus()}})
		}}
	}
	return plan{failure: session.NewError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the message has no body that this gateway knows")}
}

// selectBatch makes q continue the read of an earlier page, unless pageBatch is nil.
func (q *query) selectBatch(pageBatch *uint64) {
	if pageBatch != nil {
		q.batch = *pageBatch
	}
}

// getClient returns the party that the ledger charges for q's reads of public data.
func (q *query) getClient() ledgerrpc.ClientID {
	if trader := q.session.GetFirstTrader(); trader != nil {
		return ledgerrpc.GetTraderClient(trader.ID)
	}
	return ledgerrpc.AnonymousClient
}

func (q *query) finish(frame []byte) {
	if q.session.ConvertsToJSON {
		q.cost += jsonByteCost * time.Duration(len(frame))
	}
	decrementCount(q.service.sessionCounts, q.session)
	decrementCount(q.service.ownerCounts, q.party.Owner)
	decrementCount(q.service.partyCounts, q.party)
	if q.session.SendFrame(frame); q.finishJob != nil {
		q.finishJob(queryCost + q.cost + replyByteCost*time.Duration(len(frame)))
	}
}

func decrementCount[Key comparable](counts map[Key]int, key Key) {
	if counts[key]--; counts[key] == 0 {
		delete(counts, key)
	}
}

func (q *query) reply(message *kiwarav1.ServerMessage) {
	q.finish(session.EncodeFrame(q.request.RequestId, message))
}

func (q *query) fail(failure *kiwarav1.Error) {
	q.finish(session.EncodeError(q.request.RequestId, failure))
}

// replyWithRows is replyOffLoop for rowCount rows. A few cost less than waking a worker, which longer replies may keep busy.
func (q *query) replyWithRows(rowCount int, build func() *kiwarav1.ServerMessage) {
	const maxInlineRows = 64
	if rowCount > maxInlineRows {
		q.replyOffLoop(build)
	} else {
		q.reply(build())
	}
}

// replyOffLoop calls build, and encodes its result, off the event loop. build may add to q.cost.
func (q *query) replyOffLoop(build func() *kiwarav1.ServerMessage) {
	var frame []byte
	q.service.environment.Run(func() { frame = session.EncodeFrame(q.request.RequestId, build()) }, func() { q.finish(frame) })
}

// onRead returns a ledger callback that fails q on an error, and otherwise calls handle.
func onRead[Result any](q *query, handle func(Result)) func(Result, error) {
	return func(result Result, err error) {
		if errors.Is(err, ledgerclient.ErrTooLarge) {
			q.cost += rowCost * ledgerrpc.MaxReplyRows
		}
		if err != nil {
			q.fail(records.ConvertError(err))
			return
		}
		handle(result)
	}
}

// replyOnRead is onRead that answers q with the result of build, called off the event loop.
func replyOnRead[Result any](q *query, build func(Result) *kiwarav1.ServerMessage) func(Result, error) {
	return onRead(q, func(result Result) {
		q.replyOffLoop(func() *kiwarav1.ServerMessage { return build(result) })
	})
}
