package recover

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// restartWithLaggingReplicas recovers from lost matchers after ledger nodes 0 and 1 have stopped a second before the others.
// The nodes in omitted get no installation, and know the recovery only through the shared Network.
func (c *testCluster) restartWithLaggingReplicas(omitted ...node.ID) (resumeBatch uint64) {
	c.runUntilBatch(5)
	c.StopNode(node.Ledger(0))
	c.StopNode(node.Ledger(1))
	c.RunFor(time.Second)
	ids := slices.DeleteFunc(c.Network.ListNodes(), func(id node.ID) bool { return id.Role == node.RoleGateway })
	for _, id := range ids {
		c.StopNode(id)
	}
	plan := buildSignedPlan(c.t, c.newRequest(LostMatchers, node.Ledger(0), node.Ledger(1), node.Ledger(2)))
	require.Greater(c.t, plan.Plan.LastBatch, c.Ledgers[0].Status().Batch)
	for _, id := range ids {
		if id.Role == node.RoleMatcher {
			c.Directories[id] = memoryfs.New().Root()
		}
		if !slices.Contains(omitted, id) {
			require.NoError(c.t, c.installPlan(plan, id, c.Directories[id]))
		}
	}
	require.NoError(c.t, governance.AdoptStored(c.Network, c.Directories[node.Matcher(0)]))
	for _, id := range ids {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
	}
	return plan.Plan.GetResumeBatch()
}

// A node that adopts the recovery from the matchers needs no installation, even if it alone has the plan's last batches.
func TestRecoveryResumesIfTheOnlyCurrentReplicaStartsWithoutThePlan(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	resumeBatch := c.restartWithLaggingReplicas(node.Ledger(2))
	c.RunUntil(10*time.Second, func() bool { return c.Ledgers[0].Status().Batch >= resumeBatch })
	knownissue.ExpectFailure(t, 3597, func(t testing.TB) {
		require.GreaterOrEqual(t, c.Ledgers[0].Status().Batch, resumeBatch, "the last batch of ledger:0")
	})
}

// A replica builds the placeholders of the skipped batches itself, so its catch-up takes no round trips for them.
func TestLaggingReplicasFetchNoPlaceholder(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	fetchCount := 0
	c.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind != ledgerrpc.KindFetch || packet.To.Role != node.RoleLedger {
			return true
		}
		fetch, err := ledgerrpc.DecodeFetch(packet.Payload)
		if err == nil && len(fetch.Shards) > 0 && c.Network.FindRecovery(fetch.Batch) != nil {
			fetchCount++
		}
		return true
	}
	resumeBatch := c.restartWithLaggingReplicas()
	require.True(t, c.RunUntil(10*time.Second, func() bool { return c.Ledgers[0].Status().Batch >= resumeBatch }))
	knownissue.ExpectFailure(t, 3543, func(t testing.TB) { require.Zero(t, fetchCount, "fetches of skipped batches") })
}
