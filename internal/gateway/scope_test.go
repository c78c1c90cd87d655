package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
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

func TestScopedOrderStatusFindsAnOpeningBeyondOneSearch(t *testing.T) {
	t.Parallel()
	// One job of the search reads 16 pages.
	const trader, orderID, ownAccount, otherAccount, pageCount = 1, 7, 3, 2, 40
	cluster := gatewaytest.StartCluster(t)
	owner, readerKey, deskKey := connectClient(t, cluster, 0, trader), protocoltest.DeriveKey("reader", trader), protocoltest.DeriveKey("desk", trader)
	order := newOrder(trader, orderID, protocol.SideBuy)
	order.Order.Account = ownAccount
	owner.settleOperations(trader, order,
		protocol.Operation{Kind: protocol.OperationAddKey, Key: readerKey.PublicKey(), ReadOnly: true, Scope: &protocol.KeyScope{FirstAccount: ownAccount, LastAccount: ownAccount}},
		protocol.Operation{Kind: protocol.OperationAddKey, Key: deskKey.PublicKey(), TradeOnly: true, Scope: &protocol.KeyScope{FirstAccount: otherAccount, LastAccount: otherAccount}},
	)
	// Each rejected duplicate is a record of orderID.
	for range pageCount {
		sealed := owner.submitEnvelope(owner.sealOperations(trader, order))
		owner.revealEnvelope(sealed, owner.waitForVerdict(sealed).Batch)
		owner.waitForOutcome(sealed)
	}
	owner.settleOperations(trader, newCancel(orderID))
	// Each page ends after one batch with such a record, as it does among large batches.
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		query, err := ledgerrpc.DecodeQuery(packet.Payload)
		if packet.Kind == ledgerrpc.KindQuery && err == nil && query.Kind == ledgerrpc.QueryOrderEvents {
			query.MaxBytes = 1
			packet.Payload = query.Message().Payload
		}
		return true
	}

	getStatus := func(key *signature.PrivateKey) *kiwarav1.ServerMessage {
		client := connectClient(t, cluster, 0)
		require.Empty(t, client.callGateway(cluster.NewAuthenticate(client.hello, trader, key).GetAuthenticate()).GetAuthenticated().Failures)
		return client.callGateway(&kiwarav1.GetOrderStatus{Trader: trader, ClientOrderId: orderID})
	}
	require.Equal(t, kiwarav1.OrderState_ORDER_STATE_CLOSED, getStatus(readerKey).GetOrderStatus().GetState())
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, getStatus(deskKey).GetError().GetCode())
}
