package exchange

import (
	"math/bits"

	"kiwara.example/kiwara/internal/protocol"
)

// positionKey packs an account and an instrument, and is never 0.
type positionKey uint64

func newPositionKey(account uint32, instrument protocol.InstrumentID) positionKey {
	return 1<<63 | positionKey(account)<<32 | positionKey(instrument)
}

func (o *order) getPositionKey() positionKey { return newPositionKey(o.account, o.instrument) }

// position describes one account's orders in one instrument, in half a cache line. Its arrays are indexed by side.
// An unused one is zero.
type position struct {
	key positionKey
	// rankBounds is at least the toRankBound of each order, and 0 without any.
	rankBounds [2]uint64
	// heads has the first slot of each list of heaps.
	heads [2]uint32
}

// toRankBound is toRank with an offset that makes it positive.
func toRankBound(side protocol.Side, price int64) uint64 { return uint64(toRank(side, price)) + 1<<63 }

func (p *position) addPrice(side protocol.Side, price int64) {
	p.rankBounds[side] = max(p.rankBounds[side], toRankBound(side, price))
}

// mayCross reports false only if request crosses none of the orders.
func (p *position) mayCross(request *protocol.Order) bool {
	return p.rankBounds[request.Side.Opposite()] >= toRankBound(request.Side.Opposite(), request.Price)
}

// positionTable stores positions in place, with linear probing, so that a self-trade check costs one cache miss.
type positionTable struct {
	// entries has a power-of-two length, and an unused element.
	entries []position
	count   int32
	seed    uint32
}

// noPositions is shared by the empty tables, and never modified.
var noPositions = make([]position, 1)

func newPositionTable(hashSeed uint32) positionTable {
	return positionTable{entries: noPositions, seed: hashSeed}
}

// reset empties t, and uses as much of its memory as positionCount positions need.
func (t *positionTable) reset(positionCount int) {
	if cap(t.entries) > len(noPositions) {
		t.entries, t.count = t.entries[:min(cap(t.entries), 2<<bits.Len(uint(positionCount)))], 0
		clear(t.entries)
	}
}

// hash is the same in every table of an Exchange.
func (t *positionTable) hash(key positionKey) uint32 {
	return uint32(hashKey(uint64(key), t.seed) >> 32)
}

func (t *positionTable) locate(hash uint32) int { return int(hash) & (len(t.entries) - 1) }

// probe returns the index of key or of an unused entry.
func (t *positionTable) probe(key positionKey, hash uint32) int {
	index := t.locate(hash)
	// One test for both conditions saves an unpredictable branch.
	for min(t.entries[index].key^key, t.entries[index].key) != 0 {
		index = (index + 1) & (len(t.entries) - 1)
	}
	return index
}

// find returns an unused position if key is absent.
func (t *positionTable) find(key positionKey) *position {
	return &t.entries[t.probe(key, t.hash(key))]
}

func (t *positionTable) findOrCreate(key positionKey, hash uint32) *position {
	// A large table trades longer probes for less memory.
	const minDenseEntries = 1 << 16
	if count, length := int(t.count)+1, len(t.entries); 2*count > length && (length < minDenseEntries || 4*count > 3*length) {
		t.grow()
	}
	p := &t.entries[t.probe(key, hash)]
	t.count, p.key = t.count+1-int32(p.key>>63), key
	return p
}

func (t *positionTable) grow() {
	previous := t.entries
	t.entries = make([]position, max(4, 2*len(previous)))
	for i := range previous {
		if previous[i].key != 0 {
			*t.find(previous[i].key) = previous[i]
		}
	}
}

// setHead changes the first slot of a list. It removes a position whose lists are both empty.
func (t *positionTable) setHead(key positionKey, side protocol.Side, head uint32) {
	gap, mask := t.probe(key, t.hash(key)), len(t.entries)-1
	p := &t.entries[gap]
	if p.heads[side] = head; head != 0 {
		return
	}
	if p.rankBounds[side] = 0; p.heads[side.Opposite()] != 0 {
		return
	}
	for next := (gap + 1) & mask; t.entries[next].key != 0; next = (next + 1) & mask {
		if (next-t.locate(t.hash(t.entries[next].key)))&mask >= (next-gap)&mask {
			t.entries[gap], gap = t.entries[next], next
		}
	}
	t.entries[gap] = position{}
	t.count--
}
