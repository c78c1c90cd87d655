package archive

import (
	"container/list"
	"sync"
)

// cache keeps the values that were used last: minCount of them, and more within maxBytes. It is safe for concurrent use.
type cache[K comparable, V any] struct {
	minCount, maxBytes int

	mutex    sync.Mutex
	elements map[K]*list.Element
	// recent holds *cacheEntry, newest first. byteCount sums theirs.
	recent    list.List
	byteCount int
}

type cacheEntry[K comparable, V any] struct {
	key       K
	value     V
	byteCount int
}

// getOrLoad holds no lock during load, which also returns the value's size. It keeps no error.
func (c *cache[K, V]) getOrLoad(key K, load func() (V, int, error)) (V, error) {
	c.mutex.Lock()
	if element := c.elements[key]; element != nil {
		defer c.mutex.Unlock()
		c.recent.MoveToFront(element)
		return element.Value.(*cacheEntry[K, V]).value, nil
	}
	c.mutex.Unlock()
	value, byteCount, err := load()
	if err == nil {
		c.putEntry(&cacheEntry[K, V]{key, value, byteCount})
	}
	return value, err
}

func (c *cache[K, V]) putEntry(entry *cacheEntry[K, V]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements == nil {
		c.elements = map[K]*list.Element{}
	}
	c.removeLocked(entry.key)
	c.elements[entry.key] = c.recent.PushFront(entry)
	c.byteCount += entry.byteCount
	for c.byteCount > c.maxBytes && c.recent.Len() > c.minCount {
		c.removeLocked(c.recent.Back().Value.(*cacheEntry[K, V]).key)
	}
}

func (c *cache[K, V]) removeKey(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(key)
}

func (c *cache[K, V]) removeLocked(key K) {
	if element := c.elements[key]; element != nil {
		c.byteCount -= c.recent.Remove(element).(*cacheEntry[K, V]).byteCount
		delete(c.elements, key)
	}
}
