package query

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// One GetOrderStatus searches at most maxOrderSearchPages, and stops at maxOrderSearchCost.
const (
	maxOrderSearchPages = 16
	maxOrderSearchCost  = 100 * time.Millisecond
)

func (q *query) planOrderStatus(request *kiwarav1.GetOrderStatus) plan {
	restriction, failure := q.session.GetReadAccess(request.Trader)
	search := &orderSearch{query: q, trader: protocol.TraderID(request.Trader), id: request.ClientOrderId, restriction: restriction}
	handleOpenOrders := func(orders []ledgerrpc.OpenOrder) {
		if len(restrictOrders(orders, restriction)) < len(orders) {
			q.fail(newOrderScopeError(search.id, restriction))
			return
		}
		if len(orders) == 0 {
			search.readPage(min(cmp.Or(request.LastBatch, q.batch), q.batch))
			return
		}
		open := &orders[0]
		search.replyStatus(&kiwarav1.OrderStatus{
			State: kiwarav1.OrderState_ORDER_STATE_OPEN, StateBatch: open.Batch, Order: records.ConvertOrder(&open.Order), Remaining: open.Remaining,
		})
	}
	return plan{failure, historyEstimate / 4, func() {
		q.service.ledger.ReadOpenOrder(q.batch, search.trader, search.id, onRead(q, handleOpenOrders))
	}}
}

// orderSearch looks for the end of the latest order with id, newest batch first.
//
// A replacement that is rejected with unknown_order may have kept the ID of a target that had already ended. So it is the
// result only if no order with id has ended. With any other code its target was open. Unless an order with id ends
// afterwards, that target had another ID, and the replacement counts as a rejected order.
type orderSearch struct {
	*query
	trader    protocol.TraderID
	id        uint64
	pageCount int
	// openingJobCount counts the jobs that the search for the opening has used up.
	openingJobCount int
	// restriction is a result of session.Session.GetReadAccess.
	restriction *protocol.TraderKey
	// rejectionCode and rejectionBatch describe the latest replacement of an unknown order. The batch is 0 if there is none.
	rejectionCode  protocol.ResultCode
	rejectionBatch uint64
}

func (s *orderSearch) replyStatus(status *kiwarav1.OrderStatus) {
	status.Batch = s.batch
	s.reply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_OrderStatus{OrderStatus: status}})
}

func (s *orderSearch) readPage(lastBatch uint64) {
	history := ledgerclient.HistoryQuery{Traders: []protocol.TraderID{s.trader}, LastBatch: lastBatch, NewestFirst: true}
	if s.rejectionBatch == 0 {
		history.EndedOrderID = &s.id
	} else {
		history.OrderID = &s.id
	}
	s.pageCount++
	s.service.ledger.ReadHistory(history, onRead(s.query, s.handlePage))
}

func (s *orderSearch) handlePage(page ledgerclient.HistoryPage) {
	s.cost += records.GetPageCost(&page)
	hadRejection := s.rejectionBatch != 0
	for _, batch := range page.Batches {
		status, err := s.findEnd(batch)
		if err != nil || status != nil {
			onRead(s.query, s.replyWithinScope)(status, err)
			return
		}
		if !hadRejection {
			s.readPage(batch.Number()) // The page has only the batch's last record of the ID.
			return
		}
	}
	nextBatch := getNextBatch(&page, true)
	if nextBatch != 0 && s.pageCount < maxOrderSearchPages && s.cost < maxOrderSearchCost {
		s.readPage(nextBatch)
		return
	}
	status := &kiwarav1.OrderStatus{NextBatch: nextBatch, StateBatch: s.rejectionBatch, RejectCode: kiwarav1.ResultCode(s.rejectionCode)}
	if hadRejection && nextBatch == 0 {
		status.State = kiwarav1.OrderState_ORDER_STATE_REJECTED
	}
	s.replyWithinScope(status)
}

// findEnd returns the last end of an order in batch, or nil.
func (s *orderSearch) findEnd(batch *ledgerclient.Batch) (status *kiwarav1.OrderStatus, err error) {
	visitRecord := func(_ *protocol.Section, record *protocol.Record) {
		if record.Kind == protocol.RecordOrderRejected && record.Rejection.Operation == protocol.OperationReplaceOrder && record.Rejection.Code == protocol.ResultUnknownOrder {
			if batch.Number() >= s.rejectionBatch {
				s.rejectionCode, s.rejectionBatch = record.Rejection.Code, batch.Number()
			}
		} else if end := convertOrderEnd(record); end != nil {
			end.StateBatch = batch.Number()
			status = end
		}
	}
	err = s.visitRecords(batch, visitRecord)
	return status, err
}

// visitRecords visits the trader's parts in order, which starts at its own shard.
func (s *orderSearch) visitRecords(batch *ledgerclient.Batch, visit func(*protocol.Section, *protocol.Record)) (err error) {
	homeShard := protocol.ShardOf(s.trader, len(batch.Slices))
	for part := range batch.Slices {
		err = cmp.Or(err, protocol.VisitRecords(batch.Slices[(homeShard+part)%len(batch.Slices)], visit))
	}
	return err
}

// convertOrderEnd returns nil unless record completes, closes or rejects an order.
func convertOrderEnd(record *protocol.Record) *kiwarav1.OrderStatus {
	switch {
	case record.Kind == protocol.RecordFill && record.Fill.Remaining == 0:
		return &kiwarav1.OrderStatus{State: kiwarav1.OrderState_ORDER_STATE_FILLED}
	case record.Kind == protocol.RecordOrderClosed:
		return &kiwarav1.OrderStatus{
			State: kiwarav1.OrderState_ORDER_STATE_CLOSED, CloseReason: kiwarav1.CloseReason(record.Closure.Reason), Remaining: record.Closure.Remaining,
		}
	case record.Kind == protocol.RecordOrderRejected && record.Rejection.Operation != protocol.OperationCancelOrder:
		return &kiwarav1.OrderStatus{State: kiwarav1.OrderState_ORDER_STATE_REJECTED, RejectCode: kiwarav1.ResultCode(record.Rejection.Code)}
	default:
		return nil
	}
}
