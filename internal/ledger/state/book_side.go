package state

import (
	"slices"

	"github.com/tidwall/btree"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxListedLevels is the length above which a list of levels becomes a tree.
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

// bookSide holds the levels whose quantity is not 0. Most sides are short, and a list, unlike a tree, can be prefetched.
type bookSide struct {
	// list is increasing in rank. It is empty while tree, which is keyed by rank, is not nil.
	list []ledgerrpc.RankedLevel
	tree *btree.Map[int64, int64]
	// lastSequence is the sequence number of the last levelChange, or 0.
	lastSequence uint64
}

func (b *bookSide) findListIndex(rank int64) int {
	index := 0
	for count := len(b.list); count > 0; count /= 2 {
		if b.list[index+count/2].Rank < rank {
			index += count - count/2
		}
	}
	return index
}

func (b *bookSide) addQuantity(rank, lots int64) {
	if b.tree != nil {
		b.addToTree(rank, lots)
		return
	}
	switch index := b.findListIndex(rank); {
	case index == len(b.list) || b.list[index].Rank != rank:
		b.list = slices.Insert(b.list, index, ledgerrpc.RankedLevel{Rank: rank, Quantity: lots})
	case b.list[index].Quantity+lots == 0:
		b.list = slices.Delete(b.list, index, index+1)
	default:
		b.list[index].Quantity += lots
	}
	if len(b.list) > maxListedLevels {
		b.tree = &btree.Map[int64, int64]{}
		for _, level := range b.list {
			b.tree.Load(level.Rank, level.Quantity)
		}
		b.list = nil
	}
}

func (b *bookSide) addToTree(rank, lots int64) {
	previous, exists := b.tree.Set(rank, lots)
	switch {
	case !exists:
	case previous+lots != 0:
		b.tree.Set(rank, previous+lots)
	case b.tree.Len() == 1:
		b.tree = nil
	default:
		b.tree.Delete(rank)
	}
}

// visitFrom passes visit the levels from firstRank on, until it returns false.
func (b *bookSide) visitFrom(firstRank int64, visit func(rank, quantity int64) bool) {
	if b.tree != nil {
		b.tree.Ascend(firstRank, visit)
	}
	for _, level := range b.list[b.findListIndex(firstRank):] {
		if !visit(level.Rank, level.Quantity) {
			return
		}
	}
}
