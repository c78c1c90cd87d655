package escrow_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	require.Equal(t, orders.EncodedBytes(), cancels.EncodedBytes())
	fewer, _ := sealCompact(t, network, 1, order, order, cancel)
	require.Equal(t, orders.EncodedBytes(), fewer.EncodedBytes())
}

func TestCompactPaddingUsesNoQuota(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	var operations []protocol.Operation
	for range 130 {
		operations = append(operations, protocol.Operation{Kind: protocol.OperationReplaceOrder, TargetOrderID: 7, Order: testOrder})
		padded, key := sealCompact(t, network, 1, operations...)
		body := protocol.AppendBody(nil, operations...)
		require.Equal(t, body, openEnvelope(network, padded, key))
		require.Len(t, padded.Ciphertext, protocol.KeyCheckBytes+padded.QuotaSlots()*protocol.ShortSlotBytes)
		unpadded := removePadding(network, padded, operations...)
		require.Equal(t, unpadded.QuotaSlots(), padded.QuotaSlots())
		require.Equal(t, body, openEnvelope(network, unpadded, key))
	}
}

// removePadding returns envelope as a client of release 0.4.0 seals it.
func removePadding(network *protocol.Network, envelope protocol.Envelope, operations ...protocol.Operation) protocol.Envelope {
	packed, _ := protocol.PackBody(nil, protocol.AppendBody(nil, operations...))
	envelope.SetCompactCiphertext(envelope.Ciphertext[:protocol.KeyCheckBytes+len(packed)])
	envelope.Sign(network, protocoltest.DeriveKey("trader", 1))
	return envelope
}
