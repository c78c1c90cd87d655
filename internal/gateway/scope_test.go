package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestPagesOfOpenOrdersNameNoOrderOutsideTheScope(t *testing.T) {
	const trader, visibleAccount = 1, 3
	cluster, key := gatewaytest.StartCluster(t), protocoltest.DeriveKey("reader", trader)
	scope := &protocol.KeyScope{FirstAccount: visibleAccount, LastAccount: visibleAccount}
	operations := []protocol.Operation{{Kind: protocol.OperationAddKey, Key: key.PublicKey(), ReadOnly: true, Scope: scope}}
	for id := uint64(1); id <= 8; id++ {
		order := newOrder(trader, id, protocol.SideBuy)
		if id%3 == 0 {
			order.Order.Account = visibleAccount
		}
		operations = append(operations, order)
	}
	connectClient(t, cluster, 0, trader).settleOperations(trader, operations...)
	reader := connectClient(t, cluster, 0)
	require.Empty(t, reader.callGateway(cluster.NewAuthenticate(reader.hello, trader, key).GetAuthenticate()).GetAuthenticated().Failures)

	first := reader.callGateway(&kiwarav1.GetOpenOrders{Trader: trader, Limit: 1}).GetOpenOrders()
	require.EqualValues(t, 6, first.GetNextOrderId())
	second := reader.callGateway(&kiwarav1.GetOpenOrders{Trader: trader, Limit: 1, FirstOrderId: first.GetNextOrderId()}).GetOpenOrders()
	require.Nil(t, second.NextOrderId)
	require.Equal(t, []uint64{3, 6}, []uint64{first.Orders[0].Order.ClientOrderId, second.Orders[0].Order.ClientOrderId})
}
