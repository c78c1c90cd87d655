package portfolio

import (
	"math/bits"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/protocol"
)

// PositionKey packs an account and an instrument, and is never 0.
type PositionKey uint64

// NewKey packs account and instrument.
func (t *PositionTable) NewKey(account uint32, instrument protocol.InstrumentID) PositionKey {
	return 1<<63 | PositionKey(account|t.MergedAccountBits)<<32 | PositionKey(instrument)
}

// GetKey returns the position that o belongs to.
func (t *PositionTable) GetKey(o *Order) PositionKey { return t.NewKey(o.Account, o.Instrument) }

// PrefetchOrder prefetches the position of o.
func (t *PositionTable) PrefetchOrder(o *Order) { t.Prefetch(t.Hash(t.GetKey(o))) }

// Position describes one account's orders in one instrument, in half a cache line. Its arrays are indexed by side.
// An unused one is zero.
type Position struct {
	key PositionKey
	// rankBounds is at least the toRankBound of each order, and 0 without any.
	rankBounds [2]uint64
	// Heads has the first slot of each list of heaps.
	Heads [2]uint32
}

// toRankBound is ToRank with an offset that makes it positive.
func toRankBound(side protocol.Side, price int64) uint64 {
	return uint64(market.ToRank(side, price)) + 1<<63
}

// AddPrice raises the bound of side to include price.
func (p *Position) AddPrice(side protocol.Side, price int64) {
	p.rankBounds[side] = max(p.rankBounds[side], toRankBound(side, price))
}

// MayCross reports false only if request crosses none of the orders.
func (p *Position) MayCross(request *protocol.Order) bool {
	return p.rankBounds[request.Side.Opposite()] >= toRankBound(request.Side.Opposite(), request.Price)
}

// PositionTable stores positions in place, with linear probing, so that a self-trade check costs one cache miss.
type PositionTable struct {
	// Entries has a power-of-two length, and an unused element.
	Entries []Position
	Count   int32
	seed    uint32
	// MergedAccountBits is 0, or has every bit if all accounts share their positions. It changes only in an empty table.
	MergedAccountBits uint32
}

// noPositions is shared by the empty tables, and never modified.
var noPositions = make([]Position, 1)

// NewPositionTable returns an empty table.
func NewPositionTable(hashSeed uint32) PositionTable {
	return PositionTable{Entries: noPositions, seed: hashSeed}
}

// Reset empties t, and uses as much of its memory as positionCount positions need.
func (t *PositionTable) Reset(positionCount int) {
	if cap(t.Entries) > len(noPositions) {
		t.Entries, t.Count = t.Entries[:min(cap(t.Entries), 2<<bits.Len(uint(positionCount)))], 0
		clear(t.Entries)
	}
}

// Hash is the same in every table of an Exchange.
func (t *PositionTable) Hash(key PositionKey) uint32 {
	return uint32(container.HashKey(uint64(key), t.seed) >> 32)
}

// Locate returns the index at which the probe for hash starts.
func (t *PositionTable) Locate(hash uint32) int { return int(hash) & (len(t.Entries) - 1) }

// Probe returns the index of key or of an unused entry.
func (t *PositionTable) Probe(key PositionKey, hash uint32) int {
	index := t.Locate(hash)
	// One test for both conditions saves an unpredictable branch.
	for min(t.Entries[index].key^key, t.Entries[index].key) != 0 {
		index = (index + 1) & (len(t.Entries) - 1)
	}
	return index
}

// Find returns an unused position if key is absent.
func (t *PositionTable) Find(key PositionKey) *Position {
	return &t.Entries[t.Probe(key, t.Hash(key))]
}

// FindOrCreate returns the position of key, which is valid until the next call.
func (t *PositionTable) FindOrCreate(key PositionKey, hash uint32) *Position {
	// A large table trades longer probes for less memory.
	const minDenseEntries = 1 << 16
	if count, length := int(t.Count)+1, len(t.Entries); 2*count > length && (length < minDenseEntries || 4*count > 3*length) {
		t.grow()
	}
	p := &t.Entries[t.Probe(key, hash)]
	t.Count, p.key = t.Count+1-int32(p.key>>63), key
	return p
}

func (t *PositionTable) grow() {
	previous := t.Entries
	t.Entries = make([]Position, max(4, 2*len(previous)))
	for i := range previous {
		if previous[i].key != 0 {
			*t.Find(previous[i].key) = previous[i]
		}
	}
}

// setHead changes the first slot of a list. It removes a position whose lists are both empty.
func (t *PositionTable) setHead(key PositionKey, side protocol.Side, head uint32) {
	gap, mask := t.Probe(key, t.Hash(key)), len(t.Entries)-1
	p := &t.Entries[gap]
	if p.Heads[side] = head; head != 0 {
		return
	}
	if p.rankBounds[side] = 0; p.Heads[side.Opposite()] != 0 {
		return
	}
	for next := (gap + 1) & mask; t.Entries[next].key != 0; next = (next + 1) & mask {
		if (next-t.Locate(t.Hash(t.Entries[next].key)))&mask >= (next-gap)&mask {
			t.Entries[gap], gap = t.Entries[next], next
		}
	}
	t.Entries[gap] = Position{}
	t.Count--
}
