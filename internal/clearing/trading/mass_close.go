package trading

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

func (t *traderRun) cancelAllOrders(operation *protocol.Operation) protocol.ResultCode {
	filter := portfolio.AnyOrder
	if operation.FilterByInstrument {
		if !t.step.HasInstrument(operation.Instrument) {
			return protocol.ResultUnknownInstrument
		}
		filter &= portfolio.AnyAccount | portfolio.NewOrderFilter(0, operation.Instrument)
	}
	if operation.FilterByAccount {
		if !t.step.IsOwner(t.id, operation.Account) {
			return protocol.ResultUnknownAccount
		}
		filter &= portfolio.AnyInstrument | portfolio.NewOrderFilter(uint32(operation.Account), 0)
	}
	t.closeMatchingOrders(filter, protocol.CloseCancelled)
	return protocol.ResultOK
}

func (t *traderRun) closeMatchingOrders(filter portfolio.OrderFilter, reason protocol.CloseReason) {
	if t.participant.isDeferred && !t.step.IsFinal {
		return
	}
	t.closeManyOrders(t.trader.Orders.ListMatchingSlots(filter), t.useNewOrderSet().ListMatchingSlots(filter), filter, reason)
}

// closeManyOrders closes or withdraws orders of earlier batches and new orders. A withdrawal has no rollback, so if
// speculation needs one, the call instead defers the participant and reports false.
func (t *traderRun) closeManyOrders(earlierSlots, newSlots []uint32, filter portfolio.OrderFilter, reason protocol.CloseReason) bool {
	step := t.step
	if step.Version >= protocol.Rules2 && t.usage.massCloseCount+len(earlierSlots) > step.Thresholds.MassCloseOrders {
		if !step.IsFinal {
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
		closures = append(closures, closure{t.getOrder(location).ClientOrderID, location})
	}
	slices.SortFunc(closures, func(a, b closure) int { return cmp.Compare(a.clientOrderID, b.clientOrderID) })
	for _, closed := range closures {
		t.closeOrder(closed.location, reason)
		t.Records.MarkBoundary()
	}
	return true
}

// withdrawOrders takes orders of earlier batches out of their books, and queues them for closeWithdrawnOrders.
func (t *traderRun) withdrawOrders(slots []uint32, reason protocol.CloseReason) {
	t.Withdrawals.ReserveCapacity(len(slots))
	t.trader.Orders.WithdrawOrders(slots, reason, func(o *portfolio.Order) { t.Withdrawals.Send(uint32(o.Instrument), o.BookEntry) })
}

// recordWithdrawal tells the ledger which orders have left their books.
func (t *traderRun) recordWithdrawal(filter portfolio.OrderFilter, reason protocol.CloseReason) {
	if t.step.Version < protocol.Rules3 {
		return
	}
	record := protocol.Record{Kind: protocol.RecordOrdersWithdrawn, Withdrawal: protocol.Withdrawal{IsExpiry: reason == protocol.CloseExpired}}
	if filter&portfolio.AnyAccount != portfolio.AnyAccount {
		record.Withdrawal.FilterByAccount, record.Withdrawal.Account = true, protocol.AccountID(filter>>32)
	}
	if filter&portfolio.AnyInstrument != portfolio.AnyInstrument {
		record.Withdrawal.FilterByInstrument, record.Withdrawal.Instrument = true, protocol.InstrumentID(filter)
	}
	effects := t.useEffects()
	effects.WithdrawalRecords = record.Append(effects.WithdrawalRecords)
}

func (t *traderRun) closeWithdrawnOrders() {
	orders := &t.trader.Orders
	var slots [container.PrefetchGroupSize]uint32
	for limit := t.step.Thresholds.MassCloseOrders; len(orders.Withdrawn) > 0 && t.usage.massCloseCount < limit; {
		targets := make([]state.OrderTarget, min(container.PrefetchGroupSize, len(orders.Withdrawn), limit-t.usage.massCloseCount), container.PrefetchGroupSize)
		for i := range targets {
			first := orders.Withdrawn.Pop()
			targets[i], slots[i] = state.OrderTarget{Owner: t.trader, ClientOrderID: first.Key}, first.Slot
		}
		t.step.PrefetchTargets(targets)
		for _, slot := range slots[:len(targets)] {
			t.closeOrder(orderLocation{slot: slot}, orders.Slots.At(slot).WithdrawalReason)
		}
		t.usage.massCloseCount += len(targets)
		t.Records.MarkBoundary()
	}
	if len(orders.Withdrawn) == 0 {
		orders.Withdrawn = nil
	}
}

// closeOldWithdrawnOrders is closeWithdrawnOrders for the orders from before rules 3, during a transition. A
// trader could otherwise keep one pending, by withdrawing others with lower IDs.
func (t *traderRun) closeOldWithdrawnOrders() {
	orders, network, batch := &t.trader.Orders, t.step.Network, t.step.Header.Batch
	if len(orders.Withdrawn) == 0 || network.RulesAt(0) >= protocol.Rules3 || !network.IsWithdrawalTransition(batch) {
		return
	}
	var old, later container.SlotQueue
	firstLaterBatch := network.FindFirstRulesBatch(protocol.Rules3, batch)
	for _, queued := range orders.Withdrawn {
		if orders.Slots.At(queued.Slot).Batch < firstLaterBatch {
			old = append(old, queued)
		} else {
			later = append(later, queued)
		}
	}
	if len(old) == 0 || len(later) == 0 {
		return
	}
	old.Heapify()
	orders.Withdrawn = old
	t.closeWithdrawnOrders()
	orders.Withdrawn = append(later, orders.Withdrawn...)
	orders.Withdrawn.Heapify()
}

func (t *traderRun) expireOrders() {
	timeMS, orders := t.step.Header.TimeMS, &t.trader.Orders
	if t.step.DueTimes.GetTime(t.id) > timeMS {
		return
	}
	t.closeOldWithdrawnOrders()
	t.closeWithdrawnOrders()
	if t.closeManyOrders(orders.ListExpiredSlots(timeMS), nil, portfolio.AnyOrder, protocol.CloseExpired) {
		orders.Expiries.RemoveUpTo(uint64(timeMS))
	}
	if t.trader.DeadManDeadlineMS <= timeMS {
		t.useEffects()
		t.trader.DeadManDeadlineMS = portfolio.NoDeadlineMS
		t.closeMatchingOrders(portfolio.AnyOrder, protocol.CloseDeadManSwitch)
	}
}

// closeBarredOrders closes the orders that a suspension, a delisting, an account flag or an allowlist has ended.
func (t *traderRun) closeBarredOrders() {
	if t.trader.Status.Suspended {
		t.closeMatchingOrders(portfolio.AnyOrder, protocol.CloseSuspended)
	}
	for _, id := range t.step.delistings[t.id] {
		t.closeMatchingOrders(portfolio.AnyAccount|portfolio.NewOrderFilter(0, id), protocol.CloseDelisted)
	}
	for _, filter := range t.step.barredFilters[t.id] {
		t.closeMatchingOrders(filter, protocol.CloseSuspended)
	}
}
