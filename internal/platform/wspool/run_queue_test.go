package wspool

import (
	"testing"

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
