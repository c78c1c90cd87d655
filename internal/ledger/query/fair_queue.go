package query

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// QueueCapacity bounds the slots of the reads that wait in one queue. A read takes one, and another for each slotBytes of its request.
const QueueCapacity = 1024

const slotBytes = 64 << 10

// minReadCost is the least that a peer is charged for a read, so that its virtual time always advances.
const minReadCost = time.Microsecond

// read is one queued read. Unless it is dropped, exactly one of done and refuse is called, on the event loop.
type read struct {
	work         func() (cost time.Duration)
	done, refuse func()
	// dropIfExpired, if set, is called when the read is next, and reports whether it must not run.
	dropIfExpired func() bool
	// requestBytes is the memory of the decoded request's lists.
	requestBytes int
}

func (r *read) countSlots() int { return 1 + r.requestBytes/slotBytes }

// fairQueue submits reads to each of its node.Queues one at a time, so other work in that queue waits for at
// most one. It divides its time and capacity among the peers, and only then among each peer's clients, because a
// gateway can invent client IDs. The peer that has used the least time goes next, and an idle peer saves up no time.
type fairQueue struct {
	idleExecutors []node.Queue
	peers         []*peerQueue
	// queuedCount, like the counts of peers and clients, is in slots.
	queuedCount int
	virtualTime time.Duration
}

func newFairQueue(executors ...node.Queue) *fairQueue {
	return &fairQueue{idleExecutors: executors}
}

func (q *fairQueue) getPeer(id node.ID) *peerQueue {
	for _, peer := range q.peers {
		if peer.id == id {
			return peer
		}
	}
	added := &peerQueue{id: id, clients: map[ledgerrpc.ClientID]*client{}}
	q.peers = append(q.peers, added)
	return added
}

// add queues a read. A full queue refuses the newest read of the largest client of the peer that has the most.
func (q *fairQueue) add(from node.ID, id ledgerrpc.ClientID, added read) {
	peer := q.getPeer(from)
	for q.queuedCount+added.countSlots() > QueueCapacity {
		freedCount := q.evictRead(peer, id, added.countSlots())
		if freedCount == 0 {
			added.refuse()
			return
		}
		q.queuedCount -= freedCount
	}
	q.queuedCount += added.countSlots()
	peer.addRead(id, added)
	q.runNext()
}

// evictRead refuses a queued read for one of addedCount slots from client id of peer, unless that would only exchange two shares.
func (q *fairQueue) evictRead(peer *peerQueue, id ledgerrpc.ClientID, addedCount int) (freedCount int) {
	largest := slices.MaxFunc(q.peers, func(a, b *peerQueue) int { return a.queuedCount - b.queuedCount })
	if largest.queuedCount > peer.queuedCount+addedCount {
		return largest.evictRead(1)
	}
	return peer.evictRead(peer.countSlots(id) + addedCount + 1)
}

// selectPeer returns the peer with the earliest startTime among those with waiting clients, or nil.
func (q *fairQueue) selectPeer() (earliest *peerQueue) {
	for _, peer := range q.peers {
		if len(peer.waiting) > 0 && (earliest == nil || peer.startTime < earliest.startTime) {
			earliest = peer
		}
	}
	return earliest
}

func (q *fairQueue) runNext() {
	for len(q.idleExecutors) > 0 {
		peer := q.selectPeer()
		if peer == nil {
			return
		}
		owner, next := peer.takeRead()
		switch {
		case owner == nil:
		case next.dropIfExpired != nil && next.dropIfExpired():
			q.queuedCount -= next.countSlots()
			peer.enqueueClient(owner)
		default:
			q.runRead(peer, owner, next)
		}
	}
}

func (q *fairQueue) runRead(peer *peerQueue, owner *client, running read) {
	q.queuedCount -= running.countSlots()
	q.virtualTime = max(q.virtualTime, peer.startTime)
	peer.startTime = q.virtualTime
	executor := q.idleExecutors[0]
	q.idleExecutors = slices.Delete(q.idleExecutors, 0, 1)
	var cost time.Duration
	executor.Run(func() { cost = running.work() }, func() {
		peer.startTime += max(cost, minReadCost)
		peer.finishRead(owner, cost)
		q.idleExecutors = append(q.idleExecutors, executor)
		q.runNext()
		running.done()
	})
}
