package gateway

import (
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxQueries bounds the unanswered queries of all sessions. Sessions without a
	// trader may add to them only up to maxAnonymousQueries.
	maxQueries          = 4096
	maxAnonymousQueries = maxQueries / 2
	// minBatchTimeout bounds the wait for a query's min_batch.
	minBatchTimeout = time.Second
)

// queries tracks the unanswered queries.
type queries struct {
	count, historyPageCount int
	// waiters holds the queries whose batch is not published yet.
	waiters []*query
	// queue builds the replies that may be large.
	queue node.Queue
}

// query is one unanswered query. It ends with exactly one call of reply,
// replyOffLoop or fail.
type query struct {
	session *Session
	request *kiwarav1.ClientMessage
	// batch is the lowest acceptable batch while the query waits, and then the one that is read.
	batch    uint64
	deadline time.Duration
}

// startQuery reads at the watermark or later, which covers every batch that this
// gateway has shown to anyone.
func (g *Gateway) startQuery(session *Session, request *kiwarav1.ClientMessage) {
	limit := getFairLimit(maxQueries, session.queryCount, false)
	if len(session.traders) == 0 {
		limit = maxAnonymousQueries
	}
	if session.queryCount >= kiwarav1.MaxConnectionQueries || g.queries.count >= limit {
		session.send(request.RequestId, newErrorMessage(
			g.newOverloadedError("%d queries are in progress, %d of them on this connection", g.queries.count, session.queryCount)))
		return
	}
	session.queryCount++
	g.queries.count++
	started := &query{session, request, max(request.MinBatch, g.ledger.Watermark()), g.environment.Now() + minBatchTimeout}
	if !g.tryDispatch(started) {
		g.queries.waiters = append(g.queries.waiters, started)
	}
}

func (g *Gateway) releaseWaiters() {
	g.queries.waiters = slices.DeleteFunc(g.queries.waiters, g.tryDispatch)
}

// tryDispatch reports whether waiting has stopped waiting. Its batch must be
// published, so that no reply outlives the revocation of the session's key.
func (g *Gateway) tryDispatch(waiting *query) bool {
	switch {
	case waiting.batch <= g.publisher.publishedBatch:
		waiting.batch = g.publisher.publishedBatch
		if failure := g.dispatchQuery(waiting); failure != nil {
			waiting.fail(failure)
		}
	case g.environment.Now() >= waiting.deadline:
		waiting.fail(newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the query needs batch %d, and this gateway is at batch %d", waiting.batch, g.publisher.publishedBatch))
	default:
		return false
	}
	return true
}

// dispatchQuery starts to answer ready, or returns why it cannot.
func (g *Gateway) dispatchQuery(ready *query) *kiwarav1.Error {
	switch body := ready.request.Body.(type) {
	case *kiwarav1.ClientMessage_GetTrader:
		return g.readTrader(ready, body.GetTrader)
	case *kiwarav1.ClientMessage_GetBalances:
		return g.readBalances(ready, body.GetBalances)
	case *kiwarav1.ClientMessage_GetOpenOrders:
		return g.readOpenOrders(ready, body.GetOpenOrders)
	case *kiwarav1.ClientMessage_GetOrderStatus:
		return g.readOrderStatus(ready, body.GetOrderStatus)
	case *kiwarav1.ClientMessage_GetHistory:
		return g.readHistory(ready, body.GetHistory)
	case *kiwarav1.ClientMessage_GetMarket:
		g.readMarket(ready, body.GetMarket)
	case *kiwarav1.ClientMessage_GetCatalog:
		g.readCatalog(ready)
	case *kiwarav1.ClientMessage_GetNetworkStatus:
		ready.reply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_NetworkStatus{NetworkStatus: g.getNetworkStatus()}})
	default:
		return newError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "the message has no body that this gateway knows")
	}
	return nil
}

func (q *query) encodeReply(message *kiwarav1.ServerMessage) []byte {
	message.RequestId = q.request.RequestId
	return encodeFrame(message)
}

func (q *query) finish(frame []byte) {
	q.session.queryCount--
	q.session.gateway.queries.count--
	q.session.sendFrame(frame)
}

func (q *query) reply(message *kiwarav1.ServerMessage) { q.finish(q.encodeReply(message)) }

func (q *query) fail(failure *kiwarav1.Error) { q.reply(newErrorMessage(failure)) }

// replyOffLoop calls build, and encodes its result, off the event loop.
func (q *query) replyOffLoop(build func() *kiwarav1.ServerMessage) {
	var frame []byte
	q.session.gateway.queries.queue.Run(func() { frame = q.encodeReply(build()) }, func() { q.finish(frame) })
}

// onRead returns a ledger callback that fails q on an error, and otherwise calls handle.
func onRead[Result any](q *query, handle func(Result)) func(Result, error) {
	return func(result Result, err error) {
		if err != nil {
			q.fail(convertReadError(err))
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

func convertReadError(err error) *kiwarav1.Error {
	code := kiwarav1.ErrorCode_ERROR_CODE_INTERNAL
	switch {
	case errors.Is(err, ledgerclient.ErrUnavailable):
		code = kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE
	case errors.Is(err, ledgerclient.ErrNotFound):
		code = kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND
	case errors.Is(err, ledgerclient.ErrNotOwner):
		code = kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	case errors.Is(err, ledgerclient.ErrTooLarge):
		code = kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	}
	return newError(code, "%v", err)
}
