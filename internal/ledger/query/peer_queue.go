package query

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// peerQueue orders the reads of one peer. It is a start-time fair queue: the client that has used the least time goes
// next, and a client that was idle starts level with the one being served. So a client with one read at a time
// waits for the running read and for other such clients, however much any client has queued. The first read
// of such a client also advances virtualTime by its fair share, so a stream of them starves no other client.
type peerQueue struct {
	id node.ID
	// startTime is the peer's virtual time in its fairQueue.
	startTime time.Duration
	clients   map[ledgerrpc.ClientID]*client
	// waiting holds every client except those whose reads are running.
	waiting     clientHeap
	queuedCount int
	// busyCount counts the clients that have a queued read.
	busyCount    int
	virtualTime  time.Duration
	arrivalCount uint64
	// maxClientReads is an upper bound on any client's queued reads, which lets a refusal take constant time.
	maxClientReads int
}

type client struct {
	id    ledgerrpc.ClientID
	reads []read
	// startTime is the virtual time of the first of reads. arrival orders equal times.
	startTime time.Duration
	arrival   uint64
	wasServed bool
}

// countReads returns the number of queued reads of a client.
func (q *peerQueue) countReads(id ledgerrpc.ClientID) int {
	if owner := q.clients[id]; owner != nil {
		return len(owner.reads)
	}
	return 0
}

func (q *peerQueue) addRead(id ledgerrpc.ClientID, added read) {
	owner := cmp.Or(q.clients[id], &client{id: id, startTime: q.virtualTime})
	if len(owner.reads) == 0 {
		q.busyCount++
	}
	if owner.reads, q.queuedCount = append(owner.reads, added), q.queuedCount+1; q.clients[id] == nil {
		q.clients[id] = owner
		q.enqueueClient(owner)
	}
	q.maxClientReads = max(q.maxClientReads, len(owner.reads))
}

// evictRead refuses a read of the client with the most, if it has at least minCount.
func (q *peerQueue) evictRead(minCount int) bool {
	if q.maxClientReads < minCount {
		return false
	}
	largest := &client{}
	for _, other := range q.clients {
		if cmp.Or(cmp.Compare(len(other.reads), len(largest.reads)), cmp.Compare(other.id, largest.id)) > 0 {
			largest = other
		}
	}
	count := len(largest.reads)
	if q.maxClientReads = count; count < minCount {
		return false
	}
	largest.reads[count-1].refuse()
	largest.reads, q.queuedCount = slices.Delete(largest.reads, count-1, count), q.queuedCount-1
	if count == 1 {
		q.busyCount--
	}
	return true
}

func (q *peerQueue) enqueueClient(c *client) {
	q.arrivalCount++
	c.arrival = q.arrivalCount
	heap.Push(&q.waiting, c)
}

// takeRead removes the next read, and releases the idle clients before it. The client is nil if no read can start.
func (q *peerQueue) takeRead() (*client, read) {
	for len(q.waiting) > 0 {
		next := heap.Pop(&q.waiting).(*client)
		q.virtualTime = max(q.virtualTime, next.startTime)
		if len(next.reads) == 0 {
			delete(q.clients, next.id)
			continue
		}
		taken := next.reads[0]
		next.reads[0] = read{}
		next.reads, q.queuedCount = next.reads[1:], q.queuedCount-1
		if len(next.reads) == 0 {
			q.busyCount--
		}
		return next, taken
	}
	return nil, read{}
}

// finishRead keeps c queued even without reads, so that it cannot shed its cost by sending one read at a time.
func (q *peerQueue) finishRead(c *client, cost time.Duration) {
	if !c.wasServed {
		q.virtualTime += cost / time.Duration(q.busyCount+1)
	}
	c.startTime, c.wasServed = c.startTime+cost, true
	q.enqueueClient(c)
}

// clientHeap implements heap.Interface.
type clientHeap []*client

func (h *clientHeap) Len() int      { return len(*h) }
func (h *clientHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *clientHeap) Push(c any)    { *h = append(*h, c.(*client)) }

func (h *clientHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return cmp.Or(cmp.Compare(a.startTime, b.startTime), cmp.Compare(a.arrival, b.arrival)) < 0
}

func (h *clientHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
