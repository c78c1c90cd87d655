package audit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func removeChunks(t *testing.T, root storage.FS) {
	directory, err := root.OpenSub("chunks")
	require.NoError(t, err)
	names, err := directory.List()
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, directory.Remove(name))
	}
}

func TestMatcherMayDeleteItsInputsDuringTheScan(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	sources := []Source{{node.Matcher(0), cluster.Directories[node.Matcher(0)]}, {node.Ledger(0), cluster.Directories[node.Ledger(0)]}}
	report, err := Run(t.Context(), cluster.Genesis, cluster.Network, sources, func(uint64) { removeChunks(t, sources[0].FS) })
	require.NoError(t, err)
	require.Empty(t, report.Findings)
	require.Greater(t, report.Replays[0].MatchedCount, uint64(5))
}

func TestAuditThatRecomputesNothingHasAFinding(t *testing.T) {
	t.Parallel()
	cluster := runCluster(t, newHonestMatcher)
	removeChunks(t, cluster.Directories[node.Matcher(0)])
	require.Contains(t, auditNodes(t, cluster, node.Matcher(0), node.Ledger(0)).String(), "FINDING: matcher:0")

	cluster.StopNode(node.Ledger(0))
	cluster.RunFor(12 * time.Second)
	require.Contains(t, auditNodes(t, cluster, node.Matcher(1), node.Ledger(0)).String(), "FINDING: matcher:1: no certified result was recomputed")
}

// copyLog replaces the log of ledger node 0 by the edited records of node 1.
func copyLog(t *testing.T, cluster *matchertest.Cluster, editEntry func(*ledgerrpc.Entry)) *history.Store {
	cluster.Directories[node.Ledger(0)] = memoryfs.New().Root()
	copied, err := history.Open(cluster.Directories[node.Ledger(0)], history.Options{FillRandom: func([]byte) {}})
	require.NoError(t, err)
	for entry, err := range history.ScanEntries(cluster.Directories[node.Ledger(1)]) {
		require.NoError(t, err)
		editEntry(entry)
		copied.Append(entry)
		require.NoError(t, copied.Sync())
	}
	return copied
}

func TestAuditContinuesAfterAHandover(t *testing.T) {
	t.Parallel()
	cluster := runCluster(t, newHonestMatcher)
	cluster.Network = cluster.Network.Clone()
	hosts := slices.Repeat([][]int{{0, 1, 2}}, cluster.Network.Parameters.ShardCount)
	hosts[0] = []int{1, 2, 3}
	protocoltest.Amend(cluster.Network, 10, cluster.Network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(3)}, nil))
	handOver := func(entry *ledgerrpc.Entry) {
		if entry.Batch() > 10 {
			entry.Slices = entry.Slices[1:]
		}
	}
	log := copyLog(t, cluster, handOver)
	report := auditNodes(t, cluster, node.Ledger(0))
	require.Empty(t, report.Findings)
	require.EqualValues(t, 10, report.LastBatch)
	require.NotEmpty(t, report.Assets)

	require.NoError(t, log.Prune(15))
	report = auditNodes(t, cluster, node.Ledger(0))
	require.Empty(t, report.Findings)
	require.Equal(t, []int{1, 2, 3}, report.Shards)

	copyLog(t, cluster, func(entry *ledgerrpc.Entry) {
		if handOver(entry); entry.Batch() == 25 {
			entry.Slices[0].Data = protocol.AppendSliceHeader(nil)
		}
	})
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0)).String(), "FINDING: ledger:0: slice of shard 1 in batch 25")
}

