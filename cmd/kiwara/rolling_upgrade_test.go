package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// rollingWorkload outlasts the upgrade. Its trader 40 is the administrator.
	rollingWorkload = `{"name": "rolling", "seed": 1, "traders": 40, "market_makers": 2, "accounts": 1000, "instruments": 10,
		"phases": [{"duration_s": 60, "rate": 500}]}`
	rollingAdministrator = 40
	flooderName          = "matcher6"
	readyTimeout         = time.Minute
)

// upgradeOrder starts with the flooder, so that nodes of both releases are flooded.
var upgradeOrder = strings.Fields(flooderName + " gateway0 ledger0 matcher0 matcher1 matcher2 ledger1 matcher3 matcher4 ledger2 gateway1 matcher5")

// rollingNetwork is a network that the previous release has formed. Its two shells share a directory.
type rollingNetwork struct {
	t                 *testing.T
	previous, current *clustertest.Shell
	processes         map[string]*exec.Cmd
	adminAddresses    map[string]string
}

// TestRollingUpgrade needs the binary of the previous release, whose client and checker it also uses.
func TestRollingUpgrade(t *testing.T) {
	previousExecutable := os.Getenv("KIWARA_PREVIOUS_RELEASE")
	if previousExecutable == "" {
		t.Skip("KIWARA_PREVIOUS_RELEASE is not set")
	}
	executable := clustertest.BuildExecutable(t)
	for _, mode := range []protocol.RevealMode{protocol.RevealEscrow, protocol.RevealTrader} {
		t.Run(mode.String(), func(t *testing.T) {
			previous := clustertest.NewShell(t, previousExecutable)
			current := *previous
			current.Executable = executable
			n := &rollingNetwork{t, previous, &current, map[string]*exec.Cmd{}, map[string]string{}}
			defer n.printLogIfFailed()
			n.formNetwork(mode)
			n.upgradeUnderLoad()
			n.amendRules()
			n.requireOnlyFlooderSuspended()
		})
	}
}

func (n *rollingNetwork) formNetwork(mode protocol.RevealMode) {
	require.NoError(n.t, os.WriteFile(filepath.Join(n.previous.Directory, "workload.json"), []byte(rollingWorkload), 0o600))
	n.previous.RequireSuccess("bench --workload workload.json --write-genesis template.json")
	var descriptors string
	for _, name := range upgradeOrder {
		n.adminAddresses[name] = clustertest.FindFreeAddress(n.t)
		n.previous.RequireSuccess("init %s %s --name %[2]s --address %s --admin-listen %s", getRole(name), name, clustertest.FindFreeAddress(n.t), n.adminAddresses[name])
		descriptors += " " + name + "/descriptor.json"
	}
	n.previous.RequireSuccess("genesis create --name rolling --template template.json --test-network --reveal-mode %s%s", mode, descriptors)
	for _, name := range upgradeOrder {
		require.NoError(n.t, os.Symlink("../genesis.json", filepath.Join(n.previous.Directory, name, "genesis.json")))
		n.startNode(n.previous, name)
	}
	for _, name := range upgradeOrder {
		n.waitForBatch(name, 1)
	}
}

func getRole(name string) string { return strings.TrimRight(name, "0123456789") }

