package recover

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// stopClusterWithStaleSurvivor stops a cluster without stores after batch 70, when its matchers have the snapshots of batches 40 and 60.
// Ledger node 0 keeps the batches up to survivorBatch, and the others nothing. It returns the stopped nodes.
func stopClusterWithStaleSurvivor(t *testing.T, survivorBatch uint64) (*testCluster, []node.ID) {
	c := &testCluster{t: t}
	c.Cluster = matchertest.NewClusterWithGenesis(t, matchertest.NewGenesis(), c.newMatcher)
	c.runUntilBatch(71)
	survivor := c.copyLog(survivorBatch, survivorBatch)
	ids := slices.DeleteFunc(c.Network.ListNodes(), func(id node.ID) bool { return id.Role == node.RoleGateway })
	for _, id := range ids {
		c.StopNode(id)
	}
	c.Directories[survivor.Node], c.Directories[node.Ledger(1)], c.Directories[node.Ledger(2)] = survivor.FS, memoryfs.New().Root(), memoryfs.New().Root()
	return c, ids
}

// waitForReadyLedgers requires that every ledger node has verified its state after batch, and holds all but the lost batches.
func (c *testCluster) waitForReadyLedgers(batch uint64, lost inputarchive.Range) {
	for _, running := range c.Ledgers {
		isDone := c.RunUntil(time.Minute, func() bool {
			status := running.Status()
			details := status.Details.(ledger.Details)
			lacking := ledgerrpc.NewBatchPrefix(batch).Subtract(details.Holdings.ListVerified(0))
			return status.Ready && details.VerifiedBatch >= batch && len(details.CompleteShards) == len(details.Shards) &&
				slices.Equal(lacking, ledgerrpc.BatchRanges{{First: lost.FirstBatch, Last: lost.LastBatch}})
		})
		require.True(c.t, isDone, "%+v", running.Status())
	}
}

// installAndStart keeps the directories of ids, except those of the matchers if plan restarts them.
func (c *testCluster) installAndStart(plan signedPlan, ids []node.ID) {
	for _, id := range ids {
		if plan.Plan.Snapshot != nil && id.Role == node.RoleMatcher {
			c.Directories[id] = memoryfs.New().Root()
		}
		require.NoError(c.t, c.installPlan(plan, id, c.Directories[id]))
	}
	require.NoError(c.t, governance.AdoptStored(c.Network, c.Directories[ids[0]]))
	for _, id := range ids {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
	}
}

func TestPlanWithoutAnArchiveContinuesFromAMatchersSnapshot(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		loss          Loss
		survivorBatch uint64
	}{{LostLedger, 28}, {LostLedger, 0}, {LostEverything, 28}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			c, ids := stopClusterWithStaleSurvivor(t, test.survivorBatch)
			plan := buildSignedPlan(t, c.newRequest(test.loss, append(listMatchers(1, 3), node.Ledger(0))...), fmt.Sprintf("%d-40", test.survivorBatch+1))
			require.GreaterOrEqual(t, plan.Plan.LastBatch, uint64(70))
			lost := inputarchive.Range{FirstBatch: test.survivorBatch + 1, LastBatch: 40}
			require.Equal(t, []inputarchive.Range{lost}, plan.Plan.LostRecords)
			c.installAndStart(plan, ids)
			c.waitForReadyLedgers(plan.Plan.GetResumeBatch(), lost)

			// A wiped node passes the permanent gap too.
			wiped := node.Ledger(0)
			c.StopNode(wiped)
			c.Directories[wiped] = memoryfs.New().Root()
			c.StartNode(wiped, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, wiped) })
			c.waitForReadyLedgers(plan.Plan.GetResumeBatch(), lost)
		})
	}
}

func TestPlanSkipsAnAlteredSnapshotOfAMatcher(t *testing.T) {
	t.Parallel()
	c, _ := stopClusterWithStaleSurvivor(t, 28)
	files, err := store.OpenSnapshots(c.Directories[node.Matcher(1)])
	require.NoError(t, err)
	content, _, err := files.ReadStable(40)
	require.NoError(t, err)
	content[len(content)-1] ^= 1
	require.NoError(t, files.WriteContent(40, slices.Values([][]byte{content})))

	plan := buildSignedPlan(t, c.newRequest(LostEverything, node.Matcher(1), node.Ledger(0)), "29-60")
	require.EqualValues(t, 60, plan.Plan.LastBatch)
	plan = buildSignedPlan(t, c.newRequest(LostLedger, append(listMatchers(1, 4), node.Ledger(0))...), "29-40")
	require.GreaterOrEqual(t, plan.Plan.LastBatch, uint64(70))
	require.NoError(t, c.installPlan(plan, node.Ledger(1), memoryfs.New().Root()))
}

func TestLaterPlanPassesTheRecordsThatAnEarlierOneLost(t *testing.T) {
	t.Parallel()
	c, ids := stopClusterWithStaleSurvivor(t, 28)
	lost := inputarchive.Range{FirstBatch: 29, LastBatch: 40}
	firstPlan := buildSignedPlan(t, c.newRequest(LostLedger, append(listMatchers(1, 3), node.Ledger(0))...), FormatRange(lost))
	c.installAndStart(firstPlan, ids)
	c.waitForReadyLedgers(firstPlan.Plan.GetResumeBatch(), lost)
	// Ledger nodes 1 and 2 refill empty disks, so only node 0 has the snapshot of batch 40.
	for _, wiped := range []node.ID{node.Ledger(1), node.Ledger(2)} {
		c.StopNode(wiped)
		c.Directories[wiped] = memoryfs.New().Root()
		c.StartNode(wiped, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, wiped) })
		c.RunFor(5 * time.Second)
		c.waitForReadyLedgers(firstPlan.Plan.GetResumeBatch(), lost)
	}
	c.runUntilBatch(130)
	settledBatch := c.Gateways[0].Status().Batch
	for _, id := range ids {
		c.StopNode(id)
	}
	buildPlan := func(request Request) signedPlan {
		plan := buildSignedPlan(t, request, FormatRange(lost))
		require.GreaterOrEqual(t, plan.Plan.LastBatch, settledBatch)
		require.Equal(t, []inputarchive.Range{lost}, plan.Plan.LostRecords)
		return plan
	}
	buildPlan(c.newRequest(LostEverything, node.Ledger(0)))
	buildPlan(c.newRequest(LostLedger, append(listMatchers(1, 3), node.Ledger(0))...))
	buildPlan(c.newRequest(LostMatchers, node.Ledger(0), node.Ledger(1)))

	request := c.newRequest(LostMatchers, node.Ledger(1), node.Ledger(2))
	_, err := BuildPlan(t.Context(), request, memoryfs.New().Root())
	require.ErrorContains(t, err, "the log of ledger:1 continues at batch 41. If an earlier recovery lost the records before that, pass its plan's directory as --earlier-plan")
	request.EarlierPlans = []EarlierPlan{{firstPlan.Plan, firstPlan.files}}
	secondPlan := buildPlan(request)
	c.installAndStart(secondPlan, ids)
	c.waitForReadyLedgers(secondPlan.Plan.GetResumeBatch(), lost)
}
