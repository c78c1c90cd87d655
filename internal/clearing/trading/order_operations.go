package trading

import (
	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

// orderLocation is the slot of one of the current trader's open orders. The zero value is no order.
type orderLocation struct {
	slot uint32
	// isNew selects Task.newOrders instead of trader.orders.
	isNew bool
}

func (t *traderRun) getOrder(location orderLocation) *portfolio.Order {
	if location.isNew {
		return t.newOrders.set.Slots.At(location.slot)
	}
	return t.trader.Orders.Slots.At(location.slot)
}

// findTarget returns the order that a cancel or a replacement names, unless it is withdrawn.
func (t *traderRun) findTarget(clientOrderID uint64) orderLocation {
	if slot := t.trader.Orders.Find(clientOrderID); slot != 0 && t.trader.Orders.Slots.At(slot).WithdrawalReason == 0 {
		return orderLocation{slot, false}
	}
	return orderLocation{t.findNewOrder(clientOrderID), true}
}

// countOrderResult must be called with the result of each order operation, and returns it.
func (t *traderRun) countOrderResult(code protocol.ResultCode) protocol.ResultCode {
	if code == protocol.ResultOK {
		t.usage.orderSuccessCount++
	}
	return code
}

// recordOrderResult is countOrderResult for an operation whose failure has a record.
func (t *traderRun) recordOrderResult(kind protocol.OperationKind, clientOrderID uint64, code protocol.ResultCode) protocol.ResultCode {
	if t.countOrderResult(code) != protocol.ResultOK {
		rejection := protocol.OrderRejection{ClientOrderID: clientOrderID, Operation: kind, Code: code}
		t.Records.Data = rejection.Append(t.Records.StartRecord(protocol.RecordOrderRejected))
	}
	return code
}

// checkOrder makes the checks that depend on the trader's earlier operations, as if replaced, which may be nil, were
// closed. Step 1 only closes the orders of earlier batches, so a conflict that preparation did not find cannot arise.
func (t *traderRun) checkOrder(operation *preparedOperation, replaced *portfolio.Order) protocol.ResultCode {
	if operation.code != protocol.ResultOK {
		return operation.code
	}
	request, orders := &operation.order, &t.trader.Orders
	available := t.trader.Balances.Holdings[operation.holding].Available()
	openCount := orders.CountOrders() + t.newOrders.count
	if replaced != nil {
		available += replaced.ComputeReservation(&t.step.Instruments[replaced.Instrument])
		openCount--
	}
	switch id := request.ClientOrderID; {
	case protocol.IsCallExpiry(request.ExpiryMS) && t.missesItsCall(request, replaced):
		return protocol.ResultInvalidTime
	case (replaced == nil || replaced.ClientOrderID != id) && ((operation.hasConflict && orders.Find(id) != 0) || t.findNewOrder(id) != 0):
		return protocol.ResultDuplicateOrderID
	case (replaced == nil || t.step.Version >= protocol.Rules4) && openCount >= t.step.GetLimit(t.id, protocol.LimitOpenOrders),
		t.usage.restingAllowance == 0 && request.TimeInForce != protocol.OneBatch,
		operation.isOverBalanceLimit:
		return protocol.ResultLimitExceeded
	case (operation.hasConflict && orders.CrossesOwnOrder(request)) || t.crossesNewOrder(request, operation.positionHash):
		return protocol.ResultSelfTrade
	case available < operation.reservation:
		return protocol.ResultInsufficientFunds
	}
	return protocol.ResultOK
}

func (t *traderRun) placeOrder(operation *preparedOperation, body []byte) protocol.ResultCode {
	code := t.checkOrder(operation, nil)
	if code == protocol.ResultOK {
		t.openOrder(operation)
		if operation.order.PostOnly {
			t.recordOpening(&operation.order)
		} else { // The operation and the record have the same payload.
			t.Records.Data = append(t.Records.StartRecord(protocol.RecordOrderOpened), container.GetSpan(body, operation.encoded)[1:]...)
		}
	}
	return t.recordOrderResult(operation.kind, operation.order.ClientOrderID, code)
}

func (t *traderRun) placeUniqueOrder(request *protocol.Order) protocol.ResultCode {
	id, batch := request.ClientOrderID, t.step.Header.Batch
	firstBatch, isUsed := t.findUsedID(portfolio.UniqueOrderIDs, id)
	if isUsed {
		t.recordUsedID(id, firstBatch)
		return protocol.ResultAlreadyApplied
	}
	operation := t.singleOrder.prepareOrder(t.step, t.id, request)
	code := t.checkOrder(operation, nil)
	if code == protocol.ResultOK && t.countUsedIDs(portfolio.UniqueOrderIDs) >= t.step.GetLimit(t.id, protocol.LimitUniqueOrderIDs) {
		code = protocol.ResultLimitExceeded
	}
	if code == protocol.ResultOK {
		t.addUsedID(portfolio.UniqueOrderIDs, id, batch)
		t.recordUsedID(id, batch)
		t.openOrder(operation)
		t.recordOpening(request)
	}
	return t.recordOrderResult(protocol.OperationPlaceOrder, id, code)
}

func (t *traderRun) recordOpening(request *protocol.Order) {
	opened := request.GetOpened()
	t.Records.Data = opened.Append(t.Records.StartRecord(protocol.RecordOrderOpened))
}

func (t *traderRun) recordUsedID(clientOrderID, firstBatch uint64) {
	used := protocol.UsedOrderID{ClientOrderID: clientOrderID, FirstBatch: firstBatch}
	t.Records.Data = used.Append(t.Records.StartRecord(protocol.RecordOrderIDUsed))
}

func (t *traderRun) cancelOrder(clientOrderID uint64) protocol.ResultCode {
	target := t.findTarget(clientOrderID)
	if target.slot == 0 {
		return t.recordOrderResult(protocol.OperationCancelOrder, clientOrderID, protocol.ResultUnknownOrder)
	}
	t.closeOrder(target, protocol.CloseCancelled)
	return t.countOrderResult(protocol.ResultOK)
}

func (t *traderRun) replaceOrder(operation *preparedOperation) protocol.ResultCode {
	location := t.findTarget(operation.targetOrderID)
	if location.slot == 0 {
		return protocol.ResultUnknownOrder
	}
	target, request := t.getOrder(location), &operation.order
	if protocol.AccountID(target.Account) != request.Account || target.Instrument != request.Instrument || target.Side != request.Side ||
		(operation.targetQuantity != 0 && operation.targetQuantity != target.Remaining) {
		return protocol.ResultReplaceMismatch
	}
	code := t.checkOrder(operation, target)
	if code == protocol.ResultOK {
		t.closeOrder(location, protocol.CloseReplaced)
		t.openOrder(operation)
		t.recordOpening(request)
	}
	return code
}

func (t *traderRun) amendOrder(clientOrderID uint64, revision *protocol.OrderRevision) protocol.ResultCode {
	location := t.findTarget(clientOrderID)
	if location.slot == 0 {
		return protocol.ResultUnknownOrder
	}
	request := t.buildAmendedOrder(location, revision)
	lot, _ := market.NewSteps(&t.step.Instruments[request.Instrument].Instrument, t.step.Assets)
	if revision.OpenQuantity.Mantissa != 0 && lot.ConvertDecimal(revision.OpenQuantity) != t.getOrder(location).Remaining {
		return protocol.ResultReplaceMismatch
	}
	operation := t.singleOrder.prepareOrder(t.step, t.id, &request)
	operation.targetOrderID = clientOrderID
	return t.replaceOrder(operation)
}

// buildAmendedOrder returns the replacement of the order at location. A quantity or a price that does not convert becomes 0, which is invalid.
func (t *traderRun) buildAmendedOrder(location orderLocation, revision *protocol.OrderRevision) protocol.Order {
	request := t.getRequest(location)
	lot, tick := market.NewSteps(&t.step.Instruments[request.Instrument].Instrument, t.step.Assets)
	request.Quantity, request.Price, request.PostOnly = lot.ConvertDecimal(revision.Quantity), tick.ConvertDecimal(revision.Price), revision.PostOnly
	return request
}

// getRequest returns the order at location with its time in force and its expiry, which the set of new orders lacks.
func (t *traderRun) getRequest(location orderLocation) protocol.Order {
	o := t.getOrder(location)
	if !location.isNew {
		return o.GetRequest()
	}
	change := &t.BookChanges.Messages[o.BookEntry]
	if !change.IsOneBatch() {
		return t.RestingOrders[change.Index].GetRequest()
	}
	request := o.GetRequest()
	request.TimeInForce = protocol.OneBatch
	return request
}

func (t *traderRun) closeOrder(location orderLocation, reason protocol.CloseReason) {
	o, start := t.getOrder(location), len(t.Records.Data)
	closure := protocol.OrderClosure{ClientOrderID: o.ClientOrderID, Reason: reason, Remaining: o.Remaining}
	t.Records.Data = closure.Append(t.Records.StartRecord(protocol.RecordOrderClosed))
	if location.isNew {
		t.removeNewOrder(location.slot)
		return
	}
	t.ClosureRecords = append(t.ClosureRecords, container.NewSpan(start, len(t.Records.Data)))
	if o.WithdrawalReason == 0 {
		change := t.BookChanges.Allocate(uint32(o.Instrument))
		change.Kind, change.Index = book.ChangeRemove, o.BookEntry
	}
	if !t.step.IsFinal {
		t.closedOrders = append(t.closedOrders, state.OwnedOrder{Order: *o, Trader: t.id})
	}
	t.trader.RemoveOrder(location.slot, &t.step.Instruments[o.Instrument])
}

func (t *traderRun) setDeadManSwitch(timeoutMS int64) protocol.ResultCode {
	t.useEffects()
	switch {
	case timeoutMS < 0 || timeoutMS > protocol.MaxDeadManTimeoutMS:
		return protocol.ResultInvalidTime
	case timeoutMS == 0:
		t.trader.DeadManDeadlineMS = portfolio.NoDeadlineMS
	default:
		t.trader.DeadManDeadlineMS = t.step.Header.TimeMS + timeoutMS
	}
	return protocol.ResultOK
}
