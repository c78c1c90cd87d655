package exchange

import (
	"kiwara.example/kiwara/internal/platform/memory"
)

// The state is far larger than the cache, so a batch would spend most of its time waiting for one cache miss after
// another. Before a group of items is processed, the functions in this file make one pass over it for each level of
// indirection, so that the misses of a level overlap. They modify no state.

const (
	prefetchGroupSize         = 64
	operationPrefetchDistance = 6
	entryPrefetchDistance     = 12
	// bookGroupSize changes have about prefetchGroupSize removals.
	bookGroupSize = 4 * prefetchGroupSize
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
	o := t.orders.slots.at(slot)
	memory.Prefetch(&t.balances.holdings[o.holding])
	if t.orders.byFilter != nil {
		memory.Prefetch(t.orders.byFilter.links.at(slot))
		t.orders.byFilter.prefetchHead(o)
	}
	t.orders.positions.prefetch(t.orders.positions.hash(o.getPositionKey()))
	// Substituting slot for a missing neighbor saves an unpredictable branch.
	for _, neighbor := range [...]uint32{o.previous, o.sibling} {
		memory.Prefetch(&t.orders.slots.at(neighbor + slot&uint32((int64(neighbor)-1)>>63)).heapLinks)
	}
}

// prefetch covers two entries, because a removal and many probes read the second.
func (t *positionTable) prefetch(hash uint32) {
	memory.Prefetch(&t.entries[t.locate(hash)])
	memory.Prefetch(&t.entries[t.locate(hash+1)])
}

// prefetchHead covers the only table that can be as large as the number of orders.
func (x *filterIndex) prefetchHead(o *order) {
	const kind = len(filterWildcards) - 1
	x.heads[kind].prefetch(o.getFilterKey(kind))
}

// orderTarget is an order that is about to be filled or closed.
type orderTarget struct {
	owner         *trader
	clientOrderID uint64
	slot          uint32
}

// prefetchTargets sets the slot of each target to a guess.
func (e *Exchange) prefetchTargets(targets []orderTarget) {
	for i := range targets {
		targets[i].owner.orders.byClientOrderID.prefetch(targets[i].clientOrderID)
	}
	for i := range targets {
		target := &targets[i]
		target.slot = target.owner.orders.byClientOrderID.guess(target.clientOrderID)
		memory.PrefetchValue(target.owner.orders.slots.at(target.slot))
	}
	for i := range targets {
		target := &targets[i]
		if o := target.owner.orders.slots.at(target.slot); target.slot != 0 {
			target.owner.prefetchRemoval(target.slot)
			memory.Prefetch(&e.instruments[o.instrument])
		}
	}
}

// prefetchPlacements prefetches what preparedOperation.readState reads, and sets the indexes at which it starts.
func prefetchPlacements(placements []placement) {
	for i := range placements {
		p := &placements[i]
		orders := &p.sender.orders
		p.sender.balances.byKey.prefetch(uint64(p.holdingKey))
		if p.clientOrderID <= orders.maxOrderID {
			orders.byClientOrderID.prefetch(p.clientOrderID)
		}
		p.positionHash = orders.positions.hash(p.positionKey)
		orders.positions.prefetch(p.positionHash)
	}
	for i := range placements {
		p := &placements[i]
		p.guessedHolding = p.sender.balances.byKey.guess(uint64(p.holdingKey))
		memory.Prefetch(&p.sender.balances.holdings[p.guessedHolding])
	}
}

// prefetchOrderCheck prefetches what checkOrder touches. The fields of operation may be undefined.
func (t *traderTask) prefetchOrderCheck(operation *preparedOperation) {
	positions, holdings := &t.newOrders.positions, t.trader.balances.holdings
	memory.Prefetch(&positions.entries[positions.locate(operation.positionHash)])
	if t.bodies.isPrepared {
		memory.Prefetch(&holdings[min(int(operation.holding), len(holdings)-1)])
	}
}

// prefetchFreeSlots prefetches the first slots that allocateSlot will try.
func (s *orderStore) prefetchFreeSlots() {
	start, first := int(s.cursor)+1, s.slots.first
	if s.needsNewSlot() {
		start = len(first)
	} else if start >= len(first) {
		start = 1
	}
	memory.PrefetchSlice(first[start:min(start+2, cap(first))])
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

func (b *book) prefetchAll() {
	memory.PrefetchSlice(b.entries)
	for side := range b.sides {
		memory.PrefetchSlice(b.sides[side].levels)
	}
}

// prefetchRemovedEntries prefetches the entries that group removes, and their neighbors.
func (b *book) prefetchRemovedEntries(group []bookChange) {
	var removed [bookGroupSize]uint32
	count := 0
	for i := range group {
		removed[count] = group[i].index
		count -= (int(group[i].kind-changeRemove) - 1) >> 63 // The shift replaces an unpredictable branch.
	}
	for _, index := range removed[:count] {
		memory.Prefetch(&b.entries[index].next)
	}
	for _, index := range removed[:count] {
		entry := &b.entries[index]
		memory.Prefetch(&b.entries[entry.previous].next)
		memory.Prefetch(&b.entries[entry.next].previous)
	}
}

// prefetchExecutions prefetches what posting the executions under keys touches.
func (t *traderTask) prefetchExecutions(keys []uint64) {
	e := t.exchange
	for _, key := range keys {
		executed := t.executions.getMessage(key)
		memory.PrefetchValue(&e.traders[executed.trader].balances)
		memory.PrefetchSlice(e.getExecutionRecords(executed))
	}
	for depth := range 2 {
		for _, key := range keys {
			executed := t.executions.getMessage(key)
			if executed.paid == 0 {
				continue
			}
			balances := &e.traders[executed.trader].balances
			for _, held := range [...]holdingKey{executed.getPaidKey(), executed.getReceivedKey()} {
				if depth == 0 {
					balances.byKey.prefetch(uint64(held))
				} else {
					memory.Prefetch(&balances.holdings[balances.byKey.guess(uint64(held))])
				}
			}
		}
	}
}

// prefetchInsertions prefetches what trader.insertOrder touches.
func (e *Exchange) prefetchInsertions(group []ownedOrder) {
	for i := range group {
		if i == 0 || group[i].trader != group[i-1].trader {
			prefetchElement(e.traders, uint32(group[i].trader))
		}
	}
	for i := range group {
		if o, owner := &group[i], &e.traders[group[i].trader]; o.bookEntry != 0 {
			memory.Prefetch(&owner.balances.holdings[o.holding])
			memory.Prefetch(&e.instruments[o.instrument])
			owner.orders.byClientOrderID.prefetch(o.clientOrderID)
			if owner.orders.positions.prefetch(owner.orders.positions.hash(o.getPositionKey())); owner.orders.byFilter != nil {
				owner.orders.byFilter.prefetchHead(&o.order)
			}
			if i == 0 || o.trader != group[i-1].trader {
				owner.orders.prefetchFreeSlots()
			}
		}
	}
	for i := range group {
		if o, orders := &group[i], &e.traders[group[i].trader].orders; o.bookEntry != 0 {
			if head := orders.positions.find(o.getPositionKey()).heads[o.side]; head != 0 {
				memory.Prefetch(&orders.slots.at(head).heapLinks)
			}
		}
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
