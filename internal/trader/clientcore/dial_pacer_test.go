package clientcore

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// handleDials passes each connection from firstIndex on to handle, a millisecond after its dial, and counts them.
func (h *harness) handleDials(firstIndex int, duration time.Duration, handle func()) (dialCount int) {
	for end := h.now.Add(duration); h.now.Before(end); h.advanceTime(time.Millisecond) {
		for _, dialed := range h.connections[firstIndex+dialCount:] {
			h.testConnection = dialed
			handle()
			dialCount++
		}
	}
	return dialCount
}

func TestClientDialsAtMostOnceASecondWhileEveryGatewayFails(t *testing.T) {
	const outageSeconds = 30
	for name, failConnection := range map[string]func(*harness){
		"before its hello": func(h *harness) { h.HandleDisconnect(io.EOF) },
		"after a batch": func(h *harness) {
			connection := h.testConnection
			h.acceptConnection()
			h.cutBatch++
			h.deliverMessages(newSettledBatch(h.cutBatch))
			connection.HandleDisconnect(io.EOF)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := startHarness(t, Config{}, 0)
			h.HandleDisconnect(io.EOF)
			dialCount := h.handleDials(1, outageSeconds*time.Second, func() { failConnection(h) })
			require.LessOrEqual(t, dialCount, outageSeconds)

			h.handleDials(1+dialCount, 1500*time.Millisecond, func() { h.acceptConnection() })
			require.True(t, h.core.failover.canSend())
		})
	}
}

func TestClientWithWaitingOperationsDialsAboutTwiceASecond(t *testing.T) {
	const outageSeconds = 20
	h := newHarness(t, Config{DisableStandby: true})
	h.HandleDisconnect(io.EOF)
	dialCount := 0
	for range outageSeconds {
		h.submitOperations(1, newPlaceOrder(1))
		dialCount += h.handleDials(1+dialCount, time.Second, func() { h.HandleDisconnect(io.EOF) })
	}
	require.InDelta(t, 2*outageSeconds, dialCount, outageSeconds/2)
}

func TestExpiryCheckDialsADeadSecondGatewayAtMostOnceASecond(t *testing.T) {
	const outageSeconds = 30
	h := newHarnessInEpoch(t, Config{})
	h.core.ConfirmExpiry(&Handle{Trader: 1, FirstBatch: startBatch, ExpiryBatch: startBatch}, func(ExpiryResult) {})
	dialCount := 0
	for end := h.now.Add(outageSeconds * time.Second); h.now.Before(end); {
		dialCount += h.handleDials(1+dialCount, 100*time.Millisecond, func() { h.HandleDisconnect(io.EOF) })
		h.selectConnection(0).deliverMessages(newProgress(0, &kiwarav1.Progress{CutBatch: startBatch}))
	}
	require.Positive(t, dialCount)
	require.LessOrEqual(t, dialCount, outageSeconds)
}
