package memberchange

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/daemon/membership"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	votersTimeout      = time.Minute
	votersPollInterval = 50 * time.Millisecond
	// surveyObservation exceeds the survey's timeout and the time to adopt amendments and open their links.
	surveyObservation = 3*time.Second + 2*membership.ObserveInterval
)

// ledgerProcess is a ledger node that the cluster does not supervise.
type ledgerProcess struct {
	cluster   *amendedCluster
	directory string
	command   *exec.Cmd
}

// computeEffectiveBatch returns a batch by which amendmentCount amendments can be submitted.
func (c *amendedCluster) computeEffectiveBatch(amendmentCount int) uint64 {
	const batchesPerSubmission = 20
	return c.connected.SettledBatch() + amendmentLeadBatches + uint64(amendmentCount-1)*batchesPerSubmission
}

// initializeLedger creates a ledger node in the directory name.
func (c *amendedCluster) initializeLedger(name string) *ledgerProcess {
	c.RequireSuccess("init ledger %s --name %[1]s --address %s --admin-listen %s", name, clustertest.FindFreeAddress(c.t), clustertest.FindFreeAddress(c.t))
	return &ledgerProcess{cluster: c, directory: filepath.Join(c.Shell.Directory, name)}
}

// scheduleLedgerKey submits the replacement of the key of the ledger node at index, and returns the process that is to have it.
func (c *amendedCluster) scheduleLedgerKey(index int, effectiveBatch uint64) *ledgerProcess {
	successor := c.initializeLedger(fmt.Sprint("successor", index))
	c.submitAmendment("propose", fmt.Sprintf("--node ledger:%d --descriptor %s/descriptor.json", index, successor.directory), effectiveBatch)
	return successor
}

// adoptLedger restarts the ledger node at index outside the cluster, which would count its exit as a failure.
func (c *amendedCluster) adoptLedger(index int) *ledgerProcess {
	require.NoError(c.t, c.Terminate(node.Ledger(index)))
	adopted := &ledgerProcess{cluster: c, directory: filepath.Dir(c.ConfigPath(node.Ledger(index)))}
	adopted.start()
	return adopted
}

func (p *ledgerProcess) start() { p.command = p.cluster.startNode(node.RoleLedger, p.directory) }

func (p *ledgerProcess) kill() {
	require.NoError(p.cluster.t, p.command.Process.Kill())
	require.Error(p.cluster.t, p.command.Wait())
}

func (p *ledgerProcess) waitUntilReady() {
	configuration, err := config.ReadNode(filepath.Join(p.directory, "config.json"))
	require.NoError(p.cluster.t, err)
	require.Eventually(p.cluster.t, func() bool {
		status, err := admin.NewClient(configuration.AdminListen).GetStatus(p.cluster.t.Context())
		return err == nil && status.Ready
	}, votersTimeout, votersPollInterval, "%s is not ready", p.directory)
}

// waitForVoters waits until the configuration with number has settled a batch.
func (c *amendedCluster) waitForVoters(number uint32) {
	var status admin.Status
	var details matcher.Details
	require.Eventually(c.t, func() bool {
		status, _ = c.Admin(node.Matcher(0)).GetStatus(c.t.Context())
		return json.Unmarshal(status.Details, &details) == nil && details.Voters == protocol.Voters{Current: number, Next: number}
	}, votersTimeout, votersPollInterval)
	require.NoError(c.t, c.WaitForBatch(c.t.Context(), details.CutBatch, node.Gateway(0)))
}

func (c *amendedCluster) applyToMatchers(action func(node.ID) error) {
	for _, id := range c.NodeIDs(node.RoleMatcher) {
		require.NoError(c.t, action(id))
	}
}

// requireMatchersWait requires that every matcher reports expectedReason after surveyObservation, and that none has signed meanwhile.
func (c *amendedCluster) requireMatchersWait(expectedReason string) {
	countWaiting := func() (count int) {
		for _, id := range c.NodeIDs(node.RoleMatcher) {
			status, err := c.Admin(id).GetStatus(c.t.Context())
			require.False(c.t, err == nil && status.Ready, "%s signs again", id)
			if strings.Contains(status.Reason, expectedReason) {
				count++
			}
		}
		return count
	}
	for startTime := time.Now(); time.Since(startTime) < surveyObservation || countWaiting() < len(c.Network().Matchers); time.Sleep(votersPollInterval) {
		require.Less(c.t, time.Since(startTime), votersTimeout, "%d matchers report %q", countWaiting(), expectedReason)
	}
}

