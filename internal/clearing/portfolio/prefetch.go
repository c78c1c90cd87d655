package portfolio

import "kiwara.example/kiwara/internal/platform/memory"

// PrefetchRemoval prefetches what filling or closing the order at slot touches.
func (t *Trader) PrefetchRemoval(slot uint32) {
	o := t.Orders.Slots.At(slot)
	memory.Prefetch(&t.Balances.Holdings[o.Holding])
	if t.Orders.ByFilter != nil && int(slot) < t.Orders.ByFilter.entries.GetLength() {
		memory.Prefetch(t.Orders.ByFilter.entries.At(slot))
		t.Orders.ByFilter.PrefetchHead(o)
	}
	t.Orders.Positions.PrefetchOrder(o)
	// Substituting slot for a missing neighbor saves an unpredictable branch.
	for _, neighbor := range [...]uint32{o.previous, o.sibling} {
		memory.Prefetch(&t.Orders.Slots.At(neighbor + slot&uint32((int64(neighbor)-1)>>63)).HeapLinks)
	}
}

// Prefetch covers two entries, because a removal and many probes read the second.
func (t *PositionTable) Prefetch(hash uint32) {
	memory.Prefetch(&t.Entries[t.Locate(hash)])
	memory.Prefetch(&t.Entries[t.Locate(hash+1)])
}

// PrefetchHead covers the only table that can be as large as the number of orders.
func (x *FilterIndex) PrefetchHead(o *Order) { x.pairHeads.Prefetch(uint64(o.getFilter())) }

func (s *OrderStore) prefetchWithdrawals(slots []uint32, needsUnlinking bool) {
	for _, slot := range slots {
		memory.PrefetchValue(s.Slots.At(slot))
	}
	if !needsUnlinking {
		return
	}
	x := s.ByFilter
	for _, slot := range slots {
		memory.Prefetch(x.entries.At(slot))
	}
	for _, slot := range slots {
		x.PrefetchHead(s.Slots.At(slot))
		memory.Prefetch(x.entries.At(x.entries.At(slot).previous))
		memory.Prefetch(x.entries.At(x.entries.At(slot).next))
	}
}

// PrefetchFreeSlots prefetches the first slots that allocateSlot will try.
func (s *OrderStore) PrefetchFreeSlots() {
	start, first := int(s.cursor)+1, s.Slots.First
	if s.needsNewSlot() {
		start = len(first)
	} else if start >= len(first) {
		start = 1
	}
	memory.PrefetchSlice(first[start:min(start+2, cap(first))])
}
