package state

import (
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// minOpeningBytes is the least length of the record of an opening.
const minOpeningBytes = 8

// newOrders holds the orders that one section has opened. Most end in the same section, and then never reach the
// trader's tables or the books. Its memory serves the next section.
type newOrders struct {
	// orders has no Remaining lots for those that have ended.
	orders []ledgerrpc.OpenOrder
	// numbers is a hash table, with linear probing, of one more than an index in orders. It is stale while orders is empty.
	numbers  []uint32
	hashSeed uint64
}

// findNumber returns the element of the latest order with clientOrderID, or the unused one in which it belongs.
func (n *newOrders) findNumber(clientOrderID uint64) *uint32 {
	mask := len(n.numbers) - 1
	index := hashOrderID(clientOrderID, n.hashSeed) & mask
	for n.numbers[index] != 0 && n.orders[n.numbers[index]-1].ClientOrderID != clientOrderID {
		index = (index + 1) & mask
	}
	return &n.numbers[index]
}

// addOrder takes an opening in a section with sectionBytes of records.
func (n *newOrders) addOrder(order *protocol.Order, batch uint64, sectionBytes int) {
	if len(n.orders) == 0 {
		n.numbers = append(n.numbers[:0], make([]uint32, 1<<bits.Len(uint(sectionBytes/minOpeningBytes)))...)
	}
	n.orders = slices.Grow(n.orders, 1)[:len(n.orders)+1]
	added := &n.orders[len(n.orders)-1]
	added.Order, added.Batch, added.Remaining = *order, batch, order.Quantity
	*n.findNumber(order.ClientOrderID) = uint32(len(n.orders))
}

// findOrder returns nil unless the section has opened an order with clientOrderID.
func (n *newOrders) findOrder(clientOrderID uint64) *ledgerrpc.OpenOrder {
	if len(n.orders) == 0 {
		return nil
	}
	if number := *n.findNumber(clientOrderID); number != 0 {
		return &n.orders[number-1]
	}
	return nil
}

// reset frees the memory of an unusually large section.
func (n *newOrders) reset() {
	const maxKeptNumbers = 1 << 17
	n.orders = n.orders[:0]
	if cap(n.numbers) > maxKeptNumbers {
		n.orders, n.numbers = nil, nil
	}
}
