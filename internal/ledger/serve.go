package ledger

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func (n *Node) handleFetch(from node.ID, payload []byte) error {
	fetch, err := ledgerrpc.DecodeFetch(payload)
	if err != nil {
		return err
	}
	if len(fetch.Shards) == 0 {
		fetch.Batch = max(fetch.Batch, n.store.history.LastBatch())
	}
	n.serveBatch(from, fetch.Batch, func(entry *ledgerrpc.Entry) (node.Message, error) {
		return entry.SelectShards(fetch.Shards).Message(), nil
	})
	return nil
}

// serveBatch sends peer what encode makes of a stored batch, applied or not, off
// the event loop. The peer repeats a request that is dropped.
func (n *Node) serveBatch(peer node.ID, batch uint64, encode func(*ledgerrpc.Entry) (node.Message, error)) {
	key := fetchKey{peer, batch}
	if batch == 0 || batch > n.store.history.LastBatch() || n.queuedFetches[key] == maxRepeatedFetches || n.environment.IsSendingTo(peer) {
		return
	}
	var message node.Message
	var err error
	isQueued := n.fetchReads.tryRun(func() {
		var entry *ledgerrpc.Entry
		if entry, err = n.store.history.Read(batch); err == nil {
			message, err = encode(entry)
		}
	}, func() {
		if n.queuedFetches[key]--; n.queuedFetches[key] == 0 {
			delete(n.queuedFetches, key)
		}
		if err != nil {
			n.handleReadError(err)
			return
		}
		n.environment.Send(peer, message)
	})
	if isQueued {
		n.queuedFetches[key]++
	}
}

// maxRepeatedFetches keeps a batch that takes long to read from filling the queue.
const maxRepeatedFetches = 3

type fetchKey struct {
	peer  node.ID
	batch uint64
}

type queryKey struct {
	peer node.ID
	id   uint64
}

func (n *Node) handleQuery(from node.ID, payload []byte) error {
	query, err := ledgerrpc.DecodeQuery(payload)
	key := queryKey{from, query.ID}
	if err != nil || n.queuedQueries[key] {
		return err
	}
	queue := &n.stateReads
	switch query.Kind {
	case ledgerrpc.QueryOpenOrders, ledgerrpc.QuerySnapshot:
		queue = &n.orderReads
	case ledgerrpc.QueryHistory, ledgerrpc.QueryOrderEnd, ledgerrpc.QueryOrderEvents:
		queue, query.FirstBatch = &n.historyReads, max(query.FirstBatch, 1)
		if query.BatchCount() <= ledgerrpc.RecentHistoryBatches {
			queue = &n.recentReads
		}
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
		n.environment.Send(from, (&ledgerrpc.Reply{ID: query.ID, Status: ledgerrpc.StatusUnavailable}).Message())
	}
	return nil
}

// answerQuery returns a reply to send, also if reading the history fails.
func (s *store) answerQuery(query *ledgerrpc.Query) (message node.Message, err error) {
	var reply ledgerrpc.Reply
	if !query.Kind.IsHistory() {
		reply = s.state.AnswerQuery(query)
	} else if reply, err = s.history.ScanHistory(query); err != nil {
		reply.Status = ledgerrpc.StatusUnavailable
	}
	reply.ID = query.ID
	return reply.Message(), err
}
