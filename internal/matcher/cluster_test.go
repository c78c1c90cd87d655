package matcher

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// testSnapshotInterval is short enough for a test to see several snapshots.
const testSnapshotInterval = 4

// testCluster runs real matchers, in virtual time, between stub gateways and ledger nodes.
type testCluster struct {
	*nodetest.Cluster
	t        testing.TB
	genesis  *protocol.Genesis
	network  *protocol.Network
	matchers []*Matcher
	disks    []*memoryfs.Disk
	gateways []*stubGateway
	// results holds every certified header that a ledger node received.
	results      map[uint64]protocol.ResultHeader
	certificates map[uint64]*ledgerrpc.Entry
	// settledBatch is the end of the gapless prefix of results.
	settledBatch uint64
	// placedOrderIDs holds the client order IDs in the slices that were received.
	placedOrderIDs map[uint64]bool
	// outcomes holds the status of each envelope in those slices, by nonce.
	outcomes map[uint64]protocol.OutcomeStatus
}

// newTestCluster returns a cluster that has settled its first batch.
func newTestCluster(t testing.TB) *testCluster { return startCluster(t, protocoltest.NewGenesis()) }

func startCluster(t testing.TB, genesis *protocol.Genesis) *testCluster {
	genesis.Parameters.SnapshotIntervalBatches, genesis.Parameters.MaxUnsettledBatches = testSnapshotInterval, 5
	return startClusterWithOwnParameters(t, genesis)
}

func startClusterWithOwnParameters(t testing.TB, genesis *protocol.Genesis) *testCluster {
	c := &testCluster{
		Cluster: nodetest.NewCluster(t), t: t, genesis: genesis, network: protocoltest.NewNetwork(genesis),
		matchers: make([]*Matcher, len(genesis.Matchers)), disks: make([]*memoryfs.Disk, len(genesis.Matchers)),
		results: map[uint64]protocol.ResultHeader{}, certificates: map[uint64]*ledgerrpc.Entry{}, placedOrderIDs: map[uint64]bool{},
		outcomes: map[uint64]protocol.OutcomeStatus{},
	}
	for index := range c.matchers {
		disk := memoryfs.New()
		require.NoError(t, store.CreateVoteLog(disk.Root(), func(salt []byte) { copy(salt, "test") }))
		c.startMatcher(index, disk)
	}
	for index := range protocoltest.LedgerCount {
		c.StartNode(node.Ledger(index), func(environment *nodetest.Environment) node.Core {
			return &stubLedger{stubCore{environment, c}}
		})
	}
	for index := range protocoltest.GatewayCount {
		c.StartNode(node.Gateway(index), func(environment *nodetest.Environment) node.Core {
			c.gateways = append(c.gateways, newStubGateway(stubCore{environment, c}, index))
			return c.gateways[index]
		})
	}
	c.settleBatches(1)
	return c
}

func (c *testCluster) startMatcher(index int, disk *memoryfs.Disk, options ...func(*Config)) {
	c.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core {
		config := Config{Genesis: c.genesis, Network: c.network, Index: index, Key: protocoltest.DeriveKey("matcher", index), FS: disk.Root()}
		for _, option := range options {
			option(&config)
		}
		c.matchers[index], c.disks[index] = New(config, environment), disk
		return c.matchers[index]
	})
}

func (c *testCluster) stopMatchers(indexes ...int) {
	for _, index := range indexes {
		c.StopNode(node.Matcher(index))
	}
}

// restartMatchers starts each matcher on the synced content of its disk.
func (c *testCluster) restartMatchers(indexes ...int) {
	c.stopMatchers(indexes...)
	for _, index := range indexes {
		c.startMatcher(index, c.disks[index].Crash(nil))
	}
}

// dropPackets loses the packets that satisfy isLost, until Intercept is reset.
func (c *testCluster) dropPackets(isLost func(packet *nodetest.Packet) bool) {
	c.Intercept = func(packet *nodetest.Packet) bool { return !isLost(packet) }
}

func isMatcherIn(id node.ID, indexes ...int) bool {
	return id.Role == node.RoleMatcher && slices.Contains(indexes, id.Index)
}

// waitUntil runs the cluster for at most 10 s of virtual time, and returns the time taken.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	startedAt := c.Now()
	if !c.RunUntil(10*time.Second, condition) {
		for index, matcher := range c.matchers {
			c.t.Logf("matcher %d: %+v", index, matcher.Status())
		}
		require.FailNow(c.t, "timeout", "expected %s; the settled batch is %d", description, c.settledBatch)
	}
	return c.Now() - startedAt
}

func (c *testCluster) settleBatches(count uint64) time.Duration {
	c.t.Helper()
	target := c.settledBatch + count
	return c.waitUntil("more settled batches", func() bool { return c.settledBatch >= target })
}

func (c *testCluster) waitUntilAcknowledged(order *testOrder) {
	c.t.Helper()
	c.waitUntil("an acknowledgment", func() bool { return order.verdict.Code != 0 })
}

// waitUntilSettled reports whether order was revealed in time and applied.
func (c *testCluster) waitUntilSettled(order *testOrder) (isApplied bool) {
	c.t.Helper()
	c.waitUntilAcknowledged(order)
	c.waitUntil("a settlement", func() bool { return c.settledBatch >= order.verdict.Batch })
	return c.placedOrderIDs[order.envelope.Nonce]
}

// requireTrading checks that a new order is acknowledged, revealed and settled.
func (c *testCluster) requireTrading() {
	c.t.Helper()
	require.True(c.t, c.waitUntilSettled(c.gateways[0].placeOrder()))
}

// requireInService checks that the matcher becomes ready, and that the cluster
// then trades with exactly a quorum that includes it.
func (c *testCluster) requireInService(index int) {
	c.t.Helper()
	c.waitUntil("a ready matcher", func() bool {
		status := c.matchers[index].Status()
		return status.Ready && status.Batch >= c.settledBatch
	})
	c.stopMatchers((index+1)%len(c.matchers), (index+2)%len(c.matchers))
	c.requireTrading()
}

func (c *testCluster) waitUntilStable(snapshotBatch uint64) {
	c.t.Helper()
	c.waitUntil("a stable snapshot", func() bool { return c.matchers[0].snapshots.StablePosition().State.CutBatch == snapshotBatch })
	c.settleBatches(1)
}

func (c *testCluster) getCounter(index int, name string) uint64 {
	return c.GetEnvironment(node.Matcher(index)).Counters[name]
}
