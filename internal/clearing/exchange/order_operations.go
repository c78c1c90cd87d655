package exchange

import "kiwara.example/kiwara/internal/protocol"

// orderLocation is the slot of one of the current trader's open orders. The zero value is no order.
type orderLocation struct {
	slot uint32
	// isNew selects traderTask.newOrders instead of trader.orders.
	isNew bool
}

func (t *traderTask) getOrder(location orderLocation) *order {
	if location.isNew {
		return t.newOrders.set.slots.at(location.slot)
	}
	return t.trader.orders.slots.at(location.slot)
}

// findTarget returns the order that a cancel or a replacement names, unless it is withdrawn.
func (t *traderTask) findTarget(clientOrderID uint64) orderLocation {
	if slot := t.trader.orders.find(clientOrderID); slot != 0 && t.trader.orders.slots.at(slot).withdrawalReason == 0 {
		return orderLocation{slot, false}
	}
	return orderLocation{t.findNewOrder(clientOrderID), true}
}

// countOrderResult must be called with the result of each order operation, and returns it.
func (t *traderTask) countOrderResult(code protocol.ResultCode) protocol.ResultCode {
	if code == protocol.ResultOK {
		t.usage.orderSuccessCount++
	}
	return code
}

// recordOrderResult is countOrderResult for an operation whose failure has a record.
func (t *traderTask) recordOrderResult(kind protocol.OperationKind, clientOrderID uint64, code protocol.ResultCode) protocol.ResultCode {
	if t.countOrderResult(code) != protocol.ResultOK {
		rejection := protocol.OrderRejection{ClientOrderID: clientOrderID, Operation: kind, Code: code}
		t.records.data = rejection.Append(t.records.startRecord(protocol.RecordOrderRejected))
	}
	return code
}

// checkOrder makes the checks that depend on the trader's earlier operations, as if replaced, which may be nil, were
// closed. Step 1 only closes the orders of earlier batches, so a conflict that preparation did not find cannot arise.
func (t *traderTask) checkOrder(operation *preparedOperation, replaced *order) protocol.ResultCode {
	if operation.code != protocol.ResultOK {
		return operation.code
	}
	request, orders := &operation.order, &t.trader.orders
	available := t.trader.balances.holdings[operation.holding].available()
	if replaced != nil {
		available += replaced.computeReservation(&t.exchange.instruments[replaced.instrument])
	}
	switch id := request.ClientOrderID; {
	case (replaced == nil || replaced.clientOrderID != id) && ((operation.hasConflict && orders.find(id) != 0) || t.findNewOrder(id) != 0):
		return protocol.ResultDuplicateOrderID
	case replaced == nil && orders.countOrders()+t.newOrders.count >= t.exchange.getLimit(t.id, protocol.LimitOpenOrders),
		t.usage.restingAllowance == 0 && request.TimeInForce != protocol.OneBatch,
		operation.isOverBalanceLimit:
		return protocol.ResultLimitExceeded
	case (operation.hasConflict && orders.crossesOwnOrder(request)) || t.crossesNewOrder(request, operation.positionHash):
		return protocol.ResultSelfTrade
	case available < operation.reservation:
		return protocol.ResultInsufficientFunds
	}
	return protocol.ResultOK
}

func (t *traderTask) placeOrder(operation *preparedOperation, body []byte) protocol.ResultCode {
	code := t.checkOrder(operation, nil)
	if code == protocol.ResultOK {
		t.openOrder(operation)
		// The operation and the record have the same payload.
		t.records.data = append(t.records.startRecord(protocol.RecordOrderOpened), getSpan(body, operation.encoded)[1:]...)
	}
	return t.recordOrderResult(operation.kind, operation.order.ClientOrderID, code)
}

func (t *traderTask) cancelOrder(clientOrderID uint64) protocol.ResultCode {
	target := t.findTarget(clientOrderID)
	if target.slot == 0 {
		return t.recordOrderResult(protocol.OperationCancelOrder, clientOrderID, protocol.ResultUnknownOrder)
	}
	t.closeOrder(target, protocol.CloseCancelled)
	return t.countOrderResult(protocol.ResultOK)
}

func (t *traderTask) replaceOrder(operation *preparedOperation) protocol.ResultCode {
	location := t.findTarget(operation.targetOrderID)
	if location.slot == 0 {
		return protocol.ResultUnknownOrder
	}
	target, request := t.getOrder(location), &operation.order
	if protocol.AccountID(target.account) != request.Account || target.instrument != request.Instrument || target.side != request.Side ||
		(operation.targetQuantity != 0 && operation.targetQuantity != target.remaining) {
		return protocol.ResultReplaceMismatch
	}
	code := t.checkOrder(operation, target)
	if code == protocol.ResultOK {
		t.closeOrder(location, protocol.CloseReplaced)
		t.openOrder(operation)
		t.records.data = request.Append(t.records.startRecord(protocol.RecordOrderOpened))
	}
	return code
}

func (t *traderTask) closeOrder(location orderLocation, reason protocol.CloseReason) {
	o, start := t.getOrder(location), len(t.records.data)
	closure := protocol.OrderClosure{ClientOrderID: o.clientOrderID, Reason: reason, Remaining: o.remaining}
	t.records.data = closure.Append(t.records.startRecord(protocol.RecordOrderClosed))
	if location.isNew {
		t.removeNewOrder(location.slot)
		return
	}
	t.closureRecords = append(t.closureRecords, newSpan(start, len(t.records.data)))
	if o.withdrawalReason == 0 {
		change := t.bookChanges.allocate(uint32(o.instrument))
		change.kind, change.index = changeRemove, o.bookEntry
	}
	if !t.exchange.batch.isFinal {
		t.closedOrders = append(t.closedOrders, ownedOrder{*o, t.id})
	}
	t.trader.removeOrder(location.slot, &t.exchange.instruments[o.instrument])
}

func (t *traderTask) setDeadManSwitch(timeoutMS int64) protocol.ResultCode {
	t.useEffects()
	switch {
	case timeoutMS < 0 || timeoutMS > protocol.MaxDeadManTimeoutMS:
		return protocol.ResultInvalidTime
	case timeoutMS == 0:
		t.trader.deadManDeadlineMS = noDeadlineMS
	default:
		t.trader.deadManDeadlineMS = t.exchange.batch.header.TimeMS + timeoutMS
	}
	return protocol.ResultOK
}
