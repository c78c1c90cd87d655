package exchange

import (
	"math/bits"
	"math/rand/v2"
)

const minTableSlots = 8

// tableSeed keeps traders from choosing client order IDs that collide. A table is never iterated, so the seed
// reaches no output.
var tableSeed = rand.Uint64()

// indexTable maps 64-bit keys to non-zero 32-bit indexes by linear probing. The zero value is empty.
// journal/clearing-data-structures.md compares it with the built-in map.
type indexTable struct {
	// slots has a power-of-two length, and at most three quarters of it are in use.
	slots []tableSlot
	count int
}

// tableSlot splits its key to take 12 bytes instead of 16. It is unused if index is 0.
type tableSlot struct{ keyLow, keyHigh, index uint32 }

func (s *tableSlot) key() uint64 { return uint64(s.keyHigh)<<32 | uint64(s.keyLow) }

func hashKey(key uint64) int {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(key^tableSeed, multiplier)
	return int((high ^ low) * multiplier >> 33)
}

// probe returns the position of key, or the unused position at which it belongs. slots must not be empty.
func (t *indexTable) probe(key uint64) int {
	mask := len(t.slots) - 1
	position := hashKey(key) & mask
	for t.slots[position].index != 0 && t.slots[position].key() != key {
		position = (position + 1) & mask
	}
	return position
}

// get returns the index of key, or 0.
func (t *indexTable) get(key uint64) uint32 {
	if t.count == 0 {
		return 0
	}
	return t.slots[t.probe(key)].index
}

func (t *indexTable) set(key uint64, index uint32) {
	t.reserveCapacity(t.count + 1)
	slot := &t.slots[t.probe(key)]
	if slot.index == 0 {
		t.count++
	}
	*slot = tableSlot{uint32(key), uint32(key >> 32), index}
}

// remove deletes key, which must be present. It moves later keys of the probe sequence back, so that there are no
// tombstones.
func (t *indexTable) remove(key uint64) {
	mask := len(t.slots) - 1
	gap := t.probe(key)
	for position := (gap + 1) & mask; t.slots[position].index != 0; position = (position + 1) & mask {
		if (position-hashKey(t.slots[position].key()))&mask >= (position-gap)&mask {
			t.slots[gap], gap = t.slots[position], position
		}
	}
	t.slots[gap] = tableSlot{}
	t.count--
}

func (t *indexTable) reserveCapacity(keyCount int) {
	if 4*keyCount > 3*len(t.slots) {
		t.resize(max(minTableSlots, 1<<bits.Len(uint(keyCount*4/3))))
	}
}

func (t *indexTable) resize(slotCount int) {
	previous := t.slots
	t.slots = make([]tableSlot, slotCount)
	for _, slot := range previous {
		if slot.index != 0 {
			t.slots[t.probe(slot.key())] = slot
		}
	}
}
