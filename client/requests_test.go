package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// testRequests sends each operation of rules 5 from one client, and repeats or fences it from another.
func testRequests(t *testing.T, c *testCluster) {
	const trader, sessionID = 1, 1<<63 + 9
	first, second := c.dialTraders(t, trader), c.dialConfig(t, client.Config{Traders: deriveTraders(trader), VerifySettlements: true})
	order := newOrder(trader, 7, client.Buy, 1, 100)
	placed := c.mustExecute(t, first, trader, client.NewPlaceUniqueOrder(order))
	require.Equal(t, map[uint64]uint64{7: placed.Batch}, placed.FirstBatches)
	require.Equal(t, map[uint64]client.Order{7: order}, placed.Orders)

	revision := client.OrderRevision{Quantity: client.Decimal{Mantissa: 3}, Price: client.Decimal{Mantissa: 99, Scale: 2}}
	request := client.NewSessionRequest(placed.Batch, 1, "\xffid")
	amended := c.mustExecute(t, first, trader, client.NewOpenSession(sessionID, placed.Batch), request, client.NewAmendOrder(7, revision))
	require.Equal(t, map[uint64]client.Order{7: newOrder(trader, 7, client.Buy, 3, 99)}, amended.Orders)

	opened := c.mustExecute(t, second, trader, client.NewOpenSession(sessionID, amended.Batch))
	fenced, err := first.Execute(c.ctx, trader, request, client.NewCancelOrder(7))
	require.Equal(t, client.ResultNotAuthorized, requireErrorType[*client.OperationError](t, err).Code)
	require.Equal(t, []client.ResultCode{client.ResultNotAuthorized, client.ResultNotAuthorized}, fenced.Codes)

	repeated := c.mustExecute(t, second, trader, client.NewCancelOrder(7), client.NewPlaceUniqueOrder(order))
	require.Equal(t, []client.ResultCode{client.ResultOK, client.ResultAlreadyApplied}, repeated.Codes)
	require.Equal(t, placed.FirstBatches, repeated.FirstBatches)
	require.Empty(t, repeated.Orders)
	require.Empty(t, c.getOpenOrderIDs(t, second, trader))

	var records []client.Record
	query := client.HistoryQuery{Trader: trader, FirstBatch: amended.Batch, LastBatch: opened.Batch, Kinds: []client.RecordKind{client.RecordSessionOpened, client.RecordSessionRequest}}
	for settlement, err := range second.ReadHistory(c.ctx, query) {
		require.NoError(t, err)
		for record := range settlement.Traders[0].All() {
			records = append(records, *record)
		}
	}
	require.Len(t, records, 3)
	require.Equal(t, client.SessionRequest{SessionID: sessionID, RequestCount: 1, OperationCount: 1, Reference: "\xffid"}, records[1].Request)
	require.Equal(t, client.Session{ID: sessionID, Generation: amended.Batch, RequestCount: 1}, records[2].Session)

	_, err = first.Submit(trader, request)
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, err)
}
