package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// corruptSnapshots gives instrument 0, on shard 0, a wrong symbol in snapshots that pass their checksum.
func (h *harness) corruptSnapshots(index int, batches ...int) {
	for _, batch := range batches {
		name := fmt.Sprintf("%012d.snapshot", batch)
		content, err := storage.ReadFile(h.disks[index].Root(), name)
		require.NoError(h.t, err)
		content[bytes.LastIndex(content, []byte(h.Genesis.Instruments[0].Symbol))] ^= 2
		require.NoError(h.t, storage.WriteFile(h.disks[index].Root(), name, content))
	}
}

func (h *harness) getCounter(index int, name string) uint64 {
	return h.GetEnvironment(node.Ledger(index)).Counters[name]
}

func TestEverySnapshotMatchesTheRootsOfTheExchange(t *testing.T) {
	t.Parallel()
	for _, rules2Batch := range []uint64{0, 70} {
		genesis := newHarnessGenesis()
		if rules2Batch > 0 {
			genesis.Parameters.RulesVersion = protocol.Rules1
		}
		h := newHarnessWithGenesis(t, genesis)
		if rules2Batch > 0 {
			protocoltest.Amend(h.Network, rules2Batch, protocol.SetParameters("rules_version", "2"))
		}
		for range 30 {
			h.settleBatches(20, promptTimeout)
			h.RunFor(20 * batchInterval)
			for _, ledger := range h.nodes {
				require.EqualValues(t, len(h.Entries), ledger.collectDetails().VerifiedBatch)
			}
		}
		require.Len(t, listSnapshots(t, h.disks[0]), 3)
	}
}

func TestWrongSnapshotOfASiblingIsRefused(t *testing.T) {
	t.Parallel()
	for wrongSibling := 1; wrongSibling <= 2; wrongSibling++ {
		h := newSlowReplayHarness(t, 600)
		h.corruptSnapshots(wrongSibling, 580)
		h.StopNode(node.Ledger(3 - wrongSibling))
		expectedState := h.encodeState(0)
		h.startLedger(0, memoryfs.New())
		h.RunFor(2 * batchInterval)
		require.NotZero(t, h.getCounter(0, "ledger_wrong_states"))
		require.Zero(t, h.getCounter(0, "ledger_installed_states"))
		require.False(t, h.nodes[0].Status().Ready)

		h.startLedger(3-wrongSibling, h.disks[3-wrongSibling])
		h.waitUntilCurrent(0)
		require.EqualValues(t, 1, h.getCounter(0, "ledger_installed_states"))
		require.Equal(t, expectedState, h.encodeState(0))
	}
}

func TestSnapshotIsInstalledIfEitherSiblingIsSilent(t *testing.T) {
	t.Parallel()
	h := newSlowReplayHarness(t, 1200)
	delayEntries := h.Intercept
	for silent := 1; silent <= 2; silent++ {
		h.Intercept = func(packet *nodetest.Packet) bool {
			return delayEntries(packet) && (packet.From != node.Ledger(silent) || packet.Kind != ledgerrpc.KindSnapshot)
		}
		h.startLedger(0, memoryfs.New())
		require.True(t, h.RunUntil(recovery.DownloadTimeout+4*batchInterval, func() bool { return h.nodes[0].Status().Ready }))
		require.EqualValues(t, 1180, h.nodes[0].collectDetails().VerifiedBatch)
	}
}

func TestRebuildTimeIsIndependentOfTheNetworksAge(t *testing.T) {
	t.Parallel()
	var durations []time.Duration
	for _, batchCount := range []int{200, 2000} {
		h := newSlowReplayHarness(t, batchCount)
		startedAt := h.Now()
		h.startLedger(0, memoryfs.New())
		require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[0].Status().Ready }))
		durations = append(durations, h.Now()-startedAt)
	}
	require.Equal(t, durations[0], durations[1])
}

func TestNodeWithAWrongStateStopsAndIsRebuiltByItsRestart(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(30, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool { return packet.Kind != ledgerrpc.KindStateCertificate }
	h.settleBatches(20, promptTimeout)
	h.corruptSnapshots(0, 40)
	h.startLedger(0, h.disks[0])
	var failure error
	h.GetEnvironment(node.Ledger(0)).OnFail = func(err error) { failure = err }
	h.RunFor(batchInterval)
	h.Intercept = nil
	h.settleBatches(12, batchInterval)
	require.ErrorIs(t, failure, shardstate.ErrMismatch)

	h.startLedger(0, h.disks[0])
	h.settleBatches(20, batchInterval)
	require.EqualValues(t, 80, h.nodes[0].collectDetails().VerifiedBatch)
}

func TestSnapshotOfTheFirstFormatIsUsedUnlessItIsUnverified(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(10, promptTimeout)
	replayedState, storedState := h.encodeState(0), h.encodeState(0)
	storedState[bytes.LastIndex(storedState, []byte(h.Genesis.Instruments[0].Symbol))] ^= 2
	require.NoError(t, storage.WriteFile(h.disks[0].Root(), "snapshot", h.Network.ID[:], storedState))
	h.startLedger(0, h.disks[0])
	require.Equal(t, storedState, h.encodeState(0))
	require.NoError(t, storage.WriteFile(h.disks[0].Root(), "unverified"))
	h.startLedger(0, h.disks[0])
	require.Equal(t, replayedState, h.encodeState(0))
}

func TestNodesThatAreAllRestoredFromOldCopiesSayWhyTheyWait(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(5, promptTimeout)
	var oldDisks []*memoryfs.Disk
	for _, disk := range h.disks {
		oldDisks = append(oldDisks, disk.Clone())
	}
	h.settleBatches(45, promptTimeout)
	for index, disk := range oldDisks {
		h.startLedger(index, disk)
	}
	h.RunFor(recoveryTimeout)
	require.Contains(t, h.nodes[0].Status().Reason, "stalled at batch 5 of 50: no connected node supplies batch 6 of the shards [0 2 3]")
}
