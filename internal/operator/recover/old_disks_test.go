package recover

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/matcher"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// restartAfterOutage stops every node for outage, and starts the matchers, each with the stores, and the ledger nodes.
func (c *testCluster) restartAfterOutage(outage time.Duration) []*matcher.Matcher {
	for _, id := range c.Network.ListNodes() {
		c.StopNode(id)
	}
	c.RunFor(outage)
	for index := range c.Network.Ledgers {
		id := node.Ledger(index)
		c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
	}
	return c.startMatchersWithStores(len(c.Network.Matchers))
}

// startMatchersWithStores starts the first matcherCount matchers.
func (c *testCluster) startMatchersWithStores(matcherCount int) (matchers []*matcher.Matcher) {
	for index := range matcherCount {
		id := node.Matcher(index)
		config := matcher.Config{Genesis: c.Genesis, Network: c.Network, Index: index, Key: protocoltest.DeriveKey("matcher", index), FS: c.Directories[id]}
		config.Archive.Stores = c.listStores()
		c.StartNode(id, func(environment *nodetest.Environment) node.Core {
			matchers = append(matchers, matcher.New(config, environment))
			return matchers[index]
		})
	}
	return matchers
}

func (c *testCluster) hasReadyMatcherWithin(timeout time.Duration, matchers []*matcher.Matcher) bool {
	return c.RunUntil(timeout, func() bool {
		return slices.ContainsFunc(matchers, func(m *matcher.Matcher) bool { return m.Status().Ready })
	})
}

func TestEmptyMatchersWaitForAStore(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(25)
	c.setStoreFault(memorystore.Unreachable)
	restarted, matchers := c.startEmptyCluster()
	require.False(t, restarted.hasReadyMatcherWithin(12*time.Second, matchers))
	require.Contains(t, matchers[0].Status().Reason, "waiting for one of the archive's stores")
	require.Contains(t, matchers[0].Status().Reason, "connection refused")
	c.stores[1].SetFault(memorystore.NoFault)
	require.False(t, restarted.hasReadyMatcherWithin(3*time.Second, matchers))
	require.Contains(t, matchers[0].Status().Reason, "the archive has the certified batch")
}

func TestMatchersWithOldBatchesWaitForOneStore(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(5)
	c.setStoreFault(memorystore.Unreachable)
	matchers := c.restartAfterOutage(2 * time.Minute)
	require.False(t, c.hasReadyMatcherWithin(12*time.Second, matchers))
	require.Contains(t, matchers[0].Status().Reason, "waiting for one of the archive's stores")
	c.stores[1].SetFault(memorystore.NoFault)
	require.True(t, c.hasReadyMatcherWithin(5*time.Second, matchers))
}

func TestEmptyMatcherOfARunningNetworkNeedsNoStore(t *testing.T) {
	c, id := startCluster(t), node.Matcher(0)
	c.runUntilBatch(5)
	c.setStoreFault(memorystore.Unreachable)
	c.StopNode(id)
	c.Directories[id] = memoryfs.New().Root()
	var restarted node.Core
	c.StartNode(id, func(environment *nodetest.Environment) node.Core {
		restarted = c.newCore(environment, id)
		return restarted
	})
	require.True(t, c.RunUntil(10*time.Second, func() bool { return restarted.Status().Ready }))
}

func TestRestartNeedsAStoreUnlessACorrectMatcherIsRunning(t *testing.T) {
	for restartedCount, needsStore := range map[int]bool{1: false, 4: false, 5: true, 7: true} {
		c := startCluster(t)
		c.runUntilBatch(5)
		c.setStoreFault(memorystore.Unreachable)
		for index := range restartedCount {
			c.StopNode(node.Matcher(index))
		}
		c.RunFor(30 * time.Second)
		matchers := c.startMatchersWithStores(restartedCount)
		require.Equal(t, !needsStore, c.hasReadyMatcherWithin(5*time.Second, matchers), "%d restarted matchers", restartedCount)
		c.stores[1].SetFault(memorystore.NoFault)
		require.True(t, c.hasReadyMatcherWithin(5*time.Second, matchers), "%d restarted matchers", restartedCount)
	}
}

func TestOldDisksDoNotRestartAnArchivedNetwork(t *testing.T) {
	ahead := startCluster(t)
	ahead.runUntilBatch(35)
	for name, test := range map[string]struct {
		outage       time.Duration
		prepareStore func(c *testCluster)
		isKnownIssue bool
	}{
		"the stores answer":                   {time.Second, func(*testCluster) {}, false},
		"recent backups and no store answers": {time.Second, func(c *testCluster) { c.setStoreFault(memorystore.Unreachable) }, false},
		"only an empty store answers": {2 * time.Minute, func(c *testCluster) {
			c.stores[0].SetFault(memorystore.Unreachable)
			c.stores[1] = &memorystore.Store{}
		}, true},
		"inputs of release 0.4.0 after its last snapshot": {2 * time.Minute, func(c *testCluster) {
			c.removeObjects(func(name string) bool {
				return strings.HasPrefix(name, "snapshots/") || strings.HasSuffix(name, ".certificate")
			})
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			c.runUntilBatch(5)
			c.copyObjects(ahead, func(string) bool { return true })
			test.prepareStore(c)
			isReady := c.hasReadyMatcherWithin(5*time.Second, c.restartAfterOutage(test.outage))
			if test.isKnownIssue {
				knownissue.ExpectFailure(t, 922, func(t testing.TB) { require.False(t, isReady) })
			} else {
				require.False(t, isReady)
			}
		})
	}
}

func TestProbeFindsBatchesAfterFiveReplacedKeys(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(25)
	network := protocoltest.NewNetwork(c.Genesis)
	network.Matchers = slices.Clone(network.Matchers)
	for index := range 5 {
		network.Matchers[index].Key = protocoltest.DeriveKey("replacement", index).PublicKey()
	}
	probe := inputarchive.NewProbe(network, c.listStores())
	probe.Start(c.GetEnvironment(node.Gateway(0)), 0)
	require.True(t, c.RunUntil(time.Second, probe.IsComplete))
	knownissue.ExpectFailure(t, 922, func(t testing.TB) { require.NotZero(t, probe.CertifiedBatch()) })
}

func TestSnapshotOfAnAbandonedPlanStopsNoMatcher(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(25)
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	require.NoError(t, c.installPlan(plan, node.Matcher(0), memoryfs.New().Root()))
	require.True(t, c.hasReadyMatcherWithin(5*time.Second, c.restartAfterOutage(time.Second)))
}
