package clientcore

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestSaturatedStandbyStaysUntilThePrimaryStalls(t *testing.T) {
	h := newStandbyHarness(t)
	standby := h.core.failover.standby
	refuseProbe := func() {
		standby.sendProbe()
		sent := h.selectConnection(1).listSent()
		failure := &kiwarav1.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 30_000}
		h.deliverMessages(&kiwarav1.ServerMessage{RequestId: sent[len(sent)-1].RequestId, Body: &kiwarav1.ServerMessage_Error{Error: failure}})
	}
	refuseProbe()
	require.False(t, h.isClosed)
	h.submitOperations(1, newPlaceOrder(1))
	for !h.core.failover.primary.isStalled {
		h.advanceTime(100 * time.Millisecond)
	}
	refuseProbe()
	require.True(t, h.connections[1].isClosed)
	require.Zero(t, h.core.failover.primary.gateway)
}

func TestExpiryChecksDialEverMoreRarely(t *testing.T) {
	h := newHarness(t, Config{})
	h.core.ConfirmExpiry(&Handle{Trader: 1, FirstBatch: 1, ExpiryBatch: 2}, func(ExpiryResult) {})
	for range 600 {
		for _, dialed := range h.connections[1:] {
			dialed.HandleDisconnect(io.EOF)
		}
		h.runGateways(100*time.Millisecond, map[int]uint64{0: startBatch})
	}
	require.Greater(t, len(h.dialed), 5)
	require.Less(t, len(h.dialed), 25, "dials in a minute, with those of the lagMonitor; the dialPacer alone allows over 60")
}
