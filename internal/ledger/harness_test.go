package ledger

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/ledger/archive"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	batchInterval = 200 * time.Millisecond
	// promptTimeout is below every retry timeout, so it admits no retransmission.
	promptTimeout   = 10 * time.Millisecond
	recoveryTimeout = 10 * time.Second
)

// harness connects feeds, ledger nodes and one reader. It has four shards on
// four nodes: shard s is on the nodes s, s + 1 and s + 2.
type harness struct {
	*nodetest.Cluster
	*ledgertest.Generator
	t     *testing.T
	feeds []*feed.Feed
	// nodes and disks hold, by index, the first generation of replicas and replicaDisks.
	nodes        []*Node
	disks        []*memoryfs.Disk
	replicas     map[node.ID]*Node
	replicaDisks map[node.ID]*memoryfs.Disk
	retired      map[node.ID]bool
	schedule     voterSchedule
	client       *ledgerclient.Client
	// archivePolicy is that of the nodes that start later.
	archivePolicy archive.Policy
	// queueDelay, if not 0, is the time for which each item of work occupies its queue on a ledger node.
	queueDelay time.Duration
}

type feedCore struct{ feed *feed.Feed }

func (feedCore) Start()              {}
func (feedCore) Status() node.Status { return node.Status{} }
func (c feedCore) HandleMessage(from node.ID, message node.Message) {
	c.feed.HandleMessage(from, message)
}

func (c feedCore) HandleConnection(peer node.ID, connected bool) {
	if !connected {
		c.feed.HandleDisconnection(peer)
	}
}

type clientCore struct{ *ledgerclient.Client }

func (clientCore) Status() node.Status { return node.Status{} }

func newHarness(t *testing.T) *harness { return newHarnessWithGenesis(t, newHarnessGenesis()) }

func newHarnessGenesis() *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = 20
	genesis.Ledgers = append(genesis.Ledgers, genesis.Ledgers[0])
	genesis.Ledgers[3].Name, genesis.Ledgers[3].Key = "ledger-3", protocoltest.DeriveKey("ledger", 3).PublicKey()
	return genesis
}

func newHarnessWithGenesis(t *testing.T, genesis *protocol.Genesis) *harness {
	h := &harness{Cluster: nodetest.NewCluster(t), Generator: ledgertest.NewGenerator(t, genesis, 1), t: t}
	h.replicas, h.replicaDisks, h.retired = map[node.ID]*Node{}, map[node.ID]*memoryfs.Disk{}, map[node.ID]bool{}
	h.feeds, h.SelectVoters = make([]*feed.Feed, len(genesis.Matchers)), h.selectVoters
	h.startMatchers()
	h.nodes, h.disks = make([]*Node, len(genesis.Ledgers)), make([]*memoryfs.Disk, len(genesis.Ledgers))
	for index := range h.nodes {
		h.startLedger(index, newInitializedDisk(t, node.Ledger(index)))
	}
	h.startReader()
	return h
}

func (h *harness) startLedger(index int, disk *memoryfs.Disk) {
	h.startReplica(node.Ledger(index), disk)
}

func (h *harness) startReader() {
	h.launchReader()
	require.True(h.t, h.RunUntil(recoveryTimeout, h.client.Replicas.IsReady))
	h.RunFor(promptTimeout)
}

// launchReader starts a reader that compares each settled batch with the certified one.
func (h *harness) launchReader() {
	takeBatches := func() {
		for expected := h.client.Feed.TakenBatch() + 1; ; expected++ {
			batch := h.client.Feed.TakeSettled()
			if batch == nil {
				return
			}
			require.Equal(h.t, h.Entries[expected-1].Certificate, batch.Certificate)
			expectedSlices := ledgertest.ListSlices(h.Entries[expected-1])
			for shard, slice := range expectedSlices {
				// An excerpt has no salt key, and no section that only updates a state.
				expectedSlices[shard] = protocol.AppendSliceHeader(nil)
				for sections := protocol.NewSliceReader(slice); sections.Next() && !sections.Kind.IsStateOnly(); {
					expectedSlices[shard] = append(expectedSlices[shard], sections.Encoded...)
				}
			}
			require.Equal(h.t, expectedSlices, batch.Slices)
		}
	}
	h.StartNode(node.Gateway(0), func(environment *nodetest.Environment) node.Core {
		h.client = ledgerclient.New(environment, h.Network, 0, takeBatches)
		return clientCore{h.client}
	})
	h.client.Feed.UpdateFilter(func(filter *ledgerrpc.Filter) bool {
		*filter = ledgerrpc.Filter{Traders: bytes.Repeat([]byte{0xff}, 256), AllInstruments: true}
		return true
	})
}

