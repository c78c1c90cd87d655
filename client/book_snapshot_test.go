package client_test

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func (c *testCluster) readSnapshot(t *testing.T, sdk *client.Client, instruments ...client.InstrumentID) (snapshot *client.BookEvent) {
	for event, err := range sdk.WatchBooks(c.ctx, instruments...) {
		require.NoError(t, err)
		snapshot = event
		break
	}
	require.True(t, snapshot.IsSnapshot)
	return snapshot
}

// Bug 3303: a batch stays readable only for a limited time, which a snapshot of many books can exceed.
func TestSnapshotOfManyBooksMovesToLaterBatches(t *testing.T) {
	t.Parallel()
	const marketCount, delayedIndex, administrator = 100, 40, 0
	c := startCluster(t, clustertest.BuildExecutable(t))
	// With one gateway, the watcher reads no batch before one that sdk has seen.
	gateways := []int{0}
	instruments := c.listMarkets(t, marketCount, false)
	sdk := c.dialConfig(t, client.Config{Traders: deriveTraders(administrator, 1, 2), Gateways: gateways})
	c.mustExecute(t, sdk, 1, client.NewCancelAll(client.OrderFilter{}))
	var changedBatch atomic.Uint64
	changeBooks := func() {
		for _, instrument := range []client.InstrumentID{instruments[0], instruments[delayedIndex], instruments[marketCount-1]} {
			buy, sell := newOrder(1, sdk.NewOrderID(), client.Buy, 5, 1000), newOrder(2, sdk.NewOrderID(), client.Sell, 2, 1000)
			buy.Instrument, sell.Instrument = instrument, instrument
			for trader, order := range map[client.TraderID]client.Order{1: buy, 2: sell} {
				_, err := sdk.Execute(c.ctx, trader, client.NewPlaceOrder(order))
				assert.NoError(t, err)
			}
		}
		if result, err := sdk.Execute(c.ctx, administrator, client.NewSetHalt(instruments[0], true)); assert.NoError(t, err) {
			changedBatch.Store(result.Batch)
		}
	}
	var isDelayed atomic.Bool
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			_ = frame.UnmarshalVT(encoded) // The SDK encoded it.
			isDelayedRead := func(message *kiwarav1.ClientMessage) bool {
				return message.GetGetDepth().GetInstrument() == uint32(instruments[delayedIndex])
			}
			if !slices.ContainsFunc(frame.Messages, isDelayedRead) || isDelayed.Swap(true) {
				send(encoded)
				return
			}
			delayed := bytes.Clone(encoded)
			go func() {
				changeBooks()
				send(delayed)
			}()
		}, deliver
	})
	snapshot := c.readSnapshot(t, (&testCluster{c.Cluster, ctx}).dialConfig(t, client.Config{Gateways: gateways}), instruments...)
	require.NotZero(t, changedBatch.Load())
	require.GreaterOrEqual(t, snapshot.Batch, changedBatch.Load())
	require.Len(t, snapshot.Books, marketCount)
	require.Equal(t, []client.Level{{Price: 1000, Quantity: 3}}, snapshot.Books[0].ChangedBids)
	for index, actual := range snapshot.Books {
		expected := *c.readSnapshot(t, sdk, instruments[index]).Books[0]
		require.True(t, proto.Equal(expected.Update, actual.Update), "expected %v, got %v", expected.Update, actual.Update)
		expected.Batch, expected.Update, expected.Band = snapshot.Batch, actual.Update, actual.Band
		require.Equal(t, &expected, actual)
	}
}
