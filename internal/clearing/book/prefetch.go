package book

import (
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/platform/memory"
)

const (
	// EntryPrefetchDistance is the number of entries by which a prefetch precedes their use.
	EntryPrefetchDistance = 12
	// ChangeGroupSize changes have about PrefetchGroupSize removals.
	ChangeGroupSize = 4 * container.PrefetchGroupSize
)

// PrefetchAll streams the whole book into the cache.
func (b *Book) PrefetchAll() {
	memory.PrefetchSlice(b.Entries)
	for side := range b.Sides {
		memory.PrefetchSlice(b.Sides[side].Levels)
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
	for _, index := range removed[:count] {
		memory.Prefetch(&b.Entries[index].Next)
	}
	for _, index := range removed[:count] {
		entry := &b.Entries[index]
		memory.Prefetch(&b.Entries[entry.previous].Next)
		memory.Prefetch(&b.Entries[entry.Next].previous)
	}
}

// PrefetchForChanges prefetches the parts of b that changeCount changes are likely to touch.
func (b *Book) PrefetchForChanges(changeCount int) {
	if len(b.Entries) <= changeCount*container.MaxElementsPerAccess {
		memory.PrefetchSlice(b.Entries)
	}
	memory.PrefetchSlice(b.freeEntries[max(0, len(b.freeEntries)-changeCount):min(len(b.freeEntries)+1, cap(b.freeEntries))])
	for side := range b.Sides {
		levels := b.Sides[side].Levels
		memory.PrefetchSlice(levels[max(0, len(levels)-changeCount*container.MaxElementsPerAccess):])
	}
}
