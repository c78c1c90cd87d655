package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// recoveryDrill follows docs/recovery.md on a cluster of processes.
type recoveryDrill struct {
	*clustertest.Shell
	t       *testing.T
	cluster *cluster.Cluster
	stores  []string
}

func startRecoveryDrill(t *testing.T, executable string, mode protocol.RevealMode, hasArchive bool) *recoveryDrill {
	genesis, d := protocoltest.NewGenesis(), &recoveryDrill{Shell: clustertest.NewShell(t, executable), t: t}
	genesis.Parameters.SnapshotIntervalBatches, genesis.Parameters.RevealMode = 8, mode
	// With the default window, a command ends unrevealed if the machine stalls for 150 ms.
	genesis.Parameters.RevealWindowMS = 2000
	options := cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3}
	if hasArchive {
		d.stores = []string{t.TempDir(), t.TempDir()}
		options.Archive = &config.Archive{Stores: d.stores, RetainedBatches: 1, SnapshotStride: 2}
	}
	d.cluster = clustertest.Start(t, options)
	for trader := range 3 {
		require.NoError(t, keyfile.Write(filepath.Join(d.Directory, fmt.Sprint(trader, ".key")), protocoltest.DeriveKey("trader", trader)))
	}
	d.runAs(0, "asset register NEW --decimals 1 --issuer-account 0")
	d.runAs(0, "market create NEW-USD --base NEW --quote USD --lot-size 0.5 --tick-value 0.05")
	d.runAs(0, "asset issue NEW 10 --to 2")
	d.controlNodes(d.cluster.SaveDisk, node.RoleLedger)
	if hasArchive {
		// The archive then shows that the saved disks are old.
		status, err := d.cluster.Admin(node.Matcher(0)).GetStatus(t.Context())
		require.NoError(t, err)
		d.waitForLedgers(func(details ledger.Details) bool {
			return details.PrunedBatch > status.Batch+genesis.Parameters.MaxUnsettledBatches
		})
	}
	d.runAs(1, "order sell NEW-USD 2.5 7.30 --id 8")
	d.runAs(2, "order buy NEW-USD 1.5 7.30 --id 9")
	d.runAs(1, "asset transfer NEW 2.5 --to 4 --id 5")
	return d
}

func (d *recoveryDrill) runAs(trader int, command string) string {
	return d.RequireSuccess("%s --network %s --trader %d --key %[3]d.key", command, d.cluster.NetworkPath(), trader)
}

func (d *recoveryDrill) waitForLedgers(condition func(ledger.Details) bool) {
	for _, id := range d.cluster.NodeIDs(node.RoleLedger) {
		require.Eventually(d.t, func() bool {
			status, err := d.cluster.Admin(id).GetStatus(d.t.Context())
			var details ledger.Details
			return err == nil && json.Unmarshal(status.Details, &details) == nil && condition(details)
		}, 2*time.Minute, 100*time.Millisecond)
	}
}

func (d *recoveryDrill) controlNodes(action func(node.ID) error, roles ...node.Role) {
	for _, id := range d.cluster.NodeIDs(roles...) {
		require.NoError(d.t, action(id))
	}
}

// formatSources returns the arguments of 'recover plan' that name the stores and the directories of roles.
func (d *recoveryDrill) formatSources(roles ...node.Role) string {
	arguments := []string{"--genesis", d.cluster.GenesisPath()}
	for _, store := range d.stores {
		arguments = append(arguments, "--archive", store)
	}
	for _, id := range d.cluster.NodeIDs(append(roles, node.RoleGateway)...) {
		arguments = append(arguments, d.cluster.DataDirectory(id))
	}
	return strings.Join(arguments, " ")
}

