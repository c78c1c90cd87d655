package book

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
)

// RemoveEntries removes many entries, of which it saves nothing for a rollback.
func (b *Book) RemoveEntries(indexes []uint32) {
	const partEntries = 1 << 14
	levelIndexes := make([]uint32, len(indexes))
	parallel.Low.Run((len(indexes)+partEntries-1)/partEntries, routing.CountWorkers(), func(part int) {
		start, end := part*partEntries, min((part+1)*partEntries, len(indexes))
		b.searchLevelsOf(indexes[start:end], levelIndexes[start:end])
	})
	b.freeEntries = container.Reserve(b.freeEntries, len(indexes))
	for group := range slices.Chunk(indexes, container.PrefetchGroupSize) {
		b.PrefetchWithNeighbors(group)
		for i, index := range group {
			memory.Prefetch(&b.Sides[b.Entries.At(index).Side].Levels[levelIndexes[i]])
		}
		for i, index := range group {
			entry := b.Entries.At(index)
			b.ReduceEntry(&b.Sides[entry.Side].Levels[levelIndexes[i]], index, entry.Remaining)
		}
		levelIndexes = levelIndexes[len(group):]
	}
}

// searchLevelsOf sets each of levelIndexes to the level of the matching entry.
func (b *Book) searchLevelsOf(indexes, levelIndexes []uint32) {
	var keys [container.PrefetchGroupSize]LevelKey
	for group := range slices.Chunk(indexes, len(keys)) {
		for i, index := range group {
			entry := b.Entries.At(index)
			keys[i].Rank, keys[i].Side = entry.Rank, entry.Side
		}
		b.SearchLevels(keys[:len(group)])
		for i := range group {
			levelIndexes[i] = keys[i].Index
		}
		levelIndexes = levelIndexes[len(group):]
	}
}

// IsSparse reports whether b has needed little of its memory since the last call.
func (b *Book) IsSparse() bool {
	peakCount := max(b.PeakOrderCount, b.CountOrders())
	b.PeakOrderCount = 0
	return container.IsSparse(peakCount, b.Entries.GetLength())
}

// Compact frees the unused entries and levels of b, and passes each entry and its new index to onMove.
func (b *Book) Compact(onMove func(entry *Entry, index uint32)) {
	compacted := New()
	compacted.ReferencePrice = b.ReferencePrice
	for side := range b.Sides {
		for _, source := range b.Sides[side].Levels {
			target := Level{rank: source.rank}
			for index := source.Head; index != 0; index = b.Entries.At(index).Next {
				entry := b.Entries.At(index)
				moved := compacted.InsertEntry(&target, &Change{Order: entry.Order, Side: entry.Side}, entry.Batch)
				compacted.Entries.At(moved).FeeCredit = entry.FeeCredit
				onMove(entry, moved)
			}
			if target.Quantity > 0 {
				compacted.Sides[side].Levels = append(compacted.Sides[side].Levels, target)
			}
		}
	}
	*b = compacted
}
