package ledger

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// newSlowReplayHarness returns a long history that node 0 takes seconds to fetch.
func newSlowReplayHarness(t *testing.T, batchCount int) *harness {
	h := newHarness(t)
	h.settleBatches(batchCount, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From.Role == node.RoleLedger && packet.To == node.Ledger(0) && packet.Kind == ledgerrpc.KindEntry {
			packet.Delay = batchInterval * 3 / 4
		}
		return true
	}
	return h
}

func TestWipedNodeServesBeforeItHasTheHistory(t *testing.T) {
	t.Parallel()
	h := newSlowReplayHarness(t, 600)
	query := ledgerclient.HistoryQuery{Traders: []protocol.TraderID{2, 4}, LastBatch: 600}
	expectedHistory, _ := h.readAllHistory(query)
	expectedState := h.encodeState(0)

	h.startLedger(0, memoryfs.New())
	require.True(t, h.RunUntil(3*batchInterval, func() bool { return h.getAppliedBatch(0) == 600 }))
	require.Equal(t, expectedState, h.encodeState(0))
	h.StopNode(node.Ledger(1))
	h.settleBatches(2, promptTimeout)
	h.startLedger(0, h.disks[0])
	h.settleBatches(1, batchInterval)
	actualHistory, _ := h.readAllHistory(query)
	require.Equal(t, expectedHistory, actualHistory, "another replica must answer for the gap")
	require.Greater(t, h.nodes[0].Status().Details.(Details).MissingCount, uint64(300))

	h.waitUntilCurrent(0)
	h.requireHistory(0)
	h.StopNode(node.Ledger(2))
	actualHistory, _ = h.readAllHistory(query)
	require.Equal(t, expectedHistory, actualHistory)
	h.requireScan(h.disks[0])
}

// requireScan checks that an audit can read every batch from disk.
func (h *harness) requireScan(disk *memoryfs.Disk) {
	scannedCount := 0
	for _, err := range history.ScanEntries(disk.Root()) {
		require.NoError(h.t, err)
		scannedCount++
	}
	require.Len(h.t, h.Entries, scannedCount)
}

func TestInstallationSurvivesPowerLossAndSnapshotLossAtEveryWrite(t *testing.T) {
	t.Parallel()
	h, random := newSlowReplayHarness(t, 150), rand.New(rand.NewPCG(7, 8))
	expectedState := h.encodeState(0)
	var crashedDisks []*memoryfs.Disk
	disk := memoryfs.New()
	disk.SetHook(func(memoryfs.Operation, string) error {
		crashedDisks = append(crashedDisks, disk.Crash(random))
		return nil
	})
	h.startLedger(0, disk)
	h.waitUntilCurrent(0)
	require.EqualValues(t, 1, h.GetEnvironment(node.Ledger(0)).Counters["ledger_installed_states"])
	for i, crashed := range crashedDisks {
		if i%3 == 0 {
			removeSnapshots(t, crashed)
		}
		for range 2 {
			h.startLedger(0, crashed)
			h.waitUntilCurrent(0)
		}
		h.requireHistory(0)
		require.Equal(t, expectedState, h.encodeState(0))
	}
}

func TestInstallationAndBackfillRetryFailedWrites(t *testing.T) {
	h := newSlowReplayHarness(t, 150)
	for seed := range uint64(10) {
		disk, random := memoryfs.New(), rand.New(rand.NewPCG(seed, 9))
		disk.SetHook(func(memoryfs.Operation, string) error {
			if random.IntN(6) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		h.startLedger(0, disk)
		h.waitUntilCurrent(0)
		h.startLedger(0, disk.Crash(random))
		h.requireHistory(0)
	}
}
