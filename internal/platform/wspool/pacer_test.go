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
		for i := range connections {
			connections[i] = &Connection{pool: pool}
			connections[i].events.Store(eventScheduled)
			connections[i].Send([]byte{1})
			connections[i].Send([]byte{2})
		}
		isWaiting := func(connection *Connection) bool { return connection.events.Load()&eventOutput == 0 }
		require.Equal(t, maxBurstWrites, slices.IndexFunc(connections, isWaiting))
		connections[999].Flush()
		require.False(t, isWaiting(connections[999]))
		time.Sleep(21 * time.Millisecond)
		require.InDelta(t, maxBurstWrites+200, slices.IndexFunc(connections, isWaiting), 1)
		time.Sleep(30 * time.Millisecond)
		require.False(t, slices.ContainsFunc(connections, isWaiting))
	})
}
