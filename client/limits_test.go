package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestGenesisProvisionsAMarketMaker(t *testing.T) {
	const administrator, broker, maker, orderCount = 0, 1, 2, 8
	genesis := protocoltest.NewGenesis()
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
