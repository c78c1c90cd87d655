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
}

// Query takes ownership of request, sends it, and repeats it after a failover. It calls done once,
// with the reply or an error, unless cancel is called first.
func (c *Core) Query(request *kiwarav1.ClientMessage, done func(*kiwarav1.ServerMessage, error)) (cancel func(), err error) {
	if err := c.checkRequestCount("queries", len(c.queries), kiwarav1.MaxConnectionQueries); err != nil {
		return nil, err
	}
	c.lastRequestID++
	request.RequestId, request.MinBatch = c.lastRequestID, max(request.MinBatch, c.settledBatch)
	c.queries[request.RequestId] = &query{request, done}
	c.sendMessage(request)
	return func() { delete(c.queries, request.RequestId) }, nil
}

// Subscribe takes ownership of request and opens a stream that survives failovers. It calls deliver
// in strictly increasing batch order, until it calls end or cancel is called. deliver may call cancel.
func (c *Core) Subscribe(request *kiwarav1.Subscribe, deliver func(*kiwarav1.SettledBatch), end func(error)) (cancel func(), err error) {
	if err := c.checkRequestCount("streams", len(c.streams), kiwarav1.MaxConnectionStreams); err != nil {
		return nil, err
	}
	added := c.addStream(request, func(batch *kiwarav1.SettledBatch) error { deliver(batch); return nil }, end)
	c.sendSubscribe(added)
	return func() {
		if c.streams[added.id] == nil {
			return
		}
		delete(c.streams, added.id)
		c.sendMessage(&kiwarav1.ClientMessage{RequestId: added.id, Body: &kiwarav1.ClientMessage_Unsubscribe{Unsubscribe: &kiwarav1.Unsubscribe{}}})
	}, nil
}

func (c *Core) checkRequestCount(kind string, count, limit int) error {
	if c.err == nil && count >= limit {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, "the connection has reached its limit of %d %s", limit, kind)
	}
	return c.err
}

func (c *Core) addStream(request *kiwarav1.Subscribe, deliver func(*kiwarav1.SettledBatch) error, end func(error)) *stream {
	c.lastRequestID++
	c.streams[c.lastRequestID] = &stream{c.lastRequestID, request, deliver, end}
	return c.streams[c.lastRequestID]
}

func (c *Core) sendSubscribe(stream *stream) {
	c.sendMessage(&kiwarav1.ClientMessage{RequestId: stream.id, Body: &kiwarav1.ClientMessage_Subscribe{Subscribe: stream.request}})
}

func (c *Core) resendRequests() {
	for _, id := range slices.Sorted(maps.Keys(c.streams)) {
		c.sendSubscribe(c.streams[id])
	}
	for _, id := range slices.Sorted(maps.Keys(c.queries)) {
		c.sendMessage(c.queries[id].request)
	}
}

func (c *Core) abortRequests(err error) {
	for _, id := range slices.Sorted(maps.Keys(c.streams)) {
		c.streams[id].end(err)
	}
	for _, id := range slices.Sorted(maps.Keys(c.queries)) {
		c.queries[id].done(nil, err)
	}
	clear(c.streams)
	clear(c.queries)
}

func (c *Core) handleReply(query *query, reply *kiwarav1.ServerMessage) {
	delete(c.queries, reply.RequestId)
	if err := reply.GetError(); err != nil {
		query.done(nil, err)
		return
	}
	c.observeSettled(max(
		reply.GetProgress().GetSettledBatch(), reply.GetCatalog().GetBatch(), reply.GetMarket().GetBatch(),
		reply.GetTrader().GetBatch(), reply.GetBalances().GetBatch(), reply.GetOpenOrders().GetBatch(),
		reply.GetOrderStatus().GetBatch(), reply.GetHistory().GetBatch(),
	))
	query.done(reply, nil)
}

func (c *Core) handleStreamMessage(stream *stream, message *kiwarav1.ServerMessage) error {
	switch body := message.Body.(type) {
	case *kiwarav1.ServerMessage_Subscribed:
		if stream.request.AfterBatch == nil {
			stream.request.AfterBatch = &body.Subscribed.AfterBatch
			c.observeSettled(body.Subscribed.AfterBatch)
		}
		if stream == c.settlements {
			c.markReady()
		}
	case *kiwarav1.ServerMessage_SettledBatch:
		batch := body.SettledBatch.Batch
		if previous := stream.request.GetAfterBatch(); batch <= previous {
			return fmt.Errorf("gateway sent batch %d after batch %d", batch, previous)
		}
		c.observeSettled(batch)
		if err := stream.deliver(body.SettledBatch); err != nil {
			return err
		}
		stream.request.AfterBatch = &batch
	case *kiwarav1.ServerMessage_Error:
		// A credential failure ends the settlement stream too; handleCredentialFailures decides on it.
		isUnauthenticated := body.Error.Code == kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
		if isTransient(body.Error) || stream == c.settlements && isUnauthenticated {
			return body.Error
		}
		delete(c.streams, stream.id)
		stream.end(body.Error)
	}
	return nil
}
