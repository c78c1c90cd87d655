package archive

import (
	"slices"
	"sync"
)

// cache keeps the values that were loaded last. It is safe for concurrent use.
type cache[K comparable, V any] struct {
	capacity int
	mutex    sync.Mutex
	entries  []cacheEntry[K, V]
}

type cacheEntry[K comparable, V any] struct {
	key   K
	value V
}

// getOrLoad holds no lock during load, and keeps no error.
func (c *cache[K, V]) getOrLoad(key K, load func() (V, error)) (V, error) {
	c.mutex.Lock()
	for _, entry := range c.entries {
		if entry.key == key {
			c.mutex.Unlock()
			return entry.value, nil
		}
	}
	c.mutex.Unlock()
	value, err := load()
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries = slices.Insert(c.entries[:min(len(c.entries), c.capacity-1)], 0, cacheEntry[K, V]{key, value})
	}
	return value, err
}

func (c *cache[K, V]) removeAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = nil
}
