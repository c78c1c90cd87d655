package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fault/traderfault"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// testCluster is a cluster of real processes, with a context that bounds every wait of a test.
type testCluster struct {
	*cluster.Cluster
	ctx context.Context
}

// TestEndToEnd gives each subtest its own cluster.
func TestEndToEnd(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	runInParallel(t, func(t *testing.T) *testCluster { return startCluster(t, executable) }, map[string]clusterTest{
		"trading": testTrading, "recovery": testRecovery, "nodes learn a body only from its reveal": testBodySecrecy,
		"a large batch arrives in order":                     testLargeBatch,
		"a scoped key trades and reads only its accounts":    testScopedKeys,
		"the exchange remembers requests":                    testRequests,
		"the indicative price is that of the call's auction": testCall,
		"no request shows the instrument of an order":        testInstrumentSecrecy,
		"balances of many accounts reflect one batch":        testBalancesOfManyAccounts,
		"a result names the orders that its batch closed":    testClosures,
		"a result has no fill of a later order with its ID":  testReusedOrderID,
		"another client resolves an unknown status":          testResolution,
		"a delayed order does not open after its cancel":     testDelayedOrder,
		"a refusal of orders spares their cancel":            testCancelBesideRefusedOrder,
		"a stale gateway does not end a wait early":          testWaitThroughStaleGateway,
		"a stale gateway does not end a history early":       testHistoryThroughStaleGateway,
		"a history has no records of another trader":         testHistoryOfAnotherTrader,
		"Close waits for callbacks, which may call Drain":    testDrainAndCloseWithCallbacks,
		"no operation fails across mode and epoch switches":  testModeSwitches,
		"a callback calls the client during a backlog":       testCallbackWithBacklog,
	})
	t.Run("a killed gateway costs no order and no fee", func(t *testing.T) {
		t.Parallel()
		testGatewayLoss(t, startCluster(t, executable, func(parameters *protocol.Parameters) { parameters.FreeWithholdingIncidents = 0 }))
	})
}

type clusterTest func(*testing.T, *testCluster)

func runInParallel(t *testing.T, getCluster func(*testing.T) *testCluster, tests map[string]clusterTest) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, getCluster(t))
		})
	}
}

func startCluster(t *testing.T, executable string, edits ...func(*protocol.Parameters)) *testCluster {
	genesis := clustertest.NewGenesis()
	genesis.Parameters.BatchIntervalMS = 100
	for _, edit := range edits {
		edit(&genesis.Parameters)
	}
	return newTestCluster(t, clustertest.Start(t, cluster.Options{Genesis: genesis, Executable: executable, LedgerCount: 3}))
}

// newTestCluster starts the timeout of t, so a parallel test must call it after t.Parallel.
func newTestCluster(t *testing.T, started *cluster.Cluster) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return &testCluster{started, ctx}
}

func deriveTraders(ids ...client.TraderID) (traders []client.Trader) {
	for _, id := range ids {
		traders = append(traders, client.Trader{ID: id, Key: protocoltest.DeriveKey("trader", int(id))})
	}
	return traders
}

func getFirstAccount(trader client.TraderID) client.AccountID {
	return client.AccountID(trader) * protocoltest.AccountsPerTrader
}

func newOrder(trader client.TraderID, id uint64, side client.Side, quantity, price int64) client.Order {
	return client.Order{
		ClientOrderID: id, Account: getFirstAccount(trader), Side: side, Quantity: quantity, Price: price, TimeInForce: client.GoodTillCancelled,
	}
}

func (c *testCluster) dialConfig(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	config.Network = c.Network()
	connected, err := client.Dial(c.ctx, config)
	require.NoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

// dialWithFaults returns a client whose connections apply the fault of each trader.
func (c *testCluster) dialWithFaults(t *testing.T, config client.Config, faults map[client.TraderID]traderfault.Fault) *client.Client {
	t.Helper()
	injector := &traderfault.Injector{Clock: traderfault.RealClock{}, ChooseFault: func(key traderfault.EnvelopeKey) traderfault.Fault { return faults[key.Trader] }}
	return (&testCluster{c.Cluster, clientconn.WithInterceptor(c.ctx, injector.Intercept)}).dialConfig(t, config)
}

// dialHoldingEnvelopes returns a client whose first Submit goes to held, and whose later ones are lost.
func (c *testCluster) dialHoldingEnvelopes(t *testing.T, config client.Config) (sdk *client.Client, held <-chan *kiwarav1.Submit) {
	submits := make(chan *kiwarav1.Submit, 1)
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			if frame.UnmarshalVT(encoded) != nil || frame.Messages[0].GetSubmit() == nil {
				send(encoded)
			} else if len(submits) == 0 {
				submits <- frame.Messages[0].GetSubmit()
			}
		}, deliver
	})
	return (&testCluster{c.Cluster, ctx}).dialConfig(t, config), submits
}

func (c *testCluster) dialTraders(t *testing.T, ids ...client.TraderID) *client.Client {
	t.Helper()
	return c.dialConfig(t, client.Config{Traders: deriveTraders(ids...)})
}

func (c *testCluster) mustExecute(t *testing.T, sender *client.Client, trader client.TraderID, operations ...client.Operation) *client.Result {
	t.Helper()
	result, err := sender.Execute(c.ctx, trader, operations...)
	require.NoError(t, err)
	return result
}

func (c *testCluster) getBalance(t *testing.T, reader *client.Client, trader client.TraderID, account client.AccountID, asset client.AssetID) int64 {
	t.Helper()
	seenBatch := reader.SettledBatch()
	reply, err := reader.GetBalances(c.ctx, trader, account)
	require.NoError(t, err)
	require.GreaterOrEqual(t, reply.Batch, seenBatch)
	for _, balance := range reply.Balances {
		if balance.Asset == uint32(asset) {
			return balance.Amount
		}
	}
	return 0
}

func (c *testCluster) getOpenOrderIDs(t *testing.T, reader *client.Client, trader client.TraderID) (ids []uint64) {
	t.Helper()
	reply, err := reader.GetOpenOrders(c.ctx, trader)
	require.NoError(t, err)
	for _, open := range reply.Orders {
		ids = append(ids, open.Order.ClientOrderId)
	}
	return ids
}

func requireErrorType[E error](t *testing.T, err error) E {
	t.Helper()
	typed, isType := errors.AsType[E](err)
	require.True(t, isType, "error is %v, expected a %T", err, typed)
	return typed
}

func requireErrorCode(t *testing.T, expected kiwarav1.ErrorCode, err error) {
	t.Helper()
	require.Equal(t, expected, requireErrorType[*client.Error](t, err).Code, err)
}
