package client_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestProofs(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	c := startCluster(t, executable, func(parameters *protocol.Parameters) { parameters.SnapshotIntervalBatches = 5 })
	t.Run("saved proofs", func(t *testing.T) { testSavedProofs(t, c) })
	t.Run("a large batch is verified", func(t *testing.T) { testVerifiedParts(t, c) })
	t.Run("forged settlements", func(t *testing.T) { testForgedSettlements(t, c) })
	t.Run("rules 1 has no proofs", func(t *testing.T) {
		c := startCluster(t, executable, func(parameters *protocol.Parameters) {
			parameters.RulesVersion, parameters.RevealMode = protocol.Rules1, protocol.RevealTrader
		})
		sender := c.dialTraders(t, 1)
		result := c.mustExecute(t, sender, 1, client.NewTransfer(getFirstAccount(1), getFirstAccount(2), 0, 5))
		_, err := sender.ProveRecords(c.ctx, 1, result.Batch, isFill)
		require.ErrorContains(t, err, "rules version 1")
		verifier := c.dialConfig(t, client.Config{Traders: deriveTraders(1), VerifySettlements: true})
		c.mustExecute(t, sender, 1, client.NewTransfer(getFirstAccount(1), getFirstAccount(2), 0, 5))
		<-verifier.Done()
		require.ErrorContains(t, verifier.Err(), "rules version 1")
	})
}

func isFill(record *client.Record) bool { return record.Kind == client.RecordFill }

func listFills(records client.TraderRecords) (fills []client.Fill) {
	for record := range records.All() {
		if isFill(record) {
			fills = append(fills, record.Fill)
		}
	}
	return fills
}

func testSavedProofs(t *testing.T, c *testCluster) {
	sdk, account := c.dialTraders(t, 1, 2), getFirstAccount(1)
	c.mustExecute(t, sdk, 2, client.NewPlaceOrder(newOrder(2, 1, client.Sell, 4, 100)))
	batch := c.mustExecute(t, sdk, 1, client.NewPlaceOrder(newOrder(1, 7, client.Buy, 4, 100))).Batch
	fill, err := sdk.ProveRecords(c.ctx, 1, batch, isFill)
	require.NoError(t, err)
	require.Equal(t, []client.Fill{{ClientOrderID: 7, Account: account, Price: 100, Quantity: 4, Fee: 1}}, listFills(fill.Records))
	balances, err := sdk.ProveBalances(c.ctx, 1, account, batch)
	require.NoError(t, err)
	require.Equal(t, []client.AccountID{account}, balances.Accounts)
	require.Contains(t, balances.Balances, client.ProvenBalance{Account: account, Amount: c.getBalance(t, sdk, 1, account, 0)})

	network, err := client.ReadNetwork(c.NetworkPath())
	require.NoError(t, err)
	for _, saved := range []*client.Proof{fill, balances} {
		verified, err := client.VerifyProof(network, saved.Encoded)
		require.NoError(t, err)
		require.Equal(t, saved, verified)
		require.Equal(t, client.TraderID(1), verified.Records.Trader)
		_, err = client.VerifyProof(protocoltest.NewFixtureNetwork(), saved.Encoded)
		require.Error(t, err)
	}

	_, err = sdk.ProveRecords(c.ctx, 1, batch-1, isFill)
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
	stranger := c.dialTraders(t, 3)
	_, err = stranger.ProveRecords(c.ctx, 1, batch, isFill)
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, err)
	_, err = stranger.ProveBalances(c.ctx, 1, account, 0)
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, err)
	_, err = stranger.ProveBalances(c.ctx, 3, account, 0)
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, err)
}

// placeBids opens one order of 1 lot at each price from 1 to count.
func (c *testCluster) placeBids(t *testing.T, sdk *client.Client, trader client.TraderID, count int) {
	var operations []client.Operation
	for price := range int64(count) {
		operations = append(operations, client.NewPlaceOrder(newOrder(trader, 1<<62+uint64(price), client.Buy, 1, price+1)))
	}
	for part := range slices.Chunk(operations, protocol.MaxBodyOperations) {
		c.mustExecute(t, sdk, trader, part...)
	}
}

