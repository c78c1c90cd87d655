package client_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// testDelayedOrder delivers an order after its cancel has settled, as a gateway does that resumes after a failover.
func testDelayedOrder(t *testing.T, c *testCluster) {
	const trader client.TraderID = 1
	var hasDelayed atomic.Bool
	delayed := make(chan func(), 1)
	ctx := clientconn.WithInterceptor(c.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			if frame.UnmarshalVT(encoded) != nil || frame.Messages[0].GetSubmit() == nil || hasDelayed.Swap(true) {
				send(encoded)
				return
			}
			copied := append([]byte(nil), encoded...)
			delayed <- func() { send(copied) }
		}, deliver
	})
	sdk := (&testCluster{c.Cluster, ctx}).dialConfig(t, client.Config{Traders: deriveTraders(trader), Gateways: []int{0}})
	_, err := sdk.Submit(trader, client.NewPlaceOrder(newOrder(trader, 1, client.Buy, 1, 1)))
	require.NoError(t, err)
	sendOrder := <-delayed
	c.mustExecute(t, sdk, trader, client.NewCancelAll(client.OrderFilter{}))
	sendOrder()
	c.mustExecute(t, sdk, trader, client.NewPlaceOrder(newOrder(trader, 2, client.Buy, 1, 1)))
	require.Equal(t, []uint64{2}, c.getOpenOrderIDs(t, sdk, trader))
}
