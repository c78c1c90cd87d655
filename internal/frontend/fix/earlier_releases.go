package fix

import (
	"maps"
	"slices"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// Releases up to 0.5.0 had no session at the exchange, and matched records to requests by client order ID. A replay
// derives the outbox from the entries, so it repeats their rules for every batch before the session's first generation.

// applyUnattributedRejection fails the request that rejection names.
func (e orderEvent) applyUnattributedRejection(rejection client.OrderRejection) {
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

// failRequestsBeforeBarrier follows a batch that rejected the cancel of BarrierID, which releases up to 0.3.0 sent at a start.
func (s *state) failRequestsBeforeBarrier(timeMS int64) {
	for _, id := range slices.Sorted(maps.Keys(s.Requests)) {
		if id < s.BarrierID {
			s.failRequest(id, reasonRestarted, timeMS)
		}
	}
}

// hasUnrequestedOrder reports whether records open or reject an order that no pending request places. The directory may
// then be an old copy.
func (s *state) hasUnrequestedOrder(records []byte) bool {
	for record := range (client.TraderRecords{Encoded: records}).All() {
		isRejectedOrder := record.Kind == client.RecordOrderRejected && record.Rejection.Operation != protocol.OperationCancelOrder
		if isRejectedOrder && s.Requests[record.Rejection.ClientOrderID] == nil || record.Kind == client.RecordOrderOpened && s.Requests[record.Order.ClientOrderID] == nil {
			return true
		}
	}
	return false
}

// listAdoptableReplacements maps the index, from 1, of each closure by a replace to the order of the next record.
// It is empty unless e may lack orders.
func (e *entry) listAdoptableReplacements() map[int]client.Order {
	if e.MayLackOrdersBeforeMS == 0 {
		return nil
	}
	replacements, index, followsReplace := map[int]client.Order{}, 0, false
	for record := range (clientcore.TraderRecords{Encoded: e.Records}).All() {
		if followsReplace && record.Kind == client.RecordOrderOpened {
			replacements[index] = client.Order(record.Order)
		}
		index++
		followsReplace = record.Kind == client.RecordOrderClosed && record.Closure.Reason == client.CloseReplaced
	}
	return replacements
}

// canAdopt reports whether the session may have replaced target, which may be nil, in a request that the state lacks.
func (s *state) canAdopt(target *order, replacementID uint64) bool {
	if target == nil || s.Orders[replacementID] != nil {
		return false
	}
	// The session's IDs increased, but could be below the OrderID of a claimed order.
	return replacementID > target.OrderID || target.AdoptedDepth > 0 && replacementID != target.OrderID
}

// adoptReplacement makes replacement the current version of the chain of target, under the same ClOrdID.
func (e orderEvent) adoptReplacement(target *order, replacement client.Order) {
	received := e.getReceipt(target)
	if received.Terms == 0 && target.ClientOrderID == target.OrderID {
		received.Terms = hashTerms(&target.Order)
	}
	e.addReceipts(map[string]receipt{target.ClOrdID: received})
	o := &order{
		Order: replacement, ClOrdID: target.ClOrdID, Status: target.Status, TotalLots: target.FilledLots + replacement.Quantity,
		IsDayOrder: target.IsDayOrder && replacement.ExpiryMS == target.ExpiryMS,
	}
	o.continueChain(target)
	o.AdoptedDepth = target.AdoptedDepth + 1
	e.Orders[o.ClientOrderID], e.ClOrdIDs[o.ClOrdID] = o, o.ClientOrderID
	e.residentIDs = append(e.residentIDs, o.ClientOrderID)
	e.advanceChain(target, o)
	e.addReport(o, enum.ExecType_RESTATED).Fields = fields{
		tag.ExecRestatementReason: string(enum.ExecRestatementReason_OTHER), tag.Text: client.CloseReplaced.String(),
	}
}

// claimOrder adds an order that a cancel named by its OrderID alone.
func (s *state) claimOrder(claimed *order, timeMS int64) {
	o := new(*claimed)
	o.isNew, o.receivedMS = true, timeMS
	s.ClOrdIDs[o.ClOrdID] = o.ClientOrderID
	s.loadChain(o)
	s.countInstrument(o)
}

// updateSupersededQuotes adds orderIDs to SupersededIDs, and drops the closed quotes.
func (s *state) updateSupersededQuotes(orderIDs []uint64) {
	for _, id := range orderIDs {
		if s.SupersededIDs == nil {
			s.SupersededIDs = map[uint64]bool{}
		}
		s.SupersededIDs[id] = true
	}
	maps.DeleteFunc(s.SupersededIDs, func(id uint64, _ bool) bool { return s.isChainClosed(id) })
}
