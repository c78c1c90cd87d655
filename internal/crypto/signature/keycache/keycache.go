// Package keycache remembers a value that is expensive to derive from a public key.
package keycache

import (
	"hash/maphash"
	"math/bits"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/platform/memory"
)

// wayCount makes a set as large as a cache line.
const wayCount = 7

// recentMissCount is about the number of later misses after which RecordMiss has forgotten a key.
const recentMissCount = 1 << 15

var seed = maphash.MakeSeed()

// Cache is a set-associative cache of immutable values. It is safe for concurrent use.
type Cache[Value any] struct {
	getSets  func() []set[Value]
	putMutex sync.Mutex
	// recentMisses holds a part of the hash of keys, at an index that another part gives.
	recentMisses [recentMissCount]atomic.Uint32
}

// New returns a Cache of at most capacity values, which allocates nothing until its first use.
func New[Value any](capacity int) *Cache[Value] {
	return &Cache[Value]{getSets: sync.OnceValue(func() []set[Value] { return make([]set[Value], capacity/wayCount) })}
}

type set[Value any] struct {
	// tags has a nonzero byte of the key's hash for each entry. Its last byte is the next way to replace.
	tags    atomic.Uint64
	entries [wayCount]atomic.Pointer[entry[Value]]
}

type entry[Value any] struct {
	key   [32]byte
	value Value
}

func (c *Cache[Value]) findSet(key *[32]byte) (_ *set[Value], tag uint64) {
	hash, sets := maphash.Bytes(seed, key[:]), c.getSets()
	index, _ := bits.Mul64(hash, uint64(len(sets)))
	return &sets[index], max(hash&0xff, 1)
}

// matchTag returns the high bit of each way's byte that may equal tag.
func (s *set[Value]) matchTag(tag uint64) uint64 {
	const lowBits = 0x0001010101010101
	difference := s.tags.Load() ^ tag*lowBits
	return (difference - lowBits) &^ difference & (lowBits << 7)
}

// PrefetchSet starts to load what PrefetchValue reads into the processor's cache.
func (c *Cache[Value]) PrefetchSet(key *[32]byte) {
	set, _ := c.findSet(key)
	memory.PrefetchValue(set)
}

// PrefetchValue starts to load the value of key.
func (c *Cache[Value]) PrefetchValue(key *[32]byte) {
	set, tag := c.findSet(key)
	if matches := set.matchTag(tag); matches != 0 {
		memory.PrefetchValue(set.entries[bits.TrailingZeros64(matches)/8].Load())
	}
}

// Get returns the value of key, which the caller must not modify, or nil.
func (c *Cache[Value]) Get(key *[32]byte) *Value {
	set, tag := c.findSet(key)
	for matches := set.matchTag(tag); matches != 0; matches &= matches - 1 {
		if found := set.entries[bits.TrailingZeros64(matches)/8].Load(); found != nil && found.key == *key {
			return &found.value
		}
	}
	return nil
}

// RecordMiss reports whether key has also missed recently, and so is worth a Put. Among many more
// keys than the cache holds, most would be replaced before their next use.
func (c *Cache[Value]) RecordMiss(key *[32]byte) (isRepeated bool) {
	hash := maphash.Bytes(seed, key[:])
	tag := uint32(hash >> 32)
	return c.recentMisses[hash%recentMissCount].Swap(tag) == tag
}

// Put stores value in place of the oldest entry of its set, and returns the stored copy.
func (c *Cache[Value]) Put(key *[32]byte, value Value) *Value {
	set, tag := c.findSet(key)
	added := &entry[Value]{*key, value}
	c.putMutex.Lock()
	defer c.putMutex.Unlock()
	const nextWayShift = 8 * wayCount
	tags := set.tags.Load()
	way := tags >> nextWayShift
	set.entries[way].Store(added)
	set.tags.Store(tags&^(0xff<<(8*way)|0xff<<nextWayShift) | tag<<(8*way) | (way+1)%wayCount<<nextWayShift)
	return &added.value
}
