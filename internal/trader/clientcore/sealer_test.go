package clientcore

import (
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
