package transport

import (
	"sync"

	"kiwara.example/kiwara/internal/node"
)

const (
	maxQueuedBytes = 2 * node.MaxPayloadBytes
	// messageOverheadBytes is charged for each message, so that empty ones are bounded too.
	messageOverheadBytes = 128
)

// sendQueue holds the messages that wait for one connection's writer. A connection retains at most
// twice maxQueuedBytes: the queue, and the messages that are being written.
type sendQueue struct {
	mutex       sync.Mutex
	messages    []node.Message
	queuedBytes int
}

// push appends message unless the queue is full, and reports whether it did.
func (q *sendQueue) push(message node.Message) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	totalBytes := q.queuedBytes + len(message.Payload) + messageOverheadBytes
	if totalBytes > maxQueuedBytes {
		return false
	}
	q.messages, q.queuedBytes = append(q.messages, message), totalBytes
	return true
}

func (q *sendQueue) countBytes() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queuedBytes
}

// takeAll empties the queue, which reuses the storage of spare.
func (q *sendQueue) takeAll(spare []node.Message) []node.Message {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	messages := q.messages
	q.messages, q.queuedBytes = spare[:0], 0
	return messages
}
