// Package book stores one instrument's open orders in priority order. Entry index 0 is never used and means "none".
package book

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// Order is a book's copy of the fields of a new order that an auction reads.
type Order struct {
	// Rank is ToRank of the limit price.
	Rank          int64
	Remaining     int64
	ClientOrderID uint64
	Trader        protocol.TraderID
	Account       uint32
}

// ChangeKind says what a Change does.
type ChangeKind uint8

// The change kinds.
const (
	ChangeRemove ChangeKind = iota
	ChangeInsertResting
	ChangeInsertOneBatch
)

// Change removes the entry at Index, or inserts Order. A resting order is at Index in the RestingOrders of the
// trader task at TaskIndex.
type Change struct {
	Order
	Index     uint32
	TaskIndex uint16
	Side      protocol.Side
	Kind      ChangeKind
}

// SetInsertion writes in place, because copying a struct right after storing its narrow fields stalls the processor.
func (c *Change) SetInsertion(trader protocol.TraderID, request *protocol.Order) {
	c.Rank, c.Remaining, c.ClientOrderID = market.ToRank(request.Side, request.Price), request.Quantity, request.ClientOrderID
	c.Trader, c.Account, c.Side, c.Kind = trader, uint32(request.Account), request.Side, ChangeInsertResting
	if request.TimeInForce == protocol.OneBatch {
		c.Kind = ChangeInsertOneBatch
	}
}

// Entry is a node of its level's list, and fills one cache line. It is free if remaining is 0.
type Entry struct {
	Order
	Batch          uint64
	previous, Next uint32
	FeeCredit      market.FeeCredit
	Side           protocol.Side
	IsOneBatch     bool
	// HasTraded matters for one-batch orders only.
	HasTraded bool
	_         [8]byte
}

// Level lists the orders at one price by (batch, trader, operation). It is empty if quantity is 0.
type Level struct {
	rank, Quantity int64
	Head, tail     uint32
	// CreatedBatch is the batch in which FindLevel added the level.
	CreatedBatch uint64
}

// Side keeps its best price last, where changes move the fewest levels.
type Side struct {
	// Levels is in ascending rank order. Those that an auction empties stay until the book's next one.
	Levels []Level
	// lowestEmptyRank is a lower bound on the rank of every empty level.
	lowestEmptyRank int64
}

// Book holds one instrument's open orders. An auction that trades the whole volume leaves no buy at or above a sell. So
// only a book that changed, reopens or continues a sweep needs an auction.
type Book struct {
	Sides   [2]Side
	Entries []Entry
	// freeEntries is a stack. Unlike a linked list, it shows which entries to prefetch.
	freeEntries    []uint32
	ReferencePrice int64
	// The padding to two cache lines keeps the auctions of adjacent hot instruments from sharing one.
	_ [8]byte
}

// New returns an empty book.
func New() Book {
	side := Side{lowestEmptyRank: math.MaxInt64}
	return Book{Sides: [2]Side{side, side}, Entries: make([]Entry, 1)}
}

// CountOrders returns the number of entries in use.
func (b *Book) CountOrders() int { return len(b.Entries) - 1 - len(b.freeEntries) }

// searchLevel returns the index of the first level whose rank is at least rank.
func (s *Side) searchLevel(rank int64) int {
	// Most changes are near the best price, so the search widens from there and leaves a deep book out of the cache.
	length := 16
	for length < len(s.Levels) && s.Levels[len(s.Levels)-length].rank > rank {
		length *= 4
	}
	length = min(length, len(s.Levels))
	low := len(s.Levels) - length
	for length > 0 {
		half := length / 2
		// Ranks of one side differ by less than 2^63, so the shift gives a mask that replaces an unpredictable branch.
		low += (length - half) & int((s.Levels[low+half].rank-rank)>>63)
		length = half
	}
	return low
}

// LevelCache remembers level indexes by the low bits of their ranks. It checks each one, so it is never invalidated.
type LevelCache struct {
	indexes [1024]uint32
	Batch   uint64
}

// FindLevel returns the level of s at rank. If there is none, it adds one, or returns nil if that would move many levels.
func (c *LevelCache) FindLevel(s *Side, rank int64) *Level {
	const maxMovedLevels = 128
	cached := &c.indexes[uint64(rank<<1-rank>>63)%uint64(len(c.indexes))]
	if int(*cached) < len(s.Levels) && s.Levels[*cached].rank == rank {
		return &s.Levels[*cached]
	}
	index := s.searchLevel(rank)
	if *cached = uint32(index); index == len(s.Levels) || s.Levels[index].rank != rank {
		if len(s.Levels)-index > maxMovedLevels {
			return nil
		}
		s.Levels = append(s.Levels, Level{})
		copy(s.Levels[index+1:], s.Levels[index:])
		s.Levels[index] = Level{rank: rank, CreatedBatch: c.Batch}
	}
	return &s.Levels[index]
}

