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
	// maxClientSlots is an upper bound on any client's queuedCount, which lets a refusal take constant time.
	maxClientSlots int
}

type client struct {
	id          ledgerrpc.ClientID
	reads       []read
	queuedCount int
	// startTime is the virtual time of the first of reads. arrival orders equal times.
	startTime time.Duration
	arrival   uint64
	wasServed bool
}

// countSlots returns the slots of a client's queued reads.
func (q *peerQueue) countSlots(id ledgerrpc.ClientID) int {
	if owner := q.clients[id]; owner != nil {
		return owner.queuedCount
	}
	return 0
}

func (q *peerQueue) addRead(id ledgerrpc.ClientID, added read) {
	owner := cmp.Or(q.clients[id], &client{id: id, startTime: q.virtualTime})
	if len(owner.reads) == 0 {
		q.busyCount++
	}
	owner.reads = append(owner.reads, added)
	q.addSlots(owner, added.countSlots())
	if q.clients[id] == nil {
		q.clients[id] = owner
		q.enqueueClient(owner)
	}
	q.maxClientSlots = max(q.maxClientSlots, owner.queuedCount)
}

func (q *peerQueue) addSlots(owner *client, delta int) {
	owner.queuedCount += delta
	q.queuedCount += delta
}

// evictRead refuses a read of the client with the most slots, if it has at least minCount.
func (q *peerQueue) evictRead(minCount int) (freedCount int) {
	if q.maxClientSlots < minCount {
		return 0
	}
	largest := &client{}
	for _, other := range q.clients {
		if cmp.Or(cmp.Compare(other.queuedCount, largest.queuedCount), cmp.Compare(other.id, largest.id)) > 0 {
			largest = other
		}
	}
	q.maxClientSlots = largest.queuedCount
	if largest.queuedCount < minCount {
		return 0
	}
	count := len(largest.reads)
	evicted := largest.reads[count-1]
	evicted.refuse()
	largest.reads = slices.Delete(largest.reads, count-1, count)
	q.addSlots(largest, -evicted.countSlots())
	if count == 1 {
		q.busyCount--
	}
	return evicted.countSlots()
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
		next.reads = next.reads[1:]
		q.addSlots(next, -taken.countSlots())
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
