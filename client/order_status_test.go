package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The interceptor ends each rejected replacement's search early, as a gateway does in a long history.
func TestRejectedReplacementOutlivesAContinuedSearch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.BuildExecutable(t))
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return send, func(encoded []byte) {
			var frame kiwarav1.ServerFrame
			_ = frame.UnmarshalVT(encoded) // The gateway encoded it.
			for _, message := range frame.Messages {
				if status := message.GetOrderStatus(); status.GetState() == kiwarav1.OrderState_ORDER_STATE_REJECTED {
					status.State, status.NextBatch = kiwarav1.OrderState_ORDER_STATE_UNKNOWN, status.StateBatch-1
				}
			}
			encoded, _ = frame.MarshalVT()
			deliver(encoded)
		}
	})
	sdk := (&testCluster{c.Cluster, ctx}).dialTraders(t, 1)
	oneBatch := newOrder(1, 7, client.Buy, 1, 1)
	oneBatch.TimeInForce = client.OneBatch
	c.mustExecute(t, sdk, 1, client.NewPlaceOrder(oneBatch))
	var result *client.Result
	for range 2 {
		result, _ = sdk.Execute(c.ctx, 1, client.NewReplaceOrder(7, oneBatch), client.NewReplaceOrder(7, newOrder(1, 8, client.Buy, 1, 1)))
		require.Equal(t, []client.ResultCode{client.ResultUnknownOrder, client.ResultUnknownOrder}, result.Codes)
	}

	status, err := sdk.GetOrderStatus(c.ctx, 1, 7)
	require.NoError(t, err)
	require.EqualValues(t, client.CloseExpired, status.CloseReason)
	status, err = sdk.GetOrderStatus(c.ctx, 1, 8)
	require.NoError(t, err)
	require.Equal(t, kiwarav1.OrderState_ORDER_STATE_REJECTED, status.State)
	require.Equal(t, result.Batch, status.StateBatch)

	c.mustExecute(t, sdk, 1, client.NewPlaceOrder(newOrder(1, 9, client.Buy, 1, 1)))
	for id, expectedCount := range map[uint64]int{8: 0, 9: 1} {
		open, err := sdk.GetOpenOrder(c.ctx, 1, id)
		require.NoError(t, err)
		require.Len(t, open.Orders, expectedCount, "GetOpenOrder of ID %d", id)
	}
}

// The interceptor continues a search until a reply names a later batch, in which the order could have opened and closed.
func TestContinuedSearchNamesTheBatchThatItHasSearchedFrom(t *testing.T) {
	c := startCluster(t, clustertest.BuildExecutable(t))
	var firstBatch atomic.Uint64
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return send, func(encoded []byte) {
			var frame kiwarav1.ServerFrame
			_ = frame.UnmarshalVT(encoded) // The gateway encoded it.
			for _, message := range frame.Messages {
				status := message.GetOrderStatus()
				if status != nil && (firstBatch.CompareAndSwap(0, status.Batch) || status.Batch == firstBatch.Load()) {
					status.NextBatch = 1
				}
			}
			encoded, _ = frame.MarshalVT()
			deliver(encoded)
		}
	})
	sdk := (&testCluster{c.Cluster, ctx}).dialTraders(t, 1)
	c.mustExecute(t, sdk, 1, client.NewPlaceOrder(newOrder(1, 6, client.Buy, 1, 1)))
	status, err := sdk.GetOrderStatus(c.ctx, 1, 7)
	require.NoError(t, err)
	require.Equal(t, kiwarav1.OrderState_ORDER_STATE_UNKNOWN, status.State)
	require.Equal(t, firstBatch.Load(), status.Batch)
}
