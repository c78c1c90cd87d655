package state

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// book sums the tradable orders that one shard's traders have in one instrument. It is indexed by side.
type book [2]bookSide

type bookSide struct {
	// quantities is keyed by ledgerrpc.ComputeRank, and holds no 0.
	quantities btree.Map[int64, int64]
	// lastSequence is the sequence number of the last levelChange, or 0.
	lastSequence uint64
}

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
	books := &s.books[s.getShard(uint64(trader))]
	found := books.Get(order.Instrument)
	if found == nil {
		found = &book{}
		books.Set(order.Instrument, found)
	}
	return &found[order.Side]
}

func (b *bookSide) addQuantity(rank, lots int64) {
	previous, exists := b.quantities.Set(rank, lots)
	switch {
	case !exists:
	case previous+lots == 0:
		b.quantities.Delete(rank)
	default:
		b.quantities.Set(rank, previous+lots)
	}
}

func (a *sliceApplier) changeLevel(trader protocol.TraderID, order *ledgerrpc.OpenOrder, addedLots int64) {
	if !isInBook(order) {
		return
	}
	side, rank := a.getBookSide(trader, order), ledgerrpc.ComputeRank(order.Side, order.Price)
	side.addQuantity(rank, addedLots)
	a.undo.levels = append(a.undo.levels, levelChange{rank, addedLots, side.lastSequence})
	side.lastSequence = a.undo.firstLevelSequence + uint64(len(a.undo.levels)-1)
}

func (r *read) readLevels() (reply ledgerrpc.Reply) {
	if len(r.Instruments) != 1 {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusNotFound}
	}
	for _, shard := range append([]int{r.Shard}, r.ExtraShards...) {
		if !slices.Contains(r.state.shards, shard) {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable}
		}
		found := r.state.books[shard].Get(r.Instruments[0])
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

	side.quantities.Ascend(firstRank, func(rank, quantity int64) bool {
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
