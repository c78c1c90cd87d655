// Package book stores one instrument's open orders in priority order. Entry index 0 is never used and means "none".
package book

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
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
	changeInsertResting
	changeInsertOneBatch
	// changePostOnly is added to either insertion.
	changePostOnly ChangeKind = 4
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
	c.Trader, c.Account, c.Side, c.Kind = trader, uint32(request.Account), request.Side, changeInsertResting
	if request.TimeInForce == protocol.OneBatch {
		c.Kind = changeInsertOneBatch
	}
	if request.PostOnly {
		c.Kind |= changePostOnly
	}
}

// IsOneBatch reports whether c inserts a one-batch order.
func (c *Change) IsOneBatch() bool { return c.Kind&changeInsertOneBatch != 0 }

// Entry is a node of its level's list, and fills one cache line. It is free if Remaining is 0.
type Entry struct {
	Order
	Batch          uint64
	previous, Next uint32
	FeeCredit      market.FeeCredit
	Side           protocol.Side
	IsOneBatch     bool
	// HasTraded matters for one-batch orders only.
	HasTraded bool
	// isPostOnly matters only in the batch of the order, so a snapshot lacks it.
	isPostOnly bool
	// ahead is an entry that may come a few steps later in the list, or 0. It is only prefetched.
	ahead uint32
	_     [4]byte
}

// IsMaker reports whether a fill of e in batch is a maker fill.
func (e *Entry) IsMaker(batch uint64) bool { return e.Batch != batch || e.isPostOnly }

// Book holds one instrument's open orders. An auction that trades the whole volume leaves no buy at or above a sell. So
// only a book that changed, reopens or continues a sweep needs an auction.
type Book struct {
	Sides   [2]Side
	Entries container.PagedList[Entry]
	// freeEntries is a stack. Unlike a linked list, it shows which entries to prefetch.
	freeEntries    []uint32
	ReferencePrice int64
	// PeakOrderCount is the largest CountOrders in an auction since IsSparse was last called.
	PeakOrderCount int
	// The padding to three cache lines keeps the auctions of adjacent hot instruments from sharing one.
	_ [56]byte
}

// New returns an empty book.
func New() Book {
	side := Side{lowestEmptyRank: math.MaxInt64}
	return Book{Sides: [2]Side{side, side}, Entries: container.PagedList[Entry]{First: make([]Entry, 1)}}
}

// CountOrders returns the number of entries in use.
func (b *Book) CountOrders() int { return b.Entries.GetLength() - 1 - len(b.freeEntries) }

// AppendBestLevels appends, best first, at most maxCount levels whose rank is at least minRank.
func (b *Book) AppendBestLevels(levels []protocol.Level, side protocol.Side, minRank int64, maxCount int) []protocol.Level {
	all := b.Sides[side].Levels
	if maxCount > protocol.MaxDepthLevels && b.Sides[side].IsDeep() {
		levels = container.Reserve(levels, min(maxCount, len(all)-b.Sides[side].searchLevel(minRank)))
	}
	for i := len(all) - 1; i >= 0 && all[i].rank >= minRank && maxCount > 0; i-- {
		if all[i].Quantity > 0 {
			levels = append(levels, protocol.Level{Price: market.ToRank(side, all[i].rank), Quantity: all[i].Quantity})
			maxCount--
		}
	}
	return levels
}

// GetBestEntry returns the order of side with the highest priority, or nil.
func (b *Book) GetBestEntry(side protocol.Side) *Entry {
	for _, l := range slices.Backward(b.Sides[side].Levels) {
		if l.Quantity > 0 {
			return b.Entries.At(l.Head)
		}
	}
	return nil
}

// allocateEntry returns the entry that was freed last, or a new one.
func (b *Book) allocateEntry() uint32 {
	last := len(b.freeEntries) - 1
	if last < 0 {
		b.Entries.AppendStale().Remaining = 0
		return uint32(b.Entries.GetLength() - 1)
	}
	memory.Prefetch(&b.Entries.At(b.freeEntries[max(0, last-EntryPrefetchDistance)]).Next)
	index := b.freeEntries[last]
	b.freeEntries = b.freeEntries[:last]
	return index
}

// InsertEntry appends the order of change to l, which is its level, and returns the new entry.
func (b *Book) InsertEntry(l *Level, change *Change, batch uint64) uint32 {
	index := b.allocateEntry()
	entry := b.Entries.At(index)
	entry.Order = change.Order
	entry.Batch, entry.previous, entry.Next, entry.FeeCredit, entry.ahead = batch, l.tail, 0, 0, 0
	entry.Side, entry.IsOneBatch, entry.HasTraded, entry.isPostOnly = change.Side, change.IsOneBatch(), false, change.Kind&changePostOnly != 0
	if l.tail == 0 {
		l.Head = index
	} else {
		b.Entries.At(l.tail).Next = index
	}
	l.tail = index
	l.Quantity += change.Remaining
	return index
}

// ReduceEntry takes quantity > 0 from an entry of l, and frees the entry if nothing remains.
func (b *Book) ReduceEntry(l *Level, index uint32, quantity int64) {
	entry := b.Entries.At(index)
	l.Quantity -= quantity
	if entry.Remaining -= quantity; entry.Remaining > 0 {
		return
	}
	b.linkNeighbors(l, entry, entry.Next, entry.previous)
	*container.AppendStale(&b.freeEntries) = index
	if side := &b.Sides[entry.Side]; l.Quantity == 0 {
		side.lowestEmptyRank = min(side.lowestEmptyRank, l.rank)
	}
}

// linkNeighbors makes next follow the predecessor of entry in l, and previous precede its successor.
func (b *Book) linkNeighbors(l *Level, entry *Entry, next, previous uint32) {
	if entry.previous == 0 {
		l.Head = next
	} else {
		b.Entries.At(entry.previous).Next = next
	}
	if entry.Next == 0 {
		l.tail = previous
	} else {
		b.Entries.At(entry.Next).previous = previous
	}
}

// LimitVolume returns the part of volume that the first fillLimit orders of s can fill, and reports whether the
// (limit, batch) groups that volume reaches have more orders than that.
func (b *Book) LimitVolume(s *Side, volume int64, fillLimit int) (lots int64, hasMoreOrders bool) {
	for i := len(s.Levels) - 1; lots < volume; i-- {
		for index := s.Levels[i].Head; index != 0 && lots < volume; {
			for batch := b.Entries.At(index).Batch; index != 0 && b.Entries.At(index).Batch == batch; index = b.Entries.At(index).Next {
				if fillLimit == 0 {
					return min(volume, lots), true
				}
				lots, fillLimit = lots+b.Entries.At(index).Remaining, fillLimit-1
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
