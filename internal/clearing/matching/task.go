package matching

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/auction"
	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// insertedOrder is a new order that will stay in its book unless it fills.
type insertedOrder struct {
	change *book.Change
	entry  uint32
}

// AuctionOutput is what step 2 has produced for one instrument. It aliases the buffers of a task.
type AuctionOutput struct {
	// LaterExecutions continues Executions if the auction was large.
	Executions      routing.Outbox[Execution]
	LaterExecutions []routing.Outbox[Execution]
	// marketData is an encoded protocol.MarketData.
	marketData []byte
	fillCount  int
	// RefundedUnits is what the fee account returns of the quote asset. Execution.Fee includes it.
	RefundedUnits int64
	IsSweep       bool
	// These fields revert a speculative auction.
	savedEntries  []book.SavedEntry
	previousPrice int64
}

// task runs the auctions of a range of instruments. It writes only to their books, to itself, and to the
// BookEntry field of their new orders.
type task struct {
	step *Step

	// These lists serve one book at a time.
	missingRanks    [2][]int64
	deferredChanges []*book.Change
	levelKeys       []book.LevelKey
	// oneBatchOrders has those whose level is older than the batch, and then the others. The order reaches the records.
	// The index of each is set to its entry.
	oneBatchOrders  [2][]*book.Change
	claims          []auction.Claim
	claimedEntries  []uint32
	executedEntries []executedEntry
	trades          []tradedLots
	refundTerms     refundTerms
	marketData      protocol.MarketData

	levels         book.LevelCache
	insertedOrders []insertedOrder
	sweeps         []pendingAuction
	// lookahead is nil unless the current book has many changes.
	lookahead *book.Lookahead
	// isSpeculative makes the task save each entry before it changes.
	isSpeculative bool

	// These buffers grow during a batch, and back each AuctionOutput.
	marketRecords []byte
	savedEntries  []book.SavedEntry
	encoders      [maxEncoders]executionEncoder
}

func newTask(step *Step, index int) *task {
	t := &task{step: step}
	for i := range t.encoders {
		t.encoders[i] = executionEncoder{step: step, taskIndex: uint16(index), index: uint8(i)}
	}
	return t
}

func (t *task) reset() {
	t.marketRecords, t.savedEntries = container.Recycle(t.marketRecords), container.Recycle(t.savedEntries)
	t.executedEntries = container.Recycle(t.executedEntries)
	t.marketData.Demand, t.marketData.Supply = container.Recycle(t.marketData.Demand), container.Recycle(t.marketData.Supply)
	for i := range t.encoders {
		encoder := &t.encoders[i]
		encoder.records = container.Recycle(encoder.records)
		encoder.executions.Reset()
	}
}

// clearBooks runs step 2 for the stale books among ids, after a rollback of any earlier run.
func (t *task) clearBooks(ids routing.IDRange) {
	step := t.step
	t.isSpeculative, t.levels.Batch = !step.IsFinal, step.Header.Batch
	for id := ids.Start - 1; id < ids.End; id++ {
		if id+1 < ids.End {
			step.prefetchBook(id + 1)
		}
		if id < ids.Start || !step.isBookStale[id] {
			continue
		}
		t.rollBackBook(protocol.InstrumentID(id))
		if changes := step.changes.GetMessages(id); len(changes)+int(step.withdrawals.Counts[id]) > 0 || step.IsAuctionDue(id) {
			t.clearBook(protocol.InstrumentID(id), changes)
		}
	}
	t.linkRestingOrders()
}

// saveEntry records that the entry at index had the value entry before its latest or next change.
func (t *task) saveEntry(index uint32, entry *book.Entry) {
	if t.isSpeculative {
		t.savedEntries = append(t.savedEntries, book.SavedEntry{Entry: *entry, Index: index})
	}
}

// linkRestingOrders stores each new entry's index in its order. In a loop this short, the cache misses overlap.
func (t *task) linkRestingOrders() {
	tasks := t.step.traderStep.Tasks
	for _, inserted := range t.insertedOrders {
		tasks[inserted.change.TaskIndex].RestingOrders[inserted.change.Index].BookEntry = inserted.entry
	}
	t.insertedOrders = t.insertedOrders[:0]
}

