package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/matchertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// runCluster settles about 30 batches, which include one matcher snapshot.
func runCluster(t *testing.T, newMatcher func(*nodetest.Environment, matcher.Config) node.Core) *matchertest.Cluster {
	cluster := matchertest.NewCluster(t, newMatcher)
	cluster.RunFor(6150 * time.Millisecond)
	return cluster
}

func newHonestMatcher(environment *nodetest.Environment, config matcher.Config) node.Core {
	return matcher.New(config, environment)
}

func auditNodes(t *testing.T, cluster *matchertest.Cluster, ids ...node.ID) *Report {
	var sources []Source
	for _, id := range ids {
		sources = append(sources, Source{id, cluster.Directories[id]})
	}
	report, err := Run(t.Context(), cluster.Genesis, cluster.Network, sources, func(uint64) {})
	require.NoError(t, err)
	return report
}

func TestIntactDataPassesAndLiesAreListed(t *testing.T) {
	cluster := runCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		core := byzantine.New(environment, config)
		if config.Index == 3 {
			require.NoError(t, core.SetBehavior(byzantine.WrongResult))
		}
		return core
	})
	report := auditNodes(t, cluster, node.Matcher(0), node.Matcher(1), node.Ledger(0), node.Ledger(1))
	require.Empty(t, report.Findings)
	require.Equal(t, cluster.Ledgers[0].Status().Batch, report.LastBatch)
	require.EqualValues(t, 20, report.Replays[1].SnapshotBatch)
	// A matcher writes the last finalization only with its next vote.
	require.GreaterOrEqual(t, 20+report.Replays[1].MatchedCount, report.LastBatch-1)
	require.Equal(t, AssetTotal{Symbol: "AAA", Supply: 14 * protocoltest.InitialBalance}, report.Assets[1])
	require.Contains(t, report.String(), "evidence: matcher:3 signed a result header for batch 1 that differs")
}

func TestDivergedMatcherIsTracedToARecord(t *testing.T) {
	cluster := runCluster(t, func(environment *nodetest.Environment, config matcher.Config) node.Core {
		if config.Index == 6 {
			config.Genesis, environment.OnFail = protocoltest.NewGenesis(), func(error) {}
			config.Genesis.Allocations[0].Amount++
		}
		return matcher.New(config, environment)
	})
	report := auditNodes(t, cluster, node.Matcher(6), node.Ledger(0))
	require.Equal(t, []string{"matcher:6 was outvoted at batch 1: record 1 of shard 0 is " +
		"[trader 2: posting {Account:4 Asset:0 Delta:-101 Balance:999999900}], and the certified one is " +
		"[trader 2: posting {Account:4 Asset:0 Delta:-101 Balance:999999899}]"}, report.Findings)
}

// rewriteLedger replaces the log of ledger node 0 by that of node 1 up to batch
// 25, with that batch rewritten. The checksums are valid.
func rewriteLedger(t *testing.T, cluster *matchertest.Cluster, rewriteEntry func(*ledgerrpc.Entry)) {
	directory := memoryfs.New().Root()
	cluster.Directories[node.Ledger(0)] = directory
	rewritten, err := history.Open(directory, history.Options{FillRandom: func([]byte) {}})
	require.NoError(t, err)
	for entry, err := range history.ScanEntries(cluster.Directories[node.Ledger(1)]) {
		if require.NoError(t, err); entry.Batch() == 25 {
			rewriteEntry(entry)
		} else if entry.Batch() > 25 {
			break
		}
		rewritten.Append(entry)
		require.NoError(t, rewritten.Sync())
	}
}

