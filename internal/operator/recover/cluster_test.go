package recover

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/matcher"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// testCluster has snapshots every 20 batches, result segments of 40, and two stores. Only matcher 0 archives inputs.
type testCluster struct {
	*matchertest.Cluster
	t      *testing.T
	stores []*memorystore.Store
	// retainedBatches applies to the ledger nodes that are installed or started later.
	retainedBatches uint64
}

func startCluster(t *testing.T, options ...func(*protocol.Parameters)) *testCluster {
	c := &testCluster{t: t, stores: []*memorystore.Store{{}, {}}}
	c.Cluster = matchertest.NewClusterWithGenesis(t, matchertest.NewGenesis(options...), c.newMatcher, c.listStores()...)
	return c
}

func (c *testCluster) newMatcher(environment *nodetest.Environment, config matcher.Config) node.Core {
	if config.Index == 0 {
		config.Archive = inputarchive.Policy{Stores: c.listStores(), SnapshotStride: 2}
	}
	return matcher.New(config, environment)
}

func (c *testCluster) listStores() (stores []objectstore.Store) {
	for _, store := range c.stores {
		stores = append(stores, store)
	}
	return stores
}

func (c *testCluster) runUntilBatch(batch uint64) {
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return c.Gateways[0].Status().Batch >= batch }))
}

// signedPlan is a Report with its files.
type signedPlan struct {
	*Report
	files storage.FS
}

func (c *testCluster) newRequest(loss Loss, sources ...node.ID) Request {
	request := Request{
		Loss: loss, Genesis: c.Genesis, Network: protocoltest.NewNetwork(c.Genesis), Stores: c.listStores(),
		StoppedAt: c.GetEnvironment(node.Gateway(0)).WallClock(), OnBatch: func(uint64) {},
	}
	for _, id := range sources {
		request.Sources = append(request.Sources, Source{id, c.Directories[id]})
	}
	return request
}

// buildSignedPlan accepts the loss of lostRecords, and requires that the plan loses no others.
func buildSignedPlan(t *testing.T, request Request, lostRecords ...string) signedPlan {
	request.AcceptedLostRecords = lostRecords
	files := memoryfs.New().Root()
	report, err := BuildPlan(t.Context(), request, files)
	require.NoError(t, err)
	for signer := range request.Network.Quorum() {
		require.NoError(t, report.Plan.Sign(request.Network, protocoltest.DeriveKey("matcher", signer)))
	}
	return signedPlan{report, files}
}

func (c *testCluster) newInstallation(plan signedPlan, id node.ID, directory storage.FS) *Installation {
	return &Installation{
		Genesis: c.Genesis, Network: protocoltest.NewNetwork(c.Genesis), Plan: plan.Plan, Files: plan.files, Stores: c.listStores(),
		Target: Source{id, directory}, Key: protocoltest.DeriveKey(id.Role.String(), id.Index), OnBatch: func(uint64) {},
		IsPruning: c.retainedBatches > 0, ReceiptDirectories: []ReceiptDirectory{{"plan", plan.files}},
	}
}

func (c *testCluster) installPlan(plan signedPlan, id node.ID, directory storage.FS) error {
	return c.newInstallation(plan, id, directory).Install(c.t.Context())
}

// removeObjects removes the selected objects from every store.
func (c *testCluster) removeObjects(isSelected func(name string) bool) {
	for _, store := range c.stores {
		for _, name := range slices.DeleteFunc(store.ListAll(), func(name string) bool { return !isSelected(name) }) {
			store.Remove(name)
		}
	}
}

// restartFromPlan replaces the disks of every matcher and ledger node by ones on which plan is installed. The gateways keep running.
func (c *testCluster) restartFromPlan(plan signedPlan) {
	ids := slices.DeleteFunc(c.Network.ListNodes(), func(id node.ID) bool { return id.Role == node.RoleGateway })
	for _, id := range ids {
		c.StopNode(id)
		c.Directories[id] = memoryfs.New().Root()
		require.NoError(c.t, c.installPlan(plan, id, c.Directories[id]))
	}
	require.NoError(c.t, governance.AdoptStored(c.Network, c.Directories[ids[0]]))
	for _, id := range ids {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
	}
}

func (c *testCluster) newCore(environment *nodetest.Environment, id node.ID) node.Core {
	if id.Role == node.RoleMatcher {
		return c.newMatcher(environment, matcher.Config{Genesis: c.Genesis, Network: c.Network, Index: id.Index, Key: protocoltest.DeriveKey("matcher", id.Index), FS: c.Directories[id]})
	}
	config := ledger.Config{Genesis: c.Genesis, Network: c.Network, Index: id.Index, FS: c.Directories[id], Key: protocoltest.DeriveKey("ledger", id.Index)}
	config.Archive.Stores, config.Archive.RetainedBatches = c.listStores(), c.retainedBatches
	c.Ledgers[id.Index] = ledger.New(environment, config)
	return c.Ledgers[id.Index]
}
