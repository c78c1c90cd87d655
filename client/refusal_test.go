package client_test

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// testCancelBesideRefusedOrder announces a stall while an order and a cancel wait for credit in one envelope.
func testCancelBesideRefusedOrder(t *testing.T, c *testCluster) {
	const trader, otherTrader client.TraderID = 2, 3
	c.mustExecute(t, c.dialTraders(t, trader), trader, client.NewPlaceOrder(newOrder(trader, 1, client.Buy, 1, 1)))

	var isStalled, hasAnnouncedStall atomic.Bool
	limited := c.withEditedGateway(func(message *kiwarav1.ServerMessage) {
		credit := &kiwarav1.Credit{OrderUnits: 1, CancelUnits: 10_000, ValidMs: 60_000}
		if body := cmp.Or(message.GetProgress(), message.GetHello().GetProgress()); body != nil {
			body.Credit = credit
		} else if body := message.GetAcknowledgments(); body != nil {
			body.Credit = credit
			hasAnnouncedStall.Store(isStalled.Load())
		}
		if hasAnnouncedStall.Load() {
			credit.OrderUnits = 0
		}
	})
	released := make(chan struct{})
	releaseCancel := sync.OnceFunc(func() { close(released) })
	defer releaseCancel()
	limited.ctx = clientconn.WithInterceptor(limited.ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			if !hasAnnouncedStall.Load() || frame.UnmarshalVT(encoded) != nil || frame.Messages[0].GetSubmit() == nil {
				send(encoded)
				return
			}
			copied := slices.Clone(encoded)
			go func() {
				<-released
				send(copied)
			}()
		}, deliver
	})
	sdk := limited.dialConfig(t, client.Config{Traders: deriveTraders(trader, otherTrader), Gateways: []int{0}})
	cancelAll := client.NewCancelAll(client.OrderFilter{})
	// The debt of this envelope lasts longer than the test. Its order, which repeats an ID, keeps it out of the reserve for cancels.
	operations := slices.Repeat([]client.Operation{client.NewCancelOrder(9)}, 1023)
	_, err := sdk.Execute(c.ctx, trader, append(operations, client.NewPlaceOrder(newOrder(trader, 1, client.Buy, 1, 1)))...)
	require.Equal(t, client.ResultUnknownOrder, requireErrorType[*client.OperationError](t, err).Code)
	order, err := sdk.Submit(trader, client.NewPlaceOrder(newOrder(trader, 2, client.Buy, 1, 1)))
	require.NoError(t, err)
	cancel, err := sdk.Submit(trader, client.NewCancelOrder(1))
	require.NoError(t, err)
	isStalled.Store(true)
	_, err = sdk.Submit(otherTrader, cancelAll)
	require.NoError(t, err)

	_, err = order.WaitSettled(c.ctx)
	require.True(t, client.IsOverloaded(err), err)
	_, err = order.WaitAcknowledged(c.ctx)
	require.True(t, client.IsOverloaded(err), err)
	releaseCancel()
	_, err = cancel.WaitSettled(c.ctx)
	require.NoError(t, err)
	require.Empty(t, c.getOpenOrderIDs(t, sdk, trader))
}
