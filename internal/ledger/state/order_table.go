package state

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const minOrderSlots = 4

// orderSeed keeps traders from choosing client order IDs that collide. Every
// iteration is sorted afterwards, so the seed reaches no output.
var orderSeed = rand.Uint64()

// orderTable holds one trader's open orders by client order ID, with linear probing.
// Unlike a built-in map, it can prefetch the one cache line that a lookup needs.
// A nil table is empty.
type orderTable struct {
	// slots has a power-of-two length and is at most three quarters full. An unused
	// slot has no Remaining lots.
	slots []ledgerrpc.OpenOrder
	count int
}

func newOrderTable() *orderTable {
	return &orderTable{slots: make([]ledgerrpc.OpenOrder, minOrderSlots)}
}

func (t *orderTable) getHomeIndex(clientOrderID uint64) int {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(clientOrderID^orderSeed, multiplier)
	return int((high^low)*multiplier>>33) & (len(t.slots) - 1)
}

func (t *orderTable) prefetchOrder(clientOrderID uint64) {
	index := t.getHomeIndex(clientOrderID)
	memory.Prefetch(&t.slots[index])
	memory.Prefetch(&t.slots[(index+1)&(len(t.slots)-1)])
}

// findIndex returns the slot of an order, or the unused slot in which it belongs.
func (t *orderTable) findIndex(clientOrderID uint64) int {
	index := t.getHomeIndex(clientOrderID)
	for t.slots[index].Remaining != 0 && t.slots[index].ClientOrderID != clientOrderID {
		index = (index + 1) & (len(t.slots) - 1)
	}
	return index
}

// putOrder adds or replaces an order, unless it has no remaining lots.
func (t *orderTable) putOrder(order *ledgerrpc.OpenOrder) {
	if order.Remaining == 0 {
		return
	}
	slot := &t.slots[t.findIndex(order.ClientOrderID)]
	if slot.Remaining == 0 {
		t.count++
	}
	if *slot = *order; 4*t.count > 3*len(t.slots) {
		t.resize(2 * len(t.slots))
	}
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
	t.slots = make([]ledgerrpc.OpenOrder, slotCount)
	for order := range previous.iterateOrders {
		t.slots[t.findIndex(order.ClientOrderID)] = *order
	}
}

// iterateOrders is an iter.Seq of the orders, in no particular order.
func (t *orderTable) iterateOrders(yield func(*ledgerrpc.OpenOrder) bool) {
	for i := 0; t != nil && i < len(t.slots); i++ {
		if t.slots[i].Remaining != 0 && !yield(&t.slots[i]) {
			return
		}
	}
}

func (t *orderTable) appendSnapshot(buffer []byte) []byte {
	ids := make([]uint64, 0, 64)
	for order := range t.iterateOrders {
		ids = append(ids, order.ClientOrderID)
	}
	slices.Sort(ids)
	buffer = codec.AppendCount(buffer, len(ids))
	for _, id := range ids {
		buffer = t.slots[t.findIndex(id)].Append(buffer)
	}
	return buffer
}
