package daemon_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Orders flow while a key replacement starts a new epoch. In the end, every quorum needs the
// shares of the replacement and of two wiped matchers.
func TestEscrowSurvivesKeyReplacementAndWipes(t *testing.T) {
	t.Parallel()
	c := startClusterInMode(t, protocol.RevealEscrow)
	connection := c.dialTrader(t)
	c.placeOrder(t, connection)
	effectiveBatch := connection.SettledBatch() + 30
	for _, id := range c.NodeIDs() {
		require.NoError(t, c.Terminate(id))
	}
	replaced, newKey := node.Matcher(5), protocoltest.DeriveKey("replacement", 0)
	c.addAmendment(t, replaced, protocol.Member{Name: "new", Key: newKey.PublicKey(), Address: clustertest.FindFreeAddress(t)}, effectiveBatch)
	for _, id := range c.NodeIDs() {
		if configuration := c.reconfigureNode(t, c.ConfigPath(id)); id == replaced {
			require.NoError(t, os.Remove(configuration.KeyFile))
			require.NoError(t, keyfile.Write(configuration.KeyFile, newKey))
		}
		require.NoError(t, c.Restart(id))
	}
	require.NoError(t, c.WaitForBatch(c.ctx, effectiveBatch-10, node.Gateway(0), node.Gateway(1)))
	for connection = c.dialTrader(t); connection.SettledBatch() < effectiveBatch+10; {
		c.placeOrder(t, connection)
	}
	require.NoError(t, c.WaitUntilReady(c.ctx, replaced))
	status, err := c.Admin(replaced).GetStatus(c.ctx)
	require.NoError(t, err)
	require.Contains(t, string(status.Details), `"escrow_epoch":2,`)

	wiped := []node.ID{node.Matcher(2), node.Matcher(3)}
	for _, id := range wiped {
		require.NoError(t, c.Wipe(id))
		require.NoError(t, c.Restart(id))
	}
	require.NoError(t, c.WaitUntilReady(c.ctx, wiped...))
	require.NoError(t, c.Kill(node.Matcher(0)))
	require.NoError(t, c.Kill(node.Matcher(1)))
	c.placeOrder(t, connection)
	c.placeOrder(t, c.dialTrader(t))
}
