package state

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// levelsPerQueuedChange bounds the changes that wait for a merge, and so what a read may have to merge first.
const levelsPerQueuedChange = 16

// deepSide holds many levels. It applies changes in rank order, several at a time, because each alone would wait for a
// cache miss in every step of its search.
type deepSide struct {
	// blocks is increasing in rank. It has at least one block, and none is empty.
	blocks     [][]ledgerrpc.RankedLevel
	levelCount int
	// changes has the lots that are still to be added.
	changes []ledgerrpc.RankedLevel
}

// mergeChanges reads only the blocks that change. It may leave none.
func (d *deepSide) mergeChanges() {
	changes, previous := d.changes, d.blocks
	slices.SortFunc(changes, func(a, b ledgerrpc.RankedLevel) int { return cmp.Compare(a.Rank, b.Rank) })
	d.blocks, d.changes = make([][]ledgerrpc.RankedLevel, 0, len(previous)), nil
	var merged []ledgerrpc.RankedLevel
	for i, block := range previous {
		count := 0
		for count < len(changes) && (i+1 == len(previous) || changes[count].Rank < previous[i+1][0].Rank) {
			count++
		}
		if count == 0 {
			d.blocks = append(d.blocks, block)
			continue
		}
		merged, changes = appendChangedLevels(merged[:0], block, changes[:count]), changes[count:]
		d.levelCount += len(merged) - len(block)
		d.appendBlocks(merged, block)
	}
}

// appendBlocks copies levels, and may reuse the array of spare.
func (d *deepSide) appendBlocks(levels, spare []ledgerrpc.RankedLevel) {
	switch last := len(d.blocks) - 1; {
	case len(levels) == 0:
	case last >= 0 && len(d.blocks[last])+len(levels) <= maxListedLevels/2:
		d.blocks[last] = append(d.blocks[last], levels...)
	case len(levels) <= maxListedLevels:
		d.blocks = append(d.blocks, append(spare[:0], levels...))
	default:
		for block := range slices.Chunk(levels, maxListedLevels/2) {
			d.blocks = append(d.blocks, slices.Clone(block))
		}
	}
}

// appendChangedLevels appends the non-zero sums of levels and changes, which are sorted by rank.
func appendChangedLevels(sums, levels, changes []ledgerrpc.RankedLevel) []ledgerrpc.RankedLevel {
	for len(changes) > 0 {
		sum, index := ledgerrpc.RankedLevel{Rank: changes[0].Rank}, 0
		for index < len(levels) && levels[index].Rank < sum.Rank {
			index++
		}
		sums, levels = append(sums, levels[:index]...), levels[index:]
		if len(levels) > 0 && levels[0].Rank == sum.Rank {
			sum, levels = levels[0], levels[1:]
		}
		for ; len(changes) > 0 && changes[0].Rank == sum.Rank; changes = changes[1:] {
			sum.Quantity += changes[0].Quantity
		}
		if sum.Quantity != 0 {
			sums = append(sums, sum)
		}
	}
	return append(sums, levels...)
}
