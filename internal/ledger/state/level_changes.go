package state

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// levelChangeRead collects the changes of books from the undo logs. It visits no change of another book.
type levelChangeRead struct {
	// logs holds those from the first batch that is read to the latest applied one.
	logs []*undoLog
	// changes has an entry for each batch that is read, for one instrument at a time. Its levels are neither sorted nor summed.
	changes                []ledgerrpc.LevelChanges
	rowCount, scannedCount int
}

// readLevelChanges succeeds also for batches that are no longer kept, because no sibling would have them either.
func (s *State) readLevelChanges(query *ledgerrpc.Query) ledgerrpc.Reply {
	shards := append([]int{query.Shard}, query.ExtraShards...)
	if query.Batch > s.batch || slices.ContainsFunc(shards, func(shard int) bool { return !slices.Contains(s.shards, shard) }) {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable, Cost: readCost}
	}
	firstBatch := max(query.FirstBatch, s.batch+1-uint64(len(s.undoLogs)), s.firstBookBatch+1)
	if firstBatch > query.Batch {
		return ledgerrpc.Reply{Cost: readCost}
	}
	reply := ledgerrpc.Reply{ScannedCount: query.Batch + 1 - firstBatch}
	r := levelChangeRead{logs: s.getLaterLogs(firstBatch - 1), changes: make([]ledgerrpc.LevelChanges, reply.ScannedCount)}
	for _, instrument := range query.Instruments {
		for _, shard := range shards {
			r.collectBook(s.books[shard].findBook(instrument))
		}
		for index := range r.changes {
			if changes := r.takeChanges(index); changes.IsOmitted || changes.Levels.CountLevels() > 0 {
				changes.Batch, changes.Instrument = firstBatch+uint64(index), instrument
				reply.LevelChanges = append(reply.LevelChanges, changes)
			}
		}
	}
	reply.Cost = readCost + time.Duration(r.rowCount)*returnedRowCost + time.Duration(r.scannedCount)*scannedRowCost
	return reply
}

// collectBook accepts nil.
func (r *levelChangeRead) collectBook(found *book) {
	r.scannedCount++
	for side := 0; found != nil && side < len(found); side++ {
		sequence := found[side].lastSequence
		for index := len(r.logs) - 1; sequence >= r.logs[0].firstLevelSequence; index-- {
			for undo := r.logs[index]; sequence >= undo.firstLevelSequence; r.scannedCount++ {
				change := &undo.levels[sequence-undo.firstLevelSequence]
				if index < len(r.changes) {
					r.addChange(&r.changes[index], protocol.Side(side), change)
				}
				sequence = change.previousSequence
			}
		}
	}
}

func (r *levelChangeRead) addChange(changes *ledgerrpc.LevelChanges, side protocol.Side, change *levelChange) {
	if changes.IsOmitted {
		return
	}
	if count := changes.Levels.CountLevels(); count == ledgerrpc.MaxLevelChanges || r.rowCount == ledgerrpc.MaxReplyRows {
		*changes, r.rowCount = ledgerrpc.LevelChanges{IsOmitted: true}, r.rowCount-count
		return
	}
	changes.Levels[side] = append(changes.Levels[side], ledgerrpc.RankedLevel{Rank: change.rank, Quantity: change.addedLots})
	r.rowCount++
}

// takeChanges empties the entry at index, and returns its sums.
func (r *levelChangeRead) takeChanges(index int) ledgerrpc.LevelChanges {
	changes := r.changes[index]
	r.changes[index] = ledgerrpc.LevelChanges{}
	for side, levels := range changes.Levels {
		changes.Levels[side] = sumLevels(levels)
	}
	return changes
}

// sumLevels returns, in the memory of levels, the non-zero sums by increasing rank.
func sumLevels(levels []ledgerrpc.RankedLevel) []ledgerrpc.RankedLevel {
	slices.SortFunc(levels, func(left, right ledgerrpc.RankedLevel) int { return cmp.Compare(left.Rank, right.Rank) })
	sums := levels[:0]
	for _, level := range levels {
		if last := len(sums) - 1; last >= 0 && sums[last].Rank == level.Rank {
			sums[last].Quantity += level.Quantity
		} else {
			sums = append(sums, level)
		}
	}
	return slices.DeleteFunc(sums, func(sum ledgerrpc.RankedLevel) bool { return sum.Quantity == 0 })
}
