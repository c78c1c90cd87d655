package exchange

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// maxMassCloseOrders bounds the orders of earlier batches that expiry, the dead-man switch and cancel-all close for one
// trader in one batch, from rules 2 on. It thereby bounds the work of the ledger, the gateways and the trader's clients.
const maxMassCloseOrders = 1 << 14

func (t *traderTask) cancelAllOrders(operation *protocol.Operation) protocol.ResultCode {
	filter := anyOrder
	if operation.FilterByInstrument {
		if !t.exchange.hasInstrument(operation.Instrument) {
			return protocol.ResultUnknownInstrument
		}
		filter &= anyAccount | newOrderFilter(0, operation.Instrument)
	}
	if operation.FilterByAccount {
		if !t.exchange.isOwner(t.id, operation.Account) {
			return protocol.ResultUnknownAccount
		}
		filter &= anyInstrument | newOrderFilter(uint32(operation.Account), 0)
	}
	t.closeMatchingOrders(filter, protocol.CloseCancelled)
	return protocol.ResultOK
}

func (t *traderTask) closeMatchingOrders(filter orderFilter, reason protocol.CloseReason) {
	if t.participant.isDeferred && !t.exchange.batch.isFinal {
		return
	}
	orders := &t.trader.orders
	if t.closeManyOrders(orders.listMatchingSlots(filter), t.useNewOrderSet().listMatchingSlots(filter), filter, reason) {
		orders.detachFilterList(filter)
	}
}

// closeManyOrders closes or withdraws orders of earlier batches and new orders. A withdrawal has no rollback, so if
// speculation needs one, the call instead defers the participant and reports false.
func (t *traderTask) closeManyOrders(earlierSlots, newSlots []uint32, filter orderFilter, reason protocol.CloseReason) bool {
	e := t.exchange
	if e.batch.rules >= protocol.Rules2 && t.usage.massCloseCount+len(earlierSlots) > e.thresholds.massCloseOrders {
		if !e.batch.isFinal {
			t.participant.isDeferred, t.hasDeferredParticipant = true, true
			return false
		}
		t.withdrawOrders(earlierSlots, reason)
		t.recordWithdrawal(filter, reason)
		t.closeWithdrawnOrders()
		earlierSlots = nil
	}
	t.usage.massCloseCount += len(earlierSlots)

	type closure struct {
		clientOrderID uint64
		location      orderLocation
	}
	closures := make([]closure, 0, len(earlierSlots)+len(newSlots))
	for i, slot := range slices.Concat(earlierSlots, newSlots) {
		location := orderLocation{slot, i >= len(earlierSlots)}
		closures = append(closures, closure{t.getOrder(location).clientOrderID, location})
	}
	slices.SortFunc(closures, func(a, b closure) int { return cmp.Compare(a.clientOrderID, b.clientOrderID) })
	for _, closed := range closures {
		t.closeOrder(closed.location, reason)
		t.records.markBoundary()
	}
	return true
}

// withdrawOrders takes orders of earlier batches out of their books, and queues them for closeWithdrawnOrders.
func (t *traderTask) withdrawOrders(slots []uint32, reason protocol.CloseReason) {
	orders := &t.trader.orders
	t.withdrawals.reserveCapacity(len(slots))
	orders.withdrawn = slices.Grow(orders.withdrawn, len(slots))
	for _, slot := range slots {
		o := orders.slots.at(slot)
		o.withdrawalReason = reason
		t.withdrawals.send(uint32(o.instrument), o.bookEntry)
		orders.withdrawn.push(queuedSlot{o.clientOrderID, slot})
	}
}

// recordWithdrawal tells the ledger which orders have left their books.
func (t *traderTask) recordWithdrawal(filter orderFilter, reason protocol.CloseReason) {
	if t.exchange.batch.rules < protocol.Rules3 {
		return
	}
	record := protocol.Record{Kind: protocol.RecordOrdersWithdrawn, Withdrawal: protocol.Withdrawal{IsExpiry: reason == protocol.CloseExpired}}
	if filter&anyAccount != anyAccount {
		record.Withdrawal.FilterByAccount, record.Withdrawal.Account = true, protocol.AccountID(filter>>32)
	}
	if filter&anyInstrument != anyInstrument {
		record.Withdrawal.FilterByInstrument, record.Withdrawal.Instrument = true, protocol.InstrumentID(filter)
	}
	effects := t.useEffects()
	effects.withdrawalRecords = record.Append(effects.withdrawalRecords)
}

func (t *traderTask) closeWithdrawnOrders() {
	orders := &t.trader.orders
	var slots [prefetchGroupSize]uint32
	for limit := t.exchange.thresholds.massCloseOrders; len(orders.withdrawn) > 0 && t.usage.massCloseCount < limit; {
		targets := make([]orderTarget, min(prefetchGroupSize, len(orders.withdrawn), limit-t.usage.massCloseCount), prefetchGroupSize)
		for i := range targets {
			first := orders.withdrawn.pop()
			targets[i], slots[i] = orderTarget{owner: t.trader, clientOrderID: first.key}, first.slot
		}
		t.exchange.prefetchTargets(targets)
		for _, slot := range slots[:len(targets)] {
			t.closeOrder(orderLocation{slot: slot}, orders.slots.at(slot).withdrawalReason)
		}
		t.usage.massCloseCount += len(targets)
		t.records.markBoundary()
	}
	if len(orders.withdrawn) == 0 {
		orders.withdrawn = nil
	}
}