// recoverNetwork plans, signs, installs and starts. It returns the planner's report and the first new batch.
func (d *recoveryDrill) recoverNetwork(loss disaster.Loss, sources string) (report string, resumeBatch uint64) {
	report = d.RequireSuccess("recover plan %s --lost %[1]s %s", loss, sources)
	digest, stopFlag := regexp.MustCompile(`Plan digest: (\w+)`).FindStringSubmatch(report)[1], regexp.MustCompile(`--stopped-at \S+`).FindString(report)
	require.Equal(d.t, report, d.RequireSuccess("recover plan %s-check --lost %[1]s %s %s", loss, stopFlag, sources))
	sign := fmt.Sprintf("recover sign %s --network %s", loss, d.cluster.NetworkPath())
	d.RequireFailure("nothing was signed", "%s --key 0.key --digest %s", sign, protocol.Hash{})
	d.RequireFailure("belongs to no matcher", "%s --key 0.key --digest %s", sign, digest)
	status := fmt.Sprintf("recover status %s --network %s", loss, d.cluster.NetworkPath())
	getKeyPath := func(matcher int) string {
		return filepath.Join(filepath.Dir(d.cluster.ConfigPath(node.Matcher(matcher))), "node.key")
	}
	d.RequireFailure("pass the --stopped-at", "recover plan %s --lost %[1]s --sign %s %s", loss, getKeyPath(0), sources)
	if loss != disaster.LostLedger {
		d.RequireFailure("nothing was signed", "recover plan %s --lost %[1]s --sign %s --stopped-at %s %s", loss, getKeyPath(0), time.Now().Add(time.Hour).Format(time.RFC3339), sources)
	}
	for signer := range 4 {
		d.RequireFailure("signatures", "recover install %s --config %s", loss, d.cluster.ConfigPath(node.Ledger(0)))
		d.RequireSuccess("%s --key %s --digest %s", sign, getKeyPath(2+signer), digest)
	}
	d.RequireFailure("signatures", "recover install %s --config %s", loss, d.cluster.ConfigPath(node.Ledger(0)))
	d.RequireFailure("not complete", "%s", status)
	d.RequireSuccess("recover plan %s --lost %[1]s --sign %s %s %s", loss, getKeyPath(6), stopFlag, sources)
	d.RequireSuccess("recover install %s --config %s --config %s", loss, d.cluster.Directory(), d.cluster.ConfigPath(node.Ledger(0)))
	plan, err := readPlan(filepath.Join(d.Directory, string(loss)), d.cluster.Network())
	require.NoError(d.t, err)
	d.controlNodes(d.cluster.Restart)
	// The ledger compares its state with the matchers' at the next snapshot.
	d.waitForLedgers(func(details ledger.Details) bool { return details.VerifiedBatch >= plan.GetResumeBatch() })
	require.NoError(d.t, d.cluster.WaitUntilReady(d.t.Context()))
	require.NoError(d.t, d.cluster.WaitForBatch(d.t.Context(), plan.GetResumeBatch()))
	// A ready matcher is unready again while a ledger node reports a batch that it has not closed yet.
	require.EventuallyWithT(d.t, func(collector *assert.CollectT) {
		_, stderr, err := d.RunCommand("%s %s", status, d.cluster.ConfigPath(node.Matcher(0)))
		assert.NoError(collector, err, stderr)
	}, time.Minute, 100*time.Millisecond)
	return report, plan.GetResumeBatch()
}

// checkTrading requires that the earlier transfer is not repeated, and that orders fill.
func (d *recoveryDrill) checkTrading(expectedStatement string) {
	d.runAs(1, "asset transfer NEW 2.5 --to 4 --id 5")
	require.Equal(d.t, expectedStatement, d.runAs(2, "statement"))
	d.runAs(1, "order sell NEW-USD 0.5 7.10")
	d.runAs(2, "order buy NEW-USD 0.5 7.10")
	require.Contains(d.t, d.runAs(2, "fills"), "7.1")
}

// checkLostCursors requires BATCH_LOST from each SDK call that continues after a lost batch.
func (d *recoveryDrill) checkLostCursors(resumeBatch uint64) {
	ctx, lostBatch := d.t.Context(), resumeBatch-2
	sdk, err := client.Dial(ctx, client.Config{Network: d.cluster.Network().Clone(), Traders: []client.Trader{{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}}})
	require.NoError(d.t, err)
	defer sdk.Close()
	_, oldestFirstErr := sdk.GetHistory(ctx, client.HistoryQuery{Trader: 1, FirstBatch: lostBatch + 1})
	_, newestFirstErr := sdk.GetHistory(ctx, client.HistoryQuery{Trader: 1, LastBatch: lostBatch, NewestFirst: true})
	_, tradesErr := sdk.GetTrades(ctx, 0, lostBatch, 1)
	_, proofErr := sdk.ProveRecords(ctx, 1, lostBatch, func(*client.Record) bool { return true })
	for index, err := range []error{oldestFirstErr, newestFirstErr, tradesErr, proofErr} {
		require.True(d.t, client.IsBatchLost(err), "call %d: %v", index, err)
	}
	for _, query := range []client.HistoryQuery{{Trader: 1}, {Trader: 1, NewestFirst: true}, {Trader: 1, FirstBatch: resumeBatch}} {
		for _, err := range sdk.ReadHistory(ctx, query) {
			require.NoError(d.t, err)
		}
	}
}

func runInBothModes(t *testing.T, hasArchive bool, drill func(*recoveryDrill)) {
	executable := clustertest.BuildExecutable(t)
	for _, mode := range []protocol.RevealMode{protocol.RevealTrader, protocol.RevealEscrow} {
		t.Run(mode.String(), func(t *testing.T) {
			t.Parallel()
			drill(startRecoveryDrill(t, executable, mode, hasArchive))
		})
	}
}

