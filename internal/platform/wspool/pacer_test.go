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
}
