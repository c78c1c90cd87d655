package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// startSuccessor replaces the key of the node at index in batchCount batches, and starts the new process with an empty disk.
func (h *harness) startSuccessor(index int, batchCount uint64) node.ID {
	id := h.replaceLedgerKey(index, uint64(len(h.Entries))+batchCount)
	h.startReplica(id, memoryfs.New())
	return id
}

func (h *harness) waitUntilRetired(id node.ID) {
	h.t.Helper()
	require.True(h.t, h.RunUntil(recoveryTimeout, func() bool { return h.retired[id] }), "%s: %+v", id.Describe(), h.replicas[id].Status())
}

// isolateRetiredKeys does what the links of matchers and gateways do.
func (h *harness) isolateRetiredKeys() {
	voting := h.Network.GetConfiguration(h.schedule.Current)
	h.Intercept = func(packet *nodetest.Packet) bool {
		return packet.From.Role == packet.To.Role || !voting.IsRetired(packet.From) && !voting.IsRetired(packet.To)
	}
}

func TestPreviousKeyVotesUntilItsSuccessorIsReady(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.stopLedgers(2)
	id := h.replaceLedgerKey(0, 5)
	h.settleBatches(30, promptTimeout)
	require.True(t, h.nodes[0].Status().Ready)

	successor := h.startReplica(id, memoryfs.New())
	h.settleBatches(3, promptTimeout)
	require.Contains(t, successor.Status().Reason, "for the matchers to make it a voter")
	h.settleUntilPromoted()
	h.RunFor(recoveryTimeout)
	require.True(t, successor.Status().Ready)
	require.Contains(t, h.nodes[0].Status().Reason, "has replaced this key")
	require.Empty(t, h.retired, "a voter that is down has verified nothing")
	h.restartLedgers(2)
	h.waitUntilRetired(node.Ledger(0))
}

// The successor's empty directory looks like a lost disk.
func TestMatchersRestartWithADeadReplicaAndAnEmptySuccessor(t *testing.T) {
	t.Parallel()
	for _, batchCount := range []int{0, 2, 12, 13, 14, 22, 23, 24} {
		h := newThreeNodeHarness(t, 3)
		h.stopLedgers(2)
		id := h.replaceLedgerKey(0, h.Network.GetMinEffectiveBatch(3))
		if batchCount > 0 {
			h.startReplica(id, memoryfs.New())
			h.settleBatches(batchCount, recoveryTimeout)
		}
		h.stopMatchers()
		h.RunFor(promptTimeout)
		disk := h.replicaDisks[id]
		if disk == nil {
			disk = memoryfs.New()
		}
		h.startReplica(id, disk)
		h.startMatchers()
		h.settleUntilPromoted()
	}
}

func TestKeyOfASingleReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.ReplicaCount, genesis.Parameters.SnapshotIntervalBatches, genesis.Ledgers = 1, 20, genesis.Ledgers[:1]
	h := newHarnessWithGenesis(t, genesis)
	h.settleBatches(120, promptTimeout)
	id := h.startSuccessor(0, 2)
	h.settleUntilPromoted()
	h.waitUntilRetired(node.Ledger(0))
	h.settleBatches(3, recoveryTimeout)
	require.True(t, h.replicas[id].Status().Ready)
	h.requireReadableHistory(120)
}

func TestHistoryStaysReadableWhileEveryKeyOfAShardIsReplaced(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 120)
	h.dropFetches(func(batch uint64) bool { return batch == 10 })
	for index := range 3 {
		h.startSuccessor(index, 2+uint64(index))
	}
	for range 40 {
		h.settleBatches(1, recoveryTimeout)
		h.requireReadableHistory(120)
	}
	require.EqualValues(t, 2, h.schedule.Current, "the last complete replica keeps voting")
	require.Empty(t, h.retired)

	h.Intercept = nil
	h.settleUntilPromoted()
	for index := range 3 {
		h.waitUntilRetired(node.Ledger(index))
	}
	h.requireReadableHistory(120)
}

