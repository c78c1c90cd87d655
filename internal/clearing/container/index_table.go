package container

import (
	"math/bits"

	"kiwara.example/kiwara/internal/platform/memory"
)

const (
	bucketCapacity = 6
	// maxAverageLoad bounds the average number of entries in a bucket.
	maxAverageLoad = 4
	// A table of more than maxEagerBuckets moves one group of buckets in every 2 * groupBuckets insertions after it grows.
	maxEagerBuckets, groupBuckets = 1 << 12, 16
	// tagLowBits has the lowest bit of each tag of bucket.control, and overflowUnit that of its overflow count.
	tagLowBits   = 0x0101_0101_0101
	overflowUnit = 1 << (8 * bucketCapacity)
	// An overflow count that reaches saturatedControl stays there.
	saturatedControl = 0xffff * overflowUnit
)

// IndexTable finds records by a 64-bit key. It stores their non-zero indexes and one byte of each key's hash, and
// reads the keys from the records. The zero value is empty. journal/clearing-data-structures.md compares it with the
// built-in map and with linear probing.
type IndexTable struct {
	// buckets has a power-of-two length. An entry that finds its bucket full moves on to the next.
	buckets []bucket
	count   int32
	// seed keeps traders from choosing keys that collide. The layout of a table reaches no output.
	seed uint32
	// migration is nil unless a large table has grown recently.
	migration *migration
}

// migration holds a table's previous buckets, of which the first movedCount are empty. Each insertion moves a few more,
// so that none takes long.
type migration struct {
	previous                   IndexTable
	movedCount, insertionCount int
}

// KeyReader returns the key of the record at index.
type KeyReader func(index uint32) uint64

// bucket takes half a cache line.
type bucket struct {
	// control has one tag byte for each element of indexes, which is 0 if that is unused. Its upper 16 bits count the
	// entries that have moved past this bucket, so a removal needs no tombstone.
	control uint64
	indexes [bucketCapacity]uint32
}

// matchTag returns the highest bit of each tag byte that equals tag.
func (b *bucket) matchTag(tag uint64) uint64 {
	const lowSevenBits = 0x7f * tagLowBits
	difference := b.control ^ tag*tagLowBits
	return (0x80 * tagLowBits) &^ (difference&lowSevenBits + lowSevenBits | difference)
}

func getFirstMatch(matches uint64) int { return bits.TrailingZeros64(matches) / 8 }

// HashKey mixes key and seed. Its upper bits are the best.
func HashKey(key uint64, seed uint32) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(key^uint64(seed)*multiplier, multiplier)
	return (high ^ low) * multiplier
}

// locate returns the first bucket and the tag of key. Keys that differ only in their lowest bit share a bucket.
func (t *IndexTable) locate(key uint64) (position int, tag uint64) {
	hash := HashKey(key>>1, t.seed)
	return int(hash>>24) & (len(t.buckets) - 1), max(1, hash>>56^key&1)
}

func (t *IndexTable) getNextPosition(position int) int { return (position + 1) & (len(t.buckets) - 1) }

// Get returns the index of key, or 0.
func (t *IndexTable) Get(key uint64, readKey KeyReader) uint32 {
	position, tag := t.locate(key)
	for range t.buckets {
		b := &t.buckets[position]
		for matches := b.matchTag(tag); matches != 0; matches &= matches - 1 {
			if index := b.indexes[getFirstMatch(matches)]; readKey(index) == key {
				return index
			}
		}
		if b.control < overflowUnit {
			break
		}
		position = t.getNextPosition(position)
	}
	if t.migration != nil {
		return t.migration.previous.Get(key, readKey)
	}
	return 0
}

// Insert adds key, which must be absent.
func (t *IndexTable) Insert(key uint64, index uint32, readKey KeyReader) {
	t.ReserveCapacity(int(t.count)+1, readKey)
	if t.count++; t.migration != nil {
		if t.migration.insertionCount++; t.migration.insertionCount%(2*groupBuckets) == 0 {
			t.moveGroup(readKey)
		}
	}
	t.addEntry(key, index)
}

func (t *IndexTable) addEntry(key uint64, index uint32) {
	for position, tag := t.locate(key); ; position = t.getNextPosition(position) {
		b := &t.buckets[position]
		if unused := b.matchTag(0); unused != 0 {
			b.control |= tag << (8 * getFirstMatch(unused))
			b.indexes[getFirstMatch(unused)] = index
			return
		}
		if b.control < saturatedControl {
			b.control += overflowUnit
		}
	}
}

