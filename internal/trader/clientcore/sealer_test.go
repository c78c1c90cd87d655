package clientcore

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestPaddingBecomesWideOnceARaisedEnvelopeHasExpired(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	protocoltest.Amend(network, 1, protocol.SetParameters("rules_version", "3"))
	h, timed := newHarnessInEpoch(t, Config{Network: network, Gateways: []int{0}, BundleInterval: -1, StallTimeout: time.Hour}), newPlaceOrder(1)
	h.advanceTime(maxHeartbeatInterval)
	h.grantAllSubkeys()
	timed.Order.TimeInForce, timed.Order.ExpiryMS = protocol.GoodTillTime, 1
	raised := h.submitOperations(1, timed, timed)
	requireOpens(t, 1, raised)
	require.EqualValues(t, 2, raised.SizeClass)

	h.deliverMessages(newVerdictsUnder(h.newHeader(raised.ExpiryBatch-1, 1), protocol.VerdictAdmitted, raised))
	narrow := h.submitOperations(2, newPlaceOrder(2), newPlaceOrder(3))
	require.Len(t, narrow.Ciphertext, protocol.KeyCheckBytes+2*24)

	h.deliverMessages(newVerdictsUnder(h.newHeader(raised.ExpiryBatch, 1), protocol.VerdictAdmitted, narrow))
	require.Len(t, h.submitOperations(2, newPlaceOrder(4), newPlaceOrder(5)).Ciphertext, protocol.KeyCheckBytes+2*32)
	require.EqualValues(t, 1, h.submitOperations(2, timed, timed).SizeClass)
}

func TestRaisedSizeClassNeverExceedsTheQuota(t *testing.T) {
	const orderCount = 64
	timed := newPlaceOrder(1)
	timed.Order.TimeInForce, timed.Order.ExpiryMS = protocol.GoodTillTime, 1
	for _, quotaSlots := range []int{orderCount, 3 * orderCount, 33 * orderCount} {
		h := newQuotaHarness(t, uint32(quotaSlots))
		for range 40 {
			h.submitOperations(1, slices.Repeat([]protocol.Operation{timed}, orderCount)...)
		}
		require.Equal(t, quotaSlots, h.cutBatchWith(startBatch+1, protocol.VerdictAdmitted))
	}
}

// Versions with different size classes would show whether the class was raised, and so a part of the body.
func TestResealedEnvelopeKeepsItsSizeClass(t *testing.T) {
	timed := newPlaceOrder(1)
	timed.Order.TimeInForce, timed.Order.ExpiryMS = protocol.GoodTillTime, 1
	for _, epochs := range [][2]uint32{{1, 0}, {0, 1}, {1, 2}} {
		network := protocoltest.NewFixtureNetwork()
		protocoltest.Amend(network, 1, protocol.SetParameters("rules_version", "3"))
		h := newHarnessInEpoch(t, Config{Network: network, Gateways: []int{0}, BundleInterval: -1, StallTimeout: time.Hour})
		h.advanceTime(maxHeartbeatInterval)
		h.grantAllSubkeys()
		h.deliverMessages(newVerdictsUnder(h.newHeader(startBatch+1, epochs[0]), protocol.VerdictAdmitted, h.submitOperations(2, newPlaceOrder(2))))
		envelope := h.submitOperations(1, timed, timed)
		first := *envelope
		require.Equal(t, epochs[0], first.Epoch)

		h.deliverMessages(newVerdictsUnder(h.newHeader(startBatch+2, epochs[1]), protocol.VerdictWrongEpoch, envelope))
		h.grantAllSubkeys()
		require.Equal(t, epochs[1], envelope.Epoch)
		require.Equal(t, first.SizeClass, envelope.SizeClass, "epochs %v", epochs)
		if envelope.Epoch != 0 {
			requireOpens(t, envelope.Epoch, envelope)
		}
	}
}

// Unused slots would count as failed operations.
func TestResealWithoutExportedOperationsLowersTheSizeClass(t *testing.T) {
	h := newHarnessInEpoch(t, Config{})
	envelope := h.submitOperations(1, slices.Repeat([]protocol.Operation{newPlaceOrder(1)}, 7)...)
	require.Same(t, envelope, h.submitOperations(1, newPlaceOrder(2)))
	h.advanceTime(maxHeartbeatInterval)
	h.grantAllSubkeys()
	require.EqualValues(t, 3, envelope.SizeClass)

	h.core.ExportHandle(envelope, OperationRange{0, 7}, context.Canceled)
	h.deliverMessages(newVerdicts(startBatch+1, protocol.VerdictWrongEpoch, envelope))
	require.Equal(t, []protocol.Operation{newPlaceOrder(2)}, envelope.AppendOperations(nil))
	require.Zero(t, envelope.SizeClass)
}
