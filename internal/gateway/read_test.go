package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// settleTrade has trader 1 buy ten lots from trader 2, and returns the batch of the fill.
func (c *testClient) settleTrade(clientOrderID uint64) uint64 {
	c.settleOperations(2, newOrder(2, clientOrderID, protocol.SideSell))
	return c.settleOperations(1, newOrder(1, clientOrderID, protocol.SideBuy))
}

func TestStreamCarriesOnlyItsSelection(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client, anonymous := connectClient(t, cluster, 0, 1, 2), connectClient(t, cluster, 0)
	traderStream := client.sendRequest(&kiwarav1.Subscribe{Traders: []uint32{1}})
	canonicalStream := client.sendRequest(&kiwarav1.Subscribe{Traders: []uint32{1}, Canonical: true})
	marketStream := anonymous.sendRequest(&kiwarav1.Subscribe{Instruments: []uint32{1, 0}, Tickers: true})
	client.settleTrade(7)

	batches := client.listBatches(traderStream)
	require.Len(t, batches, 1)
	require.Len(t, batches[0].Traders, 1)
	records := batches[0].Traders[0].Records
	require.Len(t, records, 5)
	requireEqualMessages(t, &kiwarav1.Fill{ClientOrderId: 7, Account: 2, Price: 100, Quantity: 10, Fee: 1, Id: "3-1-7"}, records[2].GetFill())
	requireEqualMessages(t, &kiwarav1.Posting{Account: 2, Delta: -1001, Balance: protocoltest.InitialBalance - 1001}, records[3].GetPosting())

	var kinds []protocol.RecordKind
	var canonical protocol.RecordReader
	canonical.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: client.listBatches(canonicalStream)[0].Traders[0].CanonicalRecords})
	for canonical.Next() {
		kinds = append(kinds, canonical.Kind)
	}
	require.Equal(t, []protocol.RecordKind{
		protocol.RecordOutcome, protocol.RecordOrderOpened, protocol.RecordFill, protocol.RecordPosting, protocol.RecordPosting,
	}, kinds)

	cluster.RunFor(10 * time.Millisecond)
	markets := anonymous.listBatches(marketStream)
	require.Len(t, markets, 2)
	require.Empty(t, markets[1].Traders)
	requireEqualMessages(t, &kiwarav1.MarketData{Asks: []*kiwarav1.Level{{Price: 100, Quantity: 10}}}, markets[0].Markets[0].Data)
	requireEqualMessages(t, &kiwarav1.Ticker{Price: 100, Volume: 10}, markets[1].Tickers[0])
}

// Streams open at every millisecond of a batch, so some open while it is being published.
func TestResumedStreamEqualsLiveStream(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	live := connectClient(t, cluster, 0, 1, 2)
	subscription := &kiwarav1.Subscribe{AfterBatch: new(uint64), Traders: []uint32{1, 2}, Instruments: []uint32{0}}
	liveStream := live.sendRequest(subscription)
	live.settleTrade(1)
	cluster.StartGateway(1)
	var clients []*testClient
	for range 5 {
		clients = append(clients, connectClient(t, cluster, 1, 1, 2))
	}
	sealed := live.submitEnvelope(live.sealBuy(1))
	live.revealEnvelope(sealed, live.waitForVerdict(sealed).Batch)
	streamIDs := make([]uint64, 200)
	for i := range streamIDs {
		streamIDs[i] = clients[i%len(clients)].sendRequest(subscription)
		cluster.RunFor(time.Millisecond)
	}
	live.settleTrade(2)
	cluster.RunFor(time.Second)

	expected := &kiwarav1.History{Batches: live.listBatches(liveStream)}
	require.Len(t, expected.Batches, 5)
	for i, streamID := range streamIDs {
		requireEqualMessages(t, expected, &kiwarav1.History{Batches: clients[i%len(clients)].listBatches(streamID)})
	}
}

func TestReplayWaitsForTheClientToRead(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1, 2)
	client.settleTrade(1)
	client.queuedBytes = 2 << 20
	streamID := client.sendRequest(&kiwarav1.Subscribe{AfterBatch: new(uint64), Traders: []uint32{2}})
	cluster.RunFor(time.Second)
	require.Len(t, client.replies[streamID], 1)

	client.queuedBytes = 0
	cluster.RunFor(time.Second)
	require.Len(t, client.listBatches(streamID), 2)
}

func TestIdleStreamReportsProgressUntilItIsClosed(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0)
	sparse, dense := client.sendRequest(&kiwarav1.Subscribe{}), client.sendRequest(&kiwarav1.Subscribe{EveryBatch: true})
	cluster.WaitUntil("30 batches have settled", func() bool { return len(client.replies[dense]) == 1+30 })
	require.Len(t, client.replies[sparse], 1+3)

	unsubscribe := wrapBody(&kiwarav1.Unsubscribe{})
	unsubscribe.RequestId = dense
	client.sendBytes(cluster.EncodeFrame(unsubscribe))
	cluster.RunFor(time.Second)
	require.Len(t, client.replies[dense], 1+30)
}

