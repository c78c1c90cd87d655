package exchange

import (
	"container/heap"

	"kiwara.example/kiwara/internal/protocol"
)

// expiry may be stale: closing an order does not remove it.
type expiry struct {
	timeMS int64
	slot   uint32
}

// expiryQueue implements heap.Interface, earliest first.
type expiryQueue []expiry

func (q *expiryQueue) Len() int           { return len(*q) }
func (q *expiryQueue) Less(i, j int) bool { return (*q)[i].timeMS < (*q)[j].timeMS }
func (q *expiryQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *expiryQueue) Push(value any)     { *q = append(*q, value.(expiry)) }

func (q *expiryQueue) Pop() (last any) {
	last, *q = (*q)[len(*q)-1], (*q)[:len(*q)-1]
	return last
}

// scheduleExpiry queues the open good-till-time order at slot.
func (s *orderStore) scheduleExpiry(slot uint32) {
	if !s.isMostlyStale(len(s.expiries)) {
		heap.Push(&s.expiries, expiry{s.slots[slot].expiryMS, slot})
		return
	}
	s.expiries = s.expiries[:0]
	for _, slot := range s.listOpenSlots() {
		if timeMS := s.slots[slot].expiryMS; timeMS != noDeadlineMS {
			s.expiries = append(s.expiries, expiry{timeMS, slot})
		}
	}
	heap.Init(&s.expiries)
}

// takeExpiredSlots returns the slots of the open orders that are due at timeMS, which the caller must close.
func (s *orderStore) takeExpiredSlots(timeMS int64) (slots []uint32) {
	for len(s.expiries) > 0 && s.expiries[0].timeMS <= timeMS {
		if slot := heap.Pop(&s.expiries).(expiry).slot; s.slots[slot].remaining > 0 && s.slots[slot].expiryMS <= timeMS {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (t *traderTask) expireOrders() {
	timeMS, orders := t.exchange.batch.header.TimeMS, &t.trader.orders
	if t.exchange.dueTimesMS[t.id] > timeMS {
		return
	}
	t.closeOrders(orders.takeExpiredSlots(timeMS), protocol.CloseExpired)
	if t.trader.deadManDeadlineMS <= timeMS {
		t.useEffects()
		t.trader.deadManDeadlineMS = noDeadlineMS
		t.closeOrders(orders.takeMatchingSlots(orderFilter{matchAny, matchAny}), protocol.CloseDeadManSwitch)
	}
}

func (e *Exchange) updateDueTime(id protocol.TraderID) {
	trader := &e.traders[id]
	if e.dueTimesMS[id] = trader.deadManDeadlineMS; len(trader.orders.expiries) > 0 {
		e.dueTimesMS[id] = min(trader.deadManDeadlineMS, trader.orders.expiries[0].timeMS)
	}
}
