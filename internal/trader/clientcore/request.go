package clientcore

import (
	"fmt"
	"maps"
	"slices"
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// query is sent to the primary, and also to the standby if that answer is late or UNAVAILABLE. The first reply counts.
type query struct {
	request *kiwarav1.ClientMessage
	done    func(*kiwarav1.ServerMessage, error)
	// hedge is the standby that got a copy, or nil.
	hedge *link
	// failure is the primary's error, since failedAt, while the standby may still answer.
	failure  *kiwarav1.Error
	failedAt time.Time
}

// requestTable holds the unanswered queries and the open streams, by request ID.
type requestTable struct {
	clock    *clock
	view     *chainView
	failover *failover

	lastRequestID uint64
	queries       map[uint64]*query
	streams       []*stream
	// unsent holds the queries that wait for the primary, or for one of its slots, oldest first. Some may have ended.
	unsent []*query
}

func newRequestTable(clock *clock, view *chainView, failover *failover) requestTable {
	return requestTable{clock: clock, view: view, failover: failover, queries: map[uint64]*query{}}
}

func (t *requestTable) allocateID() uint64 {
	t.lastRequestID++
	return t.lastRequestID
}

func (t *requestTable) startQuery(request *kiwarav1.ClientMessage, done func(*kiwarav1.ServerMessage, error)) (*query, error) {
	if err := checkRequestCount("queries", len(t.queries), kiwarav1.MaxConnectionQueries); err != nil {
		return nil, err
	}
	request.RequestId, request.MinBatch = t.allocateID(), max(request.MinBatch, t.view.settledBatch)
	started := &query{request: request, done: done}
	t.queries[request.RequestId] = started
	t.unsent = append(t.unsent, started)
	t.sendQueries()
	return started, nil
}

func (t *requestTable) sendQueries() {
	t.unsent = slices.DeleteFunc(t.unsent, func(query *query) bool { return !t.isPending(query) || t.failover.primary.trySendQuery(query.request) })
}

func (t *requestTable) isPending(query *query) bool {
	return t.queries[query.request.RequestId] == query
}

func (t *requestTable) removeQuery(query *query) { delete(t.queries, query.request.RequestId) }

// hedgeQuery sends a copy to the standby, if there is one with a free slot and the query has none.
func (t *requestTable) hedgeQuery(query *query) {
	if standby := t.failover.standby; query.hedge == nil && standby.trySendQuery(query.request) {
		query.hedge = standby
	}
}

// expireHedges ends the queries that the primary has failed, and the standby has left unanswered for timeout.
func (t *requestTable) expireHedges(timeout time.Duration) {
	if len(t.queries) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(t.queries)) {
		if query := t.queries[id]; query.failure != nil && t.clock.Now().Sub(query.failedAt) >= timeout {
			t.removeQuery(query)
			query.done(nil, query.failure)
		}
	}
}

func (t *requestTable) openStream(request *kiwarav1.Subscribe, deliver func(*kiwarav1.SettledBatch), end func(error)) (cancel func(), err error) {
	if err := checkRequestCount("streams", len(t.streams), kiwarav1.MaxConnectionStreams); err != nil {
		return nil, err
	}
	added := t.addStream(request, func(batch *kiwarav1.SettledBatch) (bool, error) {
		deliver(batch)
		return true, nil
	}, end)
	if request.AfterBatch == nil {
		added.minBatch = t.view.settledBatch
	}
	t.sendSubscribe(added)
	return func() {
		if t.findStream(added.id) == nil {
			return
		}
		t.removeStream(added)
		sendUnsubscribe(t.failover, added.id)
	}, nil
}

func sendUnsubscribe(target sender, id uint64) {
	target.sendMessage(&kiwarav1.ClientMessage{RequestId: id, Body: &kiwarav1.ClientMessage_Unsubscribe{Unsubscribe: &kiwarav1.Unsubscribe{}}})
}

func checkRequestCount(kind string, count, limit int) error {
	if count >= limit {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, "the connection has reached its limit of %d %s", limit, kind)
	}
	return nil
}

