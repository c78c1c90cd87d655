package memberchange

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
)

// scheduleMoveToNewHosts moves every shard from the nodes 0 and 1 to two new ones, which it does not start.
func (c *amendedCluster) scheduleMoveToNewHosts() (added []*ledgerProcess) {
	added = []*ledgerProcess{c.initializeLedger("first"), c.initializeLedger("second")}
	flags := "--add first/descriptor.json --add second/descriptor.json --remove ledger:0 --remove ledger:1"
	c.submitAmendment("rebalance", flags, c.connected.SettledBatch()+amendmentLeadBatches)
	return added
}

// recoverOnNewHosts loses the matchers, and resumes from the data directories in sources with only added as the ledger.
// It requires that the network trades, and serves the records of orderBatch.
func (c *amendedCluster) recoverOnNewHosts(sources string, added []*ledgerProcess, orderBatch uint64) {
	c.connected.Close()
	c.applyToMatchers(c.Wipe)
	report := c.RequireSuccess("recover plan plan --lost matchers --genesis %s %s", c.GenesisPath(), sources)
	require.Contains(c.t, report, "No settled batch is missing")
	require.Contains(c.t, report, "The ledger resumes with ledger:2, ledger:3, ledger:4.")
	digest := regexp.MustCompile(`Plan digest: (\w+)`).FindStringSubmatch(report)[1]
	for _, directory := range c.signerDirectories {
		c.RequireSuccess("recover sign plan --network %s --key %s/node.key --digest %s", c.NetworkPath(), directory, digest)
	}
	for _, process := range added {
		configPath := filepath.Join(process.directory, "config.json")
		configuration, err := config.ReadNode(configPath)
		require.NoError(c.t, err)
		configuration.GenesisFile, configuration.AmendmentFiles = c.GenesisPath(), c.amendmentPaths
		require.NoError(c.t, jsonfile.Write(configPath, configuration))
		require.NotContains(c.t, c.RequireSuccess("recover install plan --config %s", configPath), "must fetch")
		process.start()
	}
	for _, id := range c.NodeIDs(node.RoleMatcher, node.RoleGateway) {
		require.NoError(c.t, c.Kill(id))
		c.RequireSuccess("recover install plan --config %s", c.ConfigPath(id))
		require.NoError(c.t, c.Restart(id))
	}
	require.NoError(c.t, c.WaitUntilReady(c.t.Context(), c.NodeIDs(node.RoleMatcher, node.RoleGateway)...))
	c.dialClient()
	c.placeOrder()
	_, err := c.connected.ProveRecords(c.t.Context(), 1, orderBatch, func(*client.Record) bool { return true })
	require.NoError(c.t, err)
}

func TestRecoveryAfterAMoveNeedsNoPreviousHost(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	orderBatch := c.placeOrder()
	added := c.scheduleMoveToNewHosts()
	for _, process := range added {
		process.start()
	}
	c.waitForVoters(1)
	c.applyToMatchers(c.Kill)
	for _, id := range c.NodeIDs(node.RoleLedger) {
		require.NoError(t, c.Wipe(id))
	}
	for _, process := range added {
		process.kill()
	}
	c.recoverOnNewHosts("first/data second/data", added, orderBatch)
}

func TestRecoveryCompletesAPendingMoveWithoutThePreviousHosts(t *testing.T) {
	t.Parallel()
	c := startAmendedCluster(t)
	added := c.scheduleMoveToNewHosts()
	orderBatch := c.placeOrder()
	c.applyToMatchers(c.Kill)
	for _, id := range c.NodeIDs(node.RoleLedger) {
		require.NoError(t, c.Kill(id))
	}
	c.recoverOnNewHosts(c.DataDirectory(node.Ledger(0))+" "+c.DataDirectory(node.Ledger(1)), added, orderBatch)
}
