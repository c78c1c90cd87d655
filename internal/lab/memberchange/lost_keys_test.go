package memberchange

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
)

func TestRecoveryReplacesTheLostKeysOfMostVoters(t *testing.T) {
	t.Parallel()
	c, lost := startAmendedCluster(t), []node.ID{node.Ledger(1), node.Ledger(2)}
	settledBatch := c.placeOrder()
	planArguments, newDirectories := []string{"--genesis", c.GenesisPath()}, []string{}
	for _, id := range lost {
		require.NoError(t, c.Wipe(id))
	}
	for _, id := range lost {
		directory, changeFlags := c.initializeNode(id)
		c.RequireSuccess("amendment propose key-%d.json --network %s --check-with %s --effective-batch 9000 %s", id.Index, c.NetworkPath(), c.ConfigPath(node.Matcher(2)), changeFlags)
		newDirectories = append(newDirectories, fmt.Sprint(directory, id.Index))
		require.NoError(t, os.Rename(directory, fmt.Sprint(directory, id.Index)))
		planArguments = append(planArguments, fmt.Sprintf("--ledger-change key-%d.json", id.Index))
	}
	survivors := append(c.NodeIDs(node.RoleMatcher, node.RoleGateway), node.Ledger(0))
	for _, id := range survivors {
		require.NoError(t, c.Kill(id))
		planArguments = append(planArguments, c.DataDirectory(id))
	}
	c.RequireFailure("keeps the voters", "recover plan plan --lost ledger %s", strings.Join(planArguments, " "))
	report := c.RequireSuccess("recover plan plan --lost everything %s", strings.Join(planArguments, " "))
	digest := regexp.MustCompile(`Plan digest: (\w+)`).FindStringSubmatch(report)[1]
	for _, directory := range c.signerDirectories {
		c.RequireSuccess("recover sign plan --network %s --key %s/node.key --digest %s", c.NetworkPath(), directory, digest)
	}
	for _, id := range c.NodeIDs(node.RoleMatcher) {
		require.NoError(t, c.Wipe(id))
	}
	for _, name := range []string{"amendment-1.json", "amendment-2.json", "amendment.json"} {
		c.amendmentPaths = append(c.amendmentPaths, filepath.Join(c.Shell.Directory, "plan", name))
	}
	for _, directory := range newDirectories {
		configPath := filepath.Join(directory, "config.json")
		configuration, err := config.ReadNode(configPath)
		require.NoError(t, err)
		configuration.GenesisFile, configuration.AmendmentFiles = c.GenesisPath(), c.amendmentPaths
		require.NoError(t, jsonfile.Write(configPath, configuration))
		c.RequireSuccess("recover install plan --config %s", configPath)
	}
	for _, id := range survivors {
		c.RequireSuccess("recover install plan --config %s", c.ConfigPath(id))
	}
	for _, id := range survivors {
		require.NoError(t, c.Restart(id))
	}
	for _, directory := range newDirectories {
		c.startNode(node.RoleLedger, directory)
	}
	require.NoError(t, c.WaitUntilReady(t.Context(), survivors...))
	c.dialClient()
	require.Greater(t, c.placeOrder(), settledBatch)
	_, err := c.connected.ProveRecords(t.Context(), 1, settledBatch, func(*client.Record) bool { return true })
	require.NoError(t, err)
}
