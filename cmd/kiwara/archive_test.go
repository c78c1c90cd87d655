package main

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/archiving"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/objectstore/objectstoretest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestArchiveInDirectories(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	t.Run("rules 1", func(t *testing.T) {
		t.Parallel()
		checkArchive(t, executable, protocol.Rules1, protocol.RevealTrader, t.TempDir())
	})
	t.Run("escrow", func(t *testing.T) {
		t.Parallel()
		checkArchive(t, executable, protocol.LatestRules, protocol.RevealEscrow, t.TempDir())
	})
}

func TestNewNetworkWaitsUntilAnOperatorCreatesItsStore(t *testing.T) {
	t.Parallel()
	executable, store := clustertest.BuildExecutable(t), t.TempDir()
	genesis, s := clustertest.NewGenesis(), clustertest.NewShell(t, executable)
	genesis.Parameters.SnapshotIntervalBatches = 4
	running := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3, Configure: func(id node.ID, configuration *config.Node) {
		if id.Role == node.RoleLedger {
			configuration.Archive.Stores = []string{store}
		}
	}})
	waitForArchive := func(condition func(*archiving.Status) bool) {
		require.Eventually(t, func() bool {
			status, err := running.Admin(node.Ledger(0)).GetStatus(t.Context())
			var details ledger.Details
			return err == nil && json.Unmarshal(status.Details, &details) == nil && condition(details.Archive)
		}, time.Minute, 50*time.Millisecond)
	}
	waitForArchive(func(status *archiving.Status) bool {
		return strings.Contains(status.Error, "kiwara archive init "+store)
	})
	entries, err := os.ReadDir(store)
	require.NoError(t, err)
	require.Empty(t, entries)

	command := "archive init --network " + running.NetworkPath()
	s.RequireFailure("no such file or directory", "%s %s/absent", command, store)
	s.RequireFailure("--marker identifies one store", "%s %s %[2]s --marker A", command, store)
	require.Equal(t, s.RequireSuccess("%s %s", command, store), s.RequireSuccess("archive init --genesis %s %s", running.GenesisPath(), store))
	waitForArchive(func(status *archiving.Status) bool { return status.ArchivedBatch > 0 })
}

func TestArchiveInS3(t *testing.T) {
	store := objectstoretest.StartServer(t).BucketURL + "?profile=test"
	checkArchive(t, clustertest.BuildExecutable(t), protocol.LatestRules, protocol.RevealTrader, store)
}

// parseRows returns the rows after the header, without their first columns.
func parseRows(t *testing.T, text string, firstColumn int) (rows []string) {
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	require.NoError(t, err)
	for _, record := range records[1:] {
		rows = append(rows, strings.Join(record[firstColumn:], " "))
	}
	return rows
}

// checkArchive follows docs/archive.md and docs/audit.md on a cluster whose first store is store.
func checkArchive(t *testing.T, executable string, rules protocol.RulesVersion, mode protocol.RevealMode, store string) {
	genesis, s := clustertest.NewGenesis(), clustertest.NewShell(t, executable)
	genesis.Parameters.SnapshotIntervalBatches, genesis.Parameters.RulesVersion, genesis.Parameters.RevealMode = 4, rules, mode
	archive := &config.Archive{Stores: []string{store, t.TempDir()}, RetainedBatches: 1, SnapshotStride: 2}
	running := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3, Archive: archive})
	for trader := range 3 {
		require.NoError(t, keyfile.Write(filepath.Join(s.Directory, fmt.Sprint(trader, ".key")), protocoltest.DeriveKey("trader", trader)))
	}
	runAs := func(trader int, command string) string {
		return s.RequireSuccess("%s --network %s --trader %d --key %[3]d.key", command, running.NetworkPath(), trader)
	}
	runAs(0, "asset register NEW --decimals 1 --issuer-account 0")
	runAs(0, "market create NEW-USD --base NEW --quote USD --lot-size 0.5 --tick-value 0.05")
	runAs(0, "asset issue NEW 10 --to 2")
	runAs(1, "order sell NEW-USD 1.5 7.30 --id 8")
	runAs(2, "order buy NEW-USD 1.5 7.30 --id 9")
	transferFlags, transferText := "", " "
	if rules > protocol.Rules1 {
		transferFlags, transferText = " --id 5 --reference =1+1,x", "5 '=1+1,x"
	}
	runAs(1, "asset transfer NEW 2.5 --to 4"+transferFlags)
	runAs(2, "asset redeem NEW 0.1")
	statement := runAs(2, "statement")
	var lastBatch uint64
	statementRows := parseRows(t, statement, 1)
	_, err := fmt.Sscan(statementRows[len(statementRows)-1], &lastBatch)
	require.NoError(t, err)

	waitUntilPruned(t, running, lastBatch)
	require.Equal(t, statement, runAs(2, "statement"))
	require.Equal(t, statement, runAs(2, "statement --from "+strings.Fields(parseRows(t, statement, 0)[0])[0]))
	if rules > protocol.Rules1 {
		require.Contains(t, runAs(2, fmt.Sprint("proof transfer --output pruned.proof ", lastBatch)), "redemption")
	}
	require.Contains(t, s.RequireSuccess("audit --genesis %s %s/ledger-0/data", running.GenesisPath(), running.Directory()), "are pruned")

	command := fmt.Sprintf("audit --genesis %s --archive %s --to %d", running.GenesisPath(), store, lastBatch)
	var report audit.RangeReport
	require.NoError(t, json.Unmarshal([]byte(s.RequireSuccess("%s --from 2020-01-01 --json", command)), &report))
	require.Equal(t, []uint64{lastBatch, lastBatch, 7}, []uint64{report.VerifiedCount, report.RecomputedCount, report.OperationCount})
	require.ElementsMatch(t, []string{"1 2 NEW-USD sell 1.5 7.3 0.00", "2 4 NEW-USD buy 1.5 7.3 0.00"}, parseRows(t, s.RequireSuccess("%s --export trades", command), 3))
	transfers := []string{"issuance 0 0 2 NEW 10.0  ", "transfer 1 2 4 NEW 2.5 " + transferText, "redemption 2 4 0 NEW 0.1  "}
	require.Equal(t, transfers, parseRows(t, s.RequireSuccess("%s --export transfers", command), 2))
	require.Equal(t, transfers[2:], parseRows(t, s.RequireSuccess("%s --export transfers --from %d", command, lastBatch), 2))
	s.RequireFailure("holds no archive of this network", "audit --genesis %s --archive absent", running.GenesisPath())
	s.RequireFailure("expected a batch number", "%s --from yesterday", command)
}
