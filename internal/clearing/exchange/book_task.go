package exchange

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/auction"
	"kiwara.example/kiwara/internal/protocol"
)

// insertedOrder is a new order that will stay in its book unless it fills.
type insertedOrder struct {
	change *bookChange
	entry  uint32
}

// auctionOutput is what step 2 has produced for one instrument. It aliases the buffers of a bookTask.
type auctionOutput struct {
	executions outbox[execution]
	// marketData is an encoded protocol.MarketData.
	marketData []byte
	fillCount  int
	isSweep    bool
	// band is the state after the batch. Step 4 may change it too.
	band protocol.BandState
	// These fields revert a speculative auction.
	savedEntries  []savedEntry
	previousPrice int64
}

// bookTask runs the auctions of a range of instruments. It writes only to their books, to itself, and to the
// bookEntry field of their new orders.
type bookTask struct {
	exchange *Exchange
	index    uint16

	// These lists serve one book at a time.
	missingRanks    [2][]int64
	deferredChanges []*bookChange
	// oneBatchOrders has those whose level is older than the batch, and then the others. The order reaches the records.
	// The index of each is set to its entry.
	oneBatchOrders  [2][]*bookChange
	claims          []auction.Claim
	claimedEntries  []uint32
	executedEntries []executedEntry
	trades          []tradedLots
	marketData      protocol.MarketData

	levels         levelCache
	insertedOrders []insertedOrder
	sweeps         []pendingAuction
	// isSpeculative makes the task save each entry before it changes.
	isSpeculative bool

	// These buffers grow during a batch, and back the lists of batchScratch.
	records      []byte
	executions   outbox[execution]
	savedEntries []savedEntry
}

func (t *bookTask) reset() {
	t.records, t.savedEntries = t.records[:0], t.savedEntries[:0]
	t.executions.reset()
}

// clearBooks runs step 2 for the stale books among ids, after a rollback of any earlier run.
func (t *bookTask) clearBooks(ids idRange) {
	e := t.exchange
	t.isSpeculative, t.levels.batch = !e.batch.isFinal, e.batch.header.Batch
	for id := ids.start - 1; id < ids.end; id++ {
		if id+1 < ids.end {
			e.prefetchBook(id + 1)
		}
		if id < ids.start || !e.scratch.isBookStale[id] {
			continue
		}
		t.rollBackBook(protocol.InstrumentID(id))
		if changes := e.scratch.changes.getMessages(id); len(changes)+int(e.scratch.withdrawals.counts[id]) > 0 || e.isAuctionDue(id) {
			t.clearBook(protocol.InstrumentID(id), changes)
		}
	}
	t.linkRestingOrders()
}

// saveEntry records that the entry at index had the value entry before its latest or next change.
func (t *bookTask) saveEntry(index uint32, entry *bookEntry) {
	if t.isSpeculative {
		t.savedEntries = append(t.savedEntries, savedEntry{*entry, index})
	}
}

// linkRestingOrders stores each new entry's index in its order. In a loop this short, the cache misses overlap.
func (t *bookTask) linkRestingOrders() {
	tasks := t.exchange.scratch.traderTasks
	for _, inserted := range t.insertedOrders {
		tasks[inserted.change.taskIndex].restingOrders[inserted.change.index].bookEntry = inserted.entry
	}
	t.insertedOrders = t.insertedOrders[:0]
}

// clearBook runs step 2 for one instrument, or defers it if it is a sweep.
func (t *bookTask) clearBook(id protocol.InstrumentID, changes []bookChange) {
	e := t.exchange
	b, output := &e.books[id], &e.scratch.auctions[id]
	firstSaved, firstInserted := len(t.savedEntries), len(t.insertedOrders)
	b.sides[protocol.SideBuy].removeEmptyLevels(t.levels.batch, len(changes))
	b.sides[protocol.SideSell].removeEmptyLevels(t.levels.batch, len(changes))
	t.removeEntries(b, e.scratch.withdrawals.getMessages(int(id)))
	t.applyChanges(b, changes)

	pending := pendingAuction{id, t.oneBatchOrders, t.insertedOrders[firstInserted:], newSpan(firstSaved, len(t.savedEntries))}
	clearing := t.findClearing(id)
	output.isSweep = e.batch.rules == protocol.Rules2 && b.isSweep(clearing.Volume, pending.computeFillLimit())
	if output.isSweep {
		t.deferSweep(pending)
	} else {
		t.finishAuction(&pending, clearing, math.MaxInt)
	}
}

