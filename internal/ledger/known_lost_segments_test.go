package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The first segment of shard 0, and its last batch.
const (
	firstSegmentName      = "results/0000/000000000001.segment"
	firstSegmentLastBatch = 40
)

// A new store gets the segments after lost records, also once no disk on which the plan was installed remains.
func TestNewStoreIsFilledAfterLostRecordsAndDiskReplacements(t *testing.T) {
	t.Parallel()
	h, _ := newHarnessWithALostBatch(t)
	for index, disk := range h.disks {
		require.NoError(t, archive.RecordLostBatches(disk.Root(), 10, 10))
		h.restartLedgers(index)
	}
	h.RunFor(recoveryTimeout)
	for index := range h.nodes {
		h.startLedger(index, memoryfs.New())
		h.RunFor(recoveryTimeout)
		require.EqualValues(t, 1, h.nodes[index].collectDetails().MissingCount)
	}

	store := &memorystore.Store{}
	h.archivePolicy = archive.Policy{Stores: []objectstore.Store{store}, IsSequential: true}
	h.restartLedgers(0, 1, 2)
	h.settleBatches(5, recoveryTimeout)
	h.RunFor(recoveryTimeout)
	knownissue.ExpectFailure(t, 3010, func(t testing.TB) {
		require.Contains(t, store.ListAll(), "results/0000/000000000041.segment", "%+v", h.nodes[0].collectDetails().Archive)
	})
}

// newPruningHarness returns a harness in which the nodes 0 and 1 have pruned the first segment, and node 2 has every batch.
// Node 2 has the stores only if isThirdNodeArchiving.
func newPruningHarness(t *testing.T, isThirdNodeArchiving bool) (*harness, []*memorystore.Store) {
	h := newThreeNodeHarness(t, 0)
	stores := []*memorystore.Store{{}, {}}
	h.archivePolicy = archive.Policy{Stores: []objectstore.Store{stores[0], stores[1]}, IsSequential: true}
	if isThirdNodeArchiving {
		h.restartLedgers(2)
	}
	h.archivePolicy.RetainedBatches = 10
	h.restartLedgers(0, 1)
	h.settleBatches(100, recoveryTimeout)
	for _, pruning := range h.nodes[:2] {
		require.GreaterOrEqual(t, pruning.collectDetails().PrunedBatch, uint64(firstSegmentLastBatch))
	}
	return h, stores
}

// A pruned batch counts as missing once a read has shown that no store has it.
func TestMissingCountIncludesAPrunedBatchThatEveryStoreHasLost(t *testing.T) {
	t.Parallel()
	h, stores := newPruningHarness(t, false)
	for _, store := range stores {
		store.Remove(firstSegmentName)
	}
	h.restartLedgers(0)
	h.RunFor(recoveryTimeout)
	h.SendMessage(node.Ledger(1), node.Ledger(0), ledgerrpc.Fetch{Batch: 5, Shards: []int{0}}.Message())
	h.RunFor(batchInterval)
	details := h.nodes[0].Status().Details.(Details)
	require.Less(t, details.Holdings.ListStored(0).GetPrefixEnd(), uint64(5), "the node has noticed the loss")
	knownissue.ExpectFailure(t, 3021, func(t testing.TB) { require.Positive(t, details.MissingCount) })
}

// The status of a replaced process names the stores that it needs to read back what the voters have pruned.
func TestReplacedProcessWithoutStoresReportsThatItNeedsThem(t *testing.T) {
	t.Parallel()
	h, _ := newPruningHarness(t, false)
	h.startSuccessor(2, 2)
	h.settleUntilPromoted()
	h.RunFor(recoveryTimeout)
	require.Empty(t, h.retired)
	reason := h.nodes[2].Status().Reason
	knownissue.ExpectFailure(t, 3636, func(t testing.TB) { require.Contains(t, reason, "stores") })
}

// A node uploads the last copy of a segment from its handed-over directory, as the advice of `can-stop --wipe` says.
func TestNodeUploadsALostSegmentOfItsReleasedShards(t *testing.T) {
	t.Parallel()
	h, stores := newPruningHarness(t, true)
	h.moveShards(0, 1, 3)
	h.settleUntilPromoted()
	h.RunFor(recoveryTimeout)
	details := h.nodes[2].Status().Details.(Details)
	require.Empty(t, details.Shards)
	require.GreaterOrEqual(t, details.Holdings.ListLocal(0).GetPrefixEnd(), uint64(firstSegmentLastBatch))
	for _, store := range stores {
		store.Remove(firstSegmentName)
	}

	h.archivePolicy.RetainedBatches = 0
	h.restartLedgers(2)
	h.settleBatches(5, recoveryTimeout)
	h.RunFor(recoveryTimeout)
	reader := archive.NewReader(h.Network, &objectstore.Group{Stores: h.archivePolicy.Stores, IsSequential: true})
	err := reader.VerifyBatches(0, ledgerrpc.NewBatchPrefix(firstSegmentLastBatch))
	knownissue.ExpectFailure(t, 3637, func(t testing.TB) { require.NoError(t, err) })
}
