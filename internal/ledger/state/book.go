package state

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// levelChange is an entry of an undo log. The changes of one bookSide form a list, newest first.
type levelChange struct {
	rank, addedLots  int64
	previousSequence uint64
}

// isInBook is false for a one-batch order, which no read sees.
func isInBook(order *ledgerrpc.OpenOrder) bool {
	return order.TimeInForce != protocol.OneBatch && !order.IsWithdrawn
}

func (s *State) getBookSide(trader protocol.TraderID, order *ledgerrpc.OpenOrder) *bookSide {
	return s.books[s.getShard(uint64(trader))].getSide(order.Instrument, order.Side)
}

// PrepareReplay lets Apply skip the books of the batches that will no longer be readable at lastBatch.
func (s *State) PrepareReplay(lastBatch uint64) {
	if lastBatch > s.batch+uint64(s.minVersionCount) {
		s.firstBookBatch = lastBatch - uint64(s.minVersionCount)
		clear(s.books)
	}
}

func (s *State) buildBooks() {
	for _, shard := range s.shards {
		for _, orders := range s.orders[shard].All() {
			for _, table := range orders.tables {
				for order := range table.iterateOrders {
					s.addToBook(shard, order)
				}
			}
		}
	}
}

func (s *State) addToBook(shard int, order *ledgerrpc.OpenOrder) {
	if isInBook(order) {
		s.books[shard].getSide(order.Instrument, order.Side).addQuantity(ledgerrpc.ComputeRank(order.Side, order.Price), order.Remaining)
	}
}

// changeLevel takes effect in flushLevels.
func (a *sliceApplier) changeLevel(trader protocol.TraderID, order *ledgerrpc.OpenOrder, addedLots int64) {
	if !isInBook(order) || a.batch <= a.firstBookBatch {
		return
	}
	side := a.getBookSide(trader, order)
	memory.Prefetch(side)
	a.changedSides = append(a.changedSides, side)
	if len(a.undo.levels) == cap(a.undo.levels) {
		// append would grow a long list by a quarter, and so touch five times its size in new memory.
		a.undo.levels = slices.Grow(a.undo.levels, len(a.undo.levels))
	}
	a.undo.levels = append(a.undo.levels, levelChange{rank: ledgerrpc.ComputeRank(order.Side, order.Price), addedLots: addedLots})
	if len(a.changedSides) == updateGroupSize {
		a.flushLevels()
	}
}

func (a *sliceApplier) flushLevels() {
	for _, side := range a.changedSides {
		memory.PrefetchSlice(side.list)
	}
	firstIndex := len(a.undo.levels) - len(a.changedSides)
	for i, side := range a.changedSides {
		change := &a.undo.levels[firstIndex+i]
		side.addQuantity(change.rank, change.addedLots)
		change.previousSequence, side.lastSequence = side.lastSequence, a.undo.firstLevelSequence+uint64(firstIndex+i)
	}
	a.changedSides = a.changedSides[:0]
}

func (r *read) readLevels() (reply ledgerrpc.Reply) {
	if len(r.Instruments) != 1 {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusNotFound}
	}
	for _, shard := range append([]int{r.Shard}, r.ExtraShards...) {
		if !slices.Contains(r.state.shards, shard) || r.Batch < r.state.firstBookBatch {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable}
		}
		found := r.state.books[shard].findBook(r.Instruments[0])
		for side := 0; found != nil && side < len(found); side++ {
			reply.Levels[side] = ledgerrpc.MergeLevels(reply.Levels[side], r.listLevels(&found[side], r.FirstRanks[side]), r.GetPageRows())
		}
	}
	return reply
}

// listLevels returns a page of the levels from firstRank, as of r.Batch.
func (r *read) listLevels(side *bookSide, firstRank int64) []ledgerrpc.RankedLevel {
	corrections := r.collectCorrections(side, firstRank)
	var latest []ledgerrpc.RankedLevel

	side.visitFrom(firstRank, func(rank, quantity int64) bool {
		if quantity+corrections[rank] != 0 {
			latest = append(latest, ledgerrpc.RankedLevel{Rank: rank, Quantity: quantity + corrections[rank]})
		}
		delete(corrections, rank)
		r.scannedCount++
		return len(latest) < r.GetPageRows()
	})
	if len(latest) == r.GetPageRows() {
		maps.DeleteFunc(corrections, func(rank, _ int64) bool { return rank > latest[len(latest)-1].Rank })
	}
	var removed []ledgerrpc.RankedLevel
	for _, rank := range slices.Sorted(maps.Keys(corrections)) {
		removed = append(removed, ledgerrpc.RankedLevel{Rank: rank, Quantity: corrections[rank]})
	}
	return ledgerrpc.MergeLevels(latest, removed, r.GetPageRows())
}

// collectCorrections returns the lots that revert the changes after r.Batch, by rank.
func (r *read) collectCorrections(side *bookSide, firstRank int64) map[int64]int64 {
	corrections, sequence := map[int64]int64{}, side.lastSequence
	for _, undo := range slices.Backward(r.state.getLaterLogs(r.Batch)) {
		for sequence >= undo.firstLevelSequence {
			change := &undo.levels[sequence-undo.firstLevelSequence]
			if change.rank >= firstRank {
				corrections[change.rank] -= change.addedLots
			}
			sequence = change.previousSequence
			r.scannedCount++
		}
	}
	return corrections
}
