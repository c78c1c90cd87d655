package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestUnreadablePageIsRepaired(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(longHistoryBatches, promptTimeout)
	h.stopMatchers()
	intactDisk, expectedState := h.disks[0].Clone(), h.encodeState(0)
	for seed := range uint64(6) {
		disk := intactDisk.Clone()
		disk.MakePageUnreadable(rand.New(rand.NewPCG(seed, 0)))
		h.startLedger(0, disk)
		h.RunFor(recoveryTimeout)
		h.waitUntilCurrent(0)
		h.requireHistory(0)
		h.requireScan(disk)
		require.Equal(t, expectedState, h.encodeState(0), "seed %d", seed)
	}
}

func TestUnreadableMarkerOfAHandoverStillCounts(t *testing.T) {
	disk := memoryfs.New()
	require.False(t, IsHandedOver(disk.Root()))
	require.NoError(t, storage.WriteFile(disk.Root(), handedOverName))
	disk.UnreadablePrefix = handedOverName
	require.True(t, IsHandedOver(disk.Root()))
}

func TestLogWithAPermanentReadErrorNeedsNoRescanOnceTheHistoryIsComplete(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(30, promptTimeout)
	h.disks[0].UnreadablePrefix = "000000000001.log"
	h.startLedger(0, h.disks[0])
	store := h.nodes[0].replicas.groups[0].history
	require.True(t, store.NeedsRescan())
	h.settlePastAnnouncementBound()
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return !store.NeedsRescan() }))
	h.requireHistory(0)
}

// hideLastBatches settles 6 batches, which ledger node 0 misses after the third, and stops every node. It returns a function
// that starts a ledger node whose log is readable through batch 3.
func hideLastBatches(h *harness) (startWithReadErrors func(index int)) {
	h.settleBatches(3, recoveryTimeout)
	h.StopNode(node.Ledger(0))
	for index := 1; index <= 2; index++ {
		// A start after a read error appends to the next segment.
		h.disks[index].UnreadablePrefix = "000000000001.log"
		h.StopNode(node.Ledger(index))
		store, err := history.Open(h.disks[index].Root(), history.Options{FillRandom: func([]byte) {}})
		require.NoError(h.t, err)
		require.NoError(h.t, store.Close())
		h.disks[index].UnreadablePrefix = ""
		h.startLedger(index, h.disks[index])
	}
	h.settleBatches(3, recoveryTimeout)
	h.stopMatchers()
	for _, id := range []node.ID{node.Gateway(0), node.Ledger(1), node.Ledger(2)} {
		h.StopNode(id)
	}
	h.RunFor(promptTimeout) // No message of the stopped processes stays in transit.
	h.startLedger(0, h.disks[0])
	return func(index int) {
		h.disks[index].UnreadablePrefix = "000000000002.log"
		h.startLedger(index, h.disks[index])
	}
}

func TestRestartedGatewayGetsNoBatchFromReplicasThatCannotReadTheEndsOfTheirLogs(t *testing.T) {
	h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
	startWithReadErrors := hideLastBatches(h)
	startWithReadErrors(1)
	startWithReadErrors(2)
	h.launchReader()
	require.False(t, h.RunUntil(recoveryTimeout, h.client.Replicas.IsReady), "batch 6 has settled")
	require.EqualValues(t, 3, h.getAppliedBatch(1))
	require.Contains(t, h.nodes[1].Status().Reason, "read errors")

	h.disks[2].UnreadablePrefix = ""
	h.startLedger(2, h.disks[2])
	require.True(t, h.RunUntil(recoveryTimeout, h.client.Replicas.IsProvenCurrent))
	require.EqualValues(t, 6, h.client.Reader.Watermark())
}

func TestNodeThatCannotReadTheEndOfItsLogIsNoWitness(t *testing.T) {
	for faultyCount := 1; faultyCount <= 2; faultyCount++ {
		h := newHarnessWithGenesis(t, protocoltest.NewGenesis())
		startWithReadErrors := hideLastBatches(h)
		for index := 1; index <= faultyCount; index++ {
			startWithReadErrors(index)
		}
		survey := h.startSurvey()
		require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete), "%d nodes with read errors", faultyCount)

		h.disks[2].UnreadablePrefix = ""
		h.startLedger(2, h.disks[2])
		require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
		require.EqualValues(t, 6, survey.CertifiedBatch())
	}
}

func TestNodeWithAPermanentReadErrorSettlesBatchesWhileASiblingIsDown(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(3, recoveryTimeout)
	h.StopNode(node.Ledger(0))
	h.disks[1].UnreadablePrefix = "000000000001.log"
	h.startLedger(1, h.disks[1])
	h.settleBatches(3, recoveryTimeout)
	h.waitUntilCurrent(1)
}
