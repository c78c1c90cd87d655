package recover

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// startEmptyCluster starts the nodes of c's network again with empty disks. Every matcher uses c's stores.
func (c *testCluster) startEmptyCluster() (restarted *testCluster, matchers []*matcher.Matcher) {
	restarted = &testCluster{t: c.t, stores: c.stores}
	restarted.Cluster = matchertest.NewCluster(c.t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		config.Archive.Stores = c.listStores()
		matchers = append(matchers, matcher.New(config, environment))
		return matchers[config.Index]
	})
	return restarted, matchers
}

func (c *testCluster) setStoreFault(fault memorystore.Fault) {
	for _, store := range c.stores {
		store.SetFault(fault)
	}
}

// startSecondChain settles other batches from 1, by starting empty nodes while the stores fail. It repairs the stores.
func (c *testCluster) startSecondChain() *testCluster {
	c.setStoreFault(memorystore.Unreachable)
	second, _ := c.startEmptyCluster()
	second.StopNode(node.Gateway(1))
	second.runUntilBatch(25)
	c.setStoreFault(memorystore.NoFault)
	return second
}

func TestEmptyMatchersDoNotRestartAnArchivedNetwork(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(65)
	requireRefusal := func(expected string) {
		restarted, matchers := c.startEmptyCluster()
		restarted.RunFor(12 * time.Second)
		for _, m := range matchers {
			require.Zero(t, m.Status().Batch)
			require.Contains(t, m.Status().Reason, expected)
		}
	}
	requireRefusal("the archive has the certified batch 60")
	// Release 0.4.0 archives no certificates.
	c.removeObjects(func(name string) bool { return strings.HasSuffix(name, ".certificate") })
	requireRefusal("the archive has the certified batch 40")
}

func TestSecondChainReplacesNoArchivedObject(t *testing.T) {
	c := startCluster(t)
	c.runUntilBatch(45)
	// The first segment is as release 0.4.0 leaves it.
	c.removeObjects(func(name string) bool { return name == "inputs/000000000001.finalization" })
	archived := map[string][]byte{}
	for _, name := range c.stores[0].ListAll() {
		archived[name], _ = c.stores[0].Get(name)
	}
	second := c.startSecondChain()
	second.runUntilBatch(45)
	for name, expected := range archived {
		actual, err := c.stores[0].Get(name)
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, actual), name)
	}
	require.NotContains(t, c.stores[0].ListAll(), "inputs/000000000001.finalization")
}

func TestInstallRefusesALogOfASecondChain(t *testing.T) {
	c, id := startCluster(t), node.Ledger(0)
	c.runUntilBatch(70)
	plan := buildSignedPlan(t, c.newRequest(LostEverything))
	second := c.startSecondChain()
	second.StopNode(id)
	c.requireRefusal(plan, id, second.Directories[id], "and the archive has")
}

func TestInstallRefusesAnOldPlanForALostLedger(t *testing.T) {
	c, id := startCluster(t), node.Ledger(0)
	c.runUntilBatch(45)
	plan := buildSignedPlan(t, c.newRequest(LostLedger, listMatchers(0, 7)...))
	require.NoError(t, c.installPlan(plan, id, memoryfs.New().Root()))
	c.runUntilBatch(65)
	c.requireRefusal(plan, id, memoryfs.New().Root(), "the archive shows that the network has reached batch")
}
