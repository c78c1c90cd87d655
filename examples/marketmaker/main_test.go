package main

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestQuotesFollowTradesAndAreWithdrawn(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode = protocol.RevealEscrow
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	taker, err := client.Dial(ctx, client.Config{Network: started.Network(), Traders: []client.Trader{{ID: 2, Key: protocoltest.DeriveKey("trader", 2)}}})
	require.NoError(t, err)
	defer taker.Close()
	waitForQuotes := func(bid, ask int64) {
		for batch, err := range taker.WatchMarkets(ctx, client.MarketQuery{Instruments: []client.InstrumentID{0}, AfterBatch: new(uint64)}) {
			require.NoError(t, err)
			if len(batch.Markets) > 0 && len(batch.Markets[0].Data.Bids) == 1 && batch.Markets[0].Data.Bids[0].Price == bid {
				require.Equal(t, ask, batch.Markets[0].Data.Asks[0].Price)
				return
			}
		}
	}

	keyPath := filepath.Join(t.TempDir(), "trader.key")
	require.NoError(t, client.WriteKey(keyPath, protocoltest.DeriveKey("trader", 1)))
	makerContext, stopMaker := context.WithCancel(ctx)
	stopped := make(chan error, 1)
	go func() {
		stopped <- makeMarket(makerContext, options{
			networkPath: started.NetworkPath(), keyPath: keyPath, trader: 1, symbol: "AAA-USD", initialPrice: "1", quantity: "10", halfSpreadTicks: 2,
		})
	}()
	waitForQuotes(98, 102)
	_, err = taker.PlaceOrder(ctx, 2, client.Order{Account: 4, Side: client.Sell, Quantity: 10, Price: 98, TimeInForce: client.GoodTillCancelled})
	require.NoError(t, err)
	waitForQuotes(95, 99)

	stopMaker()
	require.NoError(t, <-stopped)
	probe, err := taker.PlaceOrder(ctx, 2, client.Order{Account: 4, Side: client.Sell, Quantity: 1, Price: 1})
	require.NoError(t, err)
	require.Nil(t, probe.Fill)
}