func (n *rollingNetwork) startNode(release *clustertest.Shell, name string) {
	log, err := os.OpenFile(filepath.Join(release.Directory, "nodes.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(n.t, err)
	defer log.Close()
	command := exec.CommandContext(n.t.Context(), release.Executable, getRole(name), "--config", name+"/config.json")
	command.Dir, command.Stderr = release.Directory, log
	require.NoError(n.t, command.Start())
	n.processes[name] = command
	n.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
}

func (n *rollingNetwork) getAdmin(name string) *admin.Client {
	return admin.NewClient(n.adminAddresses[name])
}

// waitForBatch returns the node's batch once it is ready and has reached batch.
func (n *rollingNetwork) waitForBatch(name string, batch uint64) uint64 {
	var status admin.Status
	require.Eventually(n.t, func() bool {
		status, _ = n.getAdmin(name).GetStatus(n.t.Context())
		return status.Ready && status.Batch >= batch
	}, readyTimeout, 50*time.Millisecond, "%s does not reach batch %d", name, batch)
	return status.Batch
}

func (n *rollingNetwork) upgradeUnderLoad() {
	const warmUpBatches, mixedBatches, maxFailedShare = 25, 10, 0.01
	bench, output := n.previous.StartCommand("bench --workload workload.json --genesis genesis.json --json")
	batch := n.waitForBatch("gateway0", n.waitForBatch("gateway0", 0)+warmUpBatches)
	for _, name := range upgradeOrder {
		require.NoError(n.t, n.processes[name].Process.Signal(syscall.SIGTERM))
		require.NoError(n.t, n.processes[name].Wait(), name)
		n.startNode(n.current, name)
		batch = n.waitForBatch(name, batch+mixedBatches)
		if name == flooderName {
			require.NoError(n.t, n.getAdmin(name).SetFaults(n.t.Context(), admin.Faults{Behavior: byzantine.Flood}))
		}
	}
	upgradedAt := time.Now()

	var text string
	for output.Scan() {
		text += output.Text()
	}
	require.NoError(n.t, bench.Wait(), text)
	require.Greater(n.t, time.Since(upgradedAt), time.Second, "the load must outlast the upgrade")
	var report struct {
		SettledPerSecond float64 `json:"settled_per_s"`
		FailedShare      float64 `json:"failed_share"`
		Failures         any     `json:"failures"`
		Violations       int     `json:"violations"`
	}
	require.NoError(n.t, json.Unmarshal([]byte(text), &report))
	n.t.Logf("%+v", report)
	require.Zero(n.t, report.Violations)
	require.Positive(n.t, report.SettledPerSecond)
	require.LessOrEqual(n.t, report.FailedShare, maxFailedShare)
}

// amendRules lets the previous release's client trade before, in and after the first batch of the latest rules.
func (n *rollingNetwork) amendRules() {
	const marginBatches = 50
	effectiveBatch := n.waitForBatch("gateway0", 0) + marginBatches
	n.current.RequireSuccess("amendment propose rules.json --network network.json --check-with gateway0 --effective-batch %d --set rules_version=%d",
		effectiveBatch, protocol.LatestRules)
	for signer := range 5 {
		n.current.RequireSuccess("amendment sign rules.json --network network.json --key matcher%d/node.key", signer)
	}
	n.current.RequireSuccess("amendment submit rules.json gateway0")

	require.NoError(n.t, keyfile.Write(filepath.Join(n.previous.Directory, "administrator.key"), workload.DeriveTraderKey(rollingAdministrator)))
	n.previous.Environment = []string{"KIWARA_NETWORK=network.json", "KIWARA_KEY=administrator.key", fmt.Sprint("KIWARA_TRADER=", rollingAdministrator)}
	issuerAccount, _ := n.readPopulation().AccountRange(rollingAdministrator)
	n.previous.RequireSuccess("asset register NEW --decimals 0 --issuer-account %d", issuerAccount)
	n.previous.RequireSuccess("market create NEW-USD --base NEW --quote USD --lot-size 1 --tick-value 0.01")
	require.NoError(n.t, keyfile.Write(filepath.Join(n.previous.Directory, "buyer.key"), workload.DeriveTraderKey(0)))
	require.NoError(n.t, keyfile.Write(filepath.Join(n.previous.Directory, "seller.key"), workload.DeriveTraderKey(1)))
	sellerAccount, _ := n.readPopulation().AccountRange(1)
	n.previous.RequireSuccess("asset issue NEW 1000 --to %d", sellerAccount)
	for isDone := false; !isDone; {
		isDone = n.waitForBatch("gateway0", 0) > effectiveBatch+marginBatches/2
		n.previous.RequireSuccess("order buy NEW-USD 1 50 --trader 0 --key buyer.key")
		require.Regexp(n.t, `"filled": ?"1"`, n.previous.RequireSuccess("order sell NEW-USD 1 50 --json --trader 1 --key seller.key"))
	}
	require.Contains(n.t, n.current.RequireSuccess("amendment list gateway0"), fmt.Sprint("has rules_version ", protocol.LatestRules))

	var report audit.Report
	require.NoError(n.t, json.Unmarshal([]byte(n.current.RequireSuccess("audit --json --genesis genesis.json matcher0/data ledger0/data")), &report))
	require.Greater(n.t, report.LastBatch, effectiveBatch)
}

func (n *rollingNetwork) readPopulation() *workload.Population {
	load, err := workload.Read(filepath.Join(n.previous.Directory, "workload.json"))
	require.NoError(n.t, err)
	return workload.NewPopulation(load)
}

func (n *rollingNetwork) readLog() string {
	text, err := os.ReadFile(filepath.Join(n.previous.Directory, "nodes.log"))
	require.NoError(n.t, err)
	return string(text)
}

func (n *rollingNetwork) printLogIfFailed() {
	if n.t.Failed() {
		n.t.Log(n.readLog())
	}
}

func (n *rollingNetwork) requireOnlyFlooderSuspended() {
	suspended := map[node.ID]bool{}
	for line := range strings.Lines(n.readLog()) {
		var entry struct {
			Message string  `json:"msg"`
			Peer    node.ID `json:"peer"`
		}
		if json.Unmarshal([]byte(line), &entry) == nil && strings.HasPrefix(entry.Message, "suspended a peer") {
			suspended[entry.Peer] = true
		}
	}
	flooder, err := n.getAdmin(flooderName).GetStatus(n.t.Context())
	require.NoError(n.t, err)
	require.Equal(n.t, map[node.ID]bool{flooder.Node: true}, suspended)
}
