package fix

import (
	"fmt"
	"math/big"
	"slices"
	"strconv"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

const reasonOvertaken = "a later request replaced the order before the cancel reached a batch"

// applySettlement turns the trader's records of one batch into reports. It ignores orders that others placed.
func (s *state) applySettlement(e *entry) {
	s.Batch, s.SeenCut = new(*e.Batch), e.SeenCut
	execIDPrefix := fmt.Sprint(*e.Batch, "-")
	event := orderEvent{state: s, timeMS: e.TimeMS, appliedCancelIDs: slices.Sorted(slices.Values(e.AppliedCancelIDs)), symbols: e.Symbols}
	index, hasBarrier, replacements := 0, false, e.listAdoptableReplacements()
	var message *recordedMessage
	// An ExecID counts every encoded record, including the copies that client.TraderRecords omits.
	for record := range (clientcore.TraderRecords{Encoded: e.Records}).All() {
		index++
		event.execID = execIDPrefix + strconv.Itoa(index)
		switch {
		case message.hasOperation():
			event.applyOperation(message, record)
		case record.Kind == client.RecordSessionRequest:
			message = s.startMessage(record.Request)
		case record.Kind == client.RecordSessionOpened && record.Session.ID == s.Session.ID:
			s.applySessionRecord(client.Session(record.Session))
		case record.Kind == client.RecordFill:
			event.applyFill(client.Fill(record.Fill))
		case record.Kind == client.RecordFeeRefund:
			event.applyRefund(client.FeeRefund(record.Refund))
		case record.Kind == client.RecordOrderClosed:
			o := s.findOpenVersion(record.Closure.ClientOrderID)
			if replacement, isListed := replacements[index]; isListed && s.canAdopt(o, replacement.ClientOrderID) {
				event.execID = execIDPrefix + strconv.Itoa(index+1) // That of the opening, which an earlier report may have had.
				event.adoptReplacement(o, replacement)
			} else if o != nil {
				event.applyClosure(o, record.Closure.Reason)
			}
		case s.Session.Generation != 0: // Any other opening or rejection answers no request.
		case record.Kind == client.RecordOrderOpened:
			event.applyOpening(record.Order.ClientOrderID)
		case record.Kind == client.RecordOrderRejected:
			event.applyUnattributedRejection(client.OrderRejection(record.Rejection))
			hasBarrier = hasBarrier || record.Rejection.ClientOrderID == s.BarrierID
		}
	}
	if hasBarrier {
		s.failRequestsBeforeBarrier(e.TimeMS)
	}
}

// orderEvent applies one record.
type orderEvent struct {
	*state
	execID string
	timeMS int64
	// appliedCancelIDs is sorted. It and symbols are those of the entry.
	appliedCancelIDs []uint64
	symbols          map[client.InstrumentID]string
}

// addReport queues an execution report of o as it is now, and returns it for additions.
func (e orderEvent) addReport(o *order, execType enum.ExecType) *report {
	r := newExecutionReport(o, execType, e.execID, e.timeMS)
	e.Outbox = append(e.Outbox, r)
	return r
}

func (e orderEvent) applyOpening(id uint64) {
	o := e.Orders[id]
	if o == nil || e.Requests[id] == nil {
		return
	}
	r := e.takeRequest(id)
	if r.TargetID != 0 {
		e.advanceChain(e.Orders[r.TargetID], o)
	}
	o.Status = enum.OrdStatus_NEW
	if o.FilledLots > 0 {
		o.Status = enum.OrdStatus_PARTIALLY_FILLED
	}
	if r.TargetID == 0 {
		e.addReport(o, enum.ExecType_NEW)
	} else {
		e.addReport(o, enum.ExecType_REPLACED).Fields = fields{tag.OrigClOrdID: e.Orders[r.TargetID].ClOrdID}
	}
}

// advanceChain closes target, and makes its replacement the current version.
func (e orderEvent) advanceChain(target, replacement *order) {
	target.IsReplaced = false // The chain stays open for the reports of these cancels.
	e.failPendingCancels(target, reasonOvertaken)
	target.Status = enum.OrdStatus_CANCELED
	e.laterVersions[replacement.OrderID] = replacement
}

func (e orderEvent) applyFill(fill client.Fill) {
	o := e.findOpenVersion(fill.ClientOrderID)
	if o == nil || o.IsReplaced {
		return
	}
	o.FilledLots += fill.Quantity
	o.FilledValue = new(big.Int).Add(o.FilledValue, big.NewInt(fill.Quantity*fill.Price))
	o.Status = enum.OrdStatus_PARTIALLY_FILLED
	if fill.Remaining == 0 {
		o.Status = enum.OrdStatus_FILLED
	}
	r := e.addReport(o, enum.ExecType_TRADE)
	r.Fill, r.FillID = &fill, fill.FormatID(*e.Batch, e.Identity.Trader)
}

// applyRefund lowers the fee in the report of the preceding fill, if that has one.
func (e orderEvent) applyRefund(refund client.FeeRefund) {
	fill := client.Fill{ClientOrderID: refund.ClientOrderID}
	if last := len(e.Outbox) - 1; last >= 0 && e.Outbox[last].FillID == fill.FormatID(*e.Batch, e.Identity.Trader) {
		e.Outbox[last].Fill.Fee -= refund.Amount
	}
}

// applyClosure takes a closure that no recorded request has caused. It also answers a pending cancel.
func (e orderEvent) applyClosure(o *order, reason client.CloseReason) {
	switch {
	case reason == client.CloseReplaced && e.hasPendingReplacement(o):
		o.IsReplaced = true
	case reason == client.CloseCancelled && len(o.PendingCancels) > 0:
		e.closeOrder(o, reason, e.takeRequest(e.findAppliedCancel(o)))
	default:
		e.closeOrder(o, reason, nil)
	}
}

// closeOrder reports the closure as the answer to cancel, unless that is nil.
func (e orderEvent) closeOrder(o *order, reason client.CloseReason, cancel *request) {
	o.Status, o.IsReplaced = enum.OrdStatus_CANCELED, false
	switch {
	case reason == client.CloseExpired && o.TimeInForce == client.GoodTillTime:
		o.Status = enum.OrdStatus_EXPIRED
		e.addReport(o, enum.ExecType_EXPIRED)
	case cancel != nil:
		answer := e.addReport(o, enum.ExecType_CANCELED)
		answer.Fields, answer.Route = fields{tag.ClOrdID: cancel.ClOrdID, tag.OrigClOrdID: o.ClOrdID}, cancel.Route
	default:
		e.addReport(o, enum.ExecType_CANCELED).Fields = fields{tag.Text: reason.String()}
	}
	e.failPendingCancels(o, client.ResultUnknownOrder.String())
}

// findAppliedCancel returns the pending cancel of o that the entry names as applied, or else the oldest.
func (e orderEvent) findAppliedCancel(o *order) uint64 {
	return o.PendingCancels[max(0, slices.IndexFunc(o.PendingCancels, func(id uint64) bool {
		_, isApplied := slices.BinarySearch(e.appliedCancelIDs, id)
		return isApplied
	}))]
}

// failPendingCancels fails the cancels of a version that the exchange does not hold.
func (e orderEvent) failPendingCancels(o *order, reason string) {
	for len(o.PendingCancels) > 0 {
		e.failCancel(o, o.PendingCancels[0], reason)
	}
}

// failCancel records that the cancel with id cannot close o. The request fails once it can close none of its targets.
func (e orderEvent) failCancel(o *order, id uint64, reason string) {
	o.removePendingCancel(id)
	isPending := func(targetID uint64) bool { return slices.Contains(e.Orders[targetID].PendingCancels, id) }
	if !e.getCurrentVersion(o).isActive() || !slices.ContainsFunc(e.Requests[id].listTargetIDs(), isPending) {
		e.failRequest(id, reason, e.timeMS)
	}
}

func (s *state) hasPendingReplacement(o *order) bool {
	return slices.ContainsFunc(s.replacementIDs[o.OrderID], func(id uint64) bool { return s.Requests[id].TargetID == o.getID() })
}
