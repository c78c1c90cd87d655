package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The records of these batches are spread over the shards, and the cancel-all takes two batches.
func testLargeBatch(t *testing.T, c *testCluster) {
	const envelopeCount, bodyOrders, firstID = 20, 1000, 1 << 60
	sdk := c.dialTraders(t, 1)
	var expectedIDs []uint64
	var submissions []*client.Submission
	for range envelopeCount {
		var operations []client.Operation
		for range bodyOrders {
			id := firstID + uint64(len(expectedIDs))
			expectedIDs, operations = append(expectedIDs, id), append(operations, client.NewPlaceOrder(newOrder(1, id, client.Buy, 1, 1)))
		}
		submission, err := sdk.Submit(1, operations...)
		require.NoError(t, err)
		submissions = append(submissions, submission)
	}
	for _, submission := range submissions {
		_, err := submission.WaitSettled(c.ctx)
		require.NoError(t, err)
	}
	require.Equal(t, expectedIDs, c.getOpenOrderIDs(t, sdk, 1))

	c.mustExecute(t, sdk, 1, client.NewCancelAll(client.OrderFilter{}))
	c.mustExecute(t, sdk, 1, client.NewSetDeadManSwitch(0))
	require.Empty(t, c.getOpenOrderIDs(t, sdk, 1))
	var closedIDs []uint64
	for settlement, err := range sdk.ReadHistory(c.ctx, client.HistoryQuery{Trader: 1, Kinds: []client.RecordKind{client.RecordOrderClosed}}) {
		require.NoError(t, err)
		for record := range settlement.Traders[0].All() {
			closedIDs = append(closedIDs, record.Closure.ClientOrderID)
		}
	}
	require.Equal(t, expectedIDs, closedIDs)
	status, err := sdk.GetOrderStatus(c.ctx, 1, expectedIDs[len(expectedIDs)/2])
	require.NoError(t, err)
	require.Equal(t, kiwarav1.OrderState_ORDER_STATE_CLOSED, status.State)
}
