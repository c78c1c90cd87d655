package book

// SavedEntry is the entry at Index before a change.
type SavedEntry struct {
	Entry
	Index uint32
}

// RestoreEntry reverts the last change of b. So a freed entry is the next to be allocated, and its former neighbors are
// adjacent. Its level exists, because empty levels stay until the next auction.
func (b *Book) RestoreEntry(levels *LevelCache, saved *SavedEntry) {
	entry := b.Entries.At(saved.Index)
	if saved.Remaining == 0 {
		b.ReduceEntry(levels.FindLevel(&b.Sides[entry.Side], entry.Rank), saved.Index, entry.Remaining)
		return
	}
	l := levels.FindLevel(&b.Sides[saved.Side], saved.Rank)
	if entry.Remaining == 0 {
		b.allocateEntry()
	}
	l.Quantity += saved.Remaining - entry.Remaining
	*entry = saved.Entry
	b.linkNeighbors(l, entry, saved.Index, saved.Index)
}
