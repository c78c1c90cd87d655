package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newGapHarness has three ledger nodes with 120 batches, and drops every request for batch 10.
func newGapHarness(t *testing.T) *harness {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = 20
	h := newHarnessWithGenesis(t, genesis)
	h.settleBatches(120, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		return packet.Kind != ledgerrpc.KindFetch || err != nil || fetch.Batch != 10
	}
	return h
}

// wipeLedgers rebuilds the nodes at indexes in turn, without batch 10.
func (h *harness) wipeLedgers(indexes ...int) {
	for _, index := range indexes {
		h.startLedger(index, memoryfs.New())
		h.RunFor(2 * recoveryTimeout)
		require.Equal(h.t, []history.Gap{{FirstBatch: 10, Count: 1}}, h.nodes[index].replicas.groups[0].history.ListGaps())
	}
}

func (h *harness) requireLostCount(expected uint64, indexes ...int) {
	h.t.Helper()
	for _, index := range indexes {
		details := h.nodes[index].collectDetails()
		require.EqualValues(h.t, 1, details.MissingCount, "node %d", index)
		require.Equal(h.t, expected, details.LostCount, "node %d", index)
		require.Equal(h.t, expected > 0, *details.HeldBatch >= 10, "node %d", index)
	}
}

func TestReplacementKeyBecomesReadyWithoutABatchThatEveryReplicaHasLost(t *testing.T) {
	h := newGapHarness(t)
	h.wipeLedgers(0, 1, 2)
	h.Intercept = nil
	key := h.replaceLedgerKey(0, 122)
	h.settleBatches(4, recoveryTimeout)
	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	h.RunFor(3 * recoveryTimeout)
	h.requireLostCount(1, 0, 1, 2)
	require.True(t, h.nodes[0].Status().Ready)

	h.stopLedgers(0, 1, 2)
	h.startLedgerWithKey(0, h.disks[0], key)
	h.RunFor(recoveryTimeout)
	h.requireLostCount(1, 0)
	require.True(t, h.nodes[0].Status().Ready, "the record outlasts a restart")
}

func TestBatchIsNotLostWhileAnotherDirectoryMayHaveIt(t *testing.T) {
	h := newGapHarness(t)
	h.wipeLedgers(1, 2)
	h.requireLostCount(0, 1, 2)
	key := h.replaceLedgerKey(0, 122)
	h.settleBatches(4, recoveryTimeout)
	h.stopLedgers(0)
	h.RunFor(recoveryTimeout)
	h.requireLostCount(0, 1, 2)

	h.startLedgerWithKey(0, newInitializedDisk(t, key), key)
	h.RunFor(3 * recoveryTimeout)
	h.requireLostCount(0, 0, 1, 2)
	// The nodes would get the same answers if the previous process's directory had been lost.
	knownissue.ExpectFailure(t, 961, func(t testing.TB) { require.True(t, h.nodes[0].Status().Ready) })
}

func TestMoveFinishesWithoutABatchThatEveryReplicaHasLost(t *testing.T) {
	h := newGapHarness(t)
	h.wipeLedgers(0, 1, 2)
	h.changePlacement(1, slices.Repeat([][]int{{1, 2, 3}}, h.Network.Parameters.ShardCount)...)
	h.settleBatches(15, recoveryTimeout)
	require.True(t, h.RunUntil(3*recoveryTimeout, func() bool { return IsHandedOver(h.disks[0].Root()) }))
}

func TestLostBatchIsBackfilledFromARestoredDirectory(t *testing.T) {
	h := newGapHarness(t)
	backup := h.disks[0]
	h.wipeLedgers(0, 1, 2)
	h.requireLostCount(1, 0, 1, 2)
	h.Intercept = nil
	h.startLedger(0, backup)
	h.waitUntilCurrent(1)
	h.RunFor(2 * batchInterval)
	require.Empty(t, h.nodes[1].replicas.groups[0].lost.gaps)
}

// loseBatchWithBackup lets every node record batch 10 as lost, and returns a directory of node 0 that has it.
func (h *harness) loseBatchWithBackup() *memoryfs.Disk {
	backup := h.disks[0]
	h.wipeLedgers(0, 1, 2)
	h.requireLostCount(1, 0, 1, 2)
	return backup
}

func TestRestoredCopyOverridesEveryRecordOfItsLoss(t *testing.T) {
	h := newGapHarness(t)
	backup := h.loseBatchWithBackup()
	h.stopLedgers(2)
	h.startLedger(0, backup)
	h.RunFor(recoveryTimeout)
	h.requireLostCount(0, 1)
	require.EqualValues(t, 9, h.nodes[1].collectDetails().GaplessBatch)

	// Node 2 has the stale record, and never sees the restored directory.
	h.stopLedgers(0, 1)
	h.startLedger(1, h.disks[1])
	h.startLedger(2, h.disks[2])
	h.RunFor(recoveryTimeout)
	h.requireLostCount(0, 1, 2)

	h.wipeLedgers(0)
	h.requireLostCount(1, 0, 1, 2)
}

func TestRestoredHostKeepsAShardUntilItsLastCopyIsFetched(t *testing.T) {
	h := newGapHarness(t)
	backup := h.loseBatchWithBackup()
	h.changePlacement(1, slices.Repeat([][]int{{1, 2, 3}}, h.Network.Parameters.ShardCount)...)
	h.settleBatches(15, recoveryTimeout)
	require.True(t, h.RunUntil(3*recoveryTimeout, func() bool { return IsHandedOver(h.disks[0].Root()) }))

	// The new hosts do not learn of the copy, so they report that they are complete.
	dropFetches := h.Intercept
	h.Intercept = func(packet *nodetest.Packet) bool {
		handover, err := ledgerrpc.DecodeHandover(packet.Payload)
		return dropFetches(packet) && (packet.Kind != ledgerrpc.KindHandover || err != nil || handover.IsRequest || packet.From != node.Ledger(0))
	}
	h.startLedger(0, backup)
	h.settleBatches(5, recoveryTimeout)
	h.RunFor(recoveryTimeout)
	h.requireLostCount(1, 1, 2, 3)
	require.False(t, IsHandedOver(backup.Root()))
	require.True(t, ledgerrpc.HasUnreplicatedCopy(h.nodes[0].collectDetails().Logs, h.nodes[1].collectDetails().Logs, 0))

	h.Intercept = nil
	require.True(t, h.RunUntil(3*recoveryTimeout, func() bool { return IsHandedOver(backup.Root()) }))
	require.Empty(t, h.nodes[3].replicas.groups[0].history.ListGaps())
}