func (h *harness) addResult(matcher int, entry *ledgerrpc.Entry) {
	shardSlices := ledgertest.ListSlices(entry)
	h.feeds[matcher].AddResult(entry.Certificate.Header, shardSlices, ledgerrpc.NewSliceTree(h.Network, shardSlices))
}

func (h *harness) publishBatch(entry *ledgerrpc.Entry) {
	for matcher := range h.feeds {
		h.addResult(matcher, entry)
	}
	h.publishCertificate(entry)
}

func (h *harness) publishCertificate(entry *ledgerrpc.Entry) {
	for _, matcherFeed := range h.feeds {
		matcherFeed.AddCertificate(entry.Certificate)
	}
}

func (h *harness) isSettled() bool { return h.client.Feed.TakenBatch() == uint64(len(h.Entries)) }

// settleBatches publishes one batch per interval. Each must settle within timeout.
func (h *harness) settleBatches(count int, timeout time.Duration) {
	h.t.Helper()
	for range count {
		publishedAt := h.Now()
		h.publishBatch(h.GenerateBatch())
		require.True(h.t, h.RunUntil(timeout, h.isSettled), "batch %d did not settle within %s", len(h.Entries), timeout)
		h.publishStateIfDue()
		h.RunFor(max(0, publishedAt+batchInterval-h.Now()))
	}
}

// waitUntilCurrent waits until the node at index has applied and stored every batch.
func (h *harness) waitUntilCurrent(index int) {
	h.t.Helper()
	isCurrent := func() bool {
		return h.nodes[index].Status().Ready && h.nodes[index].collectDetails().MissingCount == 0 && h.getAppliedBatch(index) == uint64(len(h.Entries))
	}
	require.True(h.t, h.RunUntil(recoveryTimeout, isCurrent), "status of node %d: %+v", index, h.nodes[index].Status())
}

// requireHistory checks that the node at index stores every batch as certified.
func (h *harness) requireHistory(index int) {
	h.t.Helper()
	for _, expected := range h.Entries {
		for _, g := range h.nodes[index].replicas.groups {
			actual, err := g.history.Read(expected.Batch())
			require.NoError(h.t, err)
			require.Equal(h.t, expected.SelectShards(g.getShards()), actual.SelectShards(g.getShards()))
		}
	}
}

// awaitRead starts a read and runs the cluster until it is done.
func awaitRead[T any](h *harness, read func(done func(T, error))) (result T, err error) {
	h.t.Helper()
	callCount := 0
	read(func(readResult T, readErr error) {
		result, err, callCount = readResult, readErr, callCount+1
		require.Equal(h.t, 1, callCount)
	})
	require.True(h.t, h.RunUntil(recoveryTimeout, func() bool { return callCount > 0 }))
	return result, err
}

func (h *harness) publishStateIfDue() {
	if uint64(len(h.Entries))%h.Network.Parameters.SnapshotIntervalBatches == 0 {
		certificate := h.CertifyState()
		for _, matcherFeed := range h.feeds {
			matcherFeed.AddStateCertificate(certificate)
		}
	}
}

func (h *harness) getAppliedBatch(index int) uint64 {
	return h.nodes[index].replicas.groups[0].pipeline.AppliedBatch()
}

func (h *harness) encodeState(index int) []byte {
	return h.nodes[index].replicas.groups[0].state.TakeSnapshot(nil).Data
}

func listSnapshots(t *testing.T, disk *memoryfs.Disk) []string {
	names, err := disk.Root().List()
	require.NoError(t, err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".snapshot") })
}

func removeSnapshots(t *testing.T, disk *memoryfs.Disk) {
	for _, name := range listSnapshots(t, disk) {
		require.NoError(t, disk.Root().Remove(name))
	}
	require.NoError(t, disk.Root().Sync())
}
