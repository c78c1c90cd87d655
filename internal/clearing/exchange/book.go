package exchange

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// bookOrder is a book's copy of the fields of a new order that an auction reads.
type bookOrder struct {
	// rank is toRank of the limit price.
	rank          int64
	remaining     int64
	clientOrderID uint64
	trader        protocol.TraderID
	account       uint32
}

type changeKind uint8

const (
	changeRemove changeKind = iota
	changeInsertResting
	changeInsertOneBatch
)

// bookChange removes the entry at index, or inserts bookOrder. A resting order is at index in the restingOrders of the
// trader task at taskIndex.
type bookChange struct {
	bookOrder
	index     uint32
	taskIndex uint16
	side      protocol.Side
	kind      changeKind
}

// setInsertion writes in place, because copying a struct right after storing its narrow fields stalls the processor.
func (c *bookChange) setInsertion(trader protocol.TraderID, request *protocol.Order) {
	c.rank, c.remaining, c.clientOrderID = toRank(request.Side, request.Price), request.Quantity, request.ClientOrderID
	c.trader, c.account, c.side, c.kind = trader, uint32(request.Account), request.Side, changeInsertResting
	if request.TimeInForce == protocol.OneBatch {
		c.kind = changeInsertOneBatch
	}
}

// bookEntry is a node of its level's list, and fills one cache line. It is free if remaining is 0.
type bookEntry struct {
	bookOrder
	batch          uint64
	previous, next uint32
	feeCredit      feeCredit
	side           protocol.Side
	isOneBatch     bool
	// hasTraded matters for one-batch orders only.
	hasTraded bool
	_         [8]byte
}

// level lists the orders at one price by (batch, trader, operation). It is empty if quantity is 0.
type level struct {
	rank, quantity int64
	head, tail     uint32
	// createdBatch is the batch in which findLevel added the level.
	createdBatch uint64
}

// bookSide keeps its best price last, where changes move the fewest levels.
type bookSide struct {
	// levels is in ascending rank order. Those that an auction empties stay until the book's next one.
	levels []level
	// lowestEmptyRank is a lower bound on the rank of every empty level.
	lowestEmptyRank int64
}

// book holds one instrument's open orders. An auction that trades the whole volume leaves no buy at or above a sell. So
// only a book that changed, reopens or continues a sweep needs an auction.
type book struct {
	sides   [2]bookSide
	entries []bookEntry
	// freeEntries is a stack. Unlike a linked list, it shows which entries to prefetch.
	freeEntries    []uint32
	referencePrice int64
	// The padding to two cache lines keeps the auctions of adjacent hot instruments from sharing one.
	_ [8]byte
}

// marketRecords holds an instrument's last market data since rules 2, and the last with a volume. No rule reads them;
// they are part of the shard state that matchers certify.
type marketRecords struct{ latest, auction marketRecord }

// marketRecord is an encoded protocol.MarketData, or zero.
type marketRecord struct {
	batch   uint64
	payload []byte
}

func newBook() book {
	side := bookSide{lowestEmptyRank: math.MaxInt64}
	return book{sides: [2]bookSide{side, side}, entries: make([]bookEntry, 1)}
}

func (b *book) countOrders() int { return len(b.entries) - 1 - len(b.freeEntries) }

// searchLevel returns the index of the first level whose rank is at least rank.
func (s *bookSide) searchLevel(rank int64) int {
	// Most changes are near the best price, so the search widens from there and leaves a deep book out of the cache.
	length := 16
	for length < len(s.levels) && s.levels[len(s.levels)-length].rank > rank {
		length *= 4
	}
	length = min(length, len(s.levels))
	low := len(s.levels) - length
	for length > 0 {
		half := length / 2
		// Ranks of one side differ by less than 2^63, so the shift gives a mask that replaces an unpredictable branch.
		low += (length - half) & int((s.levels[low+half].rank-rank)>>63)
		length = half
	}
	return low
}

// levelCache remembers level indexes by the low bits of their ranks. It checks each one, so it is never invalidated.
type levelCache struct {
	indexes [1024]uint32
	batch   uint64
}

// findLevel returns the level of s at rank. If there is none, it adds one, or returns nil if that would move many levels.
func (c *levelCache) findLevel(s *bookSide, rank int64) *level {
	const maxMovedLevels = 128
	cached := &c.indexes[uint64(rank<<1-rank>>63)%uint64(len(c.indexes))]
	if int(*cached) < len(s.levels) && s.levels[*cached].rank == rank {
		return &s.levels[*cached]
	}
	index := s.searchLevel(rank)
	if *cached = uint32(index); index == len(s.levels) || s.levels[index].rank != rank {
		if len(s.levels)-index > maxMovedLevels {
			return nil
		}
		s.levels = append(s.levels, level{})
		copy(s.levels[index+1:], s.levels[index:])
		s.levels[index] = level{rank: rank, createdBatch: c.batch}
	}
	return &s.levels[index]
}

