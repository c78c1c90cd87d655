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
	b.PrefetchWithNeighbors(removed[:count])
}

// PrefetchWithNeighbors prefetches what removing the entries at indexes touches.
func (b *Book) PrefetchWithNeighbors(indexes []uint32) {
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

// IsLarge reports whether changeCount changes touch more entries than stay in a core's cache.
func IsLarge(changeCount int) bool {
	const minLargeChanges = 1 << 15
	return changeCount >= minLargeChanges
}

// lookaheadDistance is the number of steps by which a prefetch precedes a walk along a level's list.
const lookaheadDistance = 8

// Lookahead links each new entry of one book to a later one of its level, so that a walk need not wait for each step.
// It tells levels apart by the low bits of their ranks. The zero value is ready.
type Lookahead [rankSlots]struct {
	recent [lookaheadDistance]uint32
	count  uint32
}

// AddEntry takes the entry that was last appended to the level at rank.
func (a *Lookahead) AddEntry(b *Book, rank int64, index uint32) {
	level := &a[getRankSlot(rank)]
	oldest := &level.recent[level.count%lookaheadDistance]
	b.Entries.At(*oldest).ahead = index
	*oldest, level.count = index, level.count+1
}

// PrefetchAhead is called for each entry of a walk.
func (b *Book) PrefetchAhead(entry *Entry) {
	if entry.ahead != 0 {
		memory.Prefetch(&b.Entries.At(entry.ahead).Next)
	}
}