func TestThreeLedgerKeysRotateWhileTheHistoryStaysReadable(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	orderBatch := c.placeOrder()
	var previous, successors []*ledgerProcess
	for index := range 3 {
		previous = append(previous, c.adoptLedger(index))
		previous[index].waitUntilReady()
	}
	effectiveBatch := c.computeEffectiveBatch(len(previous))
	for index := range 3 {
		successors = append(successors, c.scheduleLedgerKey(index, effectiveBatch+uint64(index)))
	}
	require.NoError(t, c.WaitForBatch(t.Context(), effectiveBatch+2*c.Network().Parameters.MaxUnsettledBatches, node.Gateway(0)), "the previous keys settle until their successors run")
	exits := make(chan error, len(previous))
	for index, successor := range successors {
		successor.start()
		go func() { exits <- previous[index].command.Wait() }()
	}
	for exitCount, startTime := 0, time.Now(); exitCount < len(previous); {
		require.Less(t, time.Since(startTime), votersTimeout, "%d previous processes have exited", exitCount)
		_, err := c.connected.ProveRecords(t.Context(), 1, orderBatch, func(*client.Record) bool { return true })
		require.NoError(t, err)
		select {
		case err := <-exits:
			require.NoError(t, err)
			exitCount++
		case <-time.After(votersPollInterval):
		}
	}
	for _, successor := range successors {
		successor.waitUntilReady()
	}
	_, err := c.connected.ProveRecords(t.Context(), 1, orderBatch, func(*client.Record) bool { return true })
	require.NoError(t, err)
	c.placeOrder()
}

func TestStatusesNameTheKeyGenerationOfALedgerProcess(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	effectiveBatch := c.computeEffectiveBatch(1)
	successor := c.scheduleLedgerKey(1, effectiveBatch)
	require.NoError(t, c.WaitForBatch(t.Context(), effectiveBatch, node.Matcher(0)))
	status, err := c.Admin(node.Matcher(0)).GetStatus(t.Context())
	require.NoError(t, err)
	require.Contains(t, string(status.Details), `"ledger:1 (key generation 1)"`)

	require.NoError(t, c.Kill(node.Ledger(1)))
	successor.start()
	successor.waitUntilReady()
	require.Contains(t, c.RequireSuccess("status %s", successor.directory), "ledger:1 (key generation 1)")
}

func TestMatchersRestartAtALedgerKeyWithADeadSiblingAndAnEmptySuccessor(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	effectiveBatch := c.computeEffectiveBatch(1)
	successor := c.scheduleLedgerKey(1, effectiveBatch)
	require.NoError(t, c.Kill(node.Ledger(2)))
	require.NoError(t, c.WaitForBatch(t.Context(), effectiveBatch-5, node.Gateway(0)))
	c.applyToMatchers(c.Kill)
	require.NoError(t, os.RemoveAll(filepath.Join(successor.directory, "data")))
	successor.start()
	c.applyToMatchers(c.Restart)
	c.waitForVoters(1)
	require.NoError(t, c.Kill(node.Ledger(1)))
	c.placeOrder()
}

// Node 0 has a previous process that missed the replacement of its key, and its siblings have lost their disks.
func TestRestoredMatchersDoNotForkPastTheSuccessorOfALedgerKey(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	c.placeOrder()
	require.NoError(t, c.Kill(node.Ledger(0)))
	c.placeOrder()
	c.applyToMatchers(c.SaveDisk)
	successor := c.scheduleLedgerKey(0, c.computeEffectiveBatch(1))
	successor.start()
	c.waitForVoters(1)
	c.placeOrder()

	c.applyToMatchers(c.Rollback)
	successor.kill()
	for _, id := range append(c.NodeIDs(node.RoleGateway), node.Ledger(1), node.Ledger(2)) {
		require.NoError(t, c.Wipe(id))
	}
	for _, id := range c.NodeIDs(node.RoleMatcher, node.RoleLedger) {
		require.NoError(t, c.Restart(id))
	}
	c.requireMatchersWait("kiwara accept-loss")
}

// The nodes 0 and 1 are replaced and revoked, but settle on because their successors are late. Node 2 lags.
func TestRestoredMatchersDoNotForkPastRevokedHostsThatStillVote(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	added := []*ledgerProcess{c.initializeLedger("first"), c.initializeLedger("second")}
	effectiveBatch := c.computeEffectiveBatch(2)
	c.submitAmendment("rebalance", "--add first/descriptor.json --add second/descriptor.json --remove ledger:0 --remove ledger:1", effectiveBatch)
	c.submitAmendment("rebalance", "--revoke ledger:0 --revoke ledger:1", effectiveBatch+1)
	require.NoError(t, c.WaitForBatch(t.Context(), effectiveBatch+2*c.Network().Parameters.MaxUnsettledBatches, node.Gateway(0)))
	require.NoError(t, c.Kill(node.Ledger(2)))
	c.placeOrder()
	c.applyToMatchers(c.SaveDisk)
	c.placeOrder()

	c.applyToMatchers(c.Rollback)
	require.NoError(t, c.Kill(node.Ledger(0)))
	require.NoError(t, c.Kill(node.Ledger(1)))
	require.NoError(t, c.Restart(node.Ledger(2)))
	for _, process := range added {
		process.start()
	}
	c.applyToMatchers(c.Restart)
	c.requireMatchersWait("waiting for the latest certificate of ledger:0, ledger:1")
}