func testVerifiedParts(t *testing.T, c *testCluster) {
	settlements := make(chan *client.Settlement, 1024)
	sdk := c.dialConfig(t, client.Config{Traders: deriveTraders(4), VerifySettlements: true, OnSettlement: func(settlement *client.Settlement) { settlements <- settlement }})
	c.placeBids(t, sdk, 4, 8000)
	batch := c.mustExecute(t, sdk, 4, client.NewCancelAll(client.OrderFilter{})).Batch
	settlement := <-settlements
	for settlement.Batch < batch {
		settlement = <-settlements
	}
	expected, err := sdk.GetHistory(c.ctx, client.HistoryQuery{Trader: 4, FirstBatch: batch, LastBatch: batch})
	require.NoError(t, err)
	require.Greater(t, len(settlement.Traders[0].Encoded), protocol.MaxUnsplitEventBytes)
	require.Equal(t, expected.Settlements[0], settlement)
	require.Empty(t, (<-settlements).Traders, "an idle stream reports certified progress")
}

// testForgedSettlements lets one gateway change every batch that has records. It is the first that
// sends such a batch, because a slow handshake makes the client use its second choice.
func testForgedSettlements(t *testing.T, c *testCluster) {
	for name, forge := range map[string]func(*kiwarav1.SettledBatch, *kiwarav1.TraderRecords){
		"record": func(_ *kiwarav1.SettledBatch, records *kiwarav1.TraderRecords) {
			records.ProvenSections[len(records.ProvenSections)-1] ^= 2
		},
		"repeated sections": func(_ *kiwarav1.SettledBatch, records *kiwarav1.TraderRecords) {
			records.ProvenSections = bytes.Repeat(records.ProvenSections, 2)
		},
		"repeated trader": func(batch *kiwarav1.SettledBatch, records *kiwarav1.TraderRecords) {
			batch.Traders = append(batch.Traders, records)
		},
		"no proof":  func(_ *kiwarav1.SettledBatch, records *kiwarav1.TraderRecords) { records.ProvenSections = nil },
		"trader":    func(_ *kiwarav1.SettledBatch, records *kiwarav1.TraderRecords) { records.Trader++ },
		"batch":     func(batch *kiwarav1.SettledBatch, _ *kiwarav1.TraderRecords) { batch.Batch += 1000 },
		"signature": func(batch *kiwarav1.SettledBatch, _ *kiwarav1.TraderRecords) { batch.Certificate[200] ^= 1 },
	} {
		t.Run(name, func(t *testing.T) {
			var lyingGateway atomic.Pointer[int]
			isLying := func(gateway int) bool {
				lyingGateway.CompareAndSwap(nil, &gateway)
				return *lyingGateway.Load() == gateway
			}
			ctx := clientconn.WithInterceptor(c.ctx, func(gateway int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
				return send, func(encoded []byte) {
					if frame := new(kiwarav1.ServerFrame); frame.UnmarshalVT(encoded) == nil {
						for _, message := range frame.Messages {
							if batch := message.GetSettledBatch(); len(batch.GetTraders()) > 0 && isLying(gateway) {
								forge(batch, batch.Traders[0])
							}
						}
						encoded, _ = frame.MarshalVT()
					}
					deliver(encoded)
				}
			})
			failures := make(chan error, 64)
			sdk := (&testCluster{c.Cluster, ctx}).dialConfig(t, client.Config{
				Traders: deriveTraders(5), Gateways: []int{0, 1}, DisableStandby: true, VerifySettlements: true,
				OnConnection: func(_ int, err error) {
					if err != nil {
						failures <- err
					}
				},
			})
			c.mustExecute(t, sdk, 5, client.NewTransfer(getFirstAccount(5), getFirstAccount(6), 0, 5))
			sdk.Close() // Execute does not wait for the callbacks.
			require.NotEmpty(t, failures)
			require.ErrorContains(t, <-failures, "verify the settlement")
		})
	}
}
