package wspool

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBulkAndSmallTransfersShareTheTurns(t *testing.T) {
	const smallCount, bulkCount = 2*turnsPerBulkTurn + 1, 4
	var queue runQueue
	connections := make([]*Connection, smallCount+bulkCount)
	for i := range connections {
		connections[i] = &Connection{isInBulkTransfer: i >= smallCount}
		queue.pushConnection(connections[i])
	}
	var bulkTurns []int
	nextSmall, nextBulk := 0, smallCount
	for turn := range connections {
		popped := queue.popConnection()
		if popped.isInBulkTransfer {
			require.Same(t, connections[nextBulk], popped)
			bulkTurns = append(bulkTurns, turn)
			nextBulk++
		} else {
			require.Same(t, connections[nextSmall], popped)
			nextSmall++
		}
	}
	require.Equal(t, []int{16, 33, 35, 36}, bulkTurns)
	require.Nil(t, queue.popConnection())
}

func TestBackgroundConnectionsGetAFixedShareOfTheTurns(t *testing.T) {
	const count = 2 * turnsPerBackgroundTurn
	var queue runQueue
	for _, connection := range slices.Concat(newPacedConnections(nil, count, true), newPacedConnections(nil, count, false)) {
		queue.pushConnection(connection)
	}
	var backgroundTurns []int
	for turn := range 2 * count {
		if queue.popConnection().isBackground.Load() {
			backgroundTurns = append(backgroundTurns, turn)
		}
	}
	require.Equal(t, []int{7, 15, 18, 19}, backgroundTurns[:4])
	require.Nil(t, queue.popConnection())
}

func TestStandingRunQueueSaturatesThePool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(Config{})
		for _, connection := range newPacedConnections(pool, minBacklogLength, false) {
			pool.queue.pushConnection(connection)
		}
		require.False(t, pool.IsSaturated())
		time.Sleep(2 * maxBurstDuration)
		require.True(t, pool.IsSaturated())
		pool.queue.popConnection()
		require.False(t, pool.IsSaturated())
	})
}

func TestBulkTransferNeverWaitsForLaterSmallOnes(t *testing.T) {
	var queue runQueue
	connections := []*Connection{{isInBulkTransfer: true}, {}, {isInBulkTransfer: true}, {isInBulkTransfer: true}, {}}
	for _, connection := range connections {
		queue.pushConnection(connection)
	}
	for _, expected := range connections {
		require.Same(t, expected, queue.popConnection())
	}
}