// findClearing also sets t.marketData and the band of the auction's output. It may be repeated.
func (t *bookTask) findClearing(id protocol.InstrumentID) auction.Clearing {
	t.exchange.scratch.auctions[id].band = t.exchange.bands[id]
	return t.restrictToBand(id, t.findPrice(&t.exchange.books[id]))
}

// finishAuction must directly follow the findClearing of a.
func (t *bookTask) finishAuction(a *pendingAuction, clearing auction.Clearing, maxOrderCount int) {
	b, output := &t.exchange.books[a.id], &t.exchange.scratch.auctions[a.id]
	if output.previousPrice = b.referencePrice; clearing.Volume > 0 {
		b.referencePrice = clearing.Price
		t.allocateSide(a.id, protocol.SideBuy, clearing.Volume, maxOrderCount)
		t.allocateSide(a.id, protocol.SideSell, clearing.Volume, maxOrderCount)
		t.updateReference(a.id, clearing.Price)
	}
	t.removeOneBatchOrders(b, &a.oneBatchOrders)
	for i := range a.insertedOrders {
		if inserted := &a.insertedOrders[i]; b.entries[inserted.entry].remaining == 0 {
			inserted.entry = 0
		}
	}
	output.savedEntries, output.executions, output.marketData = t.savedEntries[a.savedEntries.start:], t.encodeExecutions(a.id), t.encodeMarketData(b, clearing)
}

func (t *bookTask) encodeMarketData(b *book, clearing auction.Clearing) []byte {
	data := &t.marketData
	data.Price, data.Volume, data.Imbalance = b.referencePrice, clearing.Volume, clearing.Imbalance
	data.Bids = b.appendBestLevels(data.Bids[:0], protocol.SideBuy, math.MinInt64, protocol.MaxDepthLevels)
	data.Asks = b.appendBestLevels(data.Asks[:0], protocol.SideSell, math.MinInt64, protocol.MaxDepthLevels)
	data.Demand, data.Supply = convertToCurve(data.Demand), convertToCurve(data.Supply)
	start := len(t.records)
	t.records = data.Append(t.records)
	return slices.Clip(t.records[start:])
}

func (t *bookTask) removeOneBatchOrders(b *book, orders *[2][]*bookChange) {
	for _, changes := range orders {
		for _, change := range changes {
			entry := &b.entries[change.index]
			if !entry.hasTraded {
				t.executedEntries = append(t.executedEntries, executedEntry{0, entry.remaining, change.index})
			}
			if entry.remaining > 0 {
				t.removeEntry(b, change.index)
			}
		}
	}
}

// applyChanges defers the orders that need a new level deep in the book, so that those levels cost one merge. Orders at one
// price are all deferred or all inserted at once, which keeps their order.
func (t *bookTask) applyChanges(b *book, changes []bookChange) {
	t.deferredChanges, t.oneBatchOrders[0], t.oneBatchOrders[1] = t.deferredChanges[:0], t.oneBatchOrders[0][:0], t.oneBatchOrders[1][:0]
	for i := range changes {
		if i%bookGroupSize == 0 && len(b.entries) >= prefetchGroupSize {
			b.prefetchRemovedEntries(changes[i:min(i+bookGroupSize, len(changes))])
		}
		change := &changes[i]
		if change.kind == changeRemove {
			t.removeEntry(b, change.index)
			continue
		}
		l, listIndex := t.levels.findLevel(&b.sides[change.side], change.rank), 1
		if l == nil {
			t.missingRanks[change.side] = append(t.missingRanks[change.side], change.rank)
			t.deferredChanges = append(t.deferredChanges, change)
		} else if t.insertOrder(b, l, change); l.createdBatch != t.levels.batch {
			listIndex = 0
		}
		if change.kind == changeInsertOneBatch {
			t.oneBatchOrders[listIndex] = append(t.oneBatchOrders[listIndex], change)
		}
	}
	for side, ranks := range t.missingRanks {
		b.sides[side].addLevels(ranks)
		t.missingRanks[side] = ranks[:0]
	}
	for _, change := range t.deferredChanges {
		t.insertOrder(b, t.levels.findLevel(&b.sides[change.side], change.rank), change)
	}
}

func (t *bookTask) removeEntries(b *book, indexes []uint32) {
	if len(indexes)*maxElementsPerAccess >= len(b.entries) {
		b.prefetchAll()
	}
	for _, index := range indexes {
		t.removeEntry(b, index)
	}
}

