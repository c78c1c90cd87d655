package main

import (
	"archive/tar"
	"cmp"
	"compress/bzip2"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

const proposeCommand = "amendment propose rules.json --network network.json --check-with gateway0"

// releaseFixture is an extracted archive of scripts/record-release-fixture.
type releaseFixture struct {
	*clustertest.Shell
	t *testing.T
	// processes maps the directory of each running node.
	processes map[string]*os.Process
}

// KIWARA_PREVIOUS_RELEASE may name the binary of the previous release, which then trades during the first amendment.
func TestNetworkOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	for _, release := range []string{"0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			f := releaseFixture{clustertest.NewShell(t, executable), t, map[string]*os.Process{}}
			f.extractArchive("testdata/release-" + release + ".tar.bz2")
			checkUpgrade(t, f)
			if release == "0.5.0" {
				checkRunningClient(t, f)
			}
		})
	}
}

func checkUpgrade(t *testing.T, f releaseFixture) {
	auditCommand := "audit --json --genesis genesis.json " + strings.Join(f.listPaths("[lm]*/data"), " ")
	storedPaths := f.listPaths("[lm]*/data/*")
	require.JSONEq(t, f.readText("audit.json"), f.RequireSuccess("%s", auditCommand), "the stored batches are recomputed to the same results")
	require.Equal(t, storedPaths, f.listPaths("[lm]*/data/*"), "the audit creates nothing")

	adminAddress := f.enableAdminListener("gateway0")
	f.startNodes()
	for _, path := range f.listPaths("queries/*") {
		command, expected, _ := strings.Cut(f.readText(path), "\n")
		requireSameColumns(t, expected, f.RequireSuccess("%s", command), command)
	}
	// Four bids of 6 lots are open: three in the snapshot, and one in the log after it.
	sale := f.RequireSuccess("order sell ACME-USD 30 101 --one-batch --json --network network.json --trader 2 --key 2.key")
	require.Regexp(t, `"filled": ?"24"`, sale)
	f.RequireSuccess("%s", auditCommand)

	gateway, clientExecutable := admin.NewClient(adminAddress), cmp.Or(os.Getenv("KIWARA_PREVIOUS_RELEASE"), f.Executable)
	state, err := gateway.GetGovernance(t.Context())
	require.NoError(t, err)
	f.requireInvalidProposalsRefused(state.Parameters.RevealMode)
	if state.Parameters.RulesVersion < protocol.Rules2 {
		f.amendRulesUnderLoad(gateway, protocol.Rules2, clientExecutable)
		clientExecutable = f.Executable // A client of a release with rules 1 is upgraded before any later rules.
	}
	effectiveBatch := f.amendRulesUnderLoad(gateway, protocol.LatestRules, clientExecutable)
	var report audit.Report
	require.NoError(t, json.Unmarshal([]byte(f.RequireSuccess("%s", auditCommand)), &report))
	require.Greater(t, report.LastBatch, effectiveBatch)
}

func (f releaseFixture) requireInvalidProposalsRefused(mode protocol.RevealMode) {
	f.RequireFailure("effective_batch is 5, expected at least", "%s --effective-batch 5 --set rules_version=%d", proposeCommand, protocol.LatestRules)
	f.RequireFailure("shard_count is fixed", "%s --effective-batch 9999 --set shard_count=2", proposeCommand)
	if mode == protocol.RevealTrader {
		f.RequireFailure("requires reveal_mode escrow", "%s --effective-batch 9999 --escrow-epoch", proposeCommand)
	}
}

// amendRulesUnderLoad lets clientExecutable trade before, in and after the first batch of rules, and returns that batch.
func (f releaseFixture) amendRulesUnderLoad(gateway *admin.Client, rules protocol.RulesVersion, clientExecutable string) (effectiveBatch uint64) {
	const marginBatches = 10
	getState := func() admin.Governance {
		state, err := gateway.GetGovernance(f.t.Context())
		require.NoError(f.t, err)
		return state
	}
	require.NoError(f.t, os.RemoveAll(filepath.Join(f.Directory, "rules.json")))
	// No batch is cut while the amendment is prepared, however long its commands take.
	f.signalThreeMatchers(syscall.SIGSTOP)
	effectiveBatch = getState().Batch + uint64(4*marginBatches*max(1, 200/getState().Parameters.BatchIntervalMS)) // 8 s at either interval
	f.RequireSuccess("%s --effective-batch %d --set rules_version=%d --set batch_interval_ms=100", proposeCommand, effectiveBatch, rules)
	f.RequireFailure("signature count is 0", "amendment submit rules.json gateway0")
	for signer := range 5 {
		f.RequireSuccess("amendment sign rules.json --network network.json --key matcher%d/node.key", signer)
	}
	f.signalThreeMatchers(syscall.SIGCONT)
	require.Contains(f.t, f.RequireSuccess("amendment submit rules.json gateway0"), "Confirmed by")

	trader := *f.Shell
	trader.Executable = clientExecutable
	for isDone := false; !isDone; {
		isDone = getState().Batch > effectiveBatch+marginBatches
		trader.RequireSuccess("order buy ACME-USD 1 101 --network network.json --trader 1 --key 1.key")
		require.Regexp(f.t, `"filled": ?"1"`, trader.RequireSuccess("order sell ACME-USD 1 101 --json --network network.json --trader 2 --key 2.key"))
		trader.RequireSuccess("asset transfer ACME 1 --to 3 --network network.json --trader 1 --key 1.key")
		trader.RequireSuccess("statement --network network.json --trader 2 --key 2.key")
	}
	require.Equal(f.t, 100, getState().Parameters.BatchIntervalMS)
	require.Contains(f.t, f.RequireSuccess("amendment list gateway0"), fmt.Sprint("has rules_version ", rules))
	require.Contains(f.t, f.RequireSuccess("amendment submit rules.json gateway0"), "Confirmed by", "a repeated submission succeeds")
	return effectiveBatch
}

