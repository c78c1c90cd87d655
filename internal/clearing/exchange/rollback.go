package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// A rollback restores the logical state. Slot numbers of new orders, heap shapes and table layouts may differ
// afterwards, and reach no output.

// closedOrder is an order of an earlier batch, as it was before step 1 closed it.
type closedOrder struct {
	order
	slot uint32
}

// rollBackTrader reverts step 1 for p, if it has run. The books that p changed are reverted before their next auction.
func (t *traderTask) rollBackTrader(p *participant) {
	if p.traderOutput == (traderOutput{}) {
		return
	}
	t.removeCreatedHoldings()
	changes := t.bookChanges.getSpan(p.bookChanges)
	t.selectTrader(p.id)
	t.rollBackOrders(changes.messages, getSpan(t.closedOrders, p.closedOrders))
	t.staleInstruments = append(t.staleInstruments, changes.destinations...)
	changes.withdrawAll()
	if effects := p.effects; effects != nil {
		t.releaseDebits(effects)
		t.exchange.truncateHoldings(p.id, effects.previousHoldingCount)
		t.trader.traderSettings, effects.isRolledBack = effects.previousSettings, true
	}
	t.exchange.updateDueTime(p.id)
	t.operationCount -= int(p.operationCount)
	p.traderOutput = traderOutput{}
}

// rollBackOrders removes the new orders first, because they may have the slots and the IDs of closed ones. A closed
// order returns to its slot, which its book entry names.
func (t *traderTask) rollBackOrders(changes []bookChange, closedOrders []closedOrder) {
	orders := &t.trader.orders
	for group := range slices.Chunk(changes, prefetchGroupSize) {
		t.trader.prefetchInsertedOrders(group)
		for i := range group {
			if change := &group[i]; change.removedEntry == 0 {
				t.removeOrder(change.slot)
			}
		}
	}
	for group := range slices.Chunk(closedOrders, prefetchGroupSize) {
		t.trader.prefetchClosedOrders(group)
		for i := range group {
			o := &group[i].order
			o.heapLinks = heapLinks{}
			orders.insertAt(group[i].slot, o)
			t.trader.balances.holdings[o.holding].reserved += o.computeReservation(&t.exchange.instruments[o.instrument])
		}
	}
}

// removeCreatedHoldings reverts the only state change of step 3. The order of creation reaches the snapshot.
func (t *traderTask) removeCreatedHoldings() {
	for _, id := range t.createdHoldingOwners {
		t.exchange.truncateHoldings(id, len(t.exchange.traders[id].balances.holdings)-1)
	}
	t.createdHoldingOwners = t.createdHoldingOwners[:0]
}

// savedEntry is the entry at index before a change.
type savedEntry struct {
	bookEntry
	index uint32
}

// bookRollback reverts a speculative auction. It is zero if there was none.
type bookRollback struct {
	savedEntries   []savedEntry
	referencePrice int64
}

// rollBackBook also discards the outputs of the book's auction.
func (t *bookTask) rollBackBook(id protocol.InstrumentID) {
	b, scratch := &t.exchange.books[id], &t.exchange.scratch
	rollback := scratch.bookRollbacks[id]
	if len(rollback.savedEntries) == 0 {
		return
	}
	for i := len(rollback.savedEntries) - 1; i >= 0; i-- {
		t.restoreEntry(b, &rollback.savedEntries[i])
	}
	b.referencePrice = rollback.referencePrice
	scratch.bookRollbacks[id], scratch.instrumentRecords[id], scratch.instrumentExecutions[id] = bookRollback{}, nil, outbox[execution]{}
}

// restoreEntry reverts the last change of b. So a freed entry is the next to be allocated, and its former neighbors are
// adjacent. Its level exists, because empty levels stay until the next auction.
func (t *bookTask) restoreEntry(b *book, saved *savedEntry) {
	entry := &b.entries[saved.index]
	if saved.remaining == 0 {
		b.reduceEntry(t.levels.findLevel(&b.sides[entry.side], entry.rank), saved.index, entry.remaining)
		return
	}
	l := t.levels.findLevel(&b.sides[saved.side], saved.rank)
	if entry.remaining == 0 {
		b.allocateEntry()
	}
	l.quantity += saved.remaining - entry.remaining
	*entry = saved.bookEntry
	b.linkNeighbors(l, entry, saved.index, saved.index)
}