func TestGapInAHandedOverLogIsNoFinding(t *testing.T) {
	t.Parallel()
	cluster := runCluster(t, newHonestMatcher)
	rewriteLedger(t, cluster, func(*ledgerrpc.Entry) {})
	directory := cluster.Directories[node.Ledger(0)]
	_, err := directory.Create("000000000029.volume")
	require.NoError(t, err)
	require.NoError(t, storage.WriteFile(directory, "handed-over"))
	const finding = "FINDING: ledger:0: batches 26 to 28 are missing"
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0)).String(), finding, "no amendment takes the shards from the node")

	cluster.Network = cluster.Network.Clone()
	hosts := slices.Repeat([][]int{{1, 2, 3}}, cluster.Network.Parameters.ShardCount)
	protocoltest.Amend(cluster.Network, 30, cluster.Network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(3)}, nil))
	report := auditNodes(t, cluster, node.Ledger(0), node.Ledger(1))
	require.Empty(t, report.Findings)
	require.Contains(t, report.String(), "not checked: a log of ledger:0 from batch 26 on")
	require.Greater(t, report.LastBatch, uint64(28))

	require.NoError(t, directory.Remove("handed-over"))
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0)).String(), finding, "the node still backfills")
}

// leaveGap replaces the log of id by that of ledger node 1 without batches 11 to 20, and passes each later batch to editEntry.
func leaveGap(t *testing.T, cluster *matchertest.Cluster, id node.ID, editEntry func(*ledgerrpc.Entry)) {
	cluster.Directories[id] = memoryfs.New().Root()
	copied, err := history.Open(cluster.Directories[id], history.Options{FillRandom: func([]byte) {}})
	require.NoError(t, err)
	for entry, err := range history.ScanEntries(cluster.Directories[node.Ledger(1)]) {
		require.NoError(t, err)
		if entry.Batch() == 20 {
			require.NoError(t, copied.StartVolume(21))
		} else if entry.Batch() <= 10 || entry.Batch() > 20 {
			editEntry(entry)
			copied.Append(entry)
			require.NoError(t, copied.Sync())
		}
	}
}

func TestAuditContinuesAfterAGap(t *testing.T) {
	t.Parallel()
	cluster := runCluster(t, newHonestMatcher)
	intact := auditNodes(t, cluster, node.Ledger(1), node.Matcher(0))
	leaveGap(t, cluster, node.Ledger(0), func(*ledgerrpc.Entry) {})
	report := auditNodes(t, cluster, node.Ledger(0), node.Matcher(0))
	require.Len(t, report.Findings, 1)
	require.Contains(t, report.Findings[0], "ledger:0: batches 11 to 20 are missing")
	require.Equal(t, intact.LastBatch, report.LastBatch)
	require.NotZero(t, report.Replays[0].MatchedCount)
	require.Empty(t, report.Assets)
	require.Contains(t, report.String(), fmt.Sprintf("verified %d batches", intact.LastBatch-10))
	require.Contains(t, report.String(), "not checked: the batches 11 to 20")

	leaveGap(t, cluster, node.Ledger(0), func(entry *ledgerrpc.Entry) {
		if entry.Batch() == 25 {
			entry.Slices[0].Data = protocol.AppendSliceHeader(nil)
		}
	})
	const finding = "FINDING: ledger:0: slice of shard 0 in batch 25"
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0)).String(), finding)
	report = auditNodes(t, cluster, node.Ledger(0), node.Ledger(1))
	require.Contains(t, report.String(), finding, "the log is read again while a sibling supplies the gap")
	require.Equal(t, intact.Assets, report.Assets)
}

// listingFS calls onList after each listing.
type listingFS struct {
	storage.FS
	onList func()
}

func (f listingFS) List() ([]string, error) {
	defer f.onList()
	return f.FS.List()
}

func TestPruningDuringTheAuditIsNoFinding(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	log := copyLog(t, cluster, func(*ledgerrpc.Entry) {})
	pruning := listingFS{cluster.Directories[node.Ledger(0)], func() { require.NoError(t, log.Prune(15)) }}
	sources := []Source{{node.Ledger(0), pruning}, {node.Ledger(1), cluster.Directories[node.Ledger(1)]}}
	report, err := Run(t.Context(), cluster.Genesis, cluster.Network, sources, func(uint64) {})
	require.NoError(t, err)
	require.Empty(t, report.Findings)
	require.EqualValues(t, 14, report.PrunedBatch)
}
