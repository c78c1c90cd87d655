// Package mailbox passes items between goroutines in batches, so that the consumer
// is woken once for many of them.
package mailbox

import "sync"

// Mailbox is a queue with many producers and one consumer. The producers bound its length.
type Mailbox[Item any] struct {
	// taken belongs to the consumer.
	taken []Item

	mutex sync.Mutex
	items []Item
}

// AddItem queues item. If isFirst is set, the caller must arrange a call of HandleItems.
func (m *Mailbox[Item]) AddItem(item Item) (isFirst bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.items = append(m.items, item)
	return len(m.items) == 1
}

// HandleItems removes the queued items, and calls handle for each in order.
func (m *Mailbox[Item]) HandleItems(handle func(Item)) {
	m.mutex.Lock()
	m.taken, m.items = m.items, m.taken[:0]
	m.mutex.Unlock()
	for _, item := range m.taken {
		handle(item)
	}
	clear(m.taken)
}
