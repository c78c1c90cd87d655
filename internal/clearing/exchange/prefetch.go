package exchange

import (
	"kiwara.example/kiwara/internal/platform/memory"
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

func (t *indexTable) prefetch(key uint64) {
	if position, _ := t.locate(key); len(t.buckets) > 0 {
		memory.Prefetch(&t.buckets[position])
	}
}

// guess usually returns what get does, and otherwise 0 or another record. It reads no record.
func (t *indexTable) guess(key uint64) uint32 {
	if position, tag := t.locate(key); len(t.buckets) > 0 {
		if matches := t.buckets[position].matchTag(tag); matches != 0 {
			return t.buckets[position].indexes[getFirstMatch(matches)]
		}
	}
	return 0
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

// operationPrefetcher separates a group's operations by kind, so that its passes have no unpredictable branch on it.
type operationPrefetcher struct {
	placements    []placementKeys
	cancellations []cancellationKeys
}

type placementKeys struct {
	sender              *trader
	holdingKey, heapKey uint64
}

type cancellationKeys struct {
	sender        *trader
	clientOrderID uint64
	slot          uint32
}

func (p *operationPrefetcher) prefetchOperations(e *Exchange, group []decodedBody) {
	p.placements, p.cancellations = p.placements[:0], p.cancellations[:0]
	for _, body := range group {
		memory.PrefetchSlice(body.sender.keys)
		for i := range body.operations {
			if id := body.operations[i].Order.Instrument; e.hasInstrument(id) {
				memory.Prefetch(&e.instruments[id])
			}
		}
	}
	for _, body := range group {
		p.prefetchBuckets(e, body)
	}
	for i := range p.cancellations {
		keys := &p.cancellations[i]
		keys.slot = keys.sender.orders.byClientOrderID.guess(keys.clientOrderID)
		prefetchElement(keys.sender.orders.slots, keys.slot)
	}
	for _, keys := range p.placements {
		orders, balances := &keys.sender.orders, &keys.sender.balances
		memory.Prefetch(&balances.holdings[balances.byKey.guess(keys.holdingKey)])
		for side := range uint64(2) {
			if root := orders.heapRoots.guess(keys.heapKey ^ side); root != 0 {
				prefetchElement(orders.slots, root)
			}
		}
	}
	for _, keys := range p.cancellations {
		keys.sender.prefetchRemoval(keys.slot)
	}
}

// prefetchBuckets makes the first pass over body, and lists its keys for the others.
func (p *operationPrefetcher) prefetchBuckets(e *Exchange, body decodedBody) {
	sender, orders, firstPlacement := body.sender, &body.sender.orders, len(p.placements)
	for i := range body.operations {
		operation := &body.operations[i]
		if operation.Kind == protocol.OperationCancelOrder || operation.Kind == protocol.OperationReplaceOrder {
			p.cancellations = append(p.cancellations, cancellationKeys{sender: sender, clientOrderID: operation.TargetOrderID})
			orders.byClientOrderID.prefetch(operation.TargetOrderID)
		}
		if request := &operation.Order; request.Quantity > 0 && e.hasInstrument(request.Instrument) && e.hasAccount(request.Account) {
			holdingKey := uint64(newHoldingKey(request.Account, e.instruments[request.Instrument].reservedAsset(request.Side)))
			heapKey := newHeapKey(uint32(request.Account), request.Instrument, request.Side)
			p.placements = append(p.placements, placementKeys{sender, holdingKey, heapKey})
			memory.Prefetch(&e.owners[request.Account])
			sender.balances.byKey.prefetch(holdingKey)
			orders.byClientOrderID.prefetch(request.ClientOrderID)
			orders.heapRoots.prefetch(heapKey)
		}
	}
	orders.prefetchFreeSlots(len(p.placements) - firstPlacement)
}

// prefetchFreeSlots prefetches the first slots that count calls of allocateSlot will try.
func (s *orderStore) prefetchFreeSlots(count int) {
	start := int(s.cursor) + 1
	if s.needsNewSlot() {
		start = len(s.slots)
	} else if start == len(s.slots) {
		start = 1
	}
	memory.PrefetchSlice(s.slots[start:min(start+min(2*count, 4), cap(s.slots))])
}

// prefetchBook prefetches the book of id, if it has changes, and the header of a later book.
func (e *Exchange) prefetchBook(id int) {
	const headerDistance = 4
	prefetchElement(e.books, uint32(min(id+headerDistance, len(e.books)-1)))
	if changeCount := int(e.scratch.changes.counts[id]); changeCount > 0 {
		b := &e.books[id]
		memory.PrefetchSlice(e.scratch.changes.getMessages(id)[:min(changeCount, prefetchGroupSize)])
		if len(b.entries) <= changeCount*maxElementsPerAccess {
			memory.PrefetchSlice(b.entries)
		}
		memory.PrefetchSlice(b.freeEntries[max(0, len(b.freeEntries)-changeCount):min(len(b.freeEntries)+1, cap(b.freeEntries))])
		for side := range b.sides {
			levels := b.sides[side].levels
			memory.PrefetchSlice(levels[max(0, len(levels)-changeCount*maxElementsPerAccess):])
		}
	}
}

// prefetchRemovedEntries prefetches the entries that group removes, and their neighbors.
func (b *book) prefetchRemovedEntries(group []bookChange) {
	if len(b.entries) < prefetchGroupSize {
		return
	}
	for i := range group {
		prefetchElement(b.entries, group[i].removedEntry)
	}
	for i := range group {
		entry := &b.entries[group[i].removedEntry]
		memory.Prefetch(&b.entries[entry.previous].next)
		memory.Prefetch(&b.entries[entry.next].previous)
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
				memory.Prefetch(&balances.holdings[balances.byKey.guess(received)])
			}
		}
	}
}

func (e *Exchange) prefetchRemovals(group []execution) {
	for _, executed := range group {
		owner := &e.traders[executed.trader]
		owner.prefetchRemovalBySlot(executed.slot)
		memory.Prefetch(&e.instruments[owner.orders.slots[executed.slot].instrument])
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
