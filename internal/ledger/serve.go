package ledger

import (
	"slices"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/node"
)

func (n *Node) handleSubscription(gateway int, payload []byte) error {
	subscription, err := wire.DecodeSubscription(payload)
	if err == nil {
		n.subscriptions[gateway] = subscription.Shards
	}
	return err
}

// handleFetch serves a stored batch, applied or not. The peer repeats a fetch that is dropped.
func (n *Node) handleFetch(from node.ID, payload []byte) error {
	fetch, err := wire.DecodeFetch(payload)
	storedBatch := n.store.archive.LastBatch()
	if len(fetch.Shards) == 0 {
		fetch.Batch = max(fetch.Batch, storedBatch)
	}
	if err != nil || fetch.Batch == 0 || fetch.Batch > storedBatch || n.environment.IsSendingTo(from) {
		return err
	}
	var bundle *wire.Bundle
	var readErr error
	n.fetchReads.tryRun(func() { bundle, readErr = n.store.archive.Read(fetch.Batch) }, func() {
		if readErr != nil {
			n.handleReadError(readErr)
			return
		}
		n.environment.SendParts(from, wire.KindBundle, bundle.SelectShards(fetch.Shards).EncodeParts()...)
	})
	return nil
}

type queryKey struct {
	peer node.ID
	id   uint64
}

func (n *Node) handleQuery(from node.ID, payload []byte) error {
	query, err := wire.DecodeQuery(payload)
	key := queryKey{from, query.ID}
	if err != nil || n.queuedQueries[key] {
		return err
	}
	queue := &n.stateReads
	switch query.Kind {
	case wire.QueryOpenOrders, wire.QuerySnapshot:
		queue = &n.orderReads
	case wire.QueryHistory:
		queue, query.FirstBatch = &n.historyReads, max(query.FirstBatch, 1)
	}
	var message node.Message
	var readErr error
	sendReply := func() {
		delete(n.queuedQueries, key)
		if readErr != nil {
			n.handleReadError(readErr)
		}
		n.environment.Send(from, message)
	}
	isAnswerable := query.Batch <= n.durableBatch && slices.Contains(n.shards, query.Shard)
	if isAnswerable && queue.tryRun(func() { message, readErr = n.store.answerQuery(query) }, sendReply) {
		n.queuedQueries[key] = true
	} else {
		n.environment.Send(from, (&wire.Reply{ID: query.ID, Status: wire.StatusUnavailable}).Message())
	}
	return nil
}

// answerQuery returns a reply to send, also if reading the archive fails.
func (s *store) answerQuery(query *wire.Query) (message node.Message, err error) {
	var reply wire.Reply
	if query.Kind != wire.QueryHistory {
		reply = s.state.AnswerQuery(query)
	} else if reply, err = s.archive.ScanHistory(query); err != nil {
		reply.Status = wire.StatusUnavailable
	}
	reply.ID = query.ID
	return reply.Message(), err
}
