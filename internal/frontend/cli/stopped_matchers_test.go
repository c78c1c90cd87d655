package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestReadsWorkWhileEveryMatcherIsStopped(t *testing.T) {
	t.Parallel()
	root := shell{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	started := root.startCluster(t, protocoltest.NewGenesis())
	trader := root.switchTrader(t, 1)
	for _, id := range started.NodeIDs(node.RoleMatcher) {
		require.NoError(t, started.Kill(id))
	}
	require.Contains(t, trader.RequireSuccess("balances"), "10000000.00")
	for _, line := range []string{"order list", "market depth AAA-USD", "market list", "statement"} {
		trader.RequireSuccess("%s", line)
	}
}
