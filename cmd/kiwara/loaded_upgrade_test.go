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
	// upgradePhaseSeconds is the duration of the load's first phase, in which every node is replaced.
	upgradePhaseSeconds = 40
	// upgradeWorkload takes upgradePhaseSeconds. Its trader 40 is the administrator.
	upgradeWorkload = `{"name": "upgrade", "seed": 1, "traders": 40, "market_makers": 2, "accounts": 1000, "instruments": 10,
		"phases": [{"duration_s": %d, "rate": 500}, {"duration_s": 10, "rate": 500}]}`
	upgradeAdministrator = 40
	flooderName          = "matcher6"
	suspensionMessage    = "suspended a peer"
	upgradeWaitTimeout   = time.Minute
	upgradePollInterval  = 50 * time.Millisecond
)

// upgradeOrder mixes the roles, so that each meets peers of the other release.
var upgradeOrder = strings.Fields("matcher6 gateway0 ledger0 matcher0 matcher1 matcher2 ledger1 matcher3 matcher4 ledger2 gateway1 matcher5")

// upgradedNetwork is a network that the previous release has formed. Its two shells share a directory.
type upgradedNetwork struct {
	t                 *testing.T
	previous, current *clustertest.Shell
	processes         map[string]*exec.Cmd
	adminAddresses    map[string]string
}

// TestUpgradeUnderLoad needs the binary of the previous release, whose client and checker it also uses.
func TestUpgradeUnderLoad(t *testing.T) {
	t.Parallel()
	previousExecutable := os.Getenv("KIWARA_PREVIOUS_RELEASE")
	if previousExecutable == "" {
		t.Skip("KIWARA_PREVIOUS_RELEASE is not set; .ci/run builds that release and runs this test")
	}
	executable := clustertest.BuildExecutable(t)
	for name, test := range map[string]struct {
		mode         protocol.RevealMode
		replaceNodes func(*upgradedNetwork)
	}{
		"escrow, all nodes stop at once":   {protocol.RevealEscrow, (*upgradedNetwork).replaceAllNodesAtOnce},
		"escrow, nodes are killed in turn": {protocol.RevealEscrow, (*upgradedNetwork).replaceKilledNodesInTurn},
		"trader, nodes are killed in turn": {protocol.RevealTrader, (*upgradedNetwork).replaceKilledNodesInTurn},
	} {
		// The networks take turns, because a flooder uses every idle CPU.
		t.Run(name, func(t *testing.T) {
			clustertest.ReserveCPU(t)
			previous := clustertest.NewShell(t, previousExecutable)
			current := *previous
			current.Executable = executable
			n := &upgradedNetwork{t, previous, &current, map[string]*exec.Cmd{}, map[string]string{}}
			defer n.printLogIfFailed()
			n.formNetwork(test.mode)
			n.upgradeUnderLoad(test.replaceNodes)
			n.amendRules()
			n.requireOnlyFlooderSuspended()
		})
	}
}

func (n *upgradedNetwork) formNetwork(mode protocol.RevealMode) {
	require.NoError(n.t, os.WriteFile(filepath.Join(n.previous.Directory, "workload.json"), fmt.Appendf(nil, upgradeWorkload, upgradePhaseSeconds), 0o600))
	n.previous.RequireSuccess("bench --workload workload.json --write-genesis template.json")
	var descriptors string
	for _, name := range upgradeOrder {
		n.adminAddresses[name] = clustertest.FindFreeAddress(n.t)
		n.previous.RequireSuccess("init %s %s --name %[2]s --address %s --admin-listen %s", getRole(name), name, clustertest.FindFreeAddress(n.t), n.adminAddresses[name])
		descriptors += " " + name + "/descriptor.json"
	}
	n.previous.RequireSuccess("genesis create --name upgrade --template template.json --test-network --reveal-mode %s%s", mode, descriptors)
	for _, name := range upgradeOrder {
		require.NoError(n.t, os.Symlink("../genesis.json", filepath.Join(n.previous.Directory, name, "genesis.json")))
		n.startNode(n.previous, name)
	}
	for _, name := range upgradeOrder {
		n.waitForBatch(name, 1)
	}
}

func getRole(name string) string { return strings.TrimRight(name, "0123456789") }

