package simulation

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
)

func TestSnapshotIsAbandonedOnlyIfFaultsExplainItsLoss(t *testing.T) {
	const finding, name = "the snapshot of batch 28 is unusable: invalid", "snapshots/000000000028"
	for fault := range memorystore.FaultCount {
		a := &archiveStores{stores: []*memorystore.Store{{}, {}}, writers: map[string][]*machine{}, isKeptIntact: map[string]bool{}}
		require.False(t, a.isAbandonedSnapshot(finding), "nobody wrote it")
		a.stores[durableStore].SetFault(fault)
		writer := &machine{}
		for _, store := range a.newMatcherPolicy(writer).Stores {
			_ = store.Put(name, []byte{1}) // Some faults fail it.
		}
		require.False(t, a.isAbandonedSnapshot(finding), "its writer can repair it")
		a.recordDiskDamage(writer)
		require.Equal(t, fault != memorystore.NoFault, a.isAbandonedSnapshot(finding), "fault %d", fault)
	}
}

func TestDroppedSnapshotIsAbandonedOnlyIfTheDiskWasFull(t *testing.T) {
	const finding, name = "the snapshot of batch 15 is unusable: invalid", "snapshots/000000000015"
	writer := &machine{}
	a := &archiveStores{writers: map[string][]*machine{name: {writer}}}
	logDrop := func(m *machine, object string, reason error) {
		slog.New(dropRecorder{slog.DiscardHandler, a, m}).Error("dropped an object that a store lacks", "object", object, "reason", reason)
	}
	logDrop(writer, name, syscall.ENOSPC)
	writer.hadFullDisk = true
	logDrop(writer, name, syscall.EIO)
	logDrop(writer, "snapshots/000000000018", syscall.ENOSPC)
	logDrop(&machine{hadFullDisk: true}, name, syscall.ENOSPC)
	require.False(t, a.isAbandonedSnapshot(finding))
	logDrop(writer, name, syscall.ENOSPC)
	require.True(t, a.isAbandonedSnapshot(finding))
}
