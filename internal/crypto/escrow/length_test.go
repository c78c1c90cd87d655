package escrow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestCompactLengthHidesTheKindsOfOperation(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	order := protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: testOrder}
	cancel := protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: 7}
	orders, _ := sealCompact(t, network, 1, order, order, order, order)
	cancels, _ := sealCompact(t, network, 1, order, cancel, cancel, cancel)
	require.Equal(t, orders.SizeClass, cancels.SizeClass)
	require.Equal(t, orders.CancelOnly, cancels.CancelOnly)
	knownissue.ExpectFailure(t, 418, func(t testing.TB) {
		require.Equal(t, orders.EncodedBytes(), cancels.EncodedBytes())
	})
}
