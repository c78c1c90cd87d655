package exchange

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// recordRejection records code unless it is ResultOK, and returns it.
func (t *traderTask) recordRejection(kind protocol.OperationKind, clientOrderID uint64, code protocol.ResultCode) protocol.ResultCode {
	if code != protocol.ResultOK {
		rejection := protocol.OrderRejection{ClientOrderID: clientOrderID, Operation: kind, Code: code}
		t.records = rejection.Append(t.startRecord(protocol.RecordOrderRejected))
	}
	return code
}

// validateOrder makes the checks that do not depend on the trader's orders and balances.
func (t *traderTask) validateOrder(request *protocol.Order) protocol.ResultCode {
	e := t.exchange
	switch {
	case !e.hasInstrument(request.Instrument):
		return protocol.ResultUnknownInstrument
	case !e.isOwner(t.id, request.Account):
		return protocol.ResultUnknownAccount
	case e.instruments[request.Instrument].isHalted:
		return protocol.ResultInstrumentHalted
	}
	code := e.instruments[request.Instrument].CheckOrderSize(request.Price, request.Quantity)
	if code == protocol.ResultOK && request.TimeInForce == protocol.GoodTillTime && request.ExpiryMS <= e.batch.header.TimeMS {
		return protocol.ResultInvalidTime
	}
	return code
}

// placeOrder opens request and closes the order at replacedSlot, unless that is 0, or does neither.
func (t *traderTask) placeOrder(request *protocol.Order, replacedSlot uint32) protocol.ResultCode {
	if code := t.validateOrder(request); code != protocol.ResultOK {
		return code
	}
	instrument, orders := &t.exchange.instruments[request.Instrument], &t.trader.orders
	opened := order{
		clientOrderID: request.ClientOrderID,
		price:         request.Price,
		remaining:     request.Quantity,
		expiryMS:      noDeadlineMS,
		batch:         t.exchange.batch.header.Batch,
		sequence:      uint32(len(t.openedSlots)),
		account:       uint32(request.Account),
		instrument:    request.Instrument,
		side:          request.Side,
		isOneBatch:    request.TimeInForce == protocol.OneBatch,
	}
	if request.TimeInForce == protocol.GoodTillTime {
		opened.expiryMS = request.ExpiryMS
	}
	opened.holding = t.trader.balances.find(request.Account, instrument.reservedAsset(request.Side))
	holding, reservation := &t.trader.balances.holdings[opened.holding], opened.computeReservation(instrument)
	available := holding.available()
	if replacedSlot != 0 {
		available += orders.slots[replacedSlot].computeReservation(instrument)
	}

	switch slot := orders.find(request.ClientOrderID); {
	case slot != 0 && slot != replacedSlot:
		return protocol.ResultDuplicateOrderID
	case replacedSlot == 0 && orders.byClientOrderID.count >= t.exchange.network.Parameters.MaxOpenOrdersPerTrader,
		t.isOrderOverBalanceLimit(request):
		return protocol.ResultLimitExceeded
	case orders.crossesOwnOrder(&opened):
		return protocol.ResultSelfTrade
	case available < reservation:
		return protocol.ResultInsufficientFunds
	}

	if replacedSlot != 0 {
		t.closeOrder(replacedSlot, protocol.CloseReplaced)
	}
	holding.reserved += reservation
	t.openedSlots = append(t.openedSlots, orders.insert(&opened))
	t.records = request.Append(t.startRecord(protocol.RecordOrderOpened))
	return protocol.ResultOK
}

// submitOpenedOrders sends the trader's new orders that are still open to their books.
func (t *traderTask) submitOpenedOrders() {
	for sequence, slot := range t.openedSlots {
		o := &t.trader.orders.slots[slot]
		if o.remaining == 0 || int(o.sequence) != sequence {
			continue // The order was closed, and a later one may have reused its slot.
		}
		t.bookChanges.send(uint32(o.instrument), newBookInsertion(t.id, slot, o))
	}
	t.openedSlots = t.openedSlots[:0]
}

func (t *traderTask) closeOrder(slot uint32, reason protocol.CloseReason) {
	o := &t.trader.orders.slots[slot]
	closure := protocol.OrderClosure{ClientOrderID: o.clientOrderID, Reason: reason, Remaining: o.remaining}
	t.records = closure.Append(t.startRecord(protocol.RecordOrderClosed))
	if o.bookEntry != 0 {
		t.bookChanges.send(uint32(o.instrument), bookChange{removedEntry: o.bookEntry})
		if !t.exchange.batch.isFinal {
			t.closedOrders = append(t.closedOrders, closedOrder{*o, slot})
		}
	}
	t.removeOrder(slot)
}

// removeOrder releases the reservation of the current trader's order at slot, and frees the slot.
func (t *traderTask) removeOrder(slot uint32) {
	o := &t.trader.orders.slots[slot]
	t.trader.balances.holdings[o.holding].reserved -= o.computeReservation(&t.exchange.instruments[o.instrument])
	t.trader.orders.remove(slot)
}

// closeOrders sorts slots by client order ID, and closes each distinct one.
func (t *traderTask) closeOrders(slots []uint32, reason protocol.CloseReason) {
	orders := t.trader.orders.slots
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Compare(orders[a].clientOrderID, orders[b].clientOrderID) })
	for _, slot := range slices.Compact(slots) {
		t.closeOrder(slot, reason)
	}
}

func (t *traderTask) cancelOrder(clientOrderID uint64) protocol.ResultCode {
	slot := t.trader.orders.find(clientOrderID)
	if slot == 0 {
		return protocol.ResultUnknownOrder
	}
	t.closeOrder(slot, protocol.CloseCancelled)
	return protocol.ResultOK
}

func (t *traderTask) replaceOrder(operation *protocol.Operation) protocol.ResultCode {
	slot := t.trader.orders.find(operation.TargetOrderID)
	if slot == 0 {
		return protocol.ResultUnknownOrder
	}
	target, request := &t.trader.orders.slots[slot], &operation.Order
	if protocol.AccountID(target.account) != request.Account || target.instrument != request.Instrument || target.side != request.Side ||
		(operation.TargetQuantity != 0 && operation.TargetQuantity != target.remaining) {
		return protocol.ResultReplaceMismatch
	}
	return t.placeOrder(request, slot)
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
