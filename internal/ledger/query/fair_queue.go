package query

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// QueueCapacity bounds the reads that wait in one queue.
const QueueCapacity = 1024

// read is one queued read. Exactly one of done and refuse is called, on the event loop.
type read struct {
	work         func() (cost time.Duration)
	done, refuse func()
}

// fairQueue submits reads to each of its node.Queues one at a time, so other work in that queue waits for at
// most one. It is a start-time fair queue: the client that has used the least time goes next, and a
// client that was idle starts level with the one being served. So a client with one read at a time
// waits for the running read and for other such clients, however much any client has queued. The first read
// of such a client also advances virtualTime by its fair share, so a stream of them starves no other client.
type fairQueue struct {
	idleExecutors []node.Queue
	clients       map[ledgerrpc.ClientID]*client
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

func newFairQueue(executors ...node.Queue) *fairQueue {
	return &fairQueue{idleExecutors: executors, clients: map[ledgerrpc.ClientID]*client{}}
}

// add queues a read. A full queue refuses the newest read of the client that has the most.
func (q *fairQueue) add(id ledgerrpc.ClientID, added read) {
	owner := cmp.Or(q.clients[id], &client{id: id, startTime: q.virtualTime})
	if q.queuedCount == QueueCapacity && !q.evictRead(len(owner.reads)+2) {
		added.refuse()
		return
	}
	if len(owner.reads) == 0 {
		q.busyCount++
	}
	if owner.reads, q.queuedCount = append(owner.reads, added), q.queuedCount+1; q.clients[id] == nil {
		q.clients[id] = owner
		q.enqueueClient(owner)
	}
	q.maxClientReads = max(q.maxClientReads, len(owner.reads))
	q.runNext()
}

// evictRead refuses a read of the client with the most, if it has at least minCount.
func (q *fairQueue) evictRead(minCount int) bool {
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
	return true
}

func (q *fairQueue) enqueueClient(c *client) {
	q.arrivalCount++
	c.arrival = q.arrivalCount
	heap.Push(&q.waiting, c)
}

func (q *fairQueue) runNext() {
	for len(q.idleExecutors) > 0 && len(q.waiting) > 0 {
		next := heap.Pop(&q.waiting).(*client)
		if q.virtualTime = max(q.virtualTime, next.startTime); len(next.reads) > 0 {
			q.runRead(next)
		} else {
			delete(q.clients, next.id)
		}
	}
}

// runRead keeps c queued even without reads, so that it cannot shed its cost by sending one read at a time.
func (q *fairQueue) runRead(c *client) {
	running := c.reads[0]
	c.reads[0] = read{}
	c.reads, q.queuedCount = c.reads[1:], q.queuedCount-1
	executor := q.idleExecutors[0]
	q.idleExecutors = slices.Delete(q.idleExecutors, 0, 1)
	if len(c.reads) == 0 {
		q.busyCount--
	}
	var cost time.Duration
	executor.Run(func() { cost = running.work() }, func() {
		if !c.wasServed {
			q.virtualTime += cost / time.Duration(q.busyCount+1)
		}
		c.startTime, c.wasServed, q.idleExecutors = c.startTime+cost, true, append(q.idleExecutors, executor)
		q.enqueueClient(c)
		q.runNext()
		running.done()
	})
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