// addLevels merges in one empty level for each distinct rank, none of which may exist. It reorders ranks.
func (s *bookSide) addLevels(ranks []int64) {
	slices.Sort(ranks)
	ranks = slices.Compact(ranks)
	merged := append(s.levels, make([]level, len(ranks))...)
	for i, rank := range slices.Backward(ranks) {
		index := s.searchLevel(rank)
		copy(merged[index+i+1:], s.levels[index:])
		merged[index+i] = level{rank: rank}
		s.levels = s.levels[:index]
	}
	s.levels = merged
}

// removeEmptyLevels may instead make them new levels of batch, if its changes are many enough to refill them.
func (s *bookSide) removeEmptyLevels(batch uint64, changeCount int) {
	if s.lowestEmptyRank == math.MaxInt64 {
		return
	}
	start := s.searchLevel(s.lowestEmptyRank)
	if len(s.levels)-start < changeCount {
		for i := start; i < len(s.levels); i++ {
			if s.levels[i].quantity == 0 {
				s.levels[i].createdBatch = batch
			}
		}
		return
	}
	end := start
	for i := start; i < len(s.levels); i++ {
		s.levels[end] = s.levels[i]
		end -= int(-s.levels[i].quantity >> 63) // The shift replaces an unpredictable branch.
	}
	s.levels, s.lowestEmptyRank = s.levels[:end], math.MaxInt64
}

// appendBestLevels appends, best first, at most maxCount levels whose rank is at least minRank.
func (b *book) appendBestLevels(levels []protocol.Level, side protocol.Side, minRank int64, maxCount int) []protocol.Level {
	all := b.sides[side].levels
	for i := len(all) - 1; i >= 0 && all[i].rank >= minRank && maxCount > 0; i-- {
		if all[i].quantity > 0 {
			levels = append(levels, protocol.Level{Price: toRank(side, all[i].rank), Quantity: all[i].quantity})
			maxCount--
		}
	}
	return levels
}

// allocateEntry returns the entry that was freed last, or a new one.
func (b *book) allocateEntry() uint32 {
	last := len(b.freeEntries) - 1
	if last < 0 {
		b.entries = append(b.entries, bookEntry{})
		return uint32(len(b.entries) - 1)
	}
	memory.Prefetch(&b.entries[b.freeEntries[max(0, last-entryPrefetchDistance)]].next)
	index := b.freeEntries[last]
	b.freeEntries = b.freeEntries[:last]
	return index
}

// insertEntry appends the order of change to l, which is its level, and returns the new entry.
func (b *book) insertEntry(l *level, change *bookChange, batch uint64) uint32 {
	index := b.allocateEntry()
	entry := &b.entries[index]
	entry.bookOrder = change.bookOrder
	entry.batch, entry.previous, entry.next, entry.feeCredit = batch, l.tail, 0, 0
	entry.side, entry.isOneBatch, entry.hasTraded = change.side, change.kind == changeInsertOneBatch, false
	if l.tail == 0 {
		l.head = index
	} else {
		b.entries[l.tail].next = index
	}
	l.tail = index
	l.quantity += change.remaining
	return index
}

// reduceEntry takes quantity > 0 from an entry of l, and frees the entry if nothing remains.
func (b *book) reduceEntry(l *level, index uint32, quantity int64) {
	entry := &b.entries[index]
	l.quantity -= quantity
	if entry.remaining -= quantity; entry.remaining > 0 {
		return
	}
	b.linkNeighbors(l, entry, entry.next, entry.previous)
	b.freeEntries = append(b.freeEntries, index)
	if side := &b.sides[entry.side]; l.quantity == 0 {
		side.lowestEmptyRank = min(side.lowestEmptyRank, l.rank)
	}
}

// linkNeighbors makes next follow the predecessor of entry in l, and previous precede its successor.
func (b *book) linkNeighbors(l *level, entry *bookEntry, next, previous uint32) {
	if entry.previous == 0 {
		l.head = next
	} else {
		b.entries[entry.previous].next = next
	}
	if entry.next == 0 {
		l.tail = previous
	} else {
		b.entries[entry.next].previous = previous
	}
}