// clearBook runs step 2 for one instrument, or defers it if it is a sweep.
func (t *task) clearBook(id protocol.InstrumentID, changes []book.Change) {
	step := t.step
	b, output := &step.Books[id], &step.Auctions[id]
	firstSaved, firstInserted := len(t.savedEntries), len(t.insertedOrders)
	b.Sides[protocol.SideBuy].RemoveEmptyLevels(t.levels.Batch, len(changes))
	b.Sides[protocol.SideSell].RemoveEmptyLevels(t.levels.Batch, len(changes))
	if withdrawn := step.withdrawals.GetMessages(int(id)); len(withdrawn) > 0 {
		b.RemoveEntries(withdrawn)
	}
	t.lookahead = nil
	if book.IsLarge(len(changes)) {
		t.lookahead = new(book.Lookahead)
	}
	t.applyChanges(b, changes)
	b.PeakOrderCount = max(b.PeakOrderCount, b.CountOrders())

	pending := pendingAuction{id, t.oneBatchOrders, t.insertedOrders[firstInserted:], container.NewSpan(firstSaved, len(t.savedEntries))}
	clearing := t.findClearing(id)
	output.IsSweep = step.Version == protocol.Rules2 && b.IsSweep(clearing.Volume, pending.computeFillLimit())
	if output.IsSweep {
		t.deferSweep(pending)
	} else {
		t.finishAuction(&pending, clearing, math.MaxInt)
	}
}

// findClearing also sets t.marketData and the instrument's next band. It may be repeated.
func (t *task) findClearing(id protocol.InstrumentID) auction.Clearing {
	if t.step.IsCollecting(id) { // A price would cost each of the call's batches all crossed levels.
		t.marketData.Demand, t.marketData.Supply = t.marketData.Demand[:0], t.marketData.Supply[:0]
		return auction.Clearing{}
	}
	return t.step.RestrictToBand(id, t.findPrice(&t.step.Books[id]), &t.marketData)
}

// finishAuction must directly follow the findClearing of a.
func (t *task) finishAuction(a *pendingAuction, clearing auction.Clearing, maxOrderCount int) {
	b, output := &t.step.Books[a.id], &t.step.Auctions[a.id]
	if output.previousPrice = b.ReferencePrice; clearing.Volume > 0 {
		b.ReferencePrice = clearing.Price
		// A sweep fills an order on each crossed level, and would otherwise move the list many times.
		crossedLevels := len(t.marketData.Demand) + len(t.marketData.Supply)
		t.executedEntries = container.Reserve(t.executedEntries, int(min(clearing.Volume, int64(crossedLevels))))
		t.allocateSide(a.id, protocol.SideBuy, clearing.Volume, maxOrderCount)
		t.allocateSide(a.id, protocol.SideSell, clearing.Volume, maxOrderCount)
		if t.step.Instruments[a.id].Settings.BandPPM != 0 {
			t.step.UpdateReference(a.id, clearing.Price, t.countLotsBetweenTraders(b))
		}
	}
	if end := t.step.CallEnds[a.id]; end != nil {
		*end = protocol.CallEnd{Price: clearing.Price, Volume: clearing.Volume, LotsBetweenTraders: t.countLotsBetweenTraders(b)}
	}
	t.removeOneBatchOrders(b, &a.oneBatchOrders)
	for i := range a.insertedOrders {
		if later := i + book.EntryPrefetchDistance; t.lookahead != nil && later < len(a.insertedOrders) {
			memory.Prefetch(&b.Entries.At(a.insertedOrders[later].entry).Next)
		}
		if inserted := &a.insertedOrders[i]; b.Entries.At(inserted.entry).Remaining == 0 {
			inserted.entry = 0
		}
	}
	t.encodeExecutions(a.id, output)
	output.savedEntries, output.marketData = t.savedEntries[a.savedEntries.Start:], t.encodeMarketData(b, clearing)
}

func (t *task) encodeMarketData(b *book.Book, clearing auction.Clearing) []byte {
	data := &t.marketData
	data.Price, data.Volume, data.Imbalance = b.ReferencePrice, clearing.Volume, clearing.Imbalance
	data.Bids = b.AppendBestLevels(data.Bids[:0], protocol.SideBuy, math.MinInt64, protocol.MaxDepthLevels)
	data.Asks = b.AppendBestLevels(data.Asks[:0], protocol.SideSell, math.MinInt64, protocol.MaxDepthLevels)
	data.Demand, data.Supply = convertToCurve(data.Demand), convertToCurve(data.Supply)
	start := len(t.marketRecords)
	t.marketRecords = data.Append(t.marketRecords)
	return slices.Clip(t.marketRecords[start:])
}

func (t *task) removeOneBatchOrders(b *book.Book, orders *[2][]*book.Change) {
	for _, changes := range orders {
		for i, change := range changes {
			if t.lookahead != nil && i%container.PrefetchGroupSize == 0 {
				prefetchNewEntries(b, changes[i:min(i+container.PrefetchGroupSize, len(changes))])
			}
			entry := b.Entries.At(change.Index)
			if !entry.HasTraded {
				t.executedEntries = append(t.executedEntries, executedEntry{0, entry.Remaining, change.Index})
			}
			if entry.Remaining > 0 {
				t.removeEntry(b, change.Index)
			}
		}
	}
}

