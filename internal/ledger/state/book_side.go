package state

import (
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxListedLevels is the length above which a list of levels is divided into blocks.
	maxListedLevels = 256
	bookPageLength  = 32
)

// bookTable holds the books of one shard's traders by instrument. The address of a book takes no cache miss, and never changes.
type bookTable struct{ pages []*[bookPageLength]book }

// book sums the tradable orders of one instrument. It is indexed by side.
type book [2]bookSide

// findBook returns nil or an empty book if instrument has had no order.
func (t *bookTable) findBook(instrument protocol.InstrumentID) *book {
	if index := int(instrument / bookPageLength); index < len(t.pages) && t.pages[index] != nil {
		return &t.pages[index][instrument%bookPageLength]
	}
	return nil
}

// getSide does not access the side's memory, which a nil check of a *book would.
func (t *bookTable) getSide(instrument protocol.InstrumentID, side protocol.Side) *bookSide {
	index := int(instrument / bookPageLength)
	if index >= len(t.pages) {
		t.pages = append(t.pages, make([]*[bookPageLength]book, index+1-len(t.pages))...)
	}
	page := t.pages[index]
	if page == nil {
		page = new([bookPageLength]book)
		t.pages[index] = page
	}
	return &page[instrument%bookPageLength][side]
}

// bookSide holds the levels whose quantity is not 0. Most sides are short, and their one list can be prefetched.
type bookSide struct {
	// list is increasing in rank. It is empty while deep is not nil.
	list []ledgerrpc.RankedLevel
	deep *deepSide
	// lastSequence is the sequence number of the last levelChange, or 0.
	lastSequence uint64
}

// findLevelIndex returns the index of the first of levels whose rank is at least rank.
func findLevelIndex(levels []ledgerrpc.RankedLevel, rank int64) int {
	index := 0
	for count := len(levels); count > 0; count /= 2 {
		if levels[index+count/2].Rank < rank {
			index += count - count/2
		}
	}
	return index
}

func (b *bookSide) addQuantity(rank, lots int64) {
	change := ledgerrpc.RankedLevel{Rank: rank, Quantity: lots}
	if b.deep != nil {
		b.deep.changes = append(b.deep.changes, change)
		if len(b.deep.changes) > max(maxListedLevels, b.deep.levelCount/levelsPerQueuedChange) {
			b.mergeChanges()
		}
		return
	}
	switch index := findLevelIndex(b.list, rank); {
	case index == len(b.list) || b.list[index].Rank != rank:
		b.list = slices.Insert(b.list, index, change)
	case b.list[index].Quantity+lots == 0:
		b.list = slices.Delete(b.list, index, index+1)
	default:
		b.list[index].Quantity += lots
	}
	if len(b.list) > maxListedLevels {
		b.list, b.deep = nil, &deepSide{blocks: [][]ledgerrpc.RankedLevel{b.list}, levelCount: len(b.list)}
	}
}

func (b *bookSide) mergeChanges() {
	b.deep.mergeChanges()
	if b.deep.levelCount <= maxListedLevels/2 {
		b.list, b.deep = slices.Concat(b.deep.blocks...), nil
	}
}

// visitFrom passes visit the levels from firstRank on, until it returns false.
func (b *bookSide) visitFrom(firstRank int64, visit func(rank, quantity int64) bool) {
	if b.deep != nil && len(b.deep.changes) > 0 {
		b.mergeChanges()
	}
	blocks := [][]ledgerrpc.RankedLevel{b.list}
	if b.deep != nil {
		blocks = b.deep.blocks
		blocks = blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i][len(blocks[i])-1].Rank >= firstRank }):]
	}
	for _, block := range blocks {
		for _, level := range block[findLevelIndex(block, firstRank):] {
			if !visit(level.Rank, level.Quantity) {
				return
			}
		}
	}
}