func (t *bookTask) removeEntry(b *book, index uint32) {
	entry := &b.entries[index]
	t.saveEntry(index, entry)
	b.reduceEntry(t.levels.findLevel(&b.sides[entry.side], entry.rank), index, entry.remaining)
}

func (t *bookTask) insertOrder(b *book, l *level, change *bookChange) {
	entry := b.insertEntry(l, change, t.levels.batch)
	t.saveEntry(entry, &bookEntry{})
	if change.kind == changeInsertOneBatch {
		change.index = entry
	} else {
		t.insertedOrders = append(t.insertedOrders, insertedOrder{change, entry})
	}
}

// findPrice leaves the crossed levels in t.marketData.Demand and Supply.
func (t *bookTask) findPrice(b *book) auction.Clearing {
	bids, asks := t.marketData.Demand[:0], t.marketData.Supply[:0]
	if bestAsk := b.appendBestLevels(asks, protocol.SideSell, math.MinInt64, 1); len(bestAsk) > 0 {
		bids, asks = b.appendBestLevels(bids, protocol.SideBuy, bestAsk[0].Price, math.MaxInt), bestAsk[:0]
	}
	if len(bids) > 0 {
		asks = b.appendBestLevels(asks, protocol.SideSell, toRank(protocol.SideSell, bids[0].Price), math.MaxInt)
	}
	t.marketData.Demand, t.marketData.Supply = bids, asks
	return auction.FindPrice(bids, asks, b.referencePrice)
}

// allocateSide fills remainingLots at the book's reference price, by better price and older batch, from its first maxOrderCount orders.
func (t *bookTask) allocateSide(id protocol.InstrumentID, side protocol.Side, remainingLots int64, maxOrderCount int) {
	b := &t.exchange.books[id]
	for index := len(b.sides[side].levels) - 1; remainingLots > 0; index-- {
		l := &b.sides[side].levels[index]
		for l.quantity > 0 && remainingLots > 0 {
			groupLots := t.collectOldestGroup(b, l, maxOrderCount)
			if groupLots > remainingLots && len(t.claims) == 1 {
				t.claims[0].Quantity = remainingLots
			} else if groupLots > remainingLots {
				auction.AllocateProRata(t.claims, remainingLots, auction.DeriveSeed(t.exchange.batch.header.InputDigest, id, side))
			}
			t.executeClaims(b, l)
			remainingLots, maxOrderCount = remainingLots-groupLots, maxOrderCount-len(t.claims)
		}
	}
}

// collectOldestGroup sets t.claims to at most maxOrderCount orders of l's oldest batch, and returns their total quantity.
func (t *bookTask) collectOldestGroup(b *book, l *level, maxOrderCount int) (groupLots int64) {
	t.claims, t.claimedEntries = t.claims[:0], t.claimedEntries[:0]
	for index := l.head; index != 0 && len(t.claims) < maxOrderCount && b.entries[index].batch == b.entries[l.head].batch; index = b.entries[index].next {
		entry := &b.entries[index]
		t.claims = append(t.claims, auction.Claim{Account: uint64(entry.account), Quantity: entry.remaining, Index: len(t.claims)})
		t.claimedEntries = append(t.claimedEntries, index)
		groupLots += entry.remaining
	}
	return groupLots
}

func (t *bookTask) executeClaims(b *book, l *level) {
	for _, claim := range t.claims {
		if index := t.claimedEntries[claim.Index]; claim.Quantity > 0 {
			entry := &b.entries[index]
			t.executedEntries = append(t.executedEntries, executedEntry{claim.Quantity, entry.remaining - claim.Quantity, index})
			t.saveEntry(index, entry)
			entry.hasTraded = true
			b.reduceEntry(l, index, claim.Quantity)
		}
	}
}

// convertToCurve overwrites levels with at most protocol.MaxCurvePoints of their cumulative quantities.
func convertToCurve(levels []protocol.Level) []protocol.Level {
	for i := 1; i < len(levels); i++ {
		levels[i].Quantity += levels[i-1].Quantity
	}
	if len(levels) <= protocol.MaxCurvePoints {
		return levels
	}
	for i := range protocol.MaxCurvePoints {
		levels[i] = levels[i*(len(levels)-1)/(protocol.MaxCurvePoints-1)]
	}
	return levels[:protocol.MaxCurvePoints]
}
