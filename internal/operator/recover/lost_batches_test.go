package recover

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/ledger/history"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
)

// startClusterWithLostRecords runs to batch 130. Its stores have the results up to batch 40, the inputs of batches 41 to 50, and
// the snapshot and the inputs from batch 100, which is in the middle of a segment of results.
func startClusterWithLostRecords(t *testing.T, rules protocol.RulesVersion) *testCluster {
	c := startCluster(t, func(parameters *protocol.Parameters) {
		parameters.RulesVersion, parameters.RevealMode = rules, protocol.RevealTrader
	})
	c.runUntilBatch(110)
	// A restart archives the stable snapshot whatever the stride.
	c.StopNode(node.Matcher(0))
	c.StartNode(node.Matcher(0), func(environment *nodetest.Environment) node.Core { return c.newCore(environment, node.Matcher(0)) })
	c.runUntilBatch(130)
	c.removeObjects(func(name string) bool {
		isLostInput := name >= "inputs/000000000051" && name < "inputs/000000000101"
		return strings.HasPrefix(name, "results/") && !strings.HasSuffix(name, "/000000000001.segment") || isLostInput || name == "snapshots/000000000080"
	})
	return c
}

// waitForLedgers requires that every ledger node has compared its state after batch with the matchers', and has archived that batch.
func (c *testCluster) waitForLedgers(batch uint64) {
	for _, running := range c.Ledgers {
		isDone := c.RunUntil(time.Minute, func() bool {
			details := running.Status().Details.(ledger.Details)
			isPruned := c.retainedBatches == 0 || details.PrunedBatch >= batch
			return details.VerifiedBatch >= batch && details.Archive.ArchivedBatch >= batch && isPruned
		})
		require.True(c.t, isDone, "%+v", running.Status())
	}
	archive, _, err := openResultArchive(c.Network, c.listStores())
	require.NoError(c.t, err)
	_, err = archive.ReadBatch(batch)
	require.NoError(c.t, err)
}

func TestPlanContinuesFromASnapshotBeyondTheArchivedResults(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		rules           protocol.RulesVersion
		retainedBatches uint64
	}{{protocol.LatestRules, 0}, {protocol.LatestRules, 1}, {protocol.Rules1, 0}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			c := startClusterWithLostRecords(t, test.rules)
			c.retainedBatches = test.retainedBatches
			plan := buildSignedPlan(t, c.newRequest(LostEverything), "51-100")
			require.EqualValues(t, 120, plan.Plan.LastBatch)
			require.Equal(t, []inputarchive.Range{{FirstBatch: 51, LastBatch: 100}}, plan.Plan.LostRecords)
			c.restartFromPlan(plan)
			c.waitForLedgers(plan.Plan.GetResumeBatch())
		})
	}
}

func TestLostLedgerContinuesFromASnapshotWithAStaleSurvivor(t *testing.T) {
	t.Parallel()
	c := startClusterWithLostRecords(t, protocol.LatestRules)
	survivor := c.copyLog(55, 55)
	c.Directories[survivor.Node], c.Directories[node.Ledger(1)], c.Directories[node.Ledger(2)] = survivor.FS, memoryfs.New().Root(), memoryfs.New().Root()
	ids := slices.DeleteFunc(c.Network.ListNodes(), func(id node.ID) bool { return id.Role == node.RoleGateway })
	for _, id := range ids {
		c.StopNode(id)
	}
	plan := buildSignedPlan(t, c.newRequest(LostLedger, append(listMatchers(1, 3), survivor.Node)...), "56-100")
	require.Equal(t, []inputarchive.Range{{FirstBatch: 56, LastBatch: 100}}, plan.Plan.LostRecords)
	require.GreaterOrEqual(t, plan.Plan.LastBatch, uint64(125))
	for _, id := range slices.Concat(ids, ids) {
		require.NoError(t, c.installPlan(plan, id, c.Directories[id]))
	}
	log := c.openLog(survivor)
	require.Equal(t, []history.Gap{{FirstBatch: 56, Count: 45}}, log.ListGaps())
	require.NoError(t, log.Close())
	for _, id := range ids {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
	}
	c.waitForLedgers(140)
}

func TestInstallRefusesAnotherBaseSnapshot(t *testing.T) {
	t.Parallel()
	c := startClusterWithLostRecords(t, protocol.LatestRules)
	plan := buildSignedPlan(t, c.newRequest(LostEverything), "51-100")
	content, certificate, err := inputarchive.Reader{Network: c.Network, Stores: newStoreGroup(c.listStores())}.ReadSnapshot(40)
	require.NoError(t, errors.Join(err, storage.WriteFile(plan.files, baseContentName, content), storage.WriteFile(plan.files, baseCertificateName, certificate)))
	require.ErrorContains(t, c.installPlan(plan, node.Ledger(0), memoryfs.New().Root()), "snapshot batch is 40")
}
