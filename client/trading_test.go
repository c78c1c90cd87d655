package client_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// testTrading shares one cluster. Its subtests trade at prices that cross no other subtest's orders.
func testTrading(t *testing.T, c *testCluster) {
	subtests := map[string]func(*testing.T){}
	for name, test := range map[string]clusterTest{
		"crossing orders":        testCrossingOrders,
		"order management":       testOrderManagement,
		"offline acknowledgment": testOfflineAcknowledgment,
		"access control":         testAccessControl,
		"trade-only key":         testTradeOnlyKey,
		"new trader":             testNewTrader,
		"paged open orders":      testPagedOpenOrders,
		"slow market consumer":   testSlowMarketConsumer,
	} {
		subtests[name] = func(t *testing.T) { test(t, newTestCluster(t, c.Cluster)) }
	}
	clustertest.RunConcurrently(t, subtests)
}

func testCrossingOrders(t *testing.T, c *testCluster) {
	sdk := c.dialTraders(t, 1, 2)
	catalog, err := sdk.GetCatalog(c.ctx)
	require.NoError(t, err)
	instrument, err := catalog.FindInstrument("AAA-USD")
	require.NoError(t, err)
	buy, err := instrument.ParseOrder(getFirstAccount(1), client.Buy, "10", "100.00")
	require.NoError(t, err)

	resting, err := sdk.PlaceOrder(c.ctx, 1, buy)
	require.NoError(t, err)
	require.Nil(t, resting.Fill)
	require.EqualValues(t, 10, resting.OpenQuantity)
	sold, err := sdk.PlaceOrder(c.ctx, 2, newOrder(2, 7, client.Sell, 4, 9900))
	require.NoError(t, err)
	require.Equal(t, &client.Fill{ClientOrderID: 7, Account: 4, Side: client.Sell, Price: 10_000, Quantity: 4, Fee: 40}, sold.Fill)
	require.Zero(t, sold.OpenQuantity)
	require.EqualValues(t, protocoltest.InitialBalance+40_000-40, c.getBalance(t, sdk, 2, 4, 0))

	status, err := sdk.GetOrderStatus(c.ctx, 2, 7)
	require.NoError(t, err)
	require.Equal(t, kiwarav1.OrderState_ORDER_STATE_FILLED, status.State)
	var remainingQuantities []int64
	for settlement, err := range sdk.ReadHistory(c.ctx, client.HistoryQuery{Trader: 1, Kinds: []client.RecordKind{client.RecordFill}}) {
		require.NoError(t, err)
		for record := range settlement.Traders[0].All() {
			remainingQuantities = append(remainingQuantities, record.Fill.Remaining)
		}
	}
	require.Equal(t, []int64{6}, remainingQuantities)

	market, err := sdk.GetMarket(c.ctx, instrument.ID)
	require.NoError(t, err)
	require.Equal(t, "100.00", instrument.FormatPrice(market.Data.Price))
	var replayed *kiwarav1.SettledBatch
	for replayed, err = range sdk.WatchMarkets(c.ctx, client.MarketQuery{Instruments: []client.InstrumentID{0}, AfterBatch: new(sold.Batch - 1)}) {
		break
	}
	require.NoError(t, err)
	require.Equal(t, sold.Batch, replayed.Batch)
	require.EqualValues(t, 4, replayed.Markets[0].Data.Volume)

	require.NoError(t, sdk.CancelOrder(c.ctx, 1, resting.ClientOrderID))
	err = sdk.CancelOrder(c.ctx, 1, resting.ClientOrderID)
	require.Equal(t, client.ResultUnknownOrder, requireErrorType[*client.OperationError](t, err).Code)
}

func testOrderManagement(t *testing.T, c *testCluster) {
	sdk := c.dialTraders(t, 3)
	subAccount := c.mustExecute(t, sdk, 3, client.NewCreateAccount()).Creations[0].Account
	c.mustExecute(t, sdk, 3, client.NewTransfer(getFirstAccount(3), subAccount, 0, 500))
	funded, unfunded := newOrder(3, 2, client.Buy, 1, 20), newOrder(3, 3, client.Buy, 100, 20)
	funded.Account, unfunded.Account = subAccount, subAccount

	result, err := sdk.Execute(c.ctx, 3,
		client.NewPlaceOrder(newOrder(3, 1, client.Buy, 1, 10)), client.NewPlaceOrder(funded), client.NewPlaceOrder(unfunded))
	require.Equal(t, 2, requireErrorType[*client.OperationError](t, err).Index)
	require.Equal(t, []client.ResultCode{client.ResultOK, client.ResultOK, client.ResultInsufficientFunds}, result.Codes)

	c.mustExecute(t, sdk, 3,
		client.NewReplaceOrder(1, newOrder(3, 4, client.Buy, 2, 11)), client.NewCancelAll(client.OrderFilter{Account: &subAccount}))
	require.Equal(t, []uint64{4}, c.getOpenOrderIDs(t, sdk, 3))

	c.mustExecute(t, sdk, 3, client.NewSetDeadManSwitch(time.Microsecond))
	c.mustExecute(t, sdk, 3, client.NewTransfer(subAccount, getFirstAccount(3), 0, 500))
	require.Empty(t, c.getOpenOrderIDs(t, sdk, 3))
}