func TestRecoverMatchersFromTheLedgerAlone(t *testing.T) {
	t.Parallel()
	runInBothModes(t, false, func(d *recoveryDrill) {
		statement := d.runAs(2, "statement")
		index, indexAddress := newIndexDrill(d.t, d.Shell, d.cluster.NetworkPath()), clustertest.FindFreeAddress(d.t)
		index.startIndex(indexAddress, "")
		index.waitForBatch(1)
		d.RequireFailure("another process is using it", "recover plan early --lost matchers %s", d.formatSources(node.RoleLedger))
		d.controlNodes(d.cluster.Wipe, node.RoleMatcher)
		d.controlNodes(d.cluster.Kill)
		d.RequireFailure("may have settled", "recover plan matchers --lost matchers %s %s", d.formatSources(), d.cluster.DataDirectory(node.Ledger(0)))
		report, _ := d.recoverNetwork(disaster.LostMatchers, d.formatSources(node.RoleLedger))
		require.Contains(d.t, report, "No settled batch is missing")
		require.NotContains(d.t, d.runAs(1, "order list"), "NEW-USD")
		d.checkTrading(statement)
		status, err := d.cluster.Admin(node.Matcher(0)).GetStatus(d.t.Context())
		require.NoError(d.t, err)
		index.waitForBatch(status.Batch)
		require.Equal(d.t, 2, index.requireExchangeData(indexAddress, "NEW-USD"), "the index has run through the recovery")
	})
}

func TestRecoverTheLedgerFromTheMatchersAndTheArchive(t *testing.T) {
	t.Parallel()
	runInBothModes(t, true, func(d *recoveryDrill) {
		statement := d.runAs(2, "statement")
		d.controlNodes(d.cluster.Rollback, node.RoleLedger)
		d.controlNodes(d.cluster.Restart, node.RoleLedger)
		require.Eventually(d.t, func() bool {
			status, err := d.cluster.Admin(node.Ledger(0)).GetStatus(d.t.Context())
			return err == nil && strings.Contains(status.Reason, "kiwara recover")
		}, time.Minute, 100*time.Millisecond)
		d.controlNodes(d.cluster.Terminate)
		d.RequireFailure("accept the loss", "recover plan backups --lost matchers %s %s %s", d.formatSources(),
			d.cluster.DataDirectory(node.Ledger(0)), d.cluster.DataDirectory(node.Ledger(1)))
		require.NoError(d.t, errors.Join(d.cluster.Wipe(node.Ledger(1)), d.cluster.Wipe(node.Ledger(2))))
		d.RequireFailure("expected the directory of a matcher", "recover plan ledger --lost ledger %s", d.formatSources())
		report, _ := d.recoverNetwork(disaster.LostLedger, d.formatSources(node.RoleMatcher))
		// The matchers may have stopped between their finalize votes and the finalization.
		require.Regexp(d.t, "No settled batch is missing|The matchers settle them again", report)
		require.Contains(d.t, d.runAs(1, "order list"), "NEW-USD")
		d.checkTrading(statement)
	})
}

func TestRecoverEverythingFromTheArchive(t *testing.T) {
	t.Parallel()
	runInBothModes(t, true, func(d *recoveryDrill) {
		statement, backup := d.runAs(2, "statement"), d.t.TempDir()
		status, err := d.cluster.Admin(node.Matcher(0)).GetStatus(d.t.Context())
		require.NoError(d.t, err)
		d.waitForLedgers(func(details ledger.Details) bool { return details.PrunedBatch > status.Batch })
		d.controlNodes(d.cluster.Pause)
		require.NoError(d.t, os.CopyFS(backup, os.DirFS(d.stores[0])))
		d.controlNodes(d.cluster.Resume)
		d.runAs(1, "asset transfer NEW 1 --to 4")
		require.NotEqual(d.t, statement, d.runAs(2, "statement"))
		d.controlNodes(d.cluster.Wipe)
		for _, store := range d.stores {
			require.NoError(d.t, os.RemoveAll(store))
			require.NoError(d.t, os.CopyFS(store, os.DirFS(backup)))
		}

		sources := fmt.Sprintf("--genesis %s --archive %s", d.cluster.GenesisPath(), d.stores[0])
		d.RequireFailure("--lost everything", "recover plan everything --lost matchers %s", sources)
		report, resumeBatch := d.recoverNetwork(disaster.LostEverything, sources)
		d.t.Log(report)
		require.Contains(d.t, report, "MISSING: batch")
		d.checkLostCursors(resumeBatch)
		d.checkTrading(statement)
		d.waitForLedgers(func(details ledger.Details) bool { return details.PrunedBatch > resumeBatch })
		require.Contains(d.t, d.RequireSuccess("audit %s --amendment everything/amendment.json --to %d", sources, resumeBatch), "by disaster recoveries")
		require.Contains(d.t, d.RequireSuccess("audit %s --to %d", sources, resumeBatch), "by disaster recoveries")
	})
}
