package fix

import (
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

const reasonOvertaken = "a later request replaced the order before the cancel reached a batch"

// applySettlement turns the trader's records of one batch into reports. It ignores orders that others placed.
func (s *state) applySettlement(e *entry) {
	s.Batch = new(*e.Batch)
	execIDPrefix := fmt.Sprint(*e.Batch, "-")
	index, hasBarrier, appliedCancelIDs := 0, false, slices.Sorted(slices.Values(e.AppliedCancelIDs))
	replacements := e.listAdoptableReplacements()
	// An ExecID counts every encoded record, including the copies that client.TraderRecords omits.
	for record := range (clientcore.TraderRecords{Encoded: e.Records}).All() {
		index++
		event := orderEvent{s, execIDPrefix + strconv.Itoa(index), e.TimeMS, appliedCancelIDs}
		s.trackUnclaimed(record, replacements[index], e.MayLackOrdersBeforeMS != 0 || e.followsGap)
		switch record.Kind {
		case client.RecordOrderOpened:
			event.applyOpening(record.Order.ClientOrderID)
		case client.RecordFill:
			event.applyFill(client.Fill(record.Fill))
		case client.RecordOrderClosed:
			if replacement, isListed := replacements[index]; isListed && s.canAdopt(record.Closure.ClientOrderID, replacement.ClientOrderID) {
				event.execID = execIDPrefix + strconv.Itoa(index+1) // That of the opening, which an earlier report may have had.
				event.adoptReplacement(s.Orders[record.Closure.ClientOrderID], replacement)
			} else {
				event.applyClosure(client.OrderClosure(record.Closure))
			}
		case client.RecordOrderRejected:
			event.applyRejection(client.OrderRejection(record.Rejection))
			hasBarrier = hasBarrier || record.Rejection.ClientOrderID == s.BarrierID
		}
	}
	if !hasBarrier {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(s.Requests)) {
		if id < s.BarrierID {
			s.failRequest(id, reasonRestarted, e.TimeMS)
		}
	}
}

// orderEvent applies one record.
type orderEvent struct {
	*state
	execID string
	timeMS int64
	// appliedCancelIDs is sorted.
	appliedCancelIDs []uint64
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
	if o.Status = enum.OrdStatus_NEW; o.FilledLots > 0 {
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

func (o *order) addFill(fill client.Fill) {
	o.FilledLots += fill.Quantity
	o.FilledValue = new(big.Int).Add(o.FilledValue, big.NewInt(fill.Quantity*fill.Price))
	if o.Status = enum.OrdStatus_PARTIALLY_FILLED; fill.Remaining == 0 {
		o.Status = enum.OrdStatus_FILLED
	}
}

func (e orderEvent) applyFill(fill client.Fill) {
	o := e.Orders[fill.ClientOrderID]
	if o == nil || !o.isActive() || o.IsReplaced {
		return
	}
	o.addFill(fill)
	r := e.addReport(o, enum.ExecType_TRADE)
	r.Fill, r.FillID = &fill, fill.FormatID(*e.Batch, e.Identity.Trader)
}

func (e orderEvent) applyClosure(closure client.OrderClosure) {
	o := e.Orders[closure.ClientOrderID]
	if o == nil || !o.isActive() {
		return
	}
	if closure.Reason == protocol.CloseReplaced && e.hasPendingReplacement(o) {
		o.IsReplaced = true
		return
	}
	switch o.Status = enum.OrdStatus_CANCELED; {
	case closure.Reason == protocol.CloseExpired && o.TimeInForce == client.GoodTillTime:
		o.Status = enum.OrdStatus_EXPIRED
		e.addReport(o, enum.ExecType_EXPIRED)
	case closure.Reason == protocol.CloseCancelled && len(o.PendingCancels) > 0:
		r := e.takeRequest(e.findAppliedCancel(o))
		answer := e.addReport(o, enum.ExecType_CANCELED)
		answer.Fields, answer.Route = fields{tag.ClOrdID: r.ClOrdID, tag.OrigClOrdID: o.ClOrdID}, r.Route
	default:
		e.addReport(o, enum.ExecType_CANCELED).Fields = fields{tag.Text: closure.Reason.String()}
	}
	e.failPendingCancels(o, client.ResultUnknownOrder.String())
}

// findAppliedCancel returns the pending cancel of o that caused the record, which does not name it. After a restart
// that is unknown, and it returns the oldest.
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
	return slices.ContainsFunc(s.replacementIDs[o.OrderID], func(id uint64) bool { return s.Requests[id].TargetID == o.ClientOrderID })
}

func (e orderEvent) applyRejection(rejection client.OrderRejection) {
	switch o := e.Orders[rejection.ClientOrderID]; {
	case o == nil:
	case rejection.Operation != protocol.OperationCancelOrder:
		e.failRequest(o.ClientOrderID, rejection.Code.String(), e.timeMS)
	case !o.isActive():
		e.failPendingCancels(o, client.ResultUnknownOrder.String())
	case len(o.PendingCancels) > 0:
		e.failCancel(o, e.findAppliedCancel(o), rejection.Code.String())
	}
}
