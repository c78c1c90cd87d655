package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// manualQueue runs one item of work per call of runOne.
type manualQueue struct{ items []func() }

func (q *manualQueue) Run(work, done func()) { q.items = append(q.items, func() { work(); done() }) }

func (q *manualQueue) runOne() {
	item := q.items[0]
	q.items = q.items[1:]
	item()
}

type queueScript struct {
	manualQueue
	queue         *fairQueue
	gateway       node.ID
	requestBytes  int
	usedTimes     map[ledgerrpc.ClientID]time.Duration
	refusalCounts map[ledgerrpc.ClientID]int
}

func newQueueScript() *queueScript {
	s := &queueScript{usedTimes: map[ledgerrpc.ClientID]time.Duration{}, refusalCounts: map[ledgerrpc.ClientID]int{}}
	s.queue = newFairQueue(&s.manualQueue)
	return s
}

func (s *queueScript) addReads(id ledgerrpc.ClientID, count int, cost time.Duration) {
	for range count {
		s.queue.add(s.gateway, id, read{func() time.Duration { return cost }, func() { s.usedTimes[id] += cost }, func() { s.refusalCounts[id]++ }, nil, s.requestBytes})
	}
}

func TestFloodsRefuseOnlyTheirOwnReadsAndDelayAnotherByOne(t *testing.T) {
	s := newQueueScript()
	s.addReads(1, QueueCapacity, time.Millisecond)
	s.addReads(2, QueueCapacity, 1100*time.Microsecond)
	for range 5 {
		s.runOne()
	}
	s.addReads(1, 10, time.Millisecond)
	s.addReads(3, 1, time.Microsecond)
	s.runOne()
	s.runOne()
	require.Equal(t, time.Microsecond, s.usedTimes[3])
	require.Zero(t, s.refusalCounts[3])
	require.InDelta(t, s.refusalCounts[1], s.refusalCounts[2], 12)
	require.Len(t, s.items, 1, "more than one read is in the executor")
}

func TestClientsGetEqualTimeWhateverTheirReadsCost(t *testing.T) {
	s := newQueueScript()
	s.addReads(1, 1000, 20*time.Microsecond)
	// Client 2 sends each read only after the previous one is done.
	for sentTime := time.Duration(0); s.usedTimes[1] < 20*time.Millisecond; s.runOne() {
		if s.usedTimes[2] == sentTime {
			s.addReads(2, 1, time.Millisecond)
			sentTime += time.Millisecond
		}
	}
	require.InDelta(t, s.usedTimes[1], s.usedTimes[2], float64(time.Millisecond))
	for len(s.items) > 0 {
		s.runOne()
	}
	require.Empty(t, s.queue.getPeer(s.gateway).clients)
}

func TestArrivingClientsDoNotStarveAKnownOne(t *testing.T) {
	const arrivalCount = 1000
	s := newQueueScript()
	s.addReads(1, 500, time.Millisecond)
	// Two new clients are always waiting.
	for next := ledgerrpc.ClientID(2); next < arrivalCount; s.runOne() {
		for ; next < 5 || s.usedTimes[next-3] > 0; next++ {
			s.addReads(next, 1, time.Millisecond)
		}
	}
	require.Greater(t, s.usedTimes[1], arrivalCount/5*time.Millisecond)
	require.Less(t, len(s.queue.getPeer(s.gateway).clients), 20, "served clients are not released")
}

func TestInventedClientsOfOneGatewayNeitherRefuseNorDelayAnother(t *testing.T) {
	const firstInvented, readCount = 100, 200
	s := newQueueScript()
	next := ledgerrpc.ClientID(firstInvented)
	fillQueue := func() {
		s.gateway = node.Gateway(0)
		for ; s.refusalCounts[next-1] == 0; next++ {
			s.addReads(next, 1, time.Millisecond)
		}
		next++
	}
	fillQueue()
	s.gateway = node.Gateway(1)
	s.addReads(1, readCount, time.Millisecond/10)
	require.Zero(t, s.refusalCounts[1])
	// Each gateway gets half of the time, so the reads of client 1 alternate with a tenth as many others.
	for range readCount + readCount/10 + 1 {
		fillQueue()
		s.runOne()
	}
	require.Equal(t, readCount*time.Millisecond/10, s.usedTimes[1])
	require.LessOrEqual(t, s.queue.queuedCount, QueueCapacity)
	for len(s.items) > 0 {
		s.runOne()
	}
	for id := ledgerrpc.ClientID(firstInvented); id < next; id++ {
		require.False(t, s.usedTimes[id] > 0 && s.refusalCounts[id] > 0, "the read of client %d was both served and refused", id)
	}
	require.Zero(t, s.queue.queuedCount)
}

func TestReadsWithoutACostDoNotStarveAnotherGateway(t *testing.T) {
	s := newQueueScript()
	s.addReads(1, 100, 0)
	s.gateway = node.Gateway(1)
	s.addReads(2, 2, minReadCost)
	for range 5 {
		s.runOne()
	}
	require.Equal(t, 2*minReadCost, s.usedTimes[2])
}

func TestLargeRequestsAreBoundedInBytesAndDisplaceNoSmallOne(t *testing.T) {
	const smallCount, largeCount, largeBytes = 100, 200, 4 << 20
	for _, smallGateway := range []node.ID{node.Gateway(0), node.Gateway(1)} {
		s := newQueueScript()
		for range 2 {
			s.gateway, s.requestBytes = node.Gateway(0), largeBytes
			s.addReads(1, largeCount, time.Millisecond)
			s.gateway, s.requestBytes = smallGateway, 0
			s.addReads(2, smallCount, time.Millisecond)
		}
		require.Zero(t, s.refusalCounts[2])
		require.LessOrEqual(t, (2*largeCount-s.refusalCounts[1])*largeBytes, QueueCapacity*slotBytes)
		for len(s.items) > 0 {
			s.runOne()
		}
		require.Equal(t, 2*smallCount*time.Millisecond, s.usedTimes[2])
		require.Zero(t, s.queue.queuedCount)
	}
}
