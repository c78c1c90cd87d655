package recover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// copyLog returns a copy of ledger node 0 up to lastBatch, whose records after handoverBatch lack its first shard.
func (c *testCluster) copyLog(handoverBatch, lastBatch uint64) Source {
	id := node.Ledger(0)
	c.StopNode(id)
	copied := Source{id, memoryfs.New().Root()}
	original, log := c.openLog(Source{id, c.Directories[id]}), c.openLog(copied)
	for batch := uint64(1); batch <= lastBatch; batch++ {
		entry, err := original.Read(batch)
		if require.NoError(c.t, err); batch > handoverBatch {
			entry = entry.SelectShards(log.shards[1:])
		}
		log.Append(entry)
	}
	require.NoError(c.t, log.Sync())
	require.NoError(c.t, log.Close())
	return copied
}

// installOnEmptyNode returns Installation.MissingBatch for a plan without stores, from three matchers and survivor.
func (c *testCluster) installOnEmptyNode(survivor Source) uint64 {
	request := c.newRequest(LostLedger, listMatchers(1, 3)...)
	request.Stores, request.Sources = nil, append(request.Sources, survivor)
	installation := c.newInstallation(buildSignedPlan(c.t, request), node.Ledger(1), memoryfs.New().Root())
	installation.Stores = nil
	require.NoError(c.t, installation.Install(c.t.Context()))
	return installation.MissingBatch
}

func TestPlanHoldsTheBatchesOfAHandedOverLog(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(18)
	survivor := c.copyLog(14, 14)
	require.EqualValues(t, 1, c.installOnEmptyNode(survivor), "a host supplies its batches itself")
	require.NoError(t, storage.WriteFile(survivor.FS, "handed-over"))
	require.Zero(t, c.installOnEmptyNode(survivor))
}

func TestPlanHoldsTheBatchesOfAHandedOverShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(18)
	require.Zero(t, c.installOnEmptyNode(c.copyLog(10, 14)))
}

// corruptObject damages the middle of name in every store.
func (c *testCluster) corruptObject(name string) {
	for _, store := range c.stores {
		content, err := store.Get(name)
		require.NoError(c.t, err)
		store.Corrupt(name, len(content)/2)
	}
}

func TestRecoveryTreatsADamagedSegmentAsLost(t *testing.T) {
	t.Parallel()
	const segmentName = "results/0001/000000000001.segment"
	c := startCluster(t)
	c.runUntilBatch(110)
	for _, isPruning := range []bool{false, true} {
		c.corruptObject(segmentName)
		installation := c.newInstallation(buildSignedPlan(t, c.newRequest(LostEverything)), node.Ledger(0), memoryfs.New().Root())
		installation.IsPruning = isPruning
		require.NoError(t, installation.Install(t.Context()))
		archive, _, err := openResultArchive(c.Network, c.listStores())
		require.NoError(t, err)
		for batch := uint64(1); batch <= 40; batch++ {
			_, err = archive.ReadBatch(batch)
			require.NoError(t, err)
		}
	}

	c.corruptObject(segmentName)
	c.removeObjects(func(name string) bool { return name == "inputs/000000000001" })
	plan := buildSignedPlan(t, c.newRequest(LostEverything), "1-40")
	require.EqualValues(t, 1, plan.MissingBatch)
	require.NoError(t, c.installPlan(plan, node.Ledger(0), memoryfs.New().Root()))
}

// Empty nodes that prune need the segment, and its only intact copy is in the log of a node that does not upload it again.
func TestPlanHoldsADamagedSegmentThatASurvivorRetains(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(110)
	c.corruptObject("results/0001/000000000001.segment")
	plan := buildSignedPlan(t, c.newRequest(LostLedger, append(listMatchers(1, 3), node.Ledger(0))...))
	installation := c.newInstallation(plan, node.Ledger(1), memoryfs.New().Root())
	installation.IsPruning = true
	require.NoError(t, installation.Install(t.Context()))
	archive, _, err := openResultArchive(c.Network, c.listStores())
	require.NoError(t, err)
	firstBatches, err := archive.ListMissingSegments(40, true)
	require.NoError(t, err)
	require.Empty(t, firstBatches)
}
