package fixbridge

import (
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

const reasonRestarted = "the bridge restarted before the request reached a batch"

// applySettlement turns the trader's records of one batch into reports. It ignores orders that others placed.
func (s *state) applySettlement(batch uint64, timeMS int64, records []byte) {
	s.Batch = &batch
	index, hasBarrier := 0, false
	for record := range (client.TraderRecords{Encoded: records}).All() {
		index++
		event := orderEvent{s, fmt.Sprintf("%d-%d", batch, index), timeMS}
		switch record.Kind {
		case client.RecordOrderOpened:
			event.applyOpening(record.Order.ClientOrderID)
		case client.RecordFill:
			event.applyFill(record.Fill)
		case client.RecordOrderClosed:
			event.applyClosure(record.Closure)
		case client.RecordOrderRejected:
			event.applyRejection(record.Rejection)
			hasBarrier = hasBarrier || record.Rejection.ClientOrderID == s.BarrierID
		}
	}
	if !hasBarrier {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.Requests)) {
		if id < s.BarrierID {
			s.failRequest(id, reasonRestarted, timeMS)
		}
	}
}

// orderEvent applies one record.
type orderEvent struct {
	*state
	execID string
	timeMS int64
}

// addReport queues an execution report of o as it is now, and returns the report's fields for additions.
func (e orderEvent) addReport(o *order, execType enum.ExecType, fill *client.Fill) fields {
	r := newExecutionReport(o, execType, e.execID, e.timeMS)
	r.Fill = fill
	e.Outbox = append(e.Outbox, r)
	return r.Fields
}

func (e orderEvent) applyOpening(id uint64) {
	if e.Orders[id] == nil || e.Requests[id] == nil {
		return
	}
	o, r := e.Orders[id], e.takeRequest(id)
	if o.Status = enum.OrdStatus_NEW; o.FilledLots > 0 {
		o.Status = enum.OrdStatus_PARTIALLY_FILLED
	}
	if r.TargetID == 0 {
		e.addReport(o, enum.ExecType_NEW, nil)
	} else {
		e.addReport(o, enum.ExecType_REPLACED, nil)[tag.OrigClOrdID] = e.Orders[r.TargetID].ClOrdID
	}
}

func (e orderEvent) applyFill(fill client.Fill) {
	o := e.Orders[fill.ClientOrderID]
	if o == nil || !o.isActive() {
		return
	}
	o.FilledLots += fill.Quantity
	o.FilledValue = new(big.Int).Add(o.FilledValue, big.NewInt(fill.Quantity*fill.Price))
	if o.Status = enum.OrdStatus_PARTIALLY_FILLED; fill.Remaining == 0 {
		o.Status = enum.OrdStatus_FILLED
	}
	e.addReport(o, enum.ExecType_TRADE, &fill)
}

func (e orderEvent) applyClosure(closure protocol.OrderClosure) {
	o := e.Orders[closure.ClientOrderID]
	if o == nil || !o.isActive() {
		return
	}
	switch o.Status = enum.OrdStatus_CANCELED; {
	case closure.Reason == protocol.CloseReplaced && e.hasPendingReplacement(o):
		// The opening of the replacement, which is the next record, reports it.
	case closure.Reason == protocol.CloseExpired && o.TimeInForce == client.GoodTillTime:
		o.Status = enum.OrdStatus_EXPIRED
		e.addReport(o, enum.ExecType_EXPIRED, nil)
	case closure.Reason == protocol.CloseCancelled && len(o.PendingCancels) > 0:
		r := e.takeRequest(o.PendingCancels[0])
		maps.Copy(e.addReport(o, enum.ExecType_CANCELED, nil), fields{tag.ClOrdID: r.ClOrdID, tag.OrigClOrdID: o.ClOrdID})
	default:
		e.addReport(o, enum.ExecType_CANCELED, nil)[tag.Text] = closure.Reason.String()
	}
	e.failPendingCancels(o)
}

// failPendingCancels answers the cancels of a closed order. A record does not say which of them caused it.
func (e orderEvent) failPendingCancels(o *order) {
	for len(o.PendingCancels) > 0 {
		e.failRequest(o.PendingCancels[0], client.ResultUnknownOrder.String(), e.timeMS)
	}
}

func (s *state) hasPendingReplacement(o *order) bool {
	for _, r := range s.Requests {
		if r.Order != nil && r.TargetID == o.ClientOrderID {
			return true
		}
	}
	return false
}

func (e orderEvent) applyRejection(rejection protocol.OrderRejection) {
	switch o := e.Orders[rejection.ClientOrderID]; {
	case o == nil:
	case rejection.Operation != protocol.OperationCancelOrder:
		e.failRequest(o.ClientOrderID, rejection.Code.String(), e.timeMS)
	case !o.isActive():
		e.failPendingCancels(o)
	case len(o.PendingCancels) > 0:
		e.failRequest(o.PendingCancels[0], rejection.Code.String(), e.timeMS)
	}
}