func TestQueriesReflectSettledState(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1, 2)
	batch := client.settleTrade(1)

	balances := client.callGateway(&kiwarav1.GetBalances{Trader: 1, Accounts: []uint64{3, 2}}).GetBalances()
	require.GreaterOrEqual(t, balances.Batch, batch)
	require.Len(t, balances.Balances, 6)
	requireEqualMessages(t, &kiwarav1.Balance{Account: 2, Asset: 1, Amount: protocoltest.InitialBalance + 10, Available: protocoltest.InitialBalance + 10}, balances.Balances[1])
	requireEqualMessages(t, &kiwarav1.AccountRange{First: 2, Count: 2}, client.callGateway(&kiwarav1.GetTrader{Trader: 1}).GetTrader().Accounts[0])

	market := client.callGateway(&kiwarav1.GetMarket{}).GetMarket()
	require.Equal(t, batch, market.LastAuctionBatch)
	require.EqualValues(t, 10, market.LastAuction.Volume)

	recent := client.callGateway(&kiwarav1.GetNetworkStatus{}).GetNetworkStatus().Batches
	status := recent[batch-recent[0].Batch]
	require.Equal(t, []uint32{1, 2}, []uint32{status.GetOperationCount(), status.GetFillCount()})
	require.GreaterOrEqual(t, len(status.ResultSigners), cluster.Network.Quorum())
}

func TestOrderStatusAndOpenOrderPages(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1, 2)
	client.settleTrade(1)
	client.settleOperations(1, newOrder(1, 2, protocol.SideBuy), newOrder(1, 3, protocol.SideBuy), newOrder(1, 6, protocol.SideBuy), newCancel(2))
	failing := client.submitEnvelope(client.sealOperations(1, newOrder(1, 4, protocol.SideSell), newCancel(1)))
	client.revealEnvelope(failing, client.waitForVerdict(failing).Batch)
	client.waitForOutcome(failing)

	for clientOrderID, expected := range map[uint64]kiwarav1.OrderState{
		1: kiwarav1.OrderState_ORDER_STATE_FILLED, 2: kiwarav1.OrderState_ORDER_STATE_CLOSED, 3: kiwarav1.OrderState_ORDER_STATE_OPEN,
		4: kiwarav1.OrderState_ORDER_STATE_REJECTED, 5: kiwarav1.OrderState_ORDER_STATE_UNKNOWN,
	} {
		status := client.callGateway(&kiwarav1.GetOrderStatus{Trader: 1, ClientOrderId: clientOrderID}).GetOrderStatus()
		require.Equal(t, expected, status.State, "order %d", clientOrderID)
	}

	first := client.callGateway(&kiwarav1.GetOpenOrders{Trader: 1, Limit: 1}).GetOpenOrders()
	client.settleOperations(1, newCancel(6))
	second := client.callGateway(&kiwarav1.GetOpenOrders{Trader: 1, Limit: 1, FirstOrderId: *first.NextOrderId, Batch: &first.Batch}).GetOpenOrders()
	require.Equal(t, []uint64{3, 6}, []uint64{first.Orders[0].Order.ClientOrderId, second.Orders[0].Order.ClientOrderId})
	require.Nil(t, second.NextOrderId)
}

func TestRejectedReplacementKeepsTheStatusOfAnEndedOrder(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1, 2)
	newReplacement := func(targetID, id uint64) protocol.Operation {
		operation := newOrder(1, id, protocol.SideBuy)
		operation.Kind, operation.TargetOrderID = protocol.OperationReplaceOrder, targetID
		return operation
	}
	settleRejection := func(operations ...protocol.Operation) uint64 {
		sealed := client.submitEnvelope(client.sealOperations(1, operations...))
		batch := client.waitForVerdict(sealed).Batch
		client.revealEnvelope(sealed, batch)
		client.waitForOutcome(sealed)
		return batch
	}
	fillBatch := client.settleTrade(1)
	cancelBatch := settleRejection(newOrder(1, 2, protocol.SideBuy), newCancel(2), newReplacement(2, 2), newReplacement(1, 1), newReplacement(1, 3))
	lastBatch := settleRejection(newReplacement(1, 1), newReplacement(1, 3))

	for id, expected := range map[uint64]*kiwarav1.OrderStatus{
		1: {State: kiwarav1.OrderState_ORDER_STATE_FILLED, StateBatch: fillBatch},
		2: {State: kiwarav1.OrderState_ORDER_STATE_CLOSED, StateBatch: cancelBatch, CloseReason: kiwarav1.CloseReason(protocol.CloseCancelled), Remaining: 10},
		3: {State: kiwarav1.OrderState_ORDER_STATE_REJECTED, StateBatch: lastBatch, RejectCode: kiwarav1.ResultCode(protocol.ResultUnknownOrder)},
	} {
		status := client.callGateway(&kiwarav1.GetOrderStatus{Trader: 1, ClientOrderId: id}).GetOrderStatus()
		expected.Batch = status.Batch
		requireEqualMessages(t, expected, status)
	}
}