func testOfflineAcknowledgment(t *testing.T, c *testCluster) {
	submission, err := c.dialTraders(t, 4).Submit(4, client.NewCancelAll(client.OrderFilter{}))
	require.NoError(t, err)
	acknowledgment, err := submission.WaitAcknowledged(c.ctx)
	require.NoError(t, err)
	result, err := submission.WaitSettled(c.ctx)
	require.NoError(t, err)

	path := filepath.Join(t.TempDir(), "acknowledgment.json")
	require.NoError(t, jsonfile.Write(path, acknowledgment))
	network, err := client.ReadNetwork(c.NetworkPath())
	require.NoError(t, err)
	stored, err := client.ReadAcknowledgment(path, network)
	require.NoError(t, err)
	require.Equal(t, result.Batch, stored.Batch)
	stored.Batch++
	require.ErrorContains(t, stored.Verify(network), "path of envelope")
}

func testAccessControl(t *testing.T, c *testCluster) {
	_, err := client.Dial(c.ctx, client.Config{Network: c.Network(), Traders: []client.Trader{{ID: 5, Key: client.GenerateKey()}}})
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, err)

	sdk := c.dialTraders(t, 5)
	_, err = sdk.GetBalances(c.ctx, 5, getFirstAccount(1))
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, err)
	_, err = sdk.GetOpenOrders(c.ctx, 1)
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, err)
	_, err = sdk.Execute(c.ctx, 5, client.NewTransfer(getFirstAccount(1), getFirstAccount(5), 0, 1))
	require.Equal(t, client.ResultUnknownAccount, requireErrorType[*client.OperationError](t, err).Code)

	sdk.Close()
	_, err = sdk.GetTrader(c.ctx, 5)
	require.ErrorIs(t, err, client.ErrClosed)
}

func testTradeOnlyKey(t *testing.T, c *testCluster) {
	owner, key := c.dialTraders(t, 6), client.GenerateKey()
	added := c.mustExecute(t, owner, 6, client.NewAddKey(key.PublicKey(), true))
	restricted := c.dialConfig(t, client.Config{Traders: []client.Trader{{ID: 6, Key: key}}, AfterBatch: &added.Batch})
	result, err := restricted.Execute(c.ctx, 6,
		client.NewPlaceOrder(newOrder(6, 1, client.Buy, 1, 10)), client.NewTransfer(getFirstAccount(6), 0, 0, 1))
	require.NotNil(t, result, err)
	require.Equal(t, []client.ResultCode{client.ResultOK, client.ResultNotAuthorized}, result.Codes)

	c.mustExecute(t, owner, 6, client.NewRevokeKey(key.PublicKey()))
	select {
	case <-restricted.Done():
	case <-c.ctx.Done():
	}
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, restricted.Err())
}

func testNewTrader(t *testing.T, c *testCluster) {
	administrator, key := c.dialTraders(t, 0), client.GenerateKey()
	creations := c.mustExecute(t, administrator, 0,
		client.NewRegisterTrader(key.PublicKey()), client.NewRegisterAsset(client.AssetDefinition{Symbol: "CCC", Decimals: 3})).Creations
	trader, account, asset := client.TraderID(creations[0].ID), creations[0].Account, client.AssetID(creations[1].ID)
	listed := c.mustExecute(t, administrator, 0, client.NewIssue(account, asset, 5000),
		client.NewListInstrument(client.InstrumentDefinition{Symbol: "CCC-USD", Base: asset, LotUnits: 100, TickUnits: 1}))
	order := client.Order{Account: account, Instrument: client.InstrumentID(listed.Creations[0].ID), Side: client.Sell, Quantity: 1, Price: 1}

	sdk := c.dialConfig(t, client.Config{Traders: []client.Trader{{ID: trader, Key: key}}, AfterBatch: &listed.Batch})
	placed, err := sdk.PlaceOrder(c.ctx, trader, order)
	require.NoError(t, err)
	require.Zero(t, placed.OpenQuantity, "a one-batch order does not rest")
	c.mustExecute(t, sdk, trader, client.NewRedeem(account, asset, 2000))
	require.EqualValues(t, 3000, c.getBalance(t, sdk, trader, account, asset))

	c.mustExecute(t, administrator, 0, client.NewSetHalt(order.Instrument, true))
	_, err = sdk.PlaceOrder(c.ctx, trader, order)
	require.Equal(t, client.ResultInstrumentHalted, requireErrorType[*client.OperationError](t, err).Code)
}

