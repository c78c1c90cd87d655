package client_test

import (
	"iter"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestDerivedReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.BuildExecutable(t))
	t.Run("trades and dates", func(t *testing.T) { testTradesAndDates(t, c) })
	t.Run("depth and reservations", func(t *testing.T) { testDepthAndReservations(t, c) })
}

func testTradesAndDates(t *testing.T, c *testCluster) {
	sdk, anonymous := c.dialTraders(t, 1, 2), c.dialTraders(t)
	getTimeMS := watchBatchTimes(t, c, anonymous)
	var batches []uint64
	for i := range int64(3) {
		c.mustExecute(t, sdk, 2, client.NewPlaceOrder(newOrder(2, 1, client.Sell, 1+i, 100+i)))
		batches = append(batches, c.mustExecute(t, sdk, 1, client.NewPlaceOrder(newOrder(1, 1, client.Buy, 1+i, 100+i))).Batch)
	}
	newer, err := anonymous.GetTrades(c.ctx, 0, 0, 2)
	for err == nil && newer.Batch < batches[2] {
		newer, err = anonymous.GetTrades(c.ctx, 0, 0, 2)
	}
	require.NoError(t, err)
	older, err := anonymous.GetTrades(c.ctx, 0, newer.NextBatch, 2)
	require.NoError(t, err)
	require.Equal(t, []any{2, 1, uint64(0)}, []any{len(newer.Trades), len(older.Trades), older.NextBatch})
	for i, trade := range append(newer.Trades, older.Trades...) {
		require.Equal(t, []any{batches[2-i], int64(102 - i), int64(3 - i)}, []any{trade.Batch, trade.Price, trade.Volume})
		require.Equal(t, getTimeMS(trade.Batch), trade.TimeMs)
		for offsetMS := range int64(2) {
			// Consecutive batches can have one time.
			timeMS, expected := trade.TimeMs+offsetMS, trade.Batch
			for getTimeMS(expected-1) >= timeMS {
				expected--
			}
			for getTimeMS(expected) < timeMS {
				expected++
			}
			found, err := anonymous.FindBatch(c.ctx, time.UnixMilli(timeMS))
			require.NoError(t, err)
			require.Equal(t, expected, found)
		}
	}
	_, err = anonymous.GetTrades(c.ctx, 99, 0, 1)
	requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
}

// watchBatchTimes returns a function that waits for the time of a batch that settles after this call.
func watchBatchTimes(t *testing.T, c *testCluster, sdk *client.Client) (getTimeMS func(batch uint64) int64) {
	next, stop := iter.Pull2(sdk.WatchMarkets(c.ctx, client.MarketQuery{Instruments: []client.InstrumentID{0}, EveryBatch: true, BufferBatches: math.MaxUint16}))
	t.Cleanup(stop)
	times := map[uint64]int64{}
	var lastBatch uint64
	readBatch := func() {
		settled, err, _ := next()
		require.NoError(t, err)
		lastBatch, times[settled.Batch] = settled.Batch, settled.TimeMs
	}
	for times[lastBatch-1] == 0 { // The stream may skip batches until it has caught up.
		readBatch()
	}
	return func(batch uint64) int64 {
		for lastBatch < batch {
			readBatch()
		}
		require.Contains(t, times, batch)
		return times[batch]
	}
}

// testDepthAndReservations takes the matchers as the reference: they allow a transfer of exactly the available funds.
func testDepthAndReservations(t *testing.T, c *testCluster) {
	const levelCount = 4 * kiwarav1.MaxPageLimit
	sdk, account := c.dialTraders(t, 3, 4), getFirstAccount(3)
	c.placeBids(t, sdk, 3, levelCount)
	c.placeBids(t, sdk, 4, 15)
	c.mustExecute(t, sdk, 3, client.NewPlaceOrder(newOrder(3, 1, client.Sell, 9, 2*levelCount)))
	depth, err := sdk.GetDepth(c.ctx, 0)
	require.NoError(t, err)
	require.Equal(t, []any{levelCount, 1, int64(9)}, []any{len(depth.Bids), len(depth.Asks), depth.Asks[0].Quantity})
	for i, level := range depth.Bids {
		require.Equal(t, []any{int64(levelCount - i), level.Price <= 15}, []any{level.Price, level.Quantity != 1})
	}
	balances, err := sdk.GetBalances(c.ctx, 3, account, account+1)
	require.NoError(t, err)
	for i, balance := range balances.Balances {
		require.Equal(t, i < 2, balance.Reserved > 0, "%v", balance)
		source, asset := client.AccountID(balance.Account), client.AssetID(balance.Asset)
		_, err := sdk.Execute(c.ctx, 3, client.NewTransfer(source, getFirstAccount(4), asset, balance.Available+1))
		require.ErrorContains(t, err, "insufficient_funds")
		c.mustExecute(t, sdk, 3, client.NewTransfer(source, getFirstAccount(4), asset, balance.Available))
	}
	c.mustExecute(t, sdk, 3, client.NewCancelAll(client.OrderFilter{}))
	depth, err = sdk.GetDepth(c.ctx, 0)
	require.NoError(t, err)
	require.Len(t, depth.Bids, 15)
	for i, level := range depth.Bids {
		require.Equal(t, []int64{int64(15 - i), 1}, []int64{level.Price, level.Quantity}, "orders that a mass close has withdrawn are not in the book")
	}
}
