package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestMatcherIsReplacedWithoutRestartingOtherNodes(t *testing.T) {
	const leadBatches = 80
	executable, genesis, replaced, gateway := clustertest.BuildExecutable(t), protocoltest.NewGenesis(), node.Matcher(6), node.Gateway(0)
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealMode, genesis.Parameters.RulesVersion = 100, protocol.RevealEscrow, protocol.LatestRules
	running, s := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3}), clustertest.NewShell(t, executable)
	s.Environment = []string{"KIWARA_NETWORK=" + running.NetworkPath(), "KIWARA_KEY=trader.key", "KIWARA_TRADER=1"}
	require.NoError(t, keyfile.Write(filepath.Join(s.Directory, "trader.key"), protocoltest.DeriveKey("trader", 1)))
	network, err := client.ReadNetwork(running.NetworkPath())
	require.NoError(t, err)
	connected, err := client.Dial(t.Context(), client.Config{Network: network, Traders: []client.Trader{{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}}})
	require.NoError(t, err)
	defer connected.Close()
	amend := func(file, change string, keyDirectories ...string) (effectiveBatch uint64) {
		flags := fmt.Sprintf("%s --network %s --check-with %s", file, running.NetworkPath(), running.ConfigPath(gateway))
		effectiveBatch = connected.SettledBatch() + leadBatches
		s.RequireSuccess("amendment propose %s --effective-batch %d %s", flags, effectiveBatch, change)
		for _, directory := range keyDirectories {
			s.RequireSuccess("amendment sign %s --key %s/node.key", flags, directory)
		}
		s.RequireSuccess("amendment submit %s %s", file, running.ConfigPath(gateway))
		return effectiveBatch
	}
	var directories []string
	for _, id := range running.NodeIDs(node.RoleMatcher) {
		directories = append(directories, filepath.Dir(running.ConfigPath(id)))
	}

	// The cluster would count the exit of its own process as a failure.
	require.NoError(t, running.Terminate(replaced))
	original, _ := s.StartCommand("matcher --config %s", running.ConfigPath(replaced))
	s.RequireSuccess("init matcher new --name new --address %s", clustertest.FindFreeAddress(t))
	effectiveBatch := amend("1.json", fmt.Sprintf("--node %s --descriptor new/descriptor.json", replaced), directories[:5]...)
	require.Error(t, original.Wait(), "the process with the old key exits at the effective batch")
	configPath := filepath.Join(s.Directory, "new", "config.json")
	configuration, err := config.ReadNode(configPath)
	require.NoError(t, err)
	configuration.GenesisFile, configuration.AmendmentFiles = running.GenesisPath(), []string{filepath.Join(s.Directory, "1.json")}
	require.NoError(t, jsonfile.Write(configPath, configuration))
	replacement, _ := s.StartCommand("matcher --config new/config.json")
	t.Cleanup(func() { _ = replacement.Wait() }) // The end of the test has killed it.
	require.NoError(t, running.WaitForBatch(t.Context(), effectiveBatch+leadBatches/2, gateway))

	// Every quorum now needs the new key, and the new escrow epoch's shares.
	require.NoError(t, running.Kill(node.Matcher(0)))
	require.NoError(t, running.Kill(node.Matcher(1)))
	order := client.Order{Account: protocoltest.AccountsPerTrader, Side: client.Buy, Price: 100, Quantity: 1, TimeInForce: client.GoodTillCancelled}
	placed, err := connected.PlaceOrder(t.Context(), 1, order)
	require.NoError(t, err, "a connected client has learned the key from its gateway")
	s.RequireSuccess("order cancel-all")
	amend("2.json", "--set batch_interval_ms=150", append(directories[2:6], "new")...)

	proof, err := connected.ProveRecords(t.Context(), 1, placed.Batch, func(*client.Record) bool { return true })
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(s.Directory, "proof.bin"), proof.Encoded, 0o600))
	s.RequireFailure("the amendment that replaced that key is missing", "proof verify proof.bin")
	s.RequireSuccess("proof verify proof.bin --amendment 1.json")
	s.RequireSuccess("audit --genesis %s %s new/data", running.GenesisPath(), running.DataDirectory(node.Ledger(0)))
}
