package memberchange

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
)

// This is the procedure of docs/operations.md, "Rotating a key", for two roles in turn, so that the second needs the first's amendment.
func TestKeysRotateInFiveCommands(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	target := c.ConfigPath(node.Matcher(2))
	for _, id := range []node.ID{node.Ledger(1), node.Matcher(6)} {
		// The cluster would count the exit of its own process as a failure.
		require.NoError(t, c.Terminate(id))
		original, _ := c.StartCommand("%s --config %s", id.Role, c.ConfigPath(id))
		directory := "new-" + id.Role.String()
		prepare := fmt.Sprintf("rotate prepare %s --from %s --check-with %s --address", directory, filepath.Dir(c.ConfigPath(id)), target)
		status := fmt.Sprintf("amendment status %s/amendment.json %s", directory, target)
		c.RequireFailure("expected another port or host", "%s %s --in 8s", prepare, c.Network().GetMember(id).Address)
		c.RequireFailure("address of matcher:0", "%s %s --in 8s", prepare, c.Network().GetMember(node.Matcher(0)).Address)
		c.RequireFailure("effective_batch", "%s %s --in 0s", prepare, clustertest.FindFreeAddress(t))

		resumeBatches := clustertest.PauseBatches(t, c.Cluster)
		output := c.RequireSuccess("%s %s --in 8s", prepare, clustertest.FindFreeAddress(t))
		c.RequireFailure("expected a new directory", "%s %s --in 8s", prepare, clustertest.FindFreeAddress(t))
		signerCount := c.Network().Quorum()
		if id.Role == node.RoleMatcher {
			signerCount--
			require.NotContains(t, output, id.String()+" (", "the present key has signed")
		}
		require.Contains(t, output, fmt.Sprintf("Missing: %d more signatures, from any of matcher:0 (", signerCount))
		for _, signer := range c.signerDirectories[:signerCount] {
			require.Contains(t, c.RequireFailure("not complete", "%s", status), "more signature")
			output = c.RequireSuccess("amendment sign %s/amendment.json --check-with %s --key %s/node.key", directory, target, signer)
		}
		require.NotContains(t, output, "Missing")
		resumeBatches()

		c.RequireSuccess("rotate submit %s %s", directory, target)
		successor, _ := c.StartCommand("%s --config %s/config.json", id.Role, directory)
		t.Cleanup(func() { _ = successor.Wait() })
		require.NoError(t, original.Wait())
		require.Eventually(t, func() bool {
			command, output := c.StartCommand("%s", status)
			for output.Scan() {
				t.Log(output.Text())
			}
			return command.Wait() == nil
		}, time.Minute, 200*time.Millisecond)
		c.placeOrder()
	}
	c.RequireSuccess("order list --network new-matcher/network.json")
}
