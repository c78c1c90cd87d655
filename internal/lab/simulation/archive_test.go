package simulation

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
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

// A matcher that skipped the snapshot of batch 20 archives that of batch 30, and may restart before a store has an intact copy.
func TestRestartedMatcherRepairsAReplacementSnapshot(t *testing.T) {
	t.Parallel()
	require.NoError(t, runScenario(*firstSeed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.SnapshotIntervalBatches = 10
		s.enableArchive()
		s.archive.matcherPolicy.SnapshotStride = 2
		s.startScriptedNetwork(genesis)
		writer := s.getMachine(node.Matcher(0))
		s.waitUntil("the snapshot of batch 30 is stable", recoveryTimeout, func() bool {
			details, _ := writer.getStatus().Details.(matcher.Details)
			return details.SnapshotBatch == 30
		})
		s.requireNoError(s.archive.stores[0].Put("snapshots/000000000030", []byte("corrupt")))
		writer.cutPower()
		s.finishRun()
		s.checkArchive()
	}).Err)
}
