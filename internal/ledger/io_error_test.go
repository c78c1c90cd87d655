package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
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
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return !store.NeedsRescan() }))
	h.requireHistory(0)
}