func testPagedOpenOrders(t *testing.T, c *testCluster) {
	const orderCount = kiwarav1.MaxOpenOrdersLimit + 1
	operationCounts := map[client.Status]int{}
	sdk := c.dialConfig(t, client.Config{Traders: deriveTraders(7), OnEnvelope: func(envelope *client.Envelope) {
		operationCounts[envelope.Status] += len(envelope.Tags)
	}})
	expectedIDs := make([]uint64, orderCount)
	for i := range expectedIDs {
		expectedIDs[i] = uint64(i)
		require.NoError(t, sdk.Enqueue(7, 0, client.NewPlaceOrder(newOrder(7, uint64(i), client.Buy, 1, 5))))
	}
	require.NoError(t, sdk.Drain(c.ctx))
	require.Equal(t, expectedIDs, c.getOpenOrderIDs(t, sdk, 7))
	sdk.Close()
	require.Equal(t, map[client.Status]int{client.StatusApplied: orderCount}, operationCounts)
}

// testSlowMarketConsumer changes the book in three batches while its loop is blocked.
func testSlowMarketConsumer(t *testing.T, c *testCluster) {
	sdk := c.dialTraders(t, 2)
	placeBid := func(price int64) {
		order := newOrder(2, uint64(100+price), client.Buy, 1, price)
		order.Instrument = 1
		c.mustExecute(t, sdk, 2, client.NewPlaceOrder(order))
	}
	placeBid(1)
	var bestBids []int64
	for batch, err := range sdk.WatchMarkets(c.ctx, client.MarketQuery{Instruments: []client.InstrumentID{1}, AfterBatch: new(uint64), BufferBatches: 1}) {
		require.NoError(t, err)
		if len(batch.Markets) == 0 {
			continue
		}
		if bestBids = append(bestBids, batch.Markets[0].Data.Bids[0].Price); len(bestBids) == 4 {
			break
		}
		for price := int64(2); len(bestBids) == 1 && price <= 4; price++ {
			placeBid(price)
		}
	}
	require.Equal(t, []int64{1, 2, 3, 4}, bestBids)
}

func testClosures(t *testing.T, c *testCluster) {
	sdk, order := c.dialTraders(t, 1), newOrder(1, 7, client.Buy, 3, 1)
	require.Empty(t, c.mustExecute(t, sdk, 1, client.NewPlaceOrder(order), client.NewReplaceOrder(7, order)).Closures)
	result := c.mustExecute(t, sdk, 1, client.NewReplaceOrder(7, order), client.NewCancelAll(client.OrderFilter{}))
	require.Equal(t, map[uint64]client.OrderClosure{7: {ClientOrderID: 7, Reason: client.CloseCancelled, Remaining: 3}}, result.Closures)
	order.TimeInForce = client.OneBatch
	require.Equal(t, client.CloseExpired, c.mustExecute(t, sdk, 1, client.NewPlaceOrder(order)).Closures[7].Reason)
}

// The two submissions share an envelope, since the client is busy.
func testReusedOrderID(t *testing.T, c *testCluster) {
	c.mustExecute(t, c.dialTraders(t, 2), 2, client.NewPlaceOrder(newOrder(2, 1, client.Sell, 80, 100)))
	sdk := c.dialConfig(t, client.Config{Traders: deriveTraders(1), BundleInterval: 2 * time.Second})
	require.NoError(t, sdk.Enqueue(1, 0, client.NewPlaceOrder(newOrder(1, 7, client.Buy, 1, 1))))
	replaced, err := sdk.Submit(1, client.NewReplaceOrder(7, newOrder(1, 7, client.Buy, 5, 99)))
	require.NoError(t, err)
	filled := c.mustExecute(t, sdk, 1, client.NewReplaceOrder(7, newOrder(1, 7, client.Buy, 80, 100)))
	require.Len(t, filled.Fills, 1)
	result, err := replaced.WaitSettled(c.ctx)
	require.NoError(t, err)
	require.Empty(t, result.Fills)
	if result.Batch == filled.Batch {
		require.Equal(t, map[uint64]client.OrderClosure{7: {ClientOrderID: 7, Reason: client.CloseReplaced, Remaining: 5}}, result.Closures)
	}
}