// The previous processes stop at their retirement, so only their successors have the later batches of the gap.
func TestLateSuccessorFillsItsGapWhilePreviousProcessesAreRestarted(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 30)
	h.startSuccessor(0, 2)
	h.startSuccessor(1, 3)
	h.settleUntilPromoted()
	h.isolateRetiredKeys()
	h.stopLedgers(2)
	h.settleBatches(120, recoveryTimeout)
	h.startLedger(0, memoryfs.New())
	id := h.startSuccessor(2, 2)
	for range 60 {
		for _, index := range []int{0, 1} {
			if h.retired[node.Ledger(index)] {
				h.restartLedgers(index)
			}
		}
		h.settleBatches(1, recoveryTimeout)
	}
	require.True(t, h.replicas[id].Status().Ready, h.replicas[id].Status().Reason)
	require.Empty(t, h.replicas[id].replicas.groups[0].history.ListGaps())
	h.restartLedgers(2)
	for index := range 3 {
		h.waitUntilRetired(node.Ledger(index))
	}
}

func TestRetiredProcessRepairsDamageThatIsFoundAfterItsExit(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 120)
	id := h.startSuccessor(0, 2)
	h.settleUntilPromoted()
	h.waitUntilRetired(node.Ledger(0))
	h.isolateRetiredKeys()
	h.stopLedgers(1, 2)
	h.StopNode(id)
	file, err := h.disks[1].Root().Open("000000000001.log")
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damaged"), 10_000)
	require.NoError(t, err)
	h.restartLedgers(1)
	successor := h.startReplica(id, memoryfs.New())
	h.RunFor(3 * recoveryTimeout)
	require.Positive(t, h.nodes[1].replicas.groups[0].repairer.DamagedCount())
	require.Contains(t, successor.Status().Reason, "waiting for the history", "the silent voter may have the batch")

	h.restartLedgers(0)
	h.waitUntilCurrent(1)
	h.requireHistory(1)
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return successor.Status().Ready }))
}

func TestPreviousProcessOutlastsALateStartOfItsSiblings(t *testing.T) {
	t.Parallel()
	for _, batchCount := range []int{2, 8, 12, 20} {
		h := newThreeNodeHarness(t, 3)
		h.stopLedgers(2)
		id := h.startSuccessor(0, 2)
		h.settleBatches(batchCount, recoveryTimeout)
		h.stopMatchers()
		h.stopLedgers(0, 1)
		h.StopNode(id)
		h.RunFor(promptTimeout)
		h.restartLedgers(0)
		h.RunFor(6 * recoveryTimeout)
		require.Empty(t, h.retired)
		h.restartLedgers(1)
		h.startReplica(id, h.replicaDisks[id])
		h.startMatchers()
		h.settleUntilPromoted()
	}
}

func TestProcessThatMissedItsRetirementExitsOnTheSiblingsWord(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 30)
	h.stopLedgers(0)
	h.startSuccessor(0, 2)
	h.settleUntilPromoted()
	h.isolateRetiredKeys()
	h.restartLedgers(0)
	h.waitUntilRetired(node.Ledger(0))
	require.False(t, IsHandedOver(h.disks[0].Root()), "a restart must serve the history again")
}

// Former keys can be most of a node's siblings, and each request to one costs a timeout.
func TestCatchUpAsksNoSiblingThatLacksTheBatch(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.stopLedgers(0)
	h.settleBatches(30, recoveryTimeout)
	h.stopMatchers()
	h.stopLedgers(1, 2)
	h.restartLedgers(0)
	h.startLedger(1, memoryfs.New())
	h.RunFor(promptTimeout)
	uselessCount := 0
	h.Intercept = func(packet *nodetest.Packet) bool {
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		if packet.Kind == ledgerrpc.KindFetch && err == nil && packet.To == node.Ledger(0) && len(fetch.Shards) > 0 && fetch.Batch > 3 {
			uselessCount++
		}
		return packet.From != node.Ledger(2) || packet.To != node.Ledger(0)
	}
	h.restartLedgers(2)
	h.RunFor(recoveryTimeout)
	require.EqualValues(t, 33, h.getAppliedBatch(1))
	require.Zero(t, uselessCount)
}