func (t *requestTable) addStream(request *kiwarav1.Subscribe, deliver func(*kiwarav1.SettledBatch) (bool, error), end func(error)) *stream {
	added := &stream{id: t.allocateID(), request: request, deliver: deliver, end: end}
	t.streams = append(t.streams, added)
	return added
}

func (t *requestTable) sendSubscribe(stream *stream) {
	stream.restart()
	t.failover.sendMessage(&kiwarav1.ClientMessage{RequestId: stream.id, Body: &kiwarav1.ClientMessage_Subscribe{Subscribe: stream.request}})
}

// replaceSubscription sends the changed request of stream under a new ID, so that the answers to the previous one are ignored.
func (t *requestTable) replaceSubscription(stream *stream) {
	sendUnsubscribe(t.failover, stream.id)
	stream.id = t.allocateID()
	t.sendSubscribe(stream)
}

func (t *requestTable) resendAll() {
	for _, stream := range t.streams {
		stream.wasPaused = false
		t.sendSubscribe(stream)
	}
	t.unsent = nil
	for _, id := range slices.Sorted(maps.Keys(t.queries)) {
		query := t.queries[id]
		query.hedge, query.failure = nil, nil
		t.unsent = append(t.unsent, query)
	}
	t.sendQueries()
}

// withdrawFrom closes the streams on a link that stays open. Each gets a new ID, so that
// what the link still delivers is ignored.
func (t *requestTable) withdrawFrom(demoted sender) {
	for _, stream := range t.streams {
		sendUnsubscribe(demoted, stream.id)
		stream.id = t.allocateID()
	}
}

func (t *requestTable) abortAll(err error) {
	for _, stream := range t.streams {
		stream.uncertified = nil
		stream.end(err)
	}
	for _, id := range slices.Sorted(maps.Keys(t.queries)) {
		t.queries[id].done(nil, err)
	}
	t.streams = nil
	clear(t.queries)
}

// handleMessage ignores the messages of cancelled requests. It returns an error if source must be abandoned.
func (t *requestTable) handleMessage(source *link, message *kiwarav1.ServerMessage) error {
	isPrimary := source == t.failover.primary
	if stream := t.findStream(message.RequestId); stream != nil && isPrimary {
		return t.handleStreamMessage(stream, message)
	}
	delete(source.queryIDs, message.RequestId)
	defer t.sendQueries()
	query := t.queries[message.RequestId]
	if query == nil || !isPrimary && source != query.hedge {
		return nil
	}
	if failure := message.GetError(); failure != nil {
		t.handleFailure(query, failure, isPrimary)
		return nil
	}
	return t.handleReply(query, message, isPrimary)
}

// handleFailure ends query with the primary's error, unless that is UNAVAILABLE and the standby may still answer.
func (t *requestTable) handleFailure(query *query, failure *kiwarav1.Error, isPrimary bool) {
	switch {
	case !isPrimary:
		query.hedge = nil
	case failure.Code == kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE:
		query.failure, query.failedAt = failure, t.clock.Now()
		t.hedgeQuery(query)
	default:
		query.failure, query.hedge = failure, nil
	}
	if query.failure != nil && query.hedge == nil {
		t.removeQuery(query)
		query.done(nil, query.failure)
	}
}

func (t *requestTable) handleReply(query *query, reply *kiwarav1.ServerMessage, isPrimary bool) error {
	if progress := reply.GetProgress(); progress != nil && query.request.GetGetProgress().GetCertificate() {
		if err := t.view.observeProgress(progress, isPrimary, true, t.clock.Now()); err != nil {
			return err
		}
		progress.SettledBatch = min(progress.SettledBatch, t.view.certifiedBatch)
		progress.CutBatch = max(progress.CutBatch, t.view.certifiedBatch)
	}
	batch := max(
		reply.GetProgress().GetSettledBatch(), reply.GetCatalog().GetBatch(), reply.GetMarket().GetBatch(), reply.GetMarkets().GetBatch(),
		reply.GetTrader().GetBatch(), reply.GetBalances().GetBatch(), reply.GetOpenOrders().GetBatch(),
		reply.GetOrderStatus().GetBatch(), reply.GetHistory().GetBatch(), reply.GetDepth().GetBatch(), reply.GetTrades().GetBatch(), reply.GetFoundBatch().GetBatch(),
		reply.GetTraderList().GetBatch(), reply.GetRoles().GetBatch(), reply.GetNetworkStatus().GetProgress().GetSettledBatch(),
	)
	if err := t.view.checkSettledClaim(batch, t.clock.Now()); err != nil {
		return err
	}
	t.view.advanceSettled(batch)
	t.removeQuery(query)
	query.done(reply, nil)
	return nil
}

