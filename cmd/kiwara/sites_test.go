package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestGenesisSpreadsReplicasAndNamesTheSitesThatStopTheNetwork(t *testing.T) {
	t.Parallel()
	s := clustertest.NewShell(t, clustertest.BuildExecutable(t))
	command := "genesis create --name example --fee-asset USD --fee-asset-decimals 2 --administrator " + s.RequireSuccess("key generate administrator.key")
	// Consecutive ledger nodes share a site. The last two share a host instead.
	for role, flags := range map[string][]string{
		"matcher": {"--site ams", "--site ams", "--site ams", "--site fra", "--site fra", "--site lon", "--site lon"},
		"ledger":  {"--site ams", "--site ams", "--site fra", "--site fra", "", ""},
		"gateway": {"--site fra"},
	} {
		for index, flag := range flags {
			name := fmt.Sprint(role, index)
			s.RequireSuccess("init %s %s --name %[2]s --address %[1]s.example:%[3]d %s", role, name, 7000+index, flag)
			command += " " + name + "/descriptor.json"
		}
	}
	s.RequireFailure(`site is "a,b"`, "init ledger other --name other --address other.example:7000 --site a,b")
	require.Contains(t, s.RequireSuccess("%s", command), "Losing site ams stops the network: 4 of 7 matchers remain and 5 are needed.\n"+
		"Losing site fra stops the network: no gateway remains.\nIt continues after the loss of any other one of its 4 sites.")

	genesis, network, err := config.ReadGenesis(filepath.Join(s.Directory, "genesis.json"))
	require.NoError(t, err)
	for _, hosts := range network.LatestPlacement().Hosts {
		var sites []string
		for _, host := range hosts {
			sites = append(sites, network.GetSite(node.Ledger(host)))
		}
		require.ElementsMatch(t, []string{"ams", "fra", "ledger.example"}, sites)
	}

	genesis.Sites[node.Matcher(0)], genesis.ShardHosts = "lon", nil
	require.NoError(t, jsonfile.Write(filepath.Join(s.Directory, "edited.json"), genesis))
	require.Contains(t, s.RequireSuccess("genesis verify edited.json"), "Losing site ams stops the network: 11 of 32 shards lose their majority of replicas.")
	s.RequireFailure(`matcher:0 at site "lon", expected "ams"`, "genesis verify edited.json matcher0/descriptor.json")
}

func TestRunningNetworkNamesItsSitesAndThenSurvivesTheLossOfOne(t *testing.T) {
	t.Parallel()
	executable, genesis := clustertest.BuildExecutable(t), protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches, genesis.Parameters.RevealMode = 5, protocol.RevealEscrow
	running, s := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 4}), clustertest.NewShell(t, executable)
	require.NoError(t, keyfile.Write(filepath.Join(s.Directory, "1.key"), protocoltest.DeriveKey("trader", 1)))
	// A ledger node that is slow with its first batches is unready until it has caught up.
	require.NoError(t, running.WaitForBatch(t.Context(), genesis.Parameters.SnapshotIntervalBatches))
	require.Contains(t, s.RequireSuccess("status %s", running.Directory()), "Losing site 127.0.0.1 stops the network: 0 of 7 matchers remain")

	lostNodes := []node.ID{node.Matcher(0), node.Matcher(1), node.Ledger(0), node.Ledger(1), node.Gateway(1)}
	flags := "--site ledger:2=fra --site matcher:2=fra --site matcher:3=fra --site matcher:4=lon --site matcher:5=lon"
	for _, id := range lostNodes {
		flags += fmt.Sprintf(" --site %s=ams", id)
	}
	network, gateway := "--network "+running.NetworkPath(), running.ConfigPath(node.Gateway(0))
	s.RequireFailure(`--site names "matcher:7"`, "amendment rebalance 1.json %s --check-with %s --effective-batch 999 --site matcher:7=ams", network, gateway)
	s.RequireSuccess("amendment rebalance 1.json %s --check-with %s --effective-batch 999 %s", network, gateway, flags)
	file, err := config.ReadAmendment(filepath.Join(s.Directory, "1.json"))
	require.NoError(t, err)
	effectiveBatch, err := running.Amend(t.Context(), file.Live.Change, 10)
	require.NoError(t, err)
	require.NoError(t, running.WaitForBatch(t.Context(), effectiveBatch))
	// The status counts a shard's new hosts once they serve it.
	const expected = "The network continues after the loss of any one of its 4 sites."
	for deadline := time.Now().Add(time.Minute); !strings.Contains(s.RequireSuccess("status %s", running.Directory()), expected); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the status lacks %q", expected)
	}

	for _, id := range lostNodes {
		require.NoError(t, running.Kill(id))
	}
	// With two matchers down, the loss of a third stops the network, whichever nodes are asked.
	require.NotContains(t, s.RequireFailure("not ready", "status %s", running.Directory()), "continues after the loss of any one")
	const expectedAfterLoss = "Losing site fra stops the network: 3 of 7 matchers remain"
	for deadline := time.Now().Add(time.Minute); !strings.Contains(s.RequireSuccess("status %s", running.ConfigPath(node.Matcher(6))), expectedAfterLoss); time.Sleep(100 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the status lacks %q", expectedAfterLoss)
	}
	require.NotContains(t, s.RequireSuccess("status %s", running.ConfigPath(node.Ledger(3))), "continues")
	s.RequireSuccess("order buy %s 1 50 %s --trader 1 --key 1.key", genesis.Instruments[0].Symbol, network)
}
