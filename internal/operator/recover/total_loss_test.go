package recover

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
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

// startSecondChain settles other batches from 1, by starting empty nodes while the stores look empty and refuse writes. It repairs the stores.
func (c *testCluster) startSecondChain() *testCluster {
	backup := &testCluster{t: c.t, stores: []*memorystore.Store{{}}}
	backup.copyObjects(c, func(string) bool { return true })
	c.removeObjects(func(string) bool { return true })
	c.setStoreFault(memorystore.Full)
	second, _ := c.startEmptyCluster()
	second.StopNode(node.Gateway(1))
	second.runUntilBatch(25)
	c.setStoreFault(memorystore.NoFault)
	c.copyObjects(backup, func(string) bool { return true })
	return second
}

func TestNetworkWithEmptyDisksAndNoArchiveSignsNothing(t *testing.T) {
	t.Parallel()
	var matchers []*matcher.Matcher
	c := matchertest.NewCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		config.FS = memoryfs.New().Root()
		matchers = append(matchers, matcher.New(config, environment))
		return matchers[config.Index]
	})
	c.Intercept = func(packet *nodetest.Packet) bool {
		require.NotEqual(t, peers.KindReport, packet.Kind)
		return true
	}
	c.RunFor(30 * time.Second)
	for _, m := range matchers {
		require.Zero(t, m.Status().Details.(matcher.Details).FinalizedHeight)
		require.Contains(t, m.Status().Reason, "the vote log is empty, and no matcher has a finalized block")
	}
}

func TestFirstStartNeedsOnlyAQuorumOfVoteLogs(t *testing.T) {
	t.Parallel()
	var matchers []*matcher.Matcher
	c := matchertest.NewCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		if config.Index >= config.Network.Quorum() {
			config.FS = memoryfs.New().Root()
		}
		matchers = append(matchers, matcher.New(config, environment))
		return matchers[config.Index]
	})
	require.True(t, c.RunUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(matchers, func(m *matcher.Matcher) bool { return !m.Status().Ready })
	}))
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
	requireRefusal("the archive has the certified batch 60 (inputs/000000000051.certificate in memory)")
	// Release 0.4.0 archives no certificates.
	c.removeObjects(func(name string) bool { return strings.HasSuffix(name, ".certificate") })
	requireRefusal("the archive has the certified batch 40 (snapshots/000000000040")
}

func TestProbeFindsBatchesAfterAGap(t *testing.T) {
	source := startCluster(t)
	source.runUntilBatch(75)
	for name, test := range map[string]struct {
		closedBatch, expected uint64
		replacedKeyCount      int
		isRemoved             func(name string) bool
	}{
		"archive switched on later": {5, 70, 0, func(name string) bool { return strings.HasPrefix(name, "inputs/") && name < "inputs/000000000041" }},
		"inputs of release 0.4.0": {5, 70, 0, func(name string) bool {
			return strings.HasPrefix(name, "snapshots/") || strings.HasSuffix(name, ".certificate") && name < "inputs/000000000051"
		}},
		"two unknown keys":        {0, 70, 2, func(name string) bool { return strings.HasPrefix(name, "inputs/") && name < "inputs/000000000041" }},
		"too few verifiable keys": {0, 0, 5, func(string) bool { return false }},
	} {
		t.Run(name, func(t *testing.T) {
			c := &testCluster{Cluster: source.Cluster, t: t, stores: []*memorystore.Store{{}, {}}}
			c.copyObjects(source, func(name string) bool { return !test.isRemoved(name) })
			network := protocoltest.NewNetwork(c.Genesis)
			network.Matchers = slices.Clone(network.Matchers)
			for index := range test.replacedKeyCount {
				network.Matchers[index].Key = protocoltest.DeriveKey("replacement", index).PublicKey()
			}
			probe := inputarchive.NewProbe(network, c.listStores())
			probe.Start(c.GetEnvironment(node.Gateway(0)), test.closedBatch)
			require.True(t, c.RunUntil(time.Second, probe.IsComplete))
			require.Equal(t, test.expected, probe.CertifiedBatch())
		})
	}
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

// copyObjects writes the selected objects of source's first store to each of c's stores.
func (c *testCluster) copyObjects(source *testCluster, isSelected func(name string) bool) {
	for _, name := range slices.DeleteFunc(source.stores[0].ListAll(), func(name string) bool { return !isSelected(name) }) {
		content, err := source.stores[0].Get(name)
		require.NoError(c.t, err)
		for _, store := range c.stores {
			require.NoError(c.t, store.Put(name, content))
		}
	}
}

func TestRecoveryRefusesAnArchiveOfTwoChains(t *testing.T) {
	t.Parallel()
	c, second := startCluster(t), startCluster(t)
	second.StopNode(node.Gateway(1))
	c.runUntilBatch(70)
	second.runUntilBatch(110)
	plan := buildSignedPlan(t, second.newRequest(LostEverything))
	requirePlanRefusal := func(expected string) {
		_, err := BuildPlan(t.Context(), c.newRequest(LostEverything), memoryfs.New().Root())
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, secondChainAdvice)
	}
	c.copyObjects(second, func(name string) bool { return name == "snapshots/000000000040" })
	requirePlanRefusal("the snapshot of batch 40 has result")
	c.copyObjects(second, func(name string) bool { return !strings.HasSuffix(name, "000000000001.segment") })
	requirePlanRefusal("gives batch 40 the result")
	c.requireRefusal(plan, node.Ledger(0), memoryfs.New().Root(), "gives batch 40 the result")
}

func TestSecondChainExtendsNoArchivedResults(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.runUntilBatch(70)
	second := matchertest.NewCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		return matcher.New(config, environment)
	}, c.listStores()...)
	second.StopNode(node.Gateway(1))
	require.True(t, second.RunUntil(time.Minute, func() bool { return second.Gateways[0].Status().Batch >= 110 }))
	_, archivedBatch, err := openResultArchive(c.Network, c.listStores())
	require.NoError(t, err)
	require.EqualValues(t, 40, archivedBatch)
}

func TestInstallRefusesAnOldPlanOnAnOldLog(t *testing.T) {
	c, id, backup := startCluster(t), node.Ledger(0), memoryfs.New().Root()
	c.runUntilBatch(45)
	plan := buildSignedPlan(t, c.newRequest(LostLedger, listMatchers(0, 7)...))
	require.NoError(t, c.installPlan(plan, id, backup))
	c.runUntilBatch(65)
	c.requireRefusal(plan, id, backup, "the archive shows that the network has reached batch")
}
