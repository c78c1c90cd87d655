package escrow_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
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

func TestNarrowLengthShowsOnlyTheSizeClass(t *testing.T) {
	network, timed := protocoltest.NewFixtureNetwork(), testOrder
	timed.TimeInForce, timed.ExpiryMS = protocol.GoodTillTime, 1
	kinds := []protocol.Operation{
		{Kind: protocol.OperationPlaceOrder, Order: testOrder}, {Kind: protocol.OperationPlaceOrder, Order: timed}, {Kind: protocol.OperationCancelOrder, TargetOrderID: 7},
	}
	for _, count := range []int{1, 2, 3, 4, 96, 97, 128, 512, 513, 1024} {
		for index, kind := range kinds {
			operations := slices.Repeat([]protocol.Operation{kind}, count)
			sealed, key := sealPadded(t, network, 1, escrow.NarrowPadding, operations...)
			require.Equal(t, protocol.AppendBody(nil, operations...), openEnvelope(network, sealed, key))
			slotBytes := 24
			if sealed.SizeClass == 0 || sealed.SizeClass == protocol.MaxSizeClass {
				slotBytes = 32
			}
			require.Len(t, sealed.Ciphertext, protocol.KeyCheckBytes+slotBytes<<sealed.SizeClass, "%d operations of kind %d", count, index)
			expectedClass := protocol.SizeClassFor(count)
			if kind.Order == timed && slices.Contains([]int{2, 4, 97, 128, 512}, count) {
				expectedClass++
			}
			require.Equal(t, expectedClass, sealed.SizeClass, "%d operations of kind %d", count, index)
		}
	}
}

// removePadding returns envelope as a client of release 0.4.0 seals it.
func removePadding(network *protocol.Network, envelope protocol.Envelope, operations ...protocol.Operation) protocol.Envelope {
	packed, _ := protocol.PackBody(nil, protocol.AppendBody(nil, operations...))
	envelope.SetCompactCiphertext(envelope.Ciphertext[:protocol.KeyCheckBytes+len(packed)])
	envelope.Sign(network, protocoltest.DeriveKey("trader", 1))
	return envelope
}