func (n *upgradedNetwork) startNode(release *clustertest.Shell, name string) {
	log, err := os.OpenFile(filepath.Join(release.Directory, "nodes.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(n.t, err)
	defer log.Close()
	command := exec.CommandContext(n.t.Context(), release.Executable, getRole(name), "--config", name+"/config.json")
	command.Dir, command.Stderr = release.Directory, log
	require.NoError(n.t, command.Start())
	n.processes[name] = command
	n.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
}

func (n *upgradedNetwork) getAdmin(name string) *admin.Client {
	return admin.NewClient(n.adminAddresses[name])
}

// waitForBatch returns the node's batch once it is ready and has reached batch.
func (n *upgradedNetwork) waitForBatch(name string, batch uint64) uint64 {
	var status admin.Status
	require.Eventually(n.t, func() bool {
		status, _ = n.getAdmin(name).GetStatus(n.t.Context())
		return status.Ready && status.Batch >= batch
	}, upgradeWaitTimeout, upgradePollInterval, "%s does not reach batch %d", name, batch)
	return status.Batch
}

func (n *upgradedNetwork) replaceAllNodesAtOnce() {
	for _, name := range upgradeOrder {
		require.NoError(n.t, n.processes[name].Process.Signal(syscall.SIGTERM))
	}
	for _, name := range upgradeOrder {
		require.NoError(n.t, n.processes[name].Wait(), name)
	}
	for _, name := range upgradeOrder {
		n.startNode(n.current, name)
	}
}

// replaceKilledNodesInTurn does not wait for readiness, because nodes of different releases need not serve each other.
func (n *upgradedNetwork) replaceKilledNodesInTurn() {
	const mixedDuration = 500 * time.Millisecond
	for _, name := range upgradeOrder {
		require.NoError(n.t, n.processes[name].Process.Kill())
		require.EqualError(n.t, n.processes[name].Wait(), "signal: killed", name)
		n.startNode(n.current, name)
		time.Sleep(mixedDuration)
	}
}

func (n *upgradedNetwork) waitForLoad() {
	const warmUpEnvelopeCount = 500
	require.Eventually(n.t, func() bool {
		metrics, _ := n.getAdmin("gateway0").GetMetrics(n.t.Context())
		return metrics.Counters["forwarded_envelopes"] >= warmUpEnvelopeCount
	}, upgradeWaitTimeout, upgradePollInterval, "gateway0 does not forward %d envelopes", warmUpEnvelopeCount)
}

// upgradeUnderLoad lets operations fail only while the nodes are replaced, and then lets one matcher flood the others.
// The checker covers the whole history.
func (n *upgradedNetwork) upgradeUnderLoad(replaceNodes func(*upgradedNetwork)) {
	// Operations may also fail for resumeTimeout, within which settlement must resume after any fault.
	const maxFailedShare, resumeTimeout = 0.01, 5 * time.Second
	earliestPhaseEnd := time.Now().Add(upgradePhaseSeconds * time.Second)
	bench, output := n.previous.StartCommand("bench --workload workload.json --genesis genesis.json --json")
	n.waitForLoad()
	outageStart := time.Now()
	replaceNodes(n)
	batch := n.waitForBatch("gateway0", 0)
	for _, name := range upgradeOrder {
		n.waitForBatch(name, batch+1)
	}
	require.Positive(n.t, time.Until(earliestPhaseEnd), "the upgrade must end in the load's first phase")
	outageShare := (time.Since(outageStart) + resumeTimeout).Seconds() / upgradePhaseSeconds
	require.NotContains(n.t, n.readLog(), suspensionMessage)
	require.NoError(n.t, n.getAdmin(flooderName).SetFaults(n.t.Context(), admin.Faults{Behavior: byzantine.Flood}))

	var text string
	for output.Scan() {
		text += output.Text()
	}
	require.NoError(n.t, bench.Wait(), text)
	var report struct {
		Violations int `json:"violations"`
		Phases     []struct {
			SettledPerSecond float64 `json:"settled_per_s"`
			FailedShare      float64 `json:"failed_share"`
			Failures         any     `json:"failures"`
		} `json:"phases"`
	}
	require.NoError(n.t, json.Unmarshal([]byte(text), &report))
	n.t.Logf("%+v", report)
	require.Zero(n.t, report.Violations)
	require.Len(n.t, report.Phases, 2)
	require.LessOrEqual(n.t, report.Phases[0].FailedShare, outageShare)
	require.Positive(n.t, report.Phases[1].SettledPerSecond)
	require.LessOrEqual(n.t, report.Phases[1].FailedShare, maxFailedShare)
}

// amendRules lets the previous release's client trade before, in and after the first batch of the latest rules.
func (n *upgradedNetwork) amendRules() {
	const marginBatches = 50
	effectiveBatch := n.waitForBatch("gateway0", 0) + marginBatches
	n.current.RequireSuccess("amendment propose rules.json --network network.json --check-with gateway0 --effective-batch %d --set rules_version=%d",
		effectiveBatch, protocol.LatestRules)
	for signer := range 5 {
		n.current.RequireSuccess("amendment sign rules.json --network network.json --key matcher%d/node.key", signer)
	}
	n.current.RequireSuccess("amendment submit rules.json gateway0")

	require.NoError(n.t, keyfile.Write(filepath.Join(n.previous.Directory, "administrator.key"), workload.DeriveTraderKey(upgradeAdministrator)))
	n.previous.Environment = []string{"KIWARA_NETWORK=network.json", "KIWARA_KEY=administrator.key", fmt.Sprint("KIWARA_TRADER=", upgradeAdministrator)}
	issuerAccount, _ := n.readPopulation().AccountRange(upgradeAdministrator)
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

func (n *upgradedNetwork) readPopulation() *workload.Population {
	load, err := workload.Read(filepath.Join(n.previous.Directory, "workload.json"))
	require.NoError(n.t, err)
	return workload.NewPopulation(load)
}

func (n *upgradedNetwork) readLog() string {
	text, err := os.ReadFile(filepath.Join(n.previous.Directory, "nodes.log"))
	require.NoError(n.t, err)
	return string(text)
}

func (n *upgradedNetwork) printLogIfFailed() {
	if n.t.Failed() {
		n.t.Log(n.readLog())
	}
}

func (n *upgradedNetwork) requireOnlyFlooderSuspended() {
	suspended := map[node.ID]bool{}
	for line := range strings.Lines(n.readLog()) {
		var entry struct {
			Message string  `json:"msg"`
			Peer    node.ID `json:"peer"`
		}
		if json.Unmarshal([]byte(line), &entry) == nil && strings.HasPrefix(entry.Message, suspensionMessage) {
			suspended[entry.Peer] = true
		}
	}
	flooder, err := n.getAdmin(flooderName).GetStatus(n.t.Context())
	require.NoError(n.t, err)
	require.Equal(n.t, map[node.ID]bool{flooder.Node: true}, suspended)
}