// It shares no shard, so no sibling has a link to it.
func TestProcessWithoutShardsExitsOnceItsKeyIsReplaced(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	h.changePlacement(1, h.Network.LatestPlacement().Hosts...)
	spare := node.Ledger(3)
	h.Intercept = func(packet *nodetest.Packet) bool {
		return packet.From.Role != packet.To.Role || packet.From != spare && packet.To != spare
	}
	h.settleUntilPromoted()
	require.Empty(t, h.retired)
	h.startSuccessor(3, 2)
	h.waitUntilRetired(spare)
}

func TestRetiredKeyGetsNoBatchOrSnapshotAndConfirmsNothing(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 30)
	h.startSuccessor(0, 2)
	h.settleUntilPromoted()
	h.waitUntilRetired(node.Ledger(0))
	kinds := map[node.Kind]bool{}
	h.Intercept = func(packet *nodetest.Packet) bool {
		if packet.To == node.Ledger(0) && packet.From.Role == node.RoleLedger {
			kinds[packet.Kind] = true
		}
		return true
	}
	forged := ledgerrpc.Inventory{IsRequest: true, DurableBatch: 1000, IsWitness: true, Shards: []int{0, 1, 2, 3}}
	for _, message := range []node.Message{
		ledgerrpc.Fetch{Batch: 5, Shards: []int{0}}.Message(), ledgerrpc.Fetch{}.Message(), ledgerrpc.SnapshotRequest{Batch: 20}.Message(), forged.Message(),
	} {
		h.SendMessage(node.Ledger(0), node.Ledger(1), message)
	}
	h.RunFor(batchInterval)
	require.Equal(t, map[node.Kind]bool{ledgerrpc.KindInventory: true}, kinds)
	require.EqualValues(t, 1, h.nodes[1].peers.FindVotingConfiguration().Number)
}

// An operator may delete the previous process's data once the new one is ready.
func TestProcessWithAReplacementKeyIsReadyOnlyWithItsHistory(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ hasRecovery, hasArchive bool }{{false, false}, {true, false}, {true, true}} {
		h := newHarness(t)
		if test.hasArchive {
			h.archivePolicy = archive.Policy{Stores: []objectstore.Store{&memorystore.Store{}}, IsSequential: true}
			h.restartLedgers(0)
		}
		h.settleBatches(120, promptTimeout)
		h.dropFetches(func(batch uint64) bool { return batch == 10 })
		id := h.startSuccessor(0, 2)
		h.settleUntilPromoted()
		if test.hasRecovery {
			header := h.Entries[len(h.Entries)-1].Certificate.Header
			protocoltest.Amend(h.Network, header.Batch+1, protocol.Recovery{LastBatch: header.Batch, ResultDigest: header.Digest(h.Network), TimeMS: header.TimeMS}.Change())
		}
		for range 2 {
			h.RunFor(recoveryTimeout)
			require.Contains(t, h.replicas[id].Status().Reason, "waiting for the history from batch 10,")
			require.Empty(t, h.retired)
			h.startReplica(id, h.replicaDisks[id])
		}
		h.Intercept = nil
		require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.replicas[id].Status().Ready }))
		require.Empty(t, h.replicas[id].replicas.groups[0].history.ListGaps())
		h.waitUntilRetired(node.Ledger(0))
	}
}

func TestBackfillPassesBatchesThatNoSiblingSupplies(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(160, promptTimeout)
	lost := []history.Gap{{FirstBatch: 1, Count: 70}, {FirstBatch: 75, Count: 1}, {FirstBatch: 120, Count: 10}}
	h.dropFetches(func(batch uint64) bool {
		return slices.ContainsFunc(lost, func(gap history.Gap) bool { return gap.Contains(batch) })
	})
	h.startLedger(0, memoryfs.New())
	for range 2 {
		h.RunFor(3 * recoveryTimeout)
		require.Equal(t, lost, h.nodes[0].replicas.groups[0].history.ListGaps())
		require.Zero(t, h.nodes[0].collectDetails().HeldBatch)
		h.startLedger(0, h.disks[0])
	}
	h.RunFor(recoveryTimeout)
	h.Intercept = nil
	h.waitUntilCurrent(0)
	h.requireHistory(0)
}