func TestEachKindOfTamperingIsFound(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	// recertify acts as a quorum of faulty matchers that certifies a result with only records.
	recertify := func(entry *ledgerrpc.Entry, records ...[]byte) {
		empty := protocol.AppendSliceHeader(nil)
		first := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 2, records...)
		*entry = *ledgertest.CertifyResult(cluster.Network, entry.Certificate.Header, [][]byte{first, empty, empty, empty})
	}
	credit := protocol.Record{Kind: protocol.RecordPosting, Posting: protocol.Posting{Account: 4, Asset: 2, Delta: 7, Balance: protocoltest.InitialBalance + 7}}
	for expectedFinding, rewriteEntry := range map[string]func(*ledgerrpc.Entry){
		"ledger:0: certificate of batch 25":      func(b *ledgerrpc.Entry) { b.Certificate.Signatures[0].Signature[0] ^= 1 },
		"ledger:0: slice of shard 1 in batch 25": func(b *ledgerrpc.Entry) { b.Slices[1].Data = protocol.AppendSliceHeader(nil) },
		"ledger:0: batch 25 follows header": func(b *ledgerrpc.Entry) {
			b.Certificate.Header.Previous[0] ^= 1
			recertify(b)
		},
		"the postings of asset 2 in batch 25 sum to 7":                                  func(b *ledgerrpc.Entry) { recertify(b, credit.Append(nil)) },
		"ledger:1: batch 25 has two certified headers":                                  func(b *ledgerrpc.Entry) { recertify(b) },
		"the inputs of matcher:0 give another result for batch 25: record 0 of shard 0": func(b *ledgerrpc.Entry) { recertify(b) },
	} {
		rewriteLedger(t, cluster, rewriteEntry)
		require.Contains(t, auditNodes(t, cluster, node.Matcher(0), node.Ledger(0), node.Ledger(1)).String(), "FINDING: "+expectedFinding)
	}
}

func TestDamagedReplicaIsReportedAndAnotherIsUsed(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	file, err := cluster.Directories[node.Ledger(0)].Open("000000000001.log")
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 100)
	require.NoError(t, err)
	report := auditNodes(t, cluster, node.Ledger(0), node.Ledger(1))
	require.Contains(t, report.String(), "FINDING: ledger:0: batch 1 is unreadable")
	require.Equal(t, cluster.Ledgers[1].Status().Batch, report.LastBatch)

	_, err = Run(t.Context(), cluster.Genesis, cluster.Network, nil, nil)
	require.ErrorContains(t, err, "none of a ledger node")
}

func TestRecordWithoutAHostedShardDoesNotEndTheAuditSilently(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	rewriteLedger(t, cluster, func(entry *ledgerrpc.Entry) { entry.Slices = entry.Slices[1:] })
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0)).String(), "FINDING: ledger:0: batch 25 has no slice of shard 0")
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0), node.Ledger(1)).String(), "FINDING: ledger:0: batch 25 has no slice of shard 0")
}

func TestIncompleteLogsAreReported(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	rewriteLedger(t, cluster, func(*ledgerrpc.Entry) {})
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0), node.Ledger(1)).String(), "not checked: ledger:0 has no batch after 25")

	_, err := cluster.Directories[node.Ledger(0)].Create("000000000029.volume")
	require.NoError(t, err)
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0)).String(), "FINDING: ledger:0: batches 26 to 28 are missing")

	cluster.Directories[node.Ledger(0)] = memoryfs.New().Root()
	require.Contains(t, auditNodes(t, cluster, node.Ledger(0)).String(), "FINDING: no batch was verified")
}

func TestStoredRecoveryIsAdoptedFromALedgerDirectory(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	recovered := cluster.Network.Clone()
	rewriteLedger(t, cluster, func(entry *ledgerrpc.Entry) {
		recovery := protocol.Recovery{LastBatch: 24, ResultDigest: entry.Certificate.Header.Previous, TimeMS: entry.Certificate.Header.TimeMS}
		protocoltest.Amend(recovered, 100, recovery.Change())
		*entry = *ledgerrpc.FindPlaceholder(recovered, 25)
	})
	require.NoError(t, governance.WriteStored(cluster.Directories[node.Ledger(0)], recovered.LiveAmendments()))
	report := auditNodes(t, cluster, node.Ledger(0))
	require.Empty(t, report.Findings)
	require.EqualValues(t, 25, report.LastBatch)
}

func TestDamagedMatcherLogIsAFinding(t *testing.T) {
	cluster := runCluster(t, newHonestMatcher)
	for index, name := range []string{"votes", "chunks"} {
		directory, err := cluster.Directories[node.Matcher(index)].OpenSub(name)
		require.NoError(t, err)
		names, err := directory.List()
		require.NoError(t, err)
		file, err := directory.Open(names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") })])
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("sixteen bad byte"), 1000)
		require.NoError(t, err)
		require.Contains(t, strings.Join(auditNodes(t, cluster, node.Matcher(index), node.Ledger(0)).Findings, "\n"), "the log in "+name+" is damaged")
	}
}