func (f releaseFixture) signalThreeMatchers(signal os.Signal) {
	for _, directory := range []string{"matcher4", "matcher5", "matcher6"} {
		require.NoError(f.t, f.processes[directory].Signal(signal))
	}
}

func (f releaseFixture) enableAdminListener(directory string) (address string) {
	path := filepath.Join(f.Directory, directory, "config.json")
	configuration, err := config.ReadNode(path)
	require.NoError(f.t, err)
	configuration.AdminListen = clustertest.FindFreeAddress(f.t)
	require.NoError(f.t, jsonfile.Write(path, configuration))
	return configuration.AdminListen
}

// requireSameColumns compares two tables or CSV files byte for byte, but for columns that the header of actual appends.
func requireSameColumns(t *testing.T, expected, actual, command string) {
	expectedRows, actualRows := strings.Split(expected, "\n"), strings.Split(actual, "\n")
	require.Len(t, actualRows, len(expectedRows), command)
	const batchColumn = " BATCH" // It names the batch that the read reflects.
	batchOffset := strings.Index(expectedRows[0], batchColumn)
	if strings.HasPrefix(command, "order status") && batchOffset >= 0 {
		removeBatch := func(row string) string {
			return row[:batchOffset] + row[min(batchOffset+len(batchColumn), len(row)):]
		}
		expectedRows[1], actualRows[1] = removeBatch(expectedRows[1]), removeBatch(actualRows[1])
	}
	for i, row := range expectedRows {
		hasAppendedCells := strings.HasPrefix(actualRows[i], row+",") || strings.HasPrefix(actualRows[i], row+"  ")
		if actualRows[0] == expectedRows[0] || !hasAppendedCells {
			require.Equal(t, row, actualRows[i], command)
		}
	}
}

func (f releaseFixture) extractArchive(archivePath string) {
	file, err := os.Open(archivePath)
	require.NoError(f.t, err)
	defer file.Close()
	archive := tar.NewReader(bzip2.NewReader(file))
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		require.NoError(f.t, err)
		path := filepath.Join(f.Directory, header.Name)
		content, err := io.ReadAll(archive)
		require.NoError(f.t, errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}

func (f releaseFixture) listPaths(pattern string) []string {
	paths, err := fs.Glob(os.DirFS(f.Directory), pattern)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths, pattern)
	return paths
}

func (f releaseFixture) readText(path string) string {
	content, err := os.ReadFile(filepath.Join(f.Directory, path))
	require.NoError(f.t, err)
	return strings.TrimSpace(string(content))
}

// lockPorts waits until no other test on this machine uses the ports that the fixture's genesis fixes.
// The lock is a listener on the port after the last one, which is the gateway's.
func (f releaseFixture) lockPorts() {
	network, err := config.ReadNetwork(filepath.Join(f.Directory, "network.json"))
	require.NoError(f.t, err)
	address, err := net.ResolveTCPAddr("tcp", network.Gateways[0].ClientAddress)
	require.NoError(f.t, err)
	address.Port++
	var lock net.Listener
	require.Eventually(f.t, func() bool {
		lock, _ = net.Listen("tcp", address.String())
		return lock != nil
	}, 10*time.Minute, 100*time.Millisecond, "%s is in use", address)
	f.t.Cleanup(func() { lock.Close() })
}

// startNodes runs every node until the test ends.
func (f releaseFixture) startNodes() {
	f.lockPorts()
	clustertest.ReserveCPU(f.t)
	for _, path := range f.listPaths("*/config.json") {
		role := strings.TrimRight(filepath.Dir(path), "0123456789")
		command, _ := f.StartCommand("%s --config %s", role, path)
		f.processes[filepath.Dir(path)] = command.Process
		f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	}
}