func (t *requestTable) handleStreamMessage(stream *stream, message *kiwarav1.ServerMessage) error {
	switch body := message.Body.(type) {
	case *kiwarav1.ServerMessage_Subscribed:
		stream.handleSubscribed(body.Subscribed.AfterBatch, t.view)
	case *kiwarav1.ServerMessage_SettledBatch:
		stream.refusalCount = 0
		return stream.handleFragment(body.SettledBatch, t.view, t.clock.Now())
	case *kiwarav1.ServerMessage_Error:
		// A credential failure ends the settlement stream too; handleCredentialFailures decides on it.
		if stream.onOpen == nil && t.tryDeferStream(stream, body.Error) {
			return nil
		}
		isUnauthenticated := body.Error.Code == kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
		if body.Error.IsTransient() || stream.onOpen != nil && isUnauthenticated {
			return body.Error
		}
		t.removeStream(stream)
		stream.end(body.Error)
	}
	return nil
}

// tryDeferStream keeps the link of a refused stream once every gateway has refused it, and subscribes again after the retry
// delay. The handshakes of such clients would otherwise take the time of the gateways' own. It reports false if the client should move.
func (t *requestTable) tryDeferStream(refused *stream, failure *kiwarav1.Error) bool {
	const retriesPerGatewayRound, maxRetryDelay = 12, 10 * time.Second
	if failure.Code != kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED || failure.RetryAfterMs == 0 {
		return false
	}
	moveCount := len(t.failover.gateways.listUsable()) - 1
	isMoveDue := refused.refusalCount%(moveCount+retriesPerGatewayRound) < moveCount
	refused.refusalCount++
	if isMoveDue {
		return false
	}
	source, id, delay := t.failover.primary, refused.id, min(time.Duration(failure.RetryAfterMs)*time.Millisecond, maxRetryDelay)
	t.clock.schedule(t.clock.drawDuration(delay, 2*delay), func() {
		if t.failover.primary == source && t.findStream(id) == refused {
			t.sendSubscribe(refused)
		}
	})
	return true
}

// deliverBatches delivers the batches that have become certified, and reports whether others await that.
func (t *requestTable) deliverBatches() (isWaiting bool, err error) {
	for _, stream := range t.streams {
		for batch := stream.takeCertifiedBatch(t.view); batch != nil; batch = stream.takeCertifiedBatch(t.view) {
			batchNumber := batch.Batch
			t.view.advanceSettled(batchNumber)
			isDelivered, err := stream.deliver(batch)
			if err != nil {
				return false, err
			}
			if isDelivered {
				stream.request.AfterBatch = &batchNumber
			}
		}
		isWaiting = isWaiting || len(stream.uncertified) > 0
	}
	return isWaiting, nil
}

// checkUncertified returns an error if the gateway sent a batch before probedAt, and its reply has not certified it.
func (t *requestTable) checkUncertified(probedAt time.Time) error {
	for _, stream := range t.streams {
		for _, batch := range stream.uncertified {
			if batch.Batch > t.view.certifiedBatch && !batch.receivedAt.After(probedAt) {
				return fmt.Errorf("gateway sent the settled batch %d, but its last certified cut is %d", batch.Batch, t.view.certifiedBatch)
			}
		}
	}
	return nil
}

func (t *requestTable) findStream(id uint64) *stream {
	for _, stream := range t.streams {
		if stream.id == id {
			return stream
		}
	}
	return nil
}

// removeStream may be called while deliverBatches iterates.
func (t *requestTable) removeStream(removed *stream) {
	removed.uncertified = nil
	t.streams = slices.DeleteFunc(slices.Clone(t.streams), func(other *stream) bool { return other == removed })
}
