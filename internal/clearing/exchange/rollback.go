package exchange

import "kiwara.example/kiwara/internal/protocol"

// A rollback restores the logical state. Slot numbers, heap shapes and table layouts may differ afterwards, and reach
// no output.

// rollBackTrader reverts step 1 for p, if it has run. The books that p changed are reverted before their next auction.
func (t *traderTask) rollBackTrader(p *participant) {
	if !p.hasRun {
		return
	}
	t.removeCreatedHoldings()
	t.insertOrders(getSpan(t.closedOrders, p.closedOrders))
	clear(getSpan(t.restingOrders, p.restingOrders))
	changes := t.bookChanges.getSpan(p.bookChanges)
	t.staleInstruments = append(t.staleInstruments, changes.destinations...)
	changes.discardAll()
	if effects := p.effects; effects != nil {
		t.exchange.traders[p.id].traderSettings, effects.isRolledBack = effects.previousSettings, true
	}
	t.exchange.updateDueTime(p.id)
	t.operationCount -= int(p.operationCount)
	p.traderOutput = traderOutput{}
}

// removeCreatedHoldings reverts the only state change of step 3. The order of creation reaches the snapshot.
func (t *traderTask) removeCreatedHoldings() {
	for _, id := range t.createdHoldingOwners {
		balances := &t.exchange.traders[id].balances
		balances.truncate(len(balances.holdings) - 1)
	}
	t.createdHoldingOwners = t.createdHoldingOwners[:0]
}

// savedEntry is the entry at index before a change.
type savedEntry struct {
	bookEntry
	index uint32
}

// rollBackBook also discards the output of the book's auction.
func (t *bookTask) rollBackBook(id protocol.InstrumentID) {
	b, output := &t.exchange.books[id], &t.exchange.scratch.auctions[id]
	if len(output.savedEntries) == 0 {
		return
	}
	for i := len(output.savedEntries) - 1; i >= 0; i-- {
		t.restoreEntry(b, &output.savedEntries[i])
	}
	b.referencePrice, *output = output.previousPrice, auctionOutput{band: t.exchange.bands[id]}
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
