package main

import (
	"context"
	"path/filepath"
	"slices"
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
	taker, err := client.Dial(ctx, client.Config{Network: started.Network(), Traders: []client.Trader{{ID: 0, Key: protocoltest.DeriveKey("trader", 0)}, {ID: 2, Key: protocoltest.DeriveKey("trader", 2)}}})
	require.NoError(t, err)
	defer taker.Close()
	waitForQuotes := func(bid, ask int64) {
		getBest := func(levels []client.Level) int64 {
			return append(slices.Clip(levels), client.Level{})[0].Price
		}
		for event, err := range taker.WatchBooks(ctx, 0) {
			require.NoError(t, err, "expected the bid %d and the ask %d", bid, ask)
			if book := event.Books[0]; getBest(book.Bids) == bid && getBest(book.Asks) == ask {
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

	// The maker leaves during a call. Its next bid would take the ask that arrives meanwhile, and so stays below it.
	_, err = taker.Execute(ctx, 0, client.NewSetMarket(0, client.SettingCallUntilMS, time.Now().Add(time.Hour).UnixMilli()))
	require.NoError(t, err)
	waitForQuotes(0, 0)
	_, err = taker.PlaceOrder(ctx, 2, client.Order{Account: 4, Side: client.Sell, Quantity: 10, Price: 93, TimeInForce: client.GoodTillCancelled})
	require.NoError(t, err)
	_, err = taker.Execute(ctx, 0, client.NewSetMarket(0, client.SettingCallUntilMS, 0))
	require.NoError(t, err)
	waitForQuotes(92, 93)

	stopMaker()
	require.NoError(t, <-stopped)
	probe, err := taker.PlaceOrder(ctx, 2, client.Order{Account: 4, Side: client.Sell, Quantity: 1, Price: 1})
	require.NoError(t, err)
	require.Nil(t, probe.Fill)
}
