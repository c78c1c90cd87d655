package clientcore

import (
	"fmt"
	"maps"
	"slices"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

type query struct {
	request *kiwarav1.ClientMessage
	done    func(*kiwarav1.ServerMessage, error)
}

type stream struct {
	id uint64
	// request.AfterBatch follows the last delivered batch, so that request resumes the stream.
	request *kiwarav1.Subscribe
	// deliver returns an error if the batch is malformed.
	deliver func(*kiwarav1.SettledBatch) error
	end     func(error)
	// partial holds the fragments of an incomplete batch.
	partial *kiwarav1.SettledBatch
	// onOpen is set for the settlement stream only.
	onOpen func()
}

// requestTable holds the unanswered queries and the open streams, by request ID.
type requestTable struct {
	clock  *clock
	view   *chainView
	sender sender

	lastRequestID uint64
	queries       map[uint64]*query
	streams       map[uint64]*stream
}

func newRequestTable(clock *clock, view *chainView, sender sender) requestTable {
	return requestTable{clock: clock, view: view, sender: sender, queries: map[uint64]*query{}, streams: map[uint64]*stream{}}
}

func (t *requestTable) startQuery(request *kiwarav1.ClientMessage, done func(*kiwarav1.ServerMessage, error)) (cancel func(), err error) {
	if err := checkRequestCount("queries", len(t.queries), kiwarav1.MaxConnectionQueries); err != nil {
		return nil, err
	}
	t.lastRequestID++
	request.RequestId, request.MinBatch = t.lastRequestID, max(request.MinBatch, t.view.settledBatch)
	t.queries[request.RequestId] = &query{request, done}
	t.sender.sendMessage(request)
	return func() { delete(t.queries, request.RequestId) }, nil
}

func (t *requestTable) openStream(request *kiwarav1.Subscribe, deliver func(*kiwarav1.SettledBatch), end func(error)) (cancel func(), err error) {
	if err := checkRequestCount("streams", len(t.streams), kiwarav1.MaxConnectionStreams); err != nil {
		return nil, err
	}
	added := t.addStream(request, func(batch *kiwarav1.SettledBatch) error { deliver(batch); return nil }, end)
	t.sendSubscribe(added)
	return func() {
		if t.streams[added.id] == nil {
			return
		}
		delete(t.streams, added.id)
		sendUnsubscribe(t.sender, added.id)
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

func (t *requestTable) addStream(request *kiwarav1.Subscribe, deliver func(*kiwarav1.SettledBatch) error, end func(error)) *stream {
	t.lastRequestID++
	t.streams[t.lastRequestID] = &stream{id: t.lastRequestID, request: request, deliver: deliver, end: end}
	return t.streams[t.lastRequestID]
}

func (t *requestTable) sendSubscribe(stream *stream) {
	stream.request.Fragments, stream.partial = true, nil
	t.sender.sendMessage(&kiwarav1.ClientMessage{RequestId: stream.id, Body: &kiwarav1.ClientMessage_Subscribe{Subscribe: stream.request}})
}

func (t *requestTable) resendAll() {
	for _, id := range slices.Sorted(maps.Keys(t.streams)) {
		t.sendSubscribe(t.streams[id])
	}
	for _, id := range slices.Sorted(maps.Keys(t.queries)) {
		t.sender.sendMessage(t.queries[id].request)
	}
}

// withdrawFrom closes the streams on a link that stays open. Every request gets a new ID, so that
// what the link still delivers is ignored.
func (t *requestTable) withdrawFrom(demoted sender) {
	for _, id := range slices.Sorted(maps.Keys(t.streams)) {
		sendUnsubscribe(demoted, id)
		t.lastRequestID++
		t.streams[id].id, t.streams[t.lastRequestID] = t.lastRequestID, t.streams[id]
		delete(t.streams, id)
	}
	for _, id := range slices.Sorted(maps.Keys(t.queries)) {
		t.lastRequestID++
		t.queries[id].request.RequestId, t.queries[t.lastRequestID] = t.lastRequestID, t.queries[id]
		delete(t.queries, id)
	}
}

func (t *requestTable) abortAll(err error) {
	for _, id := range slices.Sorted(maps.Keys(t.streams)) {
		t.streams[id].end(err)
	}
	for _, id := range slices.Sorted(maps.Keys(t.queries)) {
		t.queries[id].done(nil, err)
	}
	clear(t.streams)
	clear(t.queries)
}

// handleMessage ignores the messages of cancelled requests. It returns an error if the link must be abandoned.
func (t *requestTable) handleMessage(message *kiwarav1.ServerMessage) error {
	if stream := t.streams[message.RequestId]; stream != nil {
		return t.handleStreamMessage(stream, message)
	}
	if query := t.queries[message.RequestId]; query != nil {
		return t.handleReply(query, message)
	}
	return nil
}

func (t *requestTable) handleReply(query *query, reply *kiwarav1.ServerMessage) error {
	batch := max(
		reply.GetProgress().GetSettledBatch(), reply.GetCatalog().GetBatch(), reply.GetMarket().GetBatch(),
		reply.GetTrader().GetBatch(), reply.GetBalances().GetBatch(), reply.GetOpenOrders().GetBatch(),
		reply.GetOrderStatus().GetBatch(), reply.GetHistory().GetBatch(), reply.GetDepth().GetBatch(), reply.GetTrades().GetBatch(), reply.GetFoundBatch().GetBatch(),
	)
	if err := t.view.observeSettled(batch, t.clock); err != nil {
		return err
	}
	if delete(t.queries, reply.RequestId); reply.GetError() != nil {
		query.done(nil, reply.GetError())
	} else {
		query.done(reply, nil)
	}
	return nil
}

func (t *requestTable) handleStreamMessage(stream *stream, message *kiwarav1.ServerMessage) error {
	switch body := message.Body.(type) {
	case *kiwarav1.ServerMessage_Subscribed:
		if stream.request.AfterBatch == nil {
			if err := t.view.observeSettled(body.Subscribed.AfterBatch, t.clock); err != nil {
				return err
			}
			stream.request.AfterBatch = &body.Subscribed.AfterBatch
		}
		if stream.onOpen != nil {
			stream.onOpen()
		}
	case *kiwarav1.ServerMessage_SettledBatch:
		return t.handleFragment(stream, body.SettledBatch)
	case *kiwarav1.ServerMessage_Error:
		// A credential failure ends the settlement stream too; handleCredentialFailures decides on it.
		isUnauthenticated := body.Error.Code == kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
		if isTransient(body.Error) || stream.onOpen != nil && isUnauthenticated {
			return body.Error
		}
		delete(t.streams, stream.id)
		stream.end(body.Error)
	}
	return nil
}

func (t *requestTable) handleFragment(stream *stream, fragment *kiwarav1.SettledBatch) error {
	if previous := stream.request.GetAfterBatch(); fragment.Batch <= previous {
		return fmt.Errorf("gateway sent batch %d after batch %d", fragment.Batch, previous)
	}
	batch, err := JoinFragment(stream.partial, fragment)
	if stream.partial = batch; err != nil || batch.HasMore {
		return err
	}
	if stream.partial = nil; stream.request.Proofs {
		if _, err := VerifySettlement(t.view.network, batch); err != nil {
			return fmt.Errorf("verify the settlement of batch %d: %w", batch.Batch, err)
		}
	}
	if err := t.view.observeSettled(batch.Batch, t.clock); err != nil {
		return err
	}
	afterBatch := batch.Batch
	if err := stream.deliver(batch); err != nil {
		return err
	}
	stream.request.AfterBatch = &afterBatch
	return nil
}
