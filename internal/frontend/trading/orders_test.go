package trading

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestStatusOfAReusedOrderID(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealWindowMS = 2000
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3, GatewayCount: 1})
	sdk, err := client.Dial(t.Context(), client.Config{Network: started.Network(), Traders: []client.Trader{
		{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}, {ID: 2, Key: protocoltest.DeriveKey("trader", 2)},
	}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	service := NewService(sdk, 1)
	newBid := func(id uint64, quantity int64) client.Order {
		return client.Order{ClientOrderID: id, Account: 2, Side: client.Buy, Price: 100, Quantity: quantity, TimeInForce: client.GoodTillCancelled}
	}
	execute := func(trader client.TraderID, operations ...client.Operation) {
		_, err := sdk.Execute(t.Context(), trader, operations...)
		require.NoError(t, err)
	}
	getStatus := func(id uint64) OrderStatus {
		status, err := service.GetOrderStatus(t.Context(), id)
		require.NoError(t, err)
		return status
	}
	execute(1, client.NewPlaceOrder(newBid(7, 10)))
	unfilled := *getStatus(7).Filled
	execute(2, client.NewPlaceOrder(client.Order{ClientOrderID: 1, Account: 4, Side: client.Sell, Price: 100, Quantity: 4}))
	filled := *getStatus(7).Filled
	require.NotEqual(t, unfilled, filled)
	execute(1, client.NewReplaceOrder(7, newBid(7, 6)), client.NewReplaceOrder(7, newBid(7, 5)))
	require.Equal(t, filled, *getStatus(7).Filled)

	execute(1, client.NewReplaceOrder(7, newBid(8, 5)), client.NewPlaceOrder(newBid(7, 1)), client.NewReplaceOrder(7, newBid(7, 2)))
	status := getStatus(7)
	require.Equal(t, unfilled, *status.Filled)

	mismatched := newBid(7, 1)
	mismatched.Side = client.Sell
	result, _ := sdk.Execute(t.Context(), 1, client.NewReplaceOrder(7, mismatched), client.NewCancelOrder(7))
	require.Equal(t, []client.ResultCode{client.ResultReplaceMismatch, client.ResultOK}, result.Codes)
	require.Equal(t, "cancelled", getStatus(7).State)
	result, _ = sdk.Execute(t.Context(), 1, client.NewReplaceOrder(8, mismatched))
	require.Equal(t, []client.ResultCode{client.ResultReplaceMismatch}, result.Codes)
	status = getStatus(7)
	require.Equal(t, "rejected", status.State)

	// The fill follows the rejection within one batch.
	execute(2, client.NewPlaceOrder(client.Order{ClientOrderID: 2, Account: 4, Side: client.Sell, Price: 101, Quantity: 1, TimeInForce: client.GoodTillCancelled}))
	crossing := newBid(7, 1)
	crossing.Price = 101
	result, _ = sdk.Execute(t.Context(), 1, client.NewPlaceOrder(crossing), client.NewReplaceOrder(7, mismatched))
	require.Equal(t, []client.ResultCode{client.ResultOK, client.ResultReplaceMismatch}, result.Codes)
	require.Equal(t, "filled", getStatus(7).State)
}