func TestHistoryPagesCoverTheRangeOnce(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	trading := connectClient(t, cluster, 0, 1, 2)
	firstBatch := trading.settleTrade(1)
	// More than a page of rejections separates the trades.
	for range 80 {
		sealed := trading.submitEnvelope(trading.sealOperations(2, slices.Repeat([]protocol.Operation{newCancel(1 << 63)}, protocol.MaxBodyOperations)...))
		trading.revealEnvelope(sealed, trading.waitForVerdict(sealed).Batch)
	}
	secondBatch := trading.settleTrade(2)

	client := connectClient(t, cluster, 1, 2)
	request := &kiwarav1.GetHistory{Trader: 2, NewestFirst: true, Kinds: []kiwarav1.RecordKind{kiwarav1.RecordKind_RECORD_KIND_FILL}}
	var batches []uint64
	for complete := false; !complete; complete = request.LastBatch == 0 {
		page := client.callGateway(request).GetHistory()
		for _, batch := range page.Batches {
			require.Len(t, batch.Traders[0].Records, 1)
			batches = append(batches, batch.Batch)
		}
		require.LessOrEqual(t, len(page.Batches), 1)
		request.LastBatch = page.NextBatch
	}
	require.Equal(t, []uint64{secondBatch, firstBatch}, batches)
}

func TestCatalogFollowsHalts(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	administrator, anonymous := connectClient(t, cluster, 0, 0), connectClient(t, cluster, 0)
	require.False(t, anonymous.callGateway(&kiwarav1.GetCatalog{}).GetCatalog().Instruments[1].Halted)
	administrator.settleOperations(0, protocol.Operation{Kind: protocol.OperationSetHalt, Instrument: 1, Halted: true})
	require.True(t, anonymous.callGateway(&kiwarav1.GetCatalog{}).GetCatalog().Instruments[1].Halted)
}

func TestQueryWaitsForMinBatchWithinLimits(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	sendQuery := func(minBatch uint64) uint64 {
		message := wrapBody(&kiwarav1.GetTrader{Trader: 1})
		message.MinBatch = minBatch
		return client.sendMessages(message)
	}
	nextBatch := getDetails(cluster, 0).Watermark + 2
	require.Equal(t, nextBatch, client.waitForReply(sendQuery(nextBatch)).GetTrader().GetBatch())

	var waitingID uint64
	for range kiwarav1.MaxConnectionQueries {
		waitingID = sendQuery(1 << 40)
	}
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, client.waitForReply(sendQuery(0)).GetError().GetCode())
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, client.waitForReply(waitingID).GetError().GetCode())
	require.NotNil(t, client.waitForReply(sendQuery(0)).GetTrader())
}

func TestInvalidRequestGetsAnErrorThatNamesTheField(t *testing.T) {
	client := connectClient(t, gatewaytest.StartCluster(t), 0, 1)
	for expected, request := range map[string]proto.Message{
		"invalid_argument: the length of accounts is 0": &kiwarav1.GetBalances{Trader: 1},
		"invalid_argument: limit is 10001":              &kiwarav1.GetOpenOrders{Trader: 1, Limit: 10_001},
		"invalid_argument: an element of kinds is -1":   &kiwarav1.GetHistory{Trader: 1, Kinds: []kiwarav1.RecordKind{-1}},
		"traders and instruments is 70001":              &kiwarav1.Subscribe{Instruments: make([]uint32, 70_000)},
		"invalid_argument: the message has no body":     &kiwarav1.Hello{},
		"not_found": &kiwarav1.GetMarket{Instrument: 99},
	} {
		require.ErrorContains(t, client.callGateway(request).GetError(), expected)
	}
	for range kiwarav1.MaxConnectionStreams - 1 {
		require.NotNil(t, client.callGateway(&kiwarav1.Subscribe{}).GetSubscribed())
	}
	require.ErrorContains(t, client.callGateway(&kiwarav1.Subscribe{}).GetError(), "stream count is 65")
}

func TestQueriesOfClosedConnectionsAreBounded(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	query := wrapBody(&kiwarav1.GetDepth{})
	query.MinBatch = 1 << 40
	frame := cluster.EncodeFrame(query, query, query, query)
	for range 1 << 14 {
		closed := cluster.Gateways[0].OpenSession(discardingConnection{})
		closed.HandleFrame(gateway.DecodeFrame(cluster.Network, frame), nil)
		closed.Close()
	}
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, connectClient(t, cluster, 0).callGateway(&kiwarav1.GetDepth{}).GetError().GetCode())
}

func TestHTTPQueriesAreChargedForSessionLoopTime(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	for range 1000 {
		client := connectClient(t, cluster, 0)
		client.session.ConvertsToJSON = true
		client.sendRequest(&kiwarav1.GetDepth{Limit: kiwarav1.MaxPageLimit + 1})
	}
	require.NotZero(t, getCounter(cluster, "throttled_sessions"))
}

type discardingConnection struct{}

func (discardingConnection) Send([]byte)           {}
func (discardingConnection) Flush(done func())     { done() }
func (discardingConnection) PollInput(done func()) { done() }
func (discardingConnection) IsWritable() bool      { return true }
func (discardingConnection) Close()                {}
