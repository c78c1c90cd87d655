package exchange

import (
	"kiwara.example/kiwara/internal/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// The state is far larger than the cache, so a batch would spend most of its time waiting for one cache miss after
// another. Before a group of items is processed, the functions in this file make one pass over it for each level of
// indirection, so that the misses of a level overlap. They modify no state.

const (
	prefetchGroupSize = 64
	// maxElementsPerAccess is the density at which streaming a whole list costs about as much as one miss per access.
	maxElementsPerAccess = 12
)

// prefetchElement covers an element that spans several cache lines.
func prefetchElement[T any](values []T, index uint32) { memory.PrefetchSlice(values[index : index+1]) }

// prefetchIfDense prefetches all of values if accessCount accesses will touch enough of it.
func prefetchIfDense[T any](values []T, accessCount int) {
	if len(values) <= accessCount*maxElementsPerAccess {
		memory.PrefetchSlice(values)
	}
}

func (t *indexTable) prefetch(key uint64) {
	if len(t.slots) > 0 {
		memory.Prefetch(&t.slots[hashKey(key)&(len(t.slots)-1)].index)
	}
}

// prefetchRemoval prefetches what filling or closing the order at slot touches.
func (t *trader) prefetchRemoval(slot uint32) {
	o := &t.orders.slots[slot]
	memory.Prefetch(&t.balances.holdings[o.holding])
	if o.previous == 0 {
		t.orders.heapRoots.prefetch(o.heapKey())
	}
	for _, neighbor := range [...]uint32{o.previous, o.sibling, o.child} {
		if neighbor != 0 {
			memory.Prefetch(&t.orders.slots[neighbor].heapLinks)
		}
	}
}

func (e *Exchange) prefetchOperations(group []decodedBody) {
	for _, body := range group {
		memory.PrefetchSlice(body.sender.keys)
		orders := &body.sender.orders
		memory.PrefetchSlice(orders.slots[orders.cursor:min(int(orders.cursor)+3, len(orders.slots))])
	}
	for depth := range 3 {
		for _, body := range group {
			for i := range body.operations {
				operation := &body.operations[i]
				if operation.Kind == protocol.OperationPlaceOrder || operation.Kind == protocol.OperationReplaceOrder {
					e.prefetchPlacement(body.sender, &operation.Order, depth)
				}
				if operation.Kind == protocol.OperationCancelOrder || operation.Kind == protocol.OperationReplaceOrder {
					body.sender.prefetchCancellation(operation.TargetOrderID, depth)
				}
			}
		}
	}
}

func (e *Exchange) prefetchPlacement(sender *trader, request *protocol.Order, depth int) {
	if depth > 1 || !e.hasInstrument(request.Instrument) || !e.hasAccount(request.Account) {
		return
	}
	orders, balances := &sender.orders, &sender.balances
	asset := e.instruments[request.Instrument].reservedAsset(request.Side)
	buyKey := newHeapKey(uint32(request.Account), request.Instrument, protocol.SideBuy)
	sellKey := newHeapKey(uint32(request.Account), request.Instrument, protocol.SideSell)
	if depth == 0 {
		memory.Prefetch(&e.owners[request.Account])
		balances.byKey.prefetch(uint64(newHoldingKey(request.Account, asset)))
		orders.byClientOrderID.prefetch(request.ClientOrderID)
		orders.heapRoots.prefetch(buyKey)
		orders.heapRoots.prefetch(sellKey)
		return
	}
	memory.Prefetch(&balances.holdings[balances.find(request.Account, asset)])
	prefetchElement(orders.slots, orders.heapRoots.get(buyKey))
	prefetchElement(orders.slots, orders.heapRoots.get(sellKey))
}

func (t *trader) prefetchCancellation(clientOrderID uint64, depth int) {
	switch depth {
	case 0:
		t.orders.byClientOrderID.prefetch(clientOrderID)
	case 1:
		prefetchElement(t.orders.slots, t.orders.byClientOrderID.get(clientOrderID))
	default:
		t.prefetchRemoval(t.orders.byClientOrderID.get(clientOrderID))
	}
}

// prefetchBook prefetches the book of id, if it has changes, and the header of a later book.
func (e *Exchange) prefetchBook(id int) {
	const headerDistance = 4
	prefetchElement(e.books, uint32(min(id+headerDistance, len(e.books)-1)))
	if changeCount := int(e.scratch.changes.counts[id]); changeCount > 0 {
		b := &e.books[id]
		prefetchIfDense(b.entries, changeCount)
		for side := range b.sides {
			levels := b.sides[side].levels
			memory.PrefetchSlice(levels[max(0, len(levels)-changeCount*maxElementsPerAccess):])
		}
	}
}

func (e *Exchange) prefetchExecutedOrders(group []execution) {
	for i, executed := range group {
		if i == 0 || executed.trader != group[i-1].trader {
			prefetchElement(e.traders, uint32(executed.trader))
		}
	}
	for _, executed := range group {
		prefetchElement(e.traders[executed.trader].orders.slots, executed.slot)
	}
}

// prefetchNextExecution must be called before step 3 uses each of the task's executions.
func (t *traderTask) prefetchNextExecution() {
	if t.prefetchedCount == 0 {
		t.prefetchedCount = min(prefetchGroupSize, len(t.unprefetchedExecutions))
		t.exchange.prefetchFills(t.unprefetchedExecutions[:t.prefetchedCount])
		t.unprefetchedExecutions = t.unprefetchedExecutions[t.prefetchedCount:]
	}
	t.prefetchedCount--
}

func (e *Exchange) prefetchFills(group []execution) {
	e.prefetchExecutedOrders(group)
	for depth := range 2 {
		for _, executed := range group {
			if executed.quantity == 0 {
				continue
			}
			owner := &e.traders[executed.trader]
			o, balances := &owner.orders.slots[executed.slot], &owner.balances
			received := uint64(newHoldingKey(protocol.AccountID(o.account), e.instruments[o.instrument].reservedAsset(o.side.Opposite())))
			if depth == 0 {
				memory.Prefetch(&balances.holdings[o.holding])
				balances.byKey.prefetch(received)
			} else {
				memory.Prefetch(&balances.holdings[balances.byKey.get(received)])
			}
		}
	}
}

func (e *Exchange) prefetchRemovals(group []execution) {
	for _, executed := range group {
		e.traders[executed.trader].prefetchRemovalBySlot(executed.slot)
	}
}

func (t *trader) prefetchRemovalBySlot(slot uint32) {
	t.orders.byClientOrderID.prefetch(t.orders.slots[slot].clientOrderID)
	t.prefetchRemoval(slot)
}

func (t *trader) prefetchInsertedOrders(group []bookChange) {
	for i := range group {
		prefetchElement(t.orders.slots, group[i].slot)
	}
	for i := range group {
		t.prefetchRemovalBySlot(group[i].slot)
	}
}

func (t *trader) prefetchClosedOrders(group []closedOrder) {
	for i := range group {
		closed := &group[i]
		prefetchElement(t.orders.slots, closed.slot)
		memory.Prefetch(&t.balances.holdings[closed.holding])
		t.orders.byClientOrderID.prefetch(closed.clientOrderID)
		t.orders.heapRoots.prefetch(closed.heapKey())
	}
}

func (e *Exchange) prefetchPostings(group []netPosting) {
	for _, posted := range group {
		memory.Prefetch(&e.traders[posted.trader].balances)
	}
	for _, posted := range group {
		memory.Prefetch(&e.traders[posted.trader].balances.holdings[posted.holding])
	}
}
