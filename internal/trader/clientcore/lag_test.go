package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runSettledGateways advances the time while each gateway greets its connections, and names its entry of settledBatches.
func (h *harness) runSettledGateways(duration time.Duration, settledBatches ...uint64) {
	const step = 10 * time.Millisecond
	for range duration / step {
		h.advanceTime(step)
		for index, connection := range h.connections {
			open := connection.Receiver.(*link)
			h.cutBatch = settledBatches[open.gateway]
			if open.phase == phaseConnecting {
				h.selectConnection(index).acceptConnection()
			} else if open.canSend() && !open.probedAt.IsZero() {
				progress := h.newCertifiedProgress(h.cutBatch)
				progress.SettledBatch = h.cutBatch
				h.selectConnection(index).answerProbe(progress)
			}
		}
	}
}

func TestPrimaryIsLeftOnlyOnceAnotherGatewayIsAhead(t *testing.T) {
	for _, config := range []Config{{}, {DisableStandby: true}} {
		h := startHarness(t, config, 0)
		h.runSettledGateways(20*time.Second, startBatch, startBatch)
		require.False(t, h.connections[0].isClosed, "the whole network has stopped")

		h.runSettledGateways(11*time.Second, startBatch, startBatch+1)
		require.True(t, h.connections[0].isClosed)
		require.True(t, h.selectConnection(1).hasSubscribed())
		h.runSettledGateways(20*time.Second, startBatch, startBatch+30)
		require.Equal(t, 1, h.core.failover.primary.gateway)
	}
}

func TestPrimaryWithAnOldStreamIsKeptWhileItIsCurrent(t *testing.T) {
	h := startHarness(t, Config{}, 0)
	h.runSettledGateways(20*time.Second, startBatch+30, startBatch+30)
	require.False(t, h.connections[0].isClosed)
}

func TestPartitionedPrimaryIsLeftWithinFourSeconds(t *testing.T) {
	h := startHarness(t, Config{}, 0)
	h.runSettledGateways(4*time.Second, startBatch, startBatch+10)
	require.True(t, h.connections[0].isClosed)
}