// findEntry returns the table, the bucket and the element that hold index, which must be present under key.
func (t *IndexTable) findEntry(key uint64, index uint32) (owner *IndexTable, position, element int) {
	position, tag := t.locate(key)
	for range t.buckets {
		b := &t.buckets[position]
		for matches := b.matchTag(tag); matches != 0; matches &= matches - 1 {
			if element := getFirstMatch(matches); b.indexes[element] == index {
				return t, position, element
			}
		}
		if b.control < overflowUnit {
			break
		}
		position = t.getNextPosition(position)
	}
	if t.migration == nil {
		panic("index table has no entry for a record")
	}
	return t.migration.previous.findEntry(key, index)
}

// Replace changes the index of key from previous to index.
func (t *IndexTable) Replace(key uint64, previous, index uint32) {
	owner, position, element := t.findEntry(key, previous)
	owner.buckets[position].indexes[element] = index
}

// Remove deletes key, whose index is given.
func (t *IndexTable) Remove(key uint64, index uint32) {
	owner, last, element := t.findEntry(key, index)
	owner.buckets[last].control &^= 0xff << (8 * element)
	owner.buckets[last].indexes[element] = 0
	for position, _ := owner.locate(key); position != last; position = owner.getNextPosition(position) {
		if b := &owner.buckets[position]; b.control < saturatedControl {
			b.control -= overflowUnit
		}
	}
	if t.count--; t.count == 0 {
		t.migration = nil
	}
}

// ReserveCapacity makes room for keyCount keys in all.
func (t *IndexTable) ReserveCapacity(keyCount int, readKey KeyReader) {
	if keyCount > maxAverageLoad*len(t.buckets) {
		t.resize(keyCount, readKey)
	}
}

func (t *IndexTable) resize(keyCount int, readKey KeyReader) {
	t.finishMigration(readKey)
	previous := *t
	t.buckets = nil
	if t.Reset(keyCount); previous.count > 0 {
		t.count, t.migration = previous.count, &migration{previous: previous}
	}
	if len(previous.buckets) <= maxEagerBuckets {
		t.finishMigration(readKey)
	}
}

func (t *IndexTable) finishMigration(readKey KeyReader) {
	for t.migration != nil {
		t.moveGroup(readKey)
	}
}

// moveGroup leaves the overflow counts of the previous buckets, so their other entries are still found.
func (t *IndexTable) moveGroup(readKey KeyReader) {
	m := t.migration
	group := m.previous.buckets[m.movedCount:min(m.movedCount+groupBuckets, len(m.previous.buckets))]
	// Reading a group's keys before inserting any lets their cache misses overlap. Record 0 exists, which saves a branch.
	var keys [groupBuckets][bucketCapacity]uint64
	for i := range group {
		for element, index := range group[i].indexes {
			keys[i][element] = readKey(index)
		}
	}
	for i := range group {
		for element, index := range group[i].indexes {
			if index != 0 {
				t.addEntry(keys[i][element], index)
			}
		}
		group[i] = bucket{control: group[i].control &^ (overflowUnit - 1)}
	}
	if m.movedCount += len(group); m.movedCount == len(m.previous.buckets) {
		t.migration = nil
	}
}

// Reset empties t, and gives it the capacity for keyCount keys.
func (t *IndexTable) Reset(keyCount int) {
	t.migration, t.buckets, t.count = nil, ResizeZeroed(t.buckets, 1<<bits.Len(uint((keyCount-1)/maxAverageLoad))), 0
}

// Prefetch prefetches the first bucket of key.
func (t *IndexTable) Prefetch(key uint64) {
	if position, _ := t.locate(key); len(t.buckets) > 0 {
		memory.Prefetch(&t.buckets[position])
	}
}

// Guess usually returns what get does, and otherwise 0 or another record. It reads no record.
func (t *IndexTable) Guess(key uint64) uint32 {
	if position, tag := t.locate(key); len(t.buckets) > 0 {
		if matches := t.buckets[position].matchTag(tag); matches != 0 {
			return t.buckets[position].indexes[getFirstMatch(matches)]
		}
	}
	return 0
}

// NewIndexTable returns an empty table whose layout depends on hashSeed.
func NewIndexTable(hashSeed uint32) IndexTable { return IndexTable{seed: hashSeed} }

// CountKeys returns the number of keys in t.
func (t *IndexTable) CountKeys() int { return int(t.count) }
