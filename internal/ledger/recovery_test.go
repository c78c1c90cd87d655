package ledger

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/assembly"
	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// longHistoryBatches fills one index block and puts a snapshot after it.
const longHistoryBatches = 290

const logName = "000000000001.log"

func (h *harness) stopMatchers() {
	for index := range h.feeds {
		h.StopNode(node.Matcher(index))
	}
}

func TestAnnouncedBatchesSurvivePowerLoss(t *testing.T) {
	h, random := newHarness(t), rand.New(rand.NewPCG(3, 4))
	crashedDisks := map[uint64]*memoryfs.Disk{}
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.From == node.Ledger(0) && packet.Kind == ledgerrpc.KindProgress {
			if progress, _ := ledgerrpc.DecodeProgress(packet.Payload); crashedDisks[progress.DurableBatch] == nil {
				crashedDisks[progress.DurableBatch] = h.disks[0].Crash(random)
			}
		}
		return true
	}
	h.settleBatches(45, promptTimeout)
	h.Intercept = nil
	for batch := uint64(1); batch <= 45; batch++ {
		h.startLedger(0, crashedDisks[batch])
		require.Equal(t, batch, h.nodes[0].Status().Batch)
	}
}

func TestNodeRecoversFromPowerLossAtEveryWrite(t *testing.T) {
	h, random := newHarness(t), rand.New(rand.NewPCG(5, 6))
	h.settleBatches(17, promptTimeout)
	var crashedDisks []*memoryfs.Disk
	h.disks[0].SetHook(func(memoryfs.Operation, string) error {
		crashedDisks = append(crashedDisks, h.disks[0].Crash(random))
		return nil
	})
	h.settleBatches(6, promptTimeout)
	require.EqualValues(t, 20, h.nodes[0].collectDetails().SnapshotBatch)
	expectedState := h.encodeState(0)
	for _, disk := range crashedDisks {
		h.startLedger(0, disk)
		h.waitUntilCurrent(0)
		h.requireHistory(0)
		require.Equal(t, expectedState, h.encodeState(0))
	}
}

func TestNodeRebuildsFromSiblings(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(25, promptTimeout)
	oldDisk := h.disks[0].Clone()
	h.settleBatches(75, promptTimeout)
	expectedState := h.encodeState(0)
	h.stopMatchers()
	h.Intercept = func(packet *nodetest.Packet) bool { return packet.To != node.Ledger(1) }
	for _, disk := range []*memoryfs.Disk{memoryfs.New(), oldDisk} {
		h.startLedger(0, disk)
		h.RunFor(5 * time.Millisecond)
		require.Contains(t, h.nodes[0].Status().Reason, "catching up")
		h.waitUntilCurrent(0)
		h.requireHistory(0)
		require.Equal(t, expectedState, h.encodeState(0))
	}
}

func TestWipedNodeNeverReportsACompleteHistoryEarly(t *testing.T) {
	h := newSlowReplayHarness(t, 150)
	h.startLedger(0, memoryfs.New())
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[0].Status().Details.(Details).MissingCount == 0 }))
	h.requireHistory(0)
}

func TestOldCertificateOfOnePeerDoesNotMakeAWipedNodeReady(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(30, promptTimeout)
	old := h.Entries[0].Message()
	h.Intercept = func(packet *nodetest.Packet) bool { return bytes.Equal(packet.Payload, old.Payload) }
	h.startLedger(0, memoryfs.New())
	h.SendMessage(node.Matcher(0), node.Ledger(0), old)
	h.RunFor(recoveryTimeout)
	status := h.nodes[0].Status()
	require.EqualValues(t, 1, status.Batch)
	require.False(t, status.Ready)
	require.NotZero(t, status.Details.(Details).MissingCount)
}

func TestReaderStartsAtTheWatermarkDespiteAWipedReplica(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(15, promptTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool { return packet.To != node.Ledger(0) }
	h.startLedger(0, memoryfs.New())
	h.startReader()
	require.True(t, h.isSettled())
	require.Zero(t, h.GetEnvironment(node.Gateway(0)).Counters["ledger_fetches"], "the reader fetched an old batch")
}

func TestFlippedBitIsRepaired(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(longHistoryBatches, promptTimeout)
	h.stopMatchers()
	intactDisk, expectedState := h.disks[0].Clone(), h.encodeState(0)
	for _, damage := range []struct {
		fileName        string
		offsetPermille  int64
		expectedRepairs uint64
	}{
		{logName, 0, 0},
		{logName, 300, 1},
		{logName, 930, 1},
		{logName, 990, 1},
		{"000000000000.index", 500, 0},
		{"000000000280.snapshot", 500, 0},
	} {
		disk := intactDisk.Clone()
		flipBit(t, disk, damage.fileName, damage.offsetPermille)
		h.startLedger(0, disk)
		h.RunFor(recoveryTimeout)
		h.waitUntilCurrent(0)
		h.requireHistory(0)
		require.Equal(t, expectedState, h.encodeState(0), "%+v", damage)
		require.Equal(t, damage.expectedRepairs, h.nodes[0].collectDetails().RepairedCount, "%+v", damage)
	}
}

func TestDamagedIndexIsRebuiltWithoutPeers(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(3*longHistoryBatches, promptTimeout)
	h.Intercept = func(*nodetest.Packet) bool { return false }
	for _, name := range []string{"000000000000.index", "000000000001.index"} {
		expected, err := storage.ReadFile(h.disks[0].Root(), name)
		require.NoError(t, err)
		flipBit(t, h.disks[0], name, 500)
		h.startLedger(0, h.disks[0])
		h.RunFor(recoveryTimeout)
		actual, err := storage.ReadFile(h.disks[0].Root(), name)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestStatusShowsDamageUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(longHistoryBatches, promptTimeout)
	h.stopMatchers()
	h.stopLedgers(0, 1, 2)
	flipBit(t, h.disks[0], logName, 300)
	h.startLedger(0, h.disks[0])
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.nodes[0].collectDetails().HasDamage }))
	h.startLedger(1, h.disks[1])
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return !h.nodes[0].collectDetails().HasDamage }))
}

