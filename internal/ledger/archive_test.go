package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestPlaceholdersAreNotArchivedBeforeACertifiedBatchFollowsThem(t *testing.T) {
	const resumeBatch = 201
	h := newHarness(t)
	h.settleBatches(50, promptTimeout)
	h.StopNode(node.Ledger(0))
	// Only node 0 installs this plan.
	network, header := protocoltest.NewNetwork(h.Genesis), h.Entries[49].Certificate.Header
	protocoltest.Amend(network, resumeBatch, protocol.Recovery{LastBatch: 50, ResultDigest: header.Digest(network), TimeMS: header.TimeMS}.Change())
	log, err := history.Open(h.disks[0].Root(), history.Options{FillRandom: h.GetEnvironment(node.Ledger(1)).FillRandom})
	require.NoError(t, err)
	for batch := log.LastBatch() + 1; batch < resumeBatch; batch++ {
		log.Append(ledgerrpc.FindPlaceholder(network, batch).SelectShards([]int{0, 2, 3}))
	}
	require.NoError(t, log.Sync())

	store := &memorystore.Store{}
	h.StartNode(node.Ledger(0), func(environment *nodetest.Environment) node.Core {
		policy := archive.Policy{Stores: []objectstore.Store{store}, IsSequential: true}
		return New(environment, Config{Genesis: h.Genesis, Network: network, FS: h.disks[0].Root(), Key: protocoltest.DeriveKey("ledger", 0), Archive: policy})
	})
	h.RunFor(recoveryTimeout)
	names, err := store.List("results/0000")
	require.NoError(t, err)
	require.Equal(t, []string{"000000000001.segment", "progress"}, names)
}

func TestPrunedSegmentThatEveryStoreHasLostBlocksNoMove(t *testing.T) {
	t.Parallel()
	h, stores := newThreeNodeHarness(t, 0), []*memorystore.Store{{}, {}}
	h.archivePolicy = archive.Policy{Stores: []objectstore.Store{stores[0], stores[1]}, RetainedBatches: 10, IsSequential: true}
	h.restartLedgers(0, 1, 2)
	h.settleBatches(180, recoveryTimeout)
	h.RunFor(recoveryTimeout)
	for _, store := range stores {
		for shard := range h.Network.Parameters.ShardCount {
			store.Remove(fmt.Sprintf("results/%04d/%012d.segment", shard, 41))
		}
	}
	h.restartLedgers(0, 1, 2)
	for _, oldHost := range h.nodes {
		require.GreaterOrEqual(t, oldHost.collectDetails().PrunedBatch, uint64(80))
	}

	h.moveShards(3, 4, 5)
	h.settleUntilPromoted()
	h.RunFor(recoveryTimeout)
	require.Equal(t, []history.Gap{{FirstBatch: 41, Count: 40}}, h.nodes[3].replicas.groups[0].history.ListGaps())
	require.Empty(t, h.nodes[0].collectDetails().Shards)
}

func TestFormerVoterIsReleasedOnlyOnceAStoreHasWhatTheVotersHavePruned(t *testing.T) {
	t.Parallel()
	h, stores := newThreeNodeHarness(t, 0), []*memorystore.Store{{}, {}}
	h.archivePolicy = archive.Policy{Stores: []objectstore.Store{stores[0], stores[1]}, IsSequential: true}
	h.restartLedgers(2)
	h.archivePolicy.RetainedBatches = 10
	h.restartLedgers(0, 1)
	h.settleBatches(180, recoveryTimeout)
	h.moveShards(0, 1, 3)
	h.stopLedgers(2)
	h.settleUntilPromoted()
	h.RunFor(recoveryTimeout)
	require.GreaterOrEqual(t, h.nodes[0].collectDetails().PrunedBatch, uint64(80))
	reader := archive.NewReader(h.Network, &objectstore.Group{Stores: h.archivePolicy.Stores, IsSequential: true})
	for _, store := range stores {
		store.Remove("results/0000/000000000041.segment")
	}
	require.ErrorContains(t, reader.VerifyBatches(0, ledgerrpc.NewBatchPrefix(80)), "the batches 41 to 80")

	h.archivePolicy.RetainedBatches = 0
	h.restartLedgers(2)
	h.settleBatches(5, recoveryTimeout)
	h.RunFor(recoveryTimeout)
	require.Empty(t, h.nodes[2].collectDetails().Shards)
	require.NoError(t, reader.VerifyBatches(0, ledgerrpc.NewBatchPrefix(80)))
}

// Bug 3635: no segment that a replaced key has sealed, or seals now, has a valid seal.
func TestReplacedProcessUploadsWhatTheVotersHavePrunedAndExits(t *testing.T) {
	t.Parallel()
	h, stores := newThreeNodeHarness(t, 0), []*memorystore.Store{{}, {}}
	h.archivePolicy = archive.Policy{Stores: []objectstore.Store{stores[0], stores[1]}, IsSequential: true}
	h.restartLedgers(2)
	h.archivePolicy.RetainedBatches = 10
	h.restartLedgers(0, 1)
	h.settleBatches(180, recoveryTimeout)
	h.startSuccessor(2, 2)
	h.stopLedgers(2)
	h.settleUntilPromoted()
	h.RunFor(recoveryTimeout)
	require.GreaterOrEqual(t, h.nodes[0].collectDetails().PrunedBatch, uint64(80))
	for _, store := range stores {
		store.Remove("results/0000/000000000041.segment")
	}

	h.archivePolicy.RetainedBatches = 0
	h.restartLedgers(2)
	h.settleBatches(5, recoveryTimeout)
	h.waitUntilRetired(node.Ledger(2))
	reader := archive.NewReader(h.Network, &objectstore.Group{Stores: h.archivePolicy.Stores, IsSequential: true})
	require.NoError(t, reader.VerifyBatches(0, ledgerrpc.NewBatchPrefix(80)))
}