func prefetchNewEntries(b *book.Book, changes []*book.Change) {
	var indexes [container.PrefetchGroupSize]uint32
	for i, change := range changes {
		indexes[i] = change.Index
	}
	b.PrefetchWithNeighbors(indexes[:len(changes)])
}

// applyChanges defers the orders that need a new level deep in the book, so that those levels cost one merge. Orders at one
// price are all deferred or all inserted at once, which keeps their order.
func (t *task) applyChanges(b *book.Book, changes []book.Change) {
	t.deferredChanges, t.oneBatchOrders[0], t.oneBatchOrders[1] = t.deferredChanges[:0], t.oneBatchOrders[0][:0], t.oneBatchOrders[1][:0]
	for group := range slices.Chunk(changes, book.ChangeGroupSize) {
		if b.Entries.GetLength() >= container.PrefetchGroupSize {
			b.PrefetchRemovedEntries(group)
		}
		keys := t.searchDeepLevels(b, len(group), func(i int) *book.Change { return &group[i] })
		for i := range group {
			if keys != nil {
				t.levels.Suggest(&keys[i])
			}
			t.applyChange(b, &group[i])
		}
	}
	for side, ranks := range t.missingRanks {
		b.Sides[side].AddLevels(ranks)
		t.missingRanks[side] = ranks[:0]
	}
	for group := range slices.Chunk(t.deferredChanges, book.ChangeGroupSize) {
		keys := t.searchDeepLevels(b, len(group), func(i int) *book.Change { return group[i] })
		for i, change := range group {
			if keys != nil {
				t.levels.Suggest(&keys[i])
			}
			t.insertOrder(b, t.levels.FindLevel(&b.Sides[change.Side], change.Rank), change)
		}
	}
}

// searchDeepLevels returns the level of each of count changes, or nil if searching them one by one is as fast.
func (t *task) searchDeepLevels(b *book.Book, count int, getChange func(index int) *book.Change) []book.LevelKey {
	if !b.Sides[protocol.SideBuy].IsDeep() && !b.Sides[protocol.SideSell].IsDeep() {
		return nil
	}
	t.levelKeys = t.levelKeys[:0]
	for index := range count {
		change := getChange(index)
		key := book.LevelKey{Rank: change.Rank, Side: change.Side}
		if change.Kind == book.ChangeRemove {
			key.Rank, key.Side = b.Entries.At(change.Index).Rank, b.Entries.At(change.Index).Side
		}
		t.levelKeys = append(t.levelKeys, key)
	}
	b.SearchLevels(t.levelKeys)
	return t.levelKeys
}

func (t *task) applyChange(b *book.Book, change *book.Change) {
	if change.Kind == book.ChangeRemove {
		t.removeEntry(b, change.Index)
		return
	}
	l, listIndex := t.levels.FindLevel(&b.Sides[change.Side], change.Rank), 1
	if l == nil {
		t.missingRanks[change.Side] = append(t.missingRanks[change.Side], change.Rank)
		t.deferredChanges = append(t.deferredChanges, change)
	} else {
		t.insertOrder(b, l, change)
		if l.CreatedBatch != t.levels.Batch {
			listIndex = 0
		}
	}
	if change.IsOneBatch() {
		t.oneBatchOrders[listIndex] = append(t.oneBatchOrders[listIndex], change)
	}
}

func (t *task) removeEntry(b *book.Book, index uint32) {
	entry := b.Entries.At(index)
	t.saveEntry(index, entry)
	b.ReduceEntry(t.levels.FindLevel(&b.Sides[entry.Side], entry.Rank), index, entry.Remaining)
}

func (t *task) insertOrder(b *book.Book, l *book.Level, change *book.Change) {
	entry := b.InsertEntry(l, change, t.levels.Batch)
	t.saveEntry(entry, &book.Entry{})
	if t.lookahead != nil {
		t.lookahead.AddEntry(b, change.Rank, entry)
	}
	if change.IsOneBatch() {
		change.Index = entry
	} else {
		t.insertedOrders = append(t.insertedOrders, insertedOrder{change, entry})
	}
}

