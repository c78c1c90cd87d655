package daemon_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/daemon"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// operatedCluster is a cluster with the amendments that its operators have signed.
type operatedCluster struct {
	*cluster.Cluster
	ctx            context.Context
	network        *protocol.Network
	amendmentPaths []string
}

func startCluster(t *testing.T) *operatedCluster { return startClusterInMode(t, protocol.RevealTrader) }

func startClusterInMode(t *testing.T, mode protocol.RevealMode) *operatedCluster {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode = mode
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS = 100, 2000
	genesis.Parameters.SnapshotIntervalBatches = 10
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return &operatedCluster{Cluster: started, ctx: ctx, network: started.Network()}
}

func (c *operatedCluster) dialTrader(t *testing.T, gateways ...int) *client.Client {
	connection, err := client.Dial(c.ctx, client.Config{
		Network: c.network, Gateways: gateways, Traders: []client.Trader{{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}},
	})
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return connection
}

func (c *operatedCluster) placeOrder(t *testing.T, connection *client.Client) {
	t.Helper()
	_, err := connection.PlaceOrder(c.ctx, 1, client.Order{
		Account: protocoltest.AccountsPerTrader, Side: client.Buy, Price: 100, Quantity: 1, TimeInForce: client.GoodTillCancelled,
	})
	require.NoError(t, err)
}

func (c *operatedCluster) addAmendment(t *testing.T, id node.ID, member protocol.Member, effectiveBatch uint64) {
	amendment := protocoltest.BuildStoredAmendment(c.network, id, member, effectiveBatch)
	for signer := range c.network.Quorum() {
		key, err := keyfile.Read(filepath.Join(filepath.Dir(c.ConfigPath(node.Matcher(signer))), setup.KeyFileName))
		require.NoError(t, err)
		require.NoError(t, amendment.Signatures.Sign(c.network, key, effectiveBatch-1, amendment.Digest(c.network)))
	}
	path := filepath.Join(t.TempDir(), "amendment.json")
	require.NoError(t, jsonfile.Write(path, amendment))
	amended, err := c.network.Amend(amendment)
	require.NoError(t, err)
	c.network, c.amendmentPaths = amended, append(c.amendmentPaths, path)
}

// reconfigureNode makes a node load the amendments at its next start, and returns its configuration.
func (c *operatedCluster) reconfigureNode(t *testing.T, configPath string) *config.Node {
	configuration, err := config.ReadNode(configPath)
	require.NoError(t, err)
	configuration.GenesisFile, configuration.AmendmentFiles = c.GenesisPath(), c.amendmentPaths
	require.NoError(t, jsonfile.Write(configPath, configuration))
	return configuration
}

func TestOrdersSettleThroughoutARollingRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	connection := c.dialTrader(t)
	// Until the restart ends, only some of the nodes know this gateway.
	gateway := protocol.Member{Key: protocoltest.DeriveKey("gateway", 9).PublicKey(), ClientAddress: clustertest.FindFreeAddress(t)}
	c.addAmendment(t, node.Gateway(len(c.network.Gateways)), gateway, 1_000_000)
	for _, id := range c.NodeIDs() {
		require.NoError(t, c.Terminate(id))
		c.placeOrder(t, connection)
		c.reconfigureNode(t, c.ConfigPath(id))
		require.NoError(t, c.Restart(id))
		require.NoError(t, c.WaitUntilReady(c.ctx, id))
	}
	openOrders, err := connection.GetOpenOrders(c.ctx, 1)
	require.NoError(t, err)
	require.Len(t, openOrders.Orders, len(c.NodeIDs()))
}

