package state

import (
	"math/bits"
	"sync"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	minOrderSlots = 4
	// minShrunkOrderSlots keeps a small trader's table from being resized in every batch.
	minShrunkOrderSlots = 32
)

// slotPool holds the slots of the largest tables, which increasing IDs split and merge steadily.
var slotPool = sync.Pool{New: func() any { return new([maxOrderSlots]ledgerrpc.OpenOrder) }}

func allocateSlots(count int) []ledgerrpc.OpenOrder {
	if count == maxOrderSlots {
		return slotPool.Get().(*[maxOrderSlots]ledgerrpc.OpenOrder)[:]
	}
	return make([]ledgerrpc.OpenOrder, count)
}

func releaseSlots(slots []ledgerrpc.OpenOrder) {
	if len(slots) == maxOrderSlots {
		clear(slots)
		slotPool.Put((*[maxOrderSlots]ledgerrpc.OpenOrder)(slots))
	}
}

// orderTable holds open orders from firstID on by client order ID, with linear probing.
// Unlike a built-in map, it can prefetch the cache lines that a lookup needs.
type orderTable struct {
	// slots has a power-of-two length and is at most three quarters full. An unused
	// slot has no Remaining lots.
	slots             []ledgerrpc.OpenOrder
	count             int
	firstID, hashSeed uint64
}

func hashOrderID(clientOrderID, seed uint64) int {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(clientOrderID^seed, multiplier)
	return int((high ^ low) * multiplier >> 33)
}

func (t *orderTable) getHomeIndex(clientOrderID uint64) int {
	return hashOrderID(clientOrderID, t.hashSeed) & (len(t.slots) - 1)
}

func (t *orderTable) prefetchOrder(clientOrderID uint64) {
	index := t.getHomeIndex(clientOrderID)
	memory.PrefetchSlice(t.slots[index:min(index+2, len(t.slots))])
}

// findIndex returns the slot of an order, or the unused slot in which it belongs.
func (t *orderTable) findIndex(clientOrderID uint64) int {
	index := t.getHomeIndex(clientOrderID)
	for t.slots[index].Remaining != 0 && t.slots[index].ClientOrderID != clientOrderID {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

// findOrder returns nil if clientOrderID is not open.
func (t *orderTable) findOrder(clientOrderID uint64) *ledgerrpc.OpenOrder {
	if order := &t.slots[t.findIndex(clientOrderID)]; order.Remaining != 0 {
		return order
	}
	return nil
}

// putOrder adds or replaces an order. t must have an unused slot.
func (t *orderTable) putOrder(order *ledgerrpc.OpenOrder) {
	slot := &t.slots[t.findIndex(order.ClientOrderID)]
	if slot.Remaining == 0 {
		t.count++
	}
	*slot = *order
}

// removeAt moves later orders of the probe sequence back, so that there are no tombstones.
func (t *orderTable) removeAt(gap int) {
	mask := len(t.slots) - 1
	for index := (gap + 1) & mask; t.slots[index].Remaining != 0; index = (index + 1) & mask {
		if (index-t.getHomeIndex(t.slots[index].ClientOrderID))&mask >= (index-gap)&mask {
			t.slots[gap], gap = t.slots[index], index
		}
	}
	t.slots[gap].Remaining = 0
	t.count--
}

func (t *orderTable) resize(slotCount int) {
	previous := *t
	t.slots = allocateSlots(slotCount)
	for order := range previous.iterateOrders {
		t.slots[t.findIndex(order.ClientOrderID)] = *order
	}
	releaseSlots(previous.slots)
}

// iterateOrders is an iter.Seq of the orders, in no particular order.
func (t *orderTable) iterateOrders(yield func(*ledgerrpc.OpenOrder) bool) {
	for i := range t.slots {
		if t.slots[i].Remaining != 0 && !yield(&t.slots[i]) {
			return
		}
	}
}
