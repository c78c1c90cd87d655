package gateway

import (
	"cmp"
	"math"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxHistoryPages bounds the pages, of up to megabytes each, that queries hold
	// at one time, and maxSessionHistoryPages those of one session.
	maxHistoryPages        = 64
	maxSessionHistoryPages = 8
	// maxOrderSearchPages bounds the history that one GetOrderStatus searches.
	maxOrderSearchPages = 16
)

// readHistoryPage passes a page to process, off the event loop, and then calls
// done. If the page cannot be read, it fails q instead.
func (g *Gateway) readHistoryPage(q *query, history ledgerclient.HistoryQuery, process func(*ledgerclient.HistoryPage) error, done func()) {
	if g.queries.historyPageCount >= maxHistoryPages || q.session.historyPageCount >= maxSessionHistoryPages {
		q.fail(g.newOverloadedError("%d history reads are in progress, %d of them on this connection",
			g.queries.historyPageCount, q.session.historyPageCount))
		return
	}
	g.queries.historyPageCount++
	q.session.historyPageCount++
	g.ledger.ReadHistory(history, func(page ledgerclient.HistoryPage, err error) {
		g.environment.Run(func() {
			if err == nil {
				err = process(&page)
			}
		}, func() {
			g.queries.historyPageCount--
			q.session.historyPageCount--
			if err != nil {
				q.fail(convertReadError(err))
				return
			}
			done()
		})
	})
}

// getNextBatch returns the batch at which the page after page starts, or 0.
func getNextBatch(page *ledgerclient.HistoryPage, newestFirst bool) uint64 {
	switch {
	case page.Complete:
		return 0
	case newestFirst:
		return page.FirstBatch - 1
	}
	return page.LastBatch + 1
}

func (g *Gateway) readHistory(q *query, request *kiwarav1.GetHistory) *kiwarav1.Error {
	trader := protocol.TraderID(request.Trader)
	excludedKinds, failure := getExcludedKinds(request.Kinds)
	if failure = cmp.Or(q.session.checkTrader(request.Trader), failure); failure != nil {
		return failure
	}
	selected := selection{traders: []protocol.TraderID{trader}, excludedKinds: excludedKinds, canonical: request.Canonical}
	history := ledgerclient.HistoryQuery{
		Traders: selected.traders, FirstBatch: request.FirstBatch, LastBatch: min(cmp.Or(request.LastBatch, q.batch), q.batch), NewestFirst: request.NewestFirst,
	}
	if excludedKinds>>protocol.RecordPosting&1 == 1 {
		history.Shards = []int{protocol.ShardOf(trader, g.network.Parameters.ShardCount)}
	}
	var frame []byte
	g.readHistoryPage(q, history, func(page *ledgerclient.HistoryPage) error {
		batches, err := selectBatches(page.Batches, &selected)
		frame = q.encodeReply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_History{History: &kiwarav1.History{
			Batch: q.batch, Batches: batches, NextBatch: getNextBatch(page, request.NewestFirst),
		}}})
		return err
	}, func() { q.finish(frame) })
	return nil
}

// getExcludedKinds returns the selection.excludedKinds that leaves only kinds, or all if there are none.
func getExcludedKinds(kinds []kiwarav1.RecordKind) (excluded uint32, failure *kiwarav1.Error) {
	if len(kinds) == 0 {
		return 0, nil
	}
	excluded = math.MaxUint32
	for _, kind := range kinds {
		if failure = checkArgument("an element of kinds", int(kind), int(protocol.RecordOutcome), int(protocol.RecordPosting)); failure != nil {
			return 0, failure
		}
		excluded &^= 1 << kind
	}
	return excluded, nil
}

func (g *Gateway) readOrderStatus(q *query, request *kiwarav1.GetOrderStatus) *kiwarav1.Error {
	if failure := q.session.checkTrader(request.Trader); failure != nil {
		return failure
	}
	g.ledger.ReadOpenOrder(q.batch, protocol.TraderID(request.Trader), request.ClientOrderId, onRead(q, func(orders []ledgerrpc.OpenOrder) {
		if len(orders) == 0 {
			g.searchOrder(q, request, min(cmp.Or(request.LastBatch, q.batch), q.batch), maxOrderSearchPages)
			return
		}
		open := &orders[0]
		q.replyOrderStatus(&kiwarav1.OrderStatus{
			State: kiwarav1.OrderState_ORDER_STATE_OPEN, StateBatch: open.Batch, Order: convertOrder(&open.Order), Remaining: open.Remaining,
		})
	}))
	return nil
}

func (q *query) replyOrderStatus(status *kiwarav1.OrderStatus) {
	status.Batch = q.batch
	q.reply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_OrderStatus{OrderStatus: status}})
}

// searchOrder looks for the end of the order in up to pageCount pages, from lastBatch down.
func (g *Gateway) searchOrder(q *query, request *kiwarav1.GetOrderStatus, lastBatch uint64, pageCount int) {
	trader := protocol.TraderID(request.Trader)
	shard := protocol.ShardOf(trader, g.network.Parameters.ShardCount)
	history := ledgerclient.HistoryQuery{
		Traders: []protocol.TraderID{trader}, Shards: []int{shard}, LastBatch: lastBatch, NewestFirst: true, EndedOrderID: &request.ClientOrderId,
	}
	var status *kiwarav1.OrderStatus
	g.readHistoryPage(q, history, func(page *ledgerclient.HistoryPage) error {
		if len(page.Batches) == 0 {
			status = &kiwarav1.OrderStatus{NextBatch: getNextBatch(page, true)}
			return nil
		}
		return protocol.VisitRecords(page.Batches[0].Slices[shard], func(_ *protocol.Section, record *protocol.Record) {
			status = convertOrderEnd(record)
			status.StateBatch = page.Batches[0].Number()
		})
	}, func() {
		if status.NextBatch != 0 && pageCount > 1 {
			g.searchOrder(q, request, status.NextBatch, pageCount-1)
			return
		}
		q.replyOrderStatus(status)
	})
}

func convertOrderEnd(record *protocol.Record) *kiwarav1.OrderStatus {
	switch closure := &record.Closure; record.Kind {
	case protocol.RecordFill:
		return &kiwarav1.OrderStatus{State: kiwarav1.OrderState_ORDER_STATE_FILLED}
	case protocol.RecordOrderClosed:
		return &kiwarav1.OrderStatus{
			State: kiwarav1.OrderState_ORDER_STATE_CLOSED, CloseReason: kiwarav1.CloseReason(closure.Reason), Remaining: closure.Remaining,
		}
	default:
		return &kiwarav1.OrderStatus{State: kiwarav1.OrderState_ORDER_STATE_REJECTED, RejectCode: kiwarav1.ResultCode(record.Rejection.Code)}
	}
}
