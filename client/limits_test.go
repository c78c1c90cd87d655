package client_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestGenesisProvisionsAMarketMaker(t *testing.T) {
	t.Parallel()
	const administrator, broker, maker, orderCount = 0, 1, 2, 8
	genesis := clustertest.NewGenesis()
	genesis.Parameters.TraderQuotaSlots, genesis.Parameters.MaxOpenOrdersPerTrader = 2, 1
	genesis.Traders[maker].QuotaSlots, genesis.Traders[maker].OpenOrders = orderCount, orderCount
	c := newTestCluster(t, clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3}))
	sdk := c.dialTraders(t, administrator, broker, maker)

	var orders []client.Operation
	for id := range uint64(orderCount) {
		orders = append(orders, client.NewPlaceOrder(newOrder(maker, 1+id, client.Buy, 1, 1)))
	}
	c.mustExecute(t, sdk, maker, orders...)
	require.Len(t, c.getOpenOrderIDs(t, sdk, maker), orderCount)

	c.mustExecute(t, sdk, administrator, client.NewSetLimit(maker, client.Limit{Kind: protocol.LimitOpenOrders}),
		client.NewSetLimit(maker, client.Limit{Kind: protocol.LimitAccounts, Value: 3}))
	trader, err := sdk.GetTrader(c.ctx, maker)
	require.NoError(t, err)
	limits := map[kiwarav1.LimitKind]uint32{}
	for _, limit := range trader.Limits {
		limits[limit.Kind] = limit.Value
	}
	require.Equal(t, map[kiwarav1.LimitKind]uint32{kiwarav1.LimitKind_LIMIT_KIND_QUOTA_SLOTS: orderCount, kiwarav1.LimitKind_LIMIT_KIND_ACCOUNTS: 3}, limits)

	c.mustExecute(t, sdk, broker, client.NewPlaceOrder(newOrder(broker, 1, client.Buy, 1, 1)))
	_, err = sdk.PlaceOrder(c.ctx, broker, newOrder(broker, 2, client.Buy, 1, 1))
	require.Equal(t, client.ResultLimitExceeded, requireErrorType[*client.OperationError](t, err).Code)
}

func TestLargeSubmissionIsSpreadOverBatches(t *testing.T) {
	t.Parallel()
	const broker, maker, restricted, orderCount = 1, 2, 3, 6000
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode, genesis.Parameters.TraderQuotaSlots, genesis.Traders[maker].QuotaSlots = protocol.RevealEscrow, 512, 4096
	genesis.Traders[restricted].QuotaSlots = 100
	c := newTestCluster(t, clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3}))
	countsByBatch := map[client.TraderID]map[uint64]int{broker: {}, maker: {}, restricted: {}}
	sdk := c.dialConfig(t, client.Config{Traders: deriveTraders(broker, maker, restricted), OnEnvelope: func(envelope *client.Envelope) {
		if assert.Equal(t, client.StatusApplied, envelope.Status, envelope.Err) {
			countsByBatch[envelope.Trader][envelope.Batch] += len(envelope.Tags)
		}
	}})
	for trader, count := range map[client.TraderID]uint64{broker: orderCount / 4, maker: orderCount, restricted: 250} {
		for id := range count {
			require.NoError(t, sdk.Enqueue(trader, 0, client.NewPlaceOrder(newOrder(trader, 1+id, client.Buy, 1, 1))))
		}
	}
	require.NoError(t, sdk.Drain(c.ctx))
	require.Len(t, c.getOpenOrderIDs(t, sdk, maker), orderCount)
	sdk.Close()
	require.GreaterOrEqual(t, len(countsByBatch[broker]), 3)
	require.Greater(t, slices.Max(slices.Collect(maps.Values(countsByBatch[maker]))), protocol.MaxBodyOperations, "the maker's own quota applies")
}
