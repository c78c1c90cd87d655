package client_test

import (
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestBooksStayExactAcrossAFailoverAndAMassCancel(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.BuildExecutable(t))
	sdk, watcher := c.dialConfig(t, client.Config{Traders: deriveTraders(0, 1, 2), Gateways: []int{1}}), c.dialConfig(t, client.Config{Gateways: []int{0, 1}})
	c.placeBids(t, sdk, 1, 50)
	next, stop := iter.Pull2(watcher.WatchBooks(c.ctx, 1, 0))
	defer stop()
	var book *client.Book
	// requireBook reads the events up to batch, compares the book with a query, and returns the number of snapshots.
	requireBook := func(batch uint64) (snapshotCount int) {
		for book == nil || book.Batch < batch {
			event, err, _ := next()
			require.NoError(t, err)
			book = event.Books[0]
			if event.IsSnapshot {
				require.Len(t, event.Books, 2)
				snapshotCount++
			}
		}
		depth, err := sdk.GetDepth(c.ctx, 0)
		require.NoError(t, err)
		for side, levels := range [][]*kiwarav1.Level{depth.Bids, depth.Asks} {
			expected := []client.Level{}
			for _, level := range levels {
				expected = append(expected, client.Level{Price: level.Price, Quantity: level.Quantity})
			}
			require.Equal(t, expected, [][]client.Level{book.Bids, book.Asks}[side])
		}
		return snapshotCount
	}
	placeOrder := func(id uint64, side client.Side, quantity, price int64) uint64 {
		return c.mustExecute(t, sdk, 2, client.NewPlaceOrder(newOrder(2, id, side, quantity, price))).Batch
	}
	require.Equal(t, 1, requireBook(placeOrder(1, client.Buy, 7, 2)))
	require.Zero(t, requireBook(placeOrder(2, client.Sell, 5, 49)))
	require.Equal(t, []any{int64(49), []client.Level{{Price: 50}, {Price: 49}}, []client.Level{{Price: 49, Quantity: 3}}}, []any{book.LastPrice, book.ChangedBids, book.ChangedAsks})

	require.NoError(t, c.Pause(c.NodeIDs(node.RoleGateway)[0]))
	missedBatch := placeOrder(3, client.Buy, 4, 1)
	require.NoError(t, c.Kill(c.NodeIDs(node.RoleGateway)[0]))
	requireBook(missedBatch)

	require.Zero(t, requireBook(c.mustExecute(t, sdk, 1, client.NewCancelAll(client.OrderFilter{})).Batch))
	require.Len(t, book.Bids, 2)
	callEndMS := time.Now().Add(time.Hour).UnixMilli()
	require.Zero(t, requireBook(c.mustExecute(t, sdk, 0, client.NewSetMarket(0, client.SettingCallUntilMS, callEndMS)).Batch))
	require.Zero(t, requireBook(placeOrder(4, client.Sell, 1, 60)))
	require.Zero(t, requireBook(c.mustExecute(t, sdk, 1, client.NewPlaceOrder(newOrder(1, 1, client.Buy, 2, 61))).Batch))
	require.Equal(t, []any{client.PhaseCall, callEndMS, int64(61)}, []any{book.Phase, book.PhaseEndMS, book.Bids[0].Price})
	require.Zero(t, requireBook(c.mustExecute(t, sdk, 0, client.NewSetHalt(0, true)).Batch))
	require.True(t, book.Halted)

	for event, err := range watcher.WatchBooks(c.ctx, 0) {
		require.NoError(t, err)
		require.Equal(t, []any{true, int64(49), client.PhaseCall}, []any{event.Books[0].Halted, event.Books[0].LastPrice, event.Books[0].Phase})
		break
	}
	for _, err := range watcher.WatchBooks(c.ctx, 0, 99) {
		requireErrorCode(t, kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND, err)
	}
}
