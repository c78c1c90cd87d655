package portfolio

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
)

// scheduleExpiry queues the open good-till-time order at slot. Closing an order leaves its entry in the queue.
func (s *OrderStore) scheduleExpiry(slot uint32) {
	if !s.isMostlyStale(len(s.Expiries)) {
		s.Expiries.Push(container.QueuedSlot{Key: uint64(s.Slots.At(slot).ExpiryMS), Slot: slot})
		return
	}
	s.Expiries = s.Expiries[:0]
	for _, slot := range s.listOpenSlots() {
		if timeMS := s.Slots.At(slot).ExpiryMS; timeMS != NoExpiryMS {
			s.Expiries = append(s.Expiries, container.QueuedSlot{Key: uint64(timeMS), Slot: slot})
		}
	}
	s.Expiries.Heapify()
}

// ListExpiredSlots returns, in ascending order, the slots of the orders that are due at TimeMS and not withdrawn.
func (s *OrderStore) ListExpiredSlots(timeMS int64) []uint32 {
	slots := sortDistinctSlots(s.Expiries.AppendSlotsUpTo(nil, uint64(timeMS), 0), s.Slots.GetLength())
	return slices.DeleteFunc(slots, func(slot uint32) bool {
		o := s.Slots.At(slot)
		return o.Remaining == 0 || o.WithdrawalReason != 0 || o.ExpiryMS == NoExpiryMS || o.ExpiryMS > timeMS
	})
}

// sortDistinctSlots sorts slots, which are below slotCount, and removes repetitions. Many slots take linear time.
func sortDistinctSlots(slots []uint32, slotCount int) []uint32 {
	if len(slots) < slotCount/container.BulkDivisor {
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
