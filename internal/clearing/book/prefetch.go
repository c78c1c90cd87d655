package book

import (
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// EntryPrefetchDistance is the number of entries by which a prefetch precedes their use.
	EntryPrefetchDistance = 12
	// ChangeGroupSize changes have about PrefetchGroupSize removals.
	ChangeGroupSize = 4 * container.PrefetchGroupSize
)

// PrefetchLevelHead prefetches the first entry of the level at index, if that exists.
func (b *Book) PrefetchLevelHead(side protocol.Side, index int) {
	if index >= 0 {
		memory.Prefetch(&b.Entries.At(b.Sides[side].Levels[index].Head).Next)
	}
}

// PrefetchRemovedEntries prefetches the entries that group removes, and their neighbors.
func (b *Book) PrefetchRemovedEntries(group []Change) {
	var removed [ChangeGroupSize]uint32
	count := 0
	for i := range group {
		removed[count] = group[i].Index
		count -= (int(group[i].Kind-ChangeRemove) - 1) >> 63 // The shift replaces an unpredictable branch.
	}
	b.prefetchWithNeighbors(removed[:count])
}

func (b *Book) prefetchWithNeighbors(indexes []uint32) {
	for _, index := range indexes {
		memory.Prefetch(&b.Entries.At(index).Next)
	}
	for _, index := range indexes {
		entry := b.Entries.At(index)
		memory.Prefetch(&b.Entries.At(entry.previous).Next)
		memory.Prefetch(&b.Entries.At(entry.Next).previous)
	}
}

// PrefetchForChanges prefetches the parts of b that changeCount changes are likely to touch.
func (b *Book) PrefetchForChanges(changeCount int) {
	if b.Entries.GetLength() <= changeCount*container.MaxElementsPerAccess {
		memory.PrefetchSlice(b.Entries.First)
	}
	memory.PrefetchSlice(b.freeEntries[max(0, len(b.freeEntries)-changeCount):min(len(b.freeEntries)+1, cap(b.freeEntries))])
	for side := range b.Sides {
		levels := b.Sides[side].Levels
		memory.PrefetchSlice(levels[max(0, len(levels)-changeCount*container.MaxElementsPerAccess):])
	}
}
