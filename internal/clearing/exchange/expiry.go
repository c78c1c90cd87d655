package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// scheduleExpiry queues the open good-till-time order at slot. Closing an order leaves its entry in the queue.
func (s *orderStore) scheduleExpiry(slot uint32) {
	if !s.isMostlyStale(len(s.expiries)) {
		s.expiries.push(queuedSlot{uint64(s.slots.at(slot).expiryMS), slot})
		return
	}
	s.expiries = s.expiries[:0]
	for _, slot := range s.listOpenSlots() {
		if timeMS := s.slots.at(slot).expiryMS; timeMS != noDeadlineMS {
			s.expiries = append(s.expiries, queuedSlot{uint64(timeMS), slot})
		}
	}
	s.expiries.heapify()
}

// listExpiredSlots returns, in ascending order, the slots of the orders that are due at timeMS and not withdrawn.
func (s *orderStore) listExpiredSlots(timeMS int64) []uint32 {
	slots := sortDistinctSlots(s.expiries.appendSlotsUpTo(nil, uint64(timeMS), 0), s.slots.getLength())
	return slices.DeleteFunc(slots, func(slot uint32) bool {
		o := s.slots.at(slot)
		return o.remaining == 0 || o.withdrawalReason != 0 || o.expiryMS > timeMS
	})
}

// sortDistinctSlots sorts slots, which are below slotCount, and removes repetitions. Many slots take linear time.
func sortDistinctSlots(slots []uint32, slotCount int) []uint32 {
	if len(slots) < slotCount/bulkDivisor {
		slices.Sort(slots)
		return slices.Compact(slots)
	}
	isListed := make([]bool, slotCount)
	for _, slot := range slots {
		isListed[slot] = true
	}
	slots = slots[:0]
	for slot := range isListed {
		if isListed[slot] {
			slots = append(slots, uint32(slot))
		}
	}
	return slots
}

func (t *traderTask) expireOrders() {
	timeMS, orders := t.exchange.batch.header.TimeMS, &t.trader.orders
	if t.exchange.dueTimesMS[t.id] > timeMS {
		return
	}
	t.closeWithdrawnOrders()
	if t.closeManyOrders(orders.listExpiredSlots(timeMS), nil, anyOrder, protocol.CloseExpired) {
		orders.expiries.removeUpTo(uint64(timeMS))
	}
	if t.trader.deadManDeadlineMS <= timeMS {
		t.useEffects()
		t.trader.deadManDeadlineMS = noDeadlineMS
		t.closeMatchingOrders(anyOrder, protocol.CloseDeadManSwitch)
	}
}

func (e *Exchange) updateDueTime(id protocol.TraderID) {
	trader := &e.traders[id]
	switch {
	case len(trader.orders.withdrawn) > 0 || (trader.status.Suspended && trader.orders.countOrders() > 0):
		e.dueTimesMS[id] = 0
	case len(trader.orders.expiries) > 0:
		e.dueTimesMS[id] = min(trader.deadManDeadlineMS, int64(trader.orders.expiries[0].key))
	default:
		e.dueTimesMS[id] = trader.deadManDeadlineMS
	}
}
