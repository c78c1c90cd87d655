package handshake

import (
	"net"
	"sync"

	"kiwara.example/kiwara/internal/platform/fairqueue"
)

// Pending holds the connections whose handshake has not ended. The zero value is empty, and safe for concurrent use.
type Pending struct {
	mutex       sync.Mutex
	connections fairqueue.Queue[Source, net.Conn]
	items       map[net.Conn]*fairqueue.Item[Source, net.Conn]
}

// Add appends connection.
func (p *Pending) Add(connection net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.items == nil {
		p.items = map[net.Conn]*fairqueue.Item[Source, net.Conn]{}
	}
	p.items[connection] = p.connections.Push(getSource(connection), connection)
}

// Remove does nothing if p lacks connection.
func (p *Pending) Remove(connection net.Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if item := p.items[connection]; item != nil {
		p.connections.Remove(item)
		delete(p.items, connection)
	}
}

// EvictAbove closes the oldest connection of the source that has the most, if p holds more than maxCount.
func (p *Pending) EvictAbove(maxCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections.Len() > maxCount {
		oldest := p.connections.Evict()
		delete(p.items, oldest)
		go oldest.Close() // A TLS connection may block while it sends its alert.
	}
}
