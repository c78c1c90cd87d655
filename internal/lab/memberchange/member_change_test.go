package memberchange

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const amendmentLeadBatches = 80

var restingOrder = client.Order{Account: protocoltest.AccountsPerTrader, Side: client.Buy, Price: 100, Quantity: 1, TimeInForce: client.GoodTillCancelled}

// amendedCluster is a cluster under the latest rules, with a client that stays connected.
type amendedCluster struct {
	*cluster.Cluster
	*clustertest.Shell
	t         *testing.T
	connected *client.Client
	// signerDirectories hold the keys that sign the next amendment.
	signerDirectories []string
	amendmentPaths    []string
}

func startAmendedCluster(t *testing.T) *amendedCluster { return startClusterWithWindow(t, 0) }

func startClusterWithWindow(t *testing.T, amendmentWindowMS int64, configurers ...func(*cluster.Options)) *amendedCluster {
	executable, genesis := clustertest.BuildExecutable(t), protocoltest.NewGenesis()
	genesis.Parameters.AmendmentWindowMS = amendmentWindowMS
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealMode, genesis.Parameters.RulesVersion = 100, protocol.RevealEscrow, protocol.LatestRules
	c := &amendedCluster{t: t, Shell: clustertest.NewShell(t, executable)}
	options := cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3}
	for _, configure := range configurers {
		configure(&options)
	}
	c.Cluster = clustertest.Start(t, options)
	c.Environment = []string{"KIWARA_NETWORK=" + c.NetworkPath(), "KIWARA_KEY=trader.key", "KIWARA_TRADER=1"}
	require.NoError(t, keyfile.Write(filepath.Join(c.Shell.Directory, "trader.key"), protocoltest.DeriveKey("trader", 1)))
	c.dialClient()
	for _, id := range c.NodeIDs(node.RoleMatcher)[:c.Network().Quorum()] {
		c.signerDirectories = append(c.signerDirectories, filepath.Dir(c.ConfigPath(id)))
	}
	return c
}

// dialClient replaces c.connected by a client that starts from the network file.
func (c *amendedCluster) dialClient(gateways ...int) {
	network, err := client.ReadNetwork(c.NetworkPath())
	require.NoError(c.t, err)
	c.connected, err = client.Dial(c.t.Context(), client.Config{Network: network, Gateways: gateways, Traders: []client.Trader{{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}}})
	require.NoError(c.t, err)
	c.t.Cleanup(c.connected.Close)
}

func (c *amendedCluster) submitChange(changeFlags string) (effectiveBatch uint64) {
	effectiveBatch = c.connected.SettledBatch() + amendmentLeadBatches
	c.submitAmendment("propose", changeFlags, effectiveBatch)
	return effectiveBatch
}

func (c *amendedCluster) submitAmendment(verb, changeFlags string, effectiveBatch uint64) {
	path, target := filepath.Join(c.Shell.Directory, fmt.Sprint(len(c.amendmentPaths)+1, ".json")), c.ConfigPath(node.Matcher(2))
	flags := fmt.Sprintf("%s --network %s --check-with %s", path, c.NetworkPath(), target)
	resumeBatches := clustertest.PauseBatches(c.t, c.Cluster)
	c.RequireSuccess("amendment %s %s --effective-batch %d %s", verb, flags, effectiveBatch, changeFlags)
	for _, directory := range c.signerDirectories {
		c.RequireSuccess("amendment sign %s --key %s/node.key", flags, directory)
	}
	resumeBatches()
	c.RequireSuccess("amendment submit %s %s", path, target)
	c.amendmentPaths = append(c.amendmentPaths, path)
}

// startNode starts the node in directory with every amendment so far. The end of the test kills it.
func (c *amendedCluster) startNode(role node.Role, directory string) *exec.Cmd {
	configPath := filepath.Join(directory, "config.json")
	configuration, err := config.ReadNode(configPath)
	require.NoError(c.t, err)
	configuration.GenesisFile, configuration.AmendmentFiles = c.GenesisPath(), c.amendmentPaths
	require.NoError(c.t, jsonfile.Write(configPath, configuration))
	started, _ := c.StartCommand("%s --config %s", role, configPath)
	c.t.Cleanup(func() { _ = started.Wait() })
	return started
}

// initializeNode creates a node in the directory "new", and returns its path and the flags that make it the node id.
func (c *amendedCluster) initializeNode(id node.ID) (directory, changeFlags string) {
	c.RequireSuccess("init %s new --name new --address %s", id.Role, clustertest.FindFreeAddress(c.t))
	return filepath.Join(c.Shell.Directory, "new"), fmt.Sprintf("--node %s --descriptor new/descriptor.json", id)
}

func (c *amendedCluster) replaceKey(id node.ID) {
	// The cluster would count the exit of its own process as a failure.
	require.NoError(c.t, c.Terminate(id))
	original, _ := c.StartCommand("%s --config %s", id.Role, c.ConfigPath(id))
	directory, changeFlags := c.initializeNode(id)
	effectiveBatch := c.submitChange(changeFlags)
	c.startNode(id.Role, directory)
	require.NoError(c.t, original.Wait(), "the process with the old key exits with status 0, which no supervisor restarts")
	require.NoError(c.t, c.WaitForBatch(c.t.Context(), effectiveBatch+amendmentLeadBatches/2, node.Gateway(0)))
}

func (c *amendedCluster) placeOrder() (batch uint64) {
	placed, err := c.connected.PlaceOrder(c.t.Context(), 1, restingOrder)
	require.NoError(c.t, err, "a connected client has learned the amendments from its gateway")
	return placed.Batch
}