func TestReplicasDamagedInDifferentRecordsRepairEachOther(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(recovery.StartReplayBatches+100, promptTimeout)
	h.stopMatchers()
	expectedState := h.encodeState(0)
	// Each round adds damage to the records that earlier rounds left damaged.
	for round := range 3 {
		for index, disk := range h.disks {
			h.StopNode(node.Ledger(index))
			flipBit(t, disk, logName, int64(990-400*round-5*index))
			if round > 0 {
				removeSnapshots(t, disk)
			}
		}
		for index, disk := range h.disks {
			h.startLedger(index, disk)
		}
		h.RunFor(recoveryTimeout)
		for index, disk := range h.disks {
			h.waitUntilCurrent(index)
			h.requireHistory(index)
			require.EqualValues(t, 1, h.nodes[index].collectDetails().RepairedCount)
			h.requireScan(disk)
		}
		require.Equal(t, expectedState, h.encodeState(0))
	}
}

func flipBit(t *testing.T, disk *memoryfs.Disk, fileName string, offsetPermille int64) {
	file, err := disk.Root().Open(fileName)
	require.NoError(t, err)
	size, err := file.Size()
	require.NoError(t, err)
	var value [1]byte
	_, err = file.ReadAt(value[:], size*offsetPermille/1000)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 1}, size*offsetPermille/1000)
	require.NoError(t, err)
}

func TestMissingIndexIsRebuiltFromTheLog(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(longHistoryBatches, promptTimeout)
	require.NoError(t, h.disks[0].Root().Remove("000000000000.index"))
	h.startLedger(0, h.disks[0])
	h.requireHistory(0)
}

func TestFullDiskStopsAnnouncementsUntilSpaceReturns(t *testing.T) {
	h := newHarness(t)
	h.settleBatches(3, promptTimeout)
	h.disks[0].SetCapacity(h.disks[0].UsedBytes())
	h.settleBatches(2*assembly.WindowBatches, promptTimeout)
	require.EqualValues(t, 3, h.nodes[0].Status().Batch)
	require.Contains(t, h.nodes[0].Status().Reason, "no space left")
	assembler, beyondWindow := h.nodes[0].replicas.groups[0].assembler, h.Entries[3+assembly.WindowBatches]
	require.NoError(t, assembler.HandleEntry(node.Matcher(0), beyondWindow))
	assembler.TakeNext()
	require.False(t, assembler.FetchOld(beyondWindow.Batch(), nil), "a batch beyond the window was taken")

	h.disks[0].SetCapacity(1 << 30)
	h.waitUntilCurrent(0)
	h.requireHistory(0)
}

func TestNodeStartsOnceAFullDiskHasSpace(t *testing.T) {
	h, disk := newHarness(t), memoryfs.New()
	disk.SetCapacity(0)
	h.startLedger(0, disk)
	h.settleBatches(3, promptTimeout)
	require.Contains(t, h.nodes[0].Status().Reason, "no space left")
	disk.SetCapacity(1 << 30)
	h.waitUntilCurrent(0)
}

func TestDataOfAnotherNodeOrNetworkIsRefused(t *testing.T) {
	h := newHarness(t)
	requireFailure := func(config Config, expectedError string) {
		var failure error
		nodetest.NewCluster(t).StartNode(node.Ledger(config.Index), func(environment *nodetest.Environment) node.Core {
			environment.OnFail = func(err error) { failure = err }
			return New(environment, config)
		})
		require.ErrorContains(t, failure, expectedError)
	}
	// The first round has only a log, and the second a snapshot too.
	for _, batchCount := range []int{2, 20} {
		h.settleBatches(batchCount, promptTimeout)
		requireFailure(Config{Genesis: h.Genesis, Network: h.Network, Index: 1, FS: h.disks[0].Clone().Root()}, "shard")
		requireFailure(Config{Genesis: h.Genesis, Network: protocoltest.NewFixtureNetwork(), Index: 0, FS: h.disks[0].Clone().Root()}, h.Network.ID.String())
	}
}