func TestStoredAmendmentsReplaceAMatcherAndAddAGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	connection := c.dialTrader(t)
	require.NoError(t, c.WaitForBatch(c.ctx, 15)) // Snapshots from before the amendments exist.
	c.placeOrder(t, connection)
	effectiveBatch := connection.SettledBatch() + 30
	// Stopping every node keeps the effective batch in the future on a machine of any speed.
	for _, id := range c.NodeIDs() {
		require.NoError(t, c.Terminate(id))
	}

	replaced, newKey := node.Matcher(5), protocoltest.DeriveKey("replacement", 0)
	c.addAmendment(t, replaced, protocol.Member{Name: "new", Key: newKey.PublicKey(), Address: clustertest.FindFreeAddress(t)}, effectiveBatch)
	added, gatewayDirectory := node.Gateway(len(c.network.Gateways)), t.TempDir()
	descriptor, err := setup.CreateNode(gatewayDirectory, setup.NodeOptions{Role: added.Role, Name: "added", Address: clustertest.FindFreeAddress(t)})
	require.NoError(t, err)
	c.addAmendment(t, added, descriptor.Member, effectiveBatch)

	gatewayConfigPath, gatewayExit := filepath.Join(gatewayDirectory, setup.ConfigFileName), make(chan error)
	c.reconfigureNode(t, gatewayConfigPath)
	go func() { gatewayExit <- daemon.Run(c.ctx, added.Role, gatewayConfigPath, io.Discard) }()
	t.Cleanup(func() { require.NoError(t, <-gatewayExit) })
	for _, id := range c.NodeIDs() {
		if configuration := c.reconfigureNode(t, c.ConfigPath(id)); id == replaced {
			require.NoError(t, os.Remove(configuration.KeyFile))
			require.NoError(t, keyfile.Write(configuration.KeyFile, newKey))
		}
		require.NoError(t, c.Restart(id))
	}
	require.NoError(t, c.WaitForBatch(c.ctx, effectiveBatch))

	// Every quorum now needs the new key.
	require.NoError(t, c.Kill(node.Matcher(0)))
	require.NoError(t, c.Kill(node.Matcher(1)))
	c.placeOrder(t, c.dialTrader(t, added.Index))
	c.placeOrder(t, connection) // It has learned the amendments from its gateway.
}

func TestAmendmentWhoseBatchHasPassedIsRefused(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Ledger(0)
	require.NoError(t, c.WaitForBatch(c.ctx, 30))
	gateway := protocol.Member{Key: protocoltest.DeriveKey("gateway", 9).PublicKey(), ClientAddress: clustertest.FindFreeAddress(t)}
	c.addAmendment(t, node.Gateway(len(c.network.Gateways)), gateway, 2)
	require.NoError(t, c.Terminate(id))
	configuration := c.reconfigureNode(t, c.ConfigPath(id))
	require.ErrorContains(t, daemon.Run(c.ctx, id.Role, c.ConfigPath(id), io.Discard), "effective_batch is 2, but ledger:0 has already reached batch")

	// Once the node has run with the amendment, it no longer needs the setting.
	for _, configuration.AcceptLateAmendments = range []bool{true, false} {
		require.NoError(t, jsonfile.Write(c.ConfigPath(id), configuration))
		require.NoError(t, c.Restart(id))
		require.NoError(t, c.WaitUntilReady(c.ctx, id))
		require.NoError(t, c.Terminate(id))
	}
}

func TestRestartedNodeReportsItsFailureUntilACleanShutdown(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Matcher(6)
	configuration, err := config.ReadNode(c.ConfigPath(id))
	require.NoError(t, err)
	restart := func(prepare func()) admin.Status {
		require.NoError(t, c.Terminate(id))
		prepare()
		require.NoError(t, c.Restart(id))
		require.NoError(t, c.WaitUntilReady(c.ctx, id))
		status, err := c.Admin(id).GetStatus(c.ctx)
		require.NoError(t, err)
		return status
	}
	status := restart(func() {
		// A file in place of the vote log's directory makes the core fail.
		paths, _ := filepath.Glob(filepath.Join(configuration.DataDirectory, "*", "votes"))
		require.NoError(t, errors.Join(os.Rename(paths[0], paths[0]+".saved"), os.WriteFile(paths[0], nil, 0o600)))
		require.Error(t, daemon.Run(c.ctx, id.Role, c.ConfigPath(id), io.Discard))
		require.NoError(t, errors.Join(os.Remove(paths[0]), os.Rename(paths[0]+".saved", paths[0])))
	})
	require.Contains(t, status.PreviousFailure, "start matcher 6")
	snapshot, err := c.Admin(id).GetMetrics(c.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 1, snapshot.Gauges["node_failed"])
	require.Empty(t, restart(func() {}).PreviousFailure)
}
