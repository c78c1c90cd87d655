package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// An operator deletes the previous process's data once the new one is ready.
func TestProcessWithAReplacementKeyIsReadyOnlyWithItsHistory(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(120, promptTimeout)
	key := h.replaceLedgerKey(0, 122)
	h.settleBatches(4, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		return packet.From != node.Ledger(0) || packet.Kind != ledgerrpc.KindFetch || err != nil || fetch.Batch != 10
	}
	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	for range 2 {
		h.RunFor(recoveryTimeout)
		require.EqualValues(t, 124, h.nodes[0].Status().Batch, h.nodes[0].Status().Reason)
		require.Contains(t, h.nodes[0].Status().Reason, "waiting for the history")
		require.False(t, h.nodes[0].Status().Ready)
		h.startLedgerWithKey(0, h.disks[0], key)
	}
	h.Intercept = nil
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[0].Status().Ready }))
	require.Empty(t, h.nodes[0].replicas.groups[0].history.ListGaps())
}