func TestLedgerKeyIsReplacedWithoutRestartingOtherNodes(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	c.RequireFailure("exists", "amendment propose trader.key --network %s --check-with %s --effective-batch 9000 --escrow-epoch", c.NetworkPath(), c.ConfigPath(node.Matcher(2)))
	c.replaceKey(node.Ledger(1))
	c.RequireFailure("belongs to no matcher", "amendment sign 1.json --network %s --key new/node.key", c.NetworkPath())

	// Every majority of replicas now needs the new node.
	require.NoError(t, c.Kill(node.Ledger(0)))
	c.placeOrder()
}

func TestGatewaysAreAddedAndMovedWithoutRestartingOtherNodes(t *testing.T) {
	t.Parallel()
	c, moved := startAmendedCluster(t), node.Gateway(0)
	added := node.Gateway(len(c.NodeIDs(node.RoleGateway)))
	directory, changeFlags := c.initializeNode(added)
	effectiveBatch := c.submitChange(changeFlags)
	c.startNode(added.Role, directory)
	c.placeOrder()
	require.NoError(t, c.WaitForBatch(t.Context(), effectiveBatch, moved))
	for _, id := range c.NodeIDs(node.RoleGateway) {
		require.NoError(t, c.Terminate(id))
	}
	c.placeOrder()

	c.submitChange(fmt.Sprintf("--node %s --address %s", moved, clustertest.FindFreeAddress(t)))
	c.startNode(moved.Role, filepath.Dir(c.ConfigPath(moved)))
	c.RequireFailure("sequence is 2, expected 1", "amendment apply 2.json --network %s", c.NetworkPath())
	c.RequireSuccess("amendment apply 1.json 2.json --network %s", c.NetworkPath())
	for _, id := range []node.ID{added, moved} {
		c.dialClient(id.Index)
		c.placeOrder()
	}
	c.RequireSuccess("order cancel-all")
	c.RequireSuccess("audit --genesis %s %s %s", c.GenesisPath(), c.DataDirectory(node.Matcher(0)), c.DataDirectory(node.Ledger(0)))
}

func TestRevokedGatewayExitsAndItsKeyIsRefused(t *testing.T) {
	t.Parallel()
	c, revoked := startAmendedCluster(t), node.Gateway(0)
	// The cluster would count the exit of its own process as a failure.
	require.NoError(t, c.Terminate(revoked))
	original, _ := c.StartCommand("gateway --config %s", c.ConfigPath(revoked))
	effectiveBatch := c.submitChange("--node gateway:0 --revoke")
	require.Contains(t, c.RequireSuccess("amendment list %s", c.ConfigPath(node.Matcher(2))), "revoke gateway:0 for good")
	require.NoError(t, original.Wait())
	require.NoError(t, c.WaitForBatch(t.Context(), effectiveBatch+amendmentLeadBatches/2, node.Gateway(1)))
	c.placeOrder()
	require.Equal(t, []int{1}, c.connected.ListServingGateways())
	c.RequireSuccess("status --all %s", c.ConfigPath(node.Matcher(0)))

	// A thief's process has no amendment, and would serve any trader's records if it had a link.
	require.NoError(t, os.RemoveAll(c.DataDirectory(revoked)))
	stolen, _ := c.StartCommand("gateway --config %s", c.ConfigPath(revoked))
	t.Cleanup(func() { _ = stolen.Wait() })
	configuration, err := config.ReadNode(c.ConfigPath(revoked))
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		status, err := admin.NewClient(configuration.AdminListen).GetStatus(t.Context())
		return err == nil && status.UptimeSeconds > 2 && status.Batch == 0 && len(status.DisconnectedPeers) == status.PeerCount
	}, time.Minute, 100*time.Millisecond)

	proposal := fmt.Sprintf("amendment propose 2.json --check-with %s --effective-batch %d", c.ConfigPath(node.Matcher(2)), 10*effectiveBatch)
	c.RequireFailure("gateway:1 is the only gateway", "%s --node gateway:1 --revoke", proposal)
	c.RequireFailure("gateway:0 is revoked", "%s --node gateway:0 --address 127.0.0.1:7000", proposal)
	c.RequireSuccess("audit --genesis %s %s %s", c.GenesisPath(), c.DataDirectory(node.Matcher(0)), c.DataDirectory(node.Ledger(0)))
}

func TestMatcherIsReplacedWithoutRestartingOtherNodes(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	c.replaceKey(node.Matcher(6))

	// Every quorum now needs the new key, and the new escrow epoch's shares.
	require.NoError(t, c.Kill(node.Matcher(0)))
	require.NoError(t, c.Kill(node.Matcher(1)))
	batch := c.placeOrder()
	c.RequireSuccess("order cancel-all")
	c.signerDirectories = append(c.signerDirectories[2:], filepath.Dir(c.ConfigPath(node.Matcher(5))), "new")
	c.submitChange("--set batch_interval_ms=150")

	proof, err := c.connected.ProveRecords(t.Context(), 1, batch, func(*client.Record) bool { return true })
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.Shell.Directory, "proof.bin"), proof.Encoded, 0o600))
	c.RequireFailure("the amendment that replaced that key is missing", "proof verify proof.bin")
	c.RequireSuccess("proof verify proof.bin --amendment 1.json")
	_, stderr := c.CaptureOutput("amendment apply 1.json 2.json --network %s", c.NetworkPath())
	require.Regexp(t, `^warning: amendment 2 changes no member, so it was not added`, stderr)
	c.RequireSuccess("proof verify proof.bin")
	c.RequireSuccess("audit --genesis %s %s new/data", c.GenesisPath(), c.DataDirectory(node.Ledger(0)))
}