// newHarnessWithALostBatch returns a harness in which no running replica has batch 10, and the disks that they had before.
func newHarnessWithALostBatch(t *testing.T) (h *harness, backups []*memoryfs.Disk) {
	h = newThreeNodeHarness(t, 120)
	backups = slices.Clone(h.disks)
	h.dropFetches(func(batch uint64) bool { return batch == 10 })
	for index := range h.nodes {
		h.startLedger(index, memoryfs.New())
		h.RunFor(2 * recoveryTimeout)
		require.Equal(t, []history.Gap{{FirstBatch: 10, Count: 1}}, h.nodes[index].replicas.groups[0].history.ListGaps())
	}
	h.Intercept = nil
	return h, backups
}

func TestBatchThatEveryReplicaHasLostBlocksNoReplacementOrMove(t *testing.T) {
	t.Parallel()
	h, _ := newHarnessWithALostBatch(t)
	id := h.startSuccessor(0, 2)
	h.settleUntilPromoted()
	h.waitUntilRetired(node.Ledger(0))
	require.True(t, h.replicas[id].Status().Ready, h.replicas[id].Status().Reason)
	require.EqualValues(t, 1, h.replicas[id].collectDetails().MissingCount)

	h.moveShards(3, 4, 5)
	h.settleUntilPromoted()
	h.RunFor(2 * recoveryTimeout)
	h.restartLedgers(1)
	for _, released := range []*Node{h.replicas[id], h.nodes[1], h.nodes[2]} {
		details := released.Status().Details.(Details)
		require.Empty(t, details.Shards)
		require.Equal(t, ledgerrpc.BatchRanges{{First: 10, Last: 10}}, ledgerrpc.NewBatchPrefix(120).Subtract(details.Holdings.ListLocal(0)))
	}
}

// A recovery plan has recorded the loss in every replica's directory, but the successor starts with an empty one.
func TestSuccessorIsReadyAfterARecordedLossWhileASiblingIsDown(t *testing.T) {
	t.Parallel()
	h, _ := newHarnessWithALostBatch(t)
	for index, disk := range h.disks {
		require.NoError(t, archive.RecordLostBatches(disk.Root(), 10, 10))
		h.restartLedgers(index)
		h.RunFor(recoveryTimeout)
	}
	h.stopLedgers(2)
	id := h.startSuccessor(0, 2)
	h.settleUntilPromoted()
	h.RunFor(2 * recoveryTimeout)
	status := h.replicas[id].Status()
	knownissue.ExpectFailure(t, 1741, func(t testing.TB) { require.True(t, status.Ready, status.Reason) })

	h.restartLedgers(2)
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.replicas[id].Status().Ready }))
}

// Every voter lacks the batch, and still nobody treats it as lost.
func TestRestoredLastCopyIsNotReleasedUntilTheVotersHaveIt(t *testing.T) {
	t.Parallel()
	h, backups := newHarnessWithALostBatch(t)
	h.stopLedgers(0)
	id := h.startSuccessor(0, 2)
	h.settleUntilPromoted()
	h.RunFor(2 * recoveryTimeout)
	require.True(t, h.replicas[id].Status().Ready)

	h.dropFetches(func(batch uint64) bool { return batch == 10 })
	h.startLedger(0, backups[0])
	h.RunFor(recoveryTimeout)
	require.Empty(t, h.retired)
	require.Contains(t, h.replicas[id].Status().Reason, "waiting for the history from batch 10,")
	h.isolateRetiredKeys()
	h.waitUntilRetired(node.Ledger(0))
	h.requireHistory(1)
	h.requireHistory(2)
}