// findPrice leaves the crossed levels in t.marketData.Demand and Supply.
func (t *task) findPrice(b *book.Book) auction.Clearing {
	bids, asks := t.marketData.Demand[:0], t.marketData.Supply[:0]
	if bestAsk := b.AppendBestLevels(asks, protocol.SideSell, math.MinInt64, 1); len(bestAsk) > 0 {
		bids, asks = b.AppendBestLevels(bids, protocol.SideBuy, bestAsk[0].Price, math.MaxInt), bestAsk[:0]
	}
	if len(bids) > 0 {
		asks = b.AppendBestLevels(asks, protocol.SideSell, market.ToRank(protocol.SideSell, bids[0].Price), math.MaxInt)
	}
	t.marketData.Demand, t.marketData.Supply = bids, asks
	return auction.FindPrice(bids, asks, b.ReferencePrice)
}

// allocateSide fills remainingLots at the book's reference price, by better price and older batch, from its first maxOrderCount orders.
func (t *task) allocateSide(id protocol.InstrumentID, side protocol.Side, remainingLots int64, maxOrderCount int) {
	b := &t.step.Books[id]
	for index := len(b.Sides[side].Levels) - 1; remainingLots > 0; index-- {
		l := &b.Sides[side].Levels[index]
		b.PrefetchLevelHead(side, index-book.EntryPrefetchDistance)
		for l.Quantity > 0 && remainingLots > 0 {
			groupLots := t.collectOldestGroup(b, l, maxOrderCount)
			if groupLots > remainingLots && len(t.claims) == 1 {
				t.claims[0].Quantity = remainingLots
			} else if groupLots > remainingLots {
				auction.AllocateProRata(t.claims, remainingLots, auction.DeriveSeed(t.step.Header.InputDigest, id, side))
			}
			t.executeClaims(b, l)
			remainingLots, maxOrderCount = remainingLots-groupLots, maxOrderCount-len(t.claims)
		}
	}
}

// collectOldestGroup sets t.claims to at most maxOrderCount orders of l's oldest batch, and returns their total quantity.
func (t *task) collectOldestGroup(b *book.Book, l *book.Level, maxOrderCount int) (groupLots int64) {
	t.claims, t.claimedEntries = t.claims[:0], t.claimedEntries[:0]
	for index := l.Head; index != 0 && len(t.claims) < maxOrderCount && b.Entries.At(index).Batch == b.Entries.At(l.Head).Batch; index = b.Entries.At(index).Next {
		entry := b.Entries.At(index)
		b.PrefetchAhead(entry)
		t.claims = append(t.claims, auction.Claim{Account: uint64(entry.Account), Quantity: entry.Remaining, Index: len(t.claims)})
		t.claimedEntries = append(t.claimedEntries, index)
		groupLots += entry.Remaining
	}
	return groupLots
}

func (t *task) executeClaims(b *book.Book, l *book.Level) {
	for _, claim := range t.claims {
		if index := t.claimedEntries[claim.Index]; claim.Quantity > 0 {
			entry := b.Entries.At(index)
			executed := container.AppendStale(&t.executedEntries)
			executed.quantity, executed.remaining, executed.index = claim.Quantity, entry.Remaining-claim.Quantity, index
			t.saveEntry(index, entry)
			entry.HasTraded = true
			b.ReduceEntry(l, index, claim.Quantity)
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

// rollBackBook also discards the output of the book's auction.
func (t *task) rollBackBook(id protocol.InstrumentID) {
	b, output := &t.step.Books[id], &t.step.Auctions[id]
	if len(output.savedEntries) == 0 {
		return
	}
	for i := len(output.savedEntries) - 1; i >= 0; i-- {
		b.RestoreEntry(&t.levels, &output.savedEntries[i])
	}
	b.ReferencePrice, *output = output.previousPrice, AuctionOutput{}
	t.step.NextBands[id] = t.step.Bands[id]
}

// tradedLots is positive for a purchase.
type tradedLots struct {
	trader protocol.TraderID
	lots   int64
}

// countLotsBetweenTraders returns the sum of the traders' net purchases in t.executedEntries.
func (t *task) countLotsBetweenTraders(b *book.Book) (total int64) {
	t.trades = t.trades[:0]
	for _, executed := range t.executedEntries {
		entry := b.Entries.At(executed.index)
		// Merging a trader's consecutive fills shortens the sort.
		if len(t.trades) == 0 || t.trades[len(t.trades)-1].trader != entry.Trader {
			t.trades = append(t.trades, tradedLots{trader: entry.Trader})
		}
		t.trades[len(t.trades)-1].lots += market.ToRank(entry.Side, executed.quantity)
	}
	slices.SortFunc(t.trades, func(a, b tradedLots) int { return cmp.Compare(a.trader, b.trader) })
	var netLots int64
	for i, trade := range t.trades {
		if netLots += trade.lots; i+1 == len(t.trades) || t.trades[i+1].trader != trade.trader {
			total, netLots = total+max(0, netLots), 0
		}
	}
	return total
}
