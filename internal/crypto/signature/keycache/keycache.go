// Package keycache remembers a value that is expensive to derive from a public key.
package keycache

import (
	"hash/maphash"
	"sync/atomic"
)

const slotCount = 1 << 17

var seed = maphash.MakeSeed()

// Cache is a direct-mapped cache of at most 131,072 immutable values. The zero
// value is empty, and it is safe for concurrent use.
type Cache[Value any] struct {
	slots [slotCount]atomic.Pointer[entry[Value]]
}

type entry[Value any] struct {
	key   [32]byte
	value Value
}

func (c *Cache[Value]) findSlot(key *[32]byte) *atomic.Pointer[entry[Value]] {
	return &c.slots[maphash.Bytes(seed, key[:])%slotCount]
}

// Get returns the value of key, which the caller must not modify, or nil.
func (c *Cache[Value]) Get(key *[32]byte) *Value {
	if found := c.findSlot(key).Load(); found != nil && found.key == *key {
		return &found.value
	}
	return nil
}

// Put stores value, and may evict another key.
func (c *Cache[Value]) Put(key *[32]byte, value Value) {
	c.findSlot(key).Store(&entry[Value]{*key, value})
}
