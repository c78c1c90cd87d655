package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestAuctionRules(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	runInParallel(t, func(t *testing.T) *testCluster { return startCluster(t, executable) }, map[string]clusterTest{
		"many small orders do not set the price":            testSweep,
		"a self-cross does not stop trades within the band": testSelfCross,
	})
}

func (c *testCluster) countSoldLots(t *testing.T, reader *client.Client, trader client.TraderID) int64 {
	const baseAsset = 1
	return protocoltest.InitialBalance - c.getBalance(t, reader, trader, getFirstAccount(trader), baseAsset)
}

func testSweep(t *testing.T, c *testCluster) {
	sdk := c.dialTraders(t, 1, 2, 3)
	var asks []client.Operation
	for id := range uint64(16_400) {
		asks = append(asks, client.NewPlaceOrder(newOrder(1, 1+id, client.Sell, 1, 10_000)))
	}
	for body := range slices.Chunk(asks, protocol.MaxBodyOperations) {
		c.mustExecute(t, sdk, 1, body...)
	}
	c.mustExecute(t, sdk, 2, client.NewPlaceOrder(newOrder(2, 1, client.Sell, 60_000, 10_001)))
	c.mustExecute(t, sdk, 3, client.NewPlaceOrder(newOrder(3, 1, client.Buy, 80_000, 10_499)))
	require.EqualValues(t, len(asks), c.countSoldLots(t, sdk, 1))
	require.EqualValues(t, 60_000, c.countSoldLots(t, sdk, 2))
}

func testSelfCross(t *testing.T, c *testCluster) {
	sdk := c.dialTraders(t, 0, 1, 2, 3)
	c.mustExecute(t, sdk, 0, client.NewSetMarket(0, client.SettingBandPPM, protocol.DefaultBandPPM),
		client.NewSetMarket(0, client.SettingBandReference, 10_000), client.NewSetMarket(0, client.SettingPauseMS, 3_600_000))
	ask := newOrder(1, 2, client.Sell, 1, 15_000)
	ask.Account++
	c.mustExecute(t, sdk, 1, client.NewPlaceOrder(newOrder(1, 1, client.Buy, 1, 15_000)), client.NewPlaceOrder(ask))
	require.Len(t, c.getOpenOrderIDs(t, sdk, 1), 2)
	c.mustExecute(t, sdk, 2, client.NewPlaceOrder(newOrder(2, 1, client.Buy, 5, 10_000)))
	c.mustExecute(t, sdk, 3, client.NewPlaceOrder(newOrder(3, 1, client.Sell, 6, 10_000)))
	require.EqualValues(t, 6, c.countSoldLots(t, sdk, 3))
}
