package wspool

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritesBeyondABurstArePacedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, connections := New(Config{WritesPerSecond: 10_000}), make([]*Connection, 1000)
		pool.pacer.drops.countDrops = func() uint64 { return 0 }
		for i := range connections {
			connections[i] = &Connection{pool: pool}
			connections[i].events.Store(eventScheduled)
			connections[i].Send([]byte{1})
			connections[i].Send([]byte{2})
		}
		isWaiting := func(connection *Connection) bool { return connection.events.Load()&(eventOutput|eventBarrier) == 0 }
		require.Equal(t, maxBurstWrites, slices.IndexFunc(connections, isWaiting))
		connections[999].Flush(func() {})
		require.False(t, isWaiting(connections[999]))
		time.Sleep(21 * time.Millisecond)
		require.InDelta(t, maxBurstWrites+200, slices.IndexFunc(connections, isWaiting), 1)
		time.Sleep(30 * time.Millisecond)
		require.False(t, slices.ContainsFunc(connections, isWaiting))
	})
}

// newPacedConnections returns connections whose turns never run, so that their events show when the pacer has released them.
func newPacedConnections(pool *Pool, count int, isBackground bool) []*Connection {
	connections := make([]*Connection, count)
	for i := range connections {
		connections[i] = &Connection{pool: pool}
		connections[i].SetBackground(isBackground)
		connections[i].events.Store(eventScheduled)
	}
	return connections
}

// sendToEach first completes the writes that the pacer has released.
func sendToEach(connections []*Connection) {
	for _, connection := range connections {
		if connection.events.Swap(eventScheduled)&eventOutput != 0 {
			connection.queue = nil
		}
		connection.Send([]byte{1})
	}
}

func countReleased(connections []*Connection) (count int) {
	for _, connection := range connections {
		if connection.events.Load()&eventOutput != 0 {
			count++
		}
	}
	return count
}

func TestBackgroundWritesYieldAndExceedTheRateUntilAPacketIsDropped(t *testing.T) {
	const writesPerSecond, duration = 10_000, 100*time.Millisecond + pacingInterval/2
	const writeCount = writesPerSecond / 10
	for _, hasDropped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			pool := New(Config{WritesPerSecond: writesPerSecond})
			pool.pacer.drops.countDrops = func() uint64 { return 0 }
			expectedCount := maxBurstWrites + writeCount/turnsPerBackgroundTurn
			if hasDropped {
				pool.pacer.drops.droppedAt = time.Now()
			} else {
				expectedCount += maxBurstWrites + surplusRateFactor*writeCount
			}
			background, foreground := newPacedConnections(pool, 5000, true), newPacedConnections(pool, 1000, false)
			sendToEach(background)
			sendToEach(foreground)
			time.Sleep(duration)
			synctest.Wait()
			require.InEpsilon(t, writeCount-writeCount/turnsPerBackgroundTurn, countReleased(foreground), 0.05)
			require.InEpsilon(t, expectedCount, countReleased(background), 0.05)
			time.Sleep(time.Second)
			require.Equal(t, len(background), countReleased(background))
		})
	}
}

func TestOnlyAStandingBacklogOfForegroundWritesSaturatesThePool(t *testing.T) {
	const writesPerSecond, interval, intervalCount = 20_000, 200 * time.Millisecond, 10
	const capacity = writesPerSecond / 5
	for _, test := range []struct {
		connectionCount           int
		isBackground, isSaturated bool
	}{{capacity, false, false}, {2 * capacity, false, true}, {5 * capacity, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			pool := New(Config{WritesPerSecond: writesPerSecond})
			pool.pacer.drops.countDrops = func() uint64 { return 0 }
			connections := newPacedConnections(pool, test.connectionCount, test.isBackground)
			for index := range intervalCount {
				sendToEach(connections)
				require.Equal(t, test.isSaturated && time.Duration(index)*interval > maxBurstDuration, pool.IsSaturated(), "%+v in interval %d", test, index)
				time.Sleep(interval)
				synctest.Wait()
			}
			require.Equal(t, test.isSaturated, pool.HasBacklog())
			time.Sleep(time.Second)
			require.False(t, pool.IsSaturated())
		})
	}
}

func TestDroppedPacketsLowerTheRateForAWhile(t *testing.T) {
	dropCount, now := uint64(7), time.Unix(1000, 0)
	monitor := dropMonitor{countDrops: func() uint64 { return dropCount }}
	takeSample := func(addedDrops uint64) float64 {
		dropCount, now = dropCount+addedDrops, now.Add(dropSampleInterval)
		return monitor.updateShare(now)
	}
	require.InDeltaSlice(t, []float64{1, 1, 0.5, 0.3, 0.31}, []float64{takeSample(0), takeSample(0), takeSample(1), takeSample(90), takeSample(0)}, 1e-9)
	for range 70 {
		takeSample(0)
	}
	require.InDelta(t, 1, takeSample(0), 0)
	require.True(t, monitor.hasRecentDrop(now))
	require.False(t, monitor.hasRecentDrop(now.Add(dropMemory)))
}
