package ledger

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// corruptState restarts the node at index with a wrong symbol of instrument 0, on shard 0,
// in a snapshot that passes its checksum.
func (h *harness) corruptState(index int) {
	encoded, symbol := h.nodes[index].store.state.AppendSnapshot(nil), h.Genesis.Instruments[0].Symbol
	encoded[bytes.LastIndex(encoded, []byte(symbol))] ^= 2
	require.NoError(h.t, h.nodes[index].writeSnapshot(encoded))
	h.startLedger(index, h.disks[index])
	h.settleBatches(int(h.Network.Parameters.MaxUnsettledBatches), batchInterval)
}

func TestStateIsNotInstalledIfTheSiblingsDisagree(t *testing.T) {
	h := newSlowReplayHarness(t, 300)
	h.corruptState(1)
	expectedState := h.nodes[0].store.state.AppendSnapshot(nil)
	h.startLedger(0, memoryfs.New())
	h.waitUntilCurrent(0)
	require.Equal(t, expectedState, h.nodes[0].store.state.AppendSnapshot(nil))
	require.EqualValues(t, 1, h.GetEnvironment(node.Ledger(0)).Counters["ledger_wrong_states"])
	require.Zero(t, h.GetEnvironment(node.Ledger(0)).Counters["ledger_installed_states"])
}

func TestWrongStateOfTheOnlySiblingIsReplacedFromTheCertifiedHistory(t *testing.T) {
	h := newSlowReplayHarness(t, 300)
	h.corruptState(1)
	expectedState := h.nodes[0].store.state.AppendSnapshot(nil)
	h.StopNode(node.Ledger(2))
	h.startLedger(0, memoryfs.New())
	h.waitUntilCurrent(0)
	require.NotEqual(t, expectedState, h.nodes[0].store.state.AppendSnapshot(nil))

	// The verification restarts until a snapshot holds its result.
	for range 2 {
		h.startLedger(0, h.disks[0])
		require.False(t, h.nodes[0].Status().Details.(Details).StateVerified)
		require.True(t, h.RunUntil(recoveryTimeout, h.nodes[0].isStateVerified))
		require.Equal(t, expectedState, h.nodes[0].store.state.AppendSnapshot(nil))
		require.EqualValues(t, 1, h.GetEnvironment(node.Ledger(0)).Counters["ledger_wrong_states"])
	}
	h.settleBatches(int(h.Network.Parameters.SnapshotIntervalBatches), promptTimeout)
	h.startLedger(0, h.disks[0])
	require.True(t, h.nodes[0].isStateVerified())
}

func TestStateOfOneSiblingIsInstalledAndVerifiedUnderLoadIfTheOtherIsSilent(t *testing.T) {
	h := newSlowReplayHarness(t, 1200)
	delayEntries := h.Intercept
	h.Intercept = func(packet *nodetest.Packet) bool {
		return delayEntries(packet) && (packet.From != node.Ledger(2) || packet.Kind != ledgerrpc.KindReply)
	}
	h.startLedger(0, memoryfs.New())
	require.True(t, h.RunUntil(downloadTimeout+3*batchInterval, func() bool { return h.nodes[0].Status().Ready }))
	require.False(t, h.nodes[0].isStateVerified())
	h.settleBatches(200, promptTimeout)
	require.True(t, h.nodes[0].isStateVerified())
	require.Zero(t, h.GetEnvironment(node.Ledger(0)).Counters["ledger_wrong_states"])
}