// AddLevels merges in one empty level for each distinct rank, none of which may exist. It reorders ranks.
func (s *Side) AddLevels(ranks []int64) {
	slices.Sort(ranks)
	ranks = slices.Compact(ranks)
	merged := append(s.Levels, make([]Level, len(ranks))...)
	for i, rank := range slices.Backward(ranks) {
		index := s.searchLevel(rank)
		copy(merged[index+i+1:], s.Levels[index:])
		merged[index+i] = Level{rank: rank}
		s.Levels = s.Levels[:index]
	}
	s.Levels = merged
}

// RemoveEmptyLevels may instead make them new levels of batch, if its changes are many enough to refill them.
func (s *Side) RemoveEmptyLevels(batch uint64, changeCount int) {
	if s.lowestEmptyRank == math.MaxInt64 {
		return
	}
	start := s.searchLevel(s.lowestEmptyRank)
	if len(s.Levels)-start < changeCount {
		for i := start; i < len(s.Levels); i++ {
			if s.Levels[i].Quantity == 0 {
				s.Levels[i].CreatedBatch = batch
			}
		}
		return
	}
	end := start
	for i := start; i < len(s.Levels); i++ {
		s.Levels[end] = s.Levels[i]
		end -= int(-s.Levels[i].Quantity >> 63) // The shift replaces an unpredictable branch.
	}
	s.Levels, s.lowestEmptyRank = s.Levels[:end], math.MaxInt64
}

// AppendBestLevels appends, best first, at most maxCount levels whose rank is at least minRank.
func (b *Book) AppendBestLevels(levels []protocol.Level, side protocol.Side, minRank int64, maxCount int) []protocol.Level {
	all := b.Sides[side].Levels
	for i := len(all) - 1; i >= 0 && all[i].rank >= minRank && maxCount > 0; i-- {
		if all[i].Quantity > 0 {
			levels = append(levels, protocol.Level{Price: market.ToRank(side, all[i].rank), Quantity: all[i].Quantity})
			maxCount--
		}
	}
	return levels
}

// allocateEntry returns the entry that was freed last, or a new one.
func (b *Book) allocateEntry() uint32 {
	last := len(b.freeEntries) - 1
	if last < 0 {
		b.Entries = append(b.Entries, Entry{})
		return uint32(len(b.Entries) - 1)
	}
	memory.Prefetch(&b.Entries[b.freeEntries[max(0, last-EntryPrefetchDistance)]].Next)
	index := b.freeEntries[last]
	b.freeEntries = b.freeEntries[:last]
	return index
}

// InsertEntry appends the order of change to l, which is its level, and returns the new entry.
func (b *Book) InsertEntry(l *Level, change *Change, batch uint64) uint32 {
	index := b.allocateEntry()
	entry := &b.Entries[index]
	entry.Order = change.Order
	entry.Batch, entry.previous, entry.Next, entry.FeeCredit = batch, l.tail, 0, 0
	entry.Side, entry.IsOneBatch, entry.HasTraded = change.Side, change.Kind == ChangeInsertOneBatch, false
	if l.tail == 0 {
		l.Head = index
	} else {
		b.Entries[l.tail].Next = index
	}
	l.tail = index
	l.Quantity += change.Remaining
	return index
}

// ReduceEntry takes quantity > 0 from an entry of l, and frees the entry if nothing remains.
func (b *Book) ReduceEntry(l *Level, index uint32, quantity int64) {
	entry := &b.Entries[index]
	l.Quantity -= quantity
	if entry.Remaining -= quantity; entry.Remaining > 0 {
		return
	}
	b.linkNeighbors(l, entry, entry.Next, entry.previous)
	b.freeEntries = append(b.freeEntries, index)
	if side := &b.Sides[entry.Side]; l.Quantity == 0 {
		side.lowestEmptyRank = min(side.lowestEmptyRank, l.rank)
	}
}

// linkNeighbors makes next follow the predecessor of entry in l, and previous precede its successor.
func (b *Book) linkNeighbors(l *Level, entry *Entry, next, previous uint32) {
	if entry.previous == 0 {
		l.Head = next
	} else {
		b.Entries[entry.previous].Next = next
	}
	if entry.Next == 0 {
		l.tail = previous
	} else {
		b.Entries[entry.Next].previous = previous
	}
}

// LimitVolume returns the part of volume that the first fillLimit orders of s can fill, and reports whether the
// (limit, batch) groups that volume reaches have more orders than that.
func (b *Book) LimitVolume(s *Side, volume int64, fillLimit int) (lots int64, hasMoreOrders bool) {
	for i := len(s.Levels) - 1; lots < volume; i-- {
		for index := s.Levels[i].Head; index != 0 && lots < volume; {
			for batch := b.Entries[index].Batch; index != 0 && b.Entries[index].Batch == batch; index = b.Entries[index].Next {
				if fillLimit == 0 {
					return min(volume, lots), true
				}
				lots, fillLimit = lots+b.Entries[index].Remaining, fillLimit-1
			}
		}
	}
	return volume, false
}

// IsSweep reports whether volume may fill more than fillLimit orders of a side.
func (b *Book) IsSweep(volume int64, fillLimit int) (mayExceed bool) {
	for side := 0; side < len(b.Sides) && volume > int64(fillLimit) && !mayExceed; side++ {
		_, mayExceed = b.LimitVolume(&b.Sides[side], volume, fillLimit)
	}
	return mayExceed
}
