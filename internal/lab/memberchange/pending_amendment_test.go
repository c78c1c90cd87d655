package memberchange

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

// submitDistantChange submits an amendment that no test reaches. verb is propose or rebalance.
func (c *amendedCluster) submitDistantChange(verb, changeFlags string) {
	const dayBatches = 864_000
	c.submitAmendment(verb, changeFlags, dayBatches+100*uint64(len(c.amendmentPaths)))
}

func TestPendingAmendmentsChangeNothing(t *testing.T) {
	t.Parallel()
	c := startClusterWithWindow(t, 48*time.Hour.Milliseconds())
	targets, networkFlag := c.Cluster.Directory(), "--network "+c.NetworkPath()
	readSiteLosses := func() []protocol.SiteLoss {
		status, err := c.Admin(node.Gateway(0)).GetStatus(t.Context())
		require.NoError(t, err)
		return status.SiteLosses
	}
	expectedLosses := readSiteLosses()
	adminAddresses := map[string]string{}
	for _, role := range []string{"matcher", "ledger", "gateway", "added"} {
		adminAddresses[role] = clustertest.FindFreeAddress(t)
		c.RequireSuccess("init %s %s --name %[2]s --address %s --admin-listen %s", strings.Replace(role, "added", "ledger", 1), role, clustertest.FindFreeAddress(t), adminAddresses[role])
	}
	c.submitDistantChange("propose", "--node matcher:6 --descriptor matcher/descriptor.json")
	c.submitDistantChange("propose", "--node ledger:1 --descriptor ledger/descriptor.json")
	c.submitDistantChange("propose", "--node gateway:2 --descriptor gateway/descriptor.json")
	for _, id := range []node.ID{node.Gateway(0), node.Gateway(1), node.Matcher(5)} {
		c.submitDistantChange("propose", fmt.Sprintf("--node %s --address %s", id, clustertest.FindFreeAddress(t)))
	}
	c.submitDistantChange("rebalance", "--add added/descriptor.json --remove ledger:0 --site matcher:0=other")
	c.submitDistantChange("rebalance", "--revoke ledger:0")
	for _, role := range []node.Role{node.RoleMatcher, node.RoleLedger, node.RoleGateway} {
		c.startNode(role, filepath.Join(c.Shell.Directory, role.String()))
	}

	moved, err := config.ReadNode(c.ConfigPath(node.Matcher(5)))
	require.NoError(t, err)
	moved.DataDirectory, moved.AmendmentFiles = t.TempDir(), c.amendmentPaths
	require.NoError(t, jsonfile.Write(filepath.Join(c.Shell.Directory, "moved.json"), moved))
	c.RequireFailure("another process with the key of matcher:5 runs at", "matcher --config moved.json")

	// Every quorum now needs matcher:6, and every majority of replicas the nodes with the pending replacement and revocation.
	for _, id := range []node.ID{node.Matcher(0), node.Matcher(1), node.Ledger(2)} {
		require.NoError(t, c.Kill(id))
	}
	c.RequireSuccess("amendment apply %s %s", strings.Join(c.amendmentPaths, " "), networkFlag)
	c.dialClient()
	require.NoError(t, c.WaitForBatch(t.Context(), c.placeOrder()+30, node.Gateway(0)))
	for _, role := range []string{"matcher", "ledger"} {
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			status, err := admin.NewClient(adminAddresses[role]).GetStatus(t.Context())
			require.NoError(collector, err)
			require.Contains(collector, status.Reason, "waiting for the effective batch")
		}, time.Minute, 100*time.Millisecond)
	}
	status, err := c.Admin(node.Matcher(6)).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, len(c.NodeIDs())-1, status.PeerCount)
	require.Equal(t, expectedLosses, readSiteLosses())
	c.RequireFailure("must not be stopped", "can-stop matcher:2 %s %s %s --wait 0s", targets, adminAddresses["matcher"], networkFlag)
}
