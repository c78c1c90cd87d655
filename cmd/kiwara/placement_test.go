package main

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// This is the procedure of docs/operations.md, "Adding and removing ledger nodes".
func TestLedgerNodesAreAddedAndRemovedWithoutARestart(t *testing.T) {
	t.Parallel()
	executable, genesis := clustertest.BuildExecutable(t), protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches, genesis.Parameters.RevealMode = 5, protocol.RevealEscrow
	running, s := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3}), clustertest.NewShell(t, executable)
	require.NoError(t, keyfile.Write(filepath.Join(s.Directory, "1.key"), protocoltest.DeriveKey("trader", 1)))
	network, gateway := "--network "+running.NetworkPath(), running.ConfigPath(node.Gateway(0))
	getBatch := func() uint64 {
		status, err := running.Admin(node.Gateway(0)).GetStatus(t.Context())
		require.NoError(t, err)
		return status.Batch
	}
	amend := func(file, flags string) {
		const leadBatches = 50
		s.RequireSuccess("order buy %s 1 50 %s --trader 1 --key 1.key", genesis.Instruments[0].Symbol, network)
		resumeBatches := clustertest.PauseBatches(t, running)
		effectiveBatch := getBatch() + leadBatches
		s.RequireSuccess("amendment rebalance %s %s --check-with %s --effective-batch %d %s", file, network, gateway, effectiveBatch, flags)
		for signer := range 5 {
			s.RequireSuccess("amendment sign %s %s --key %s/node.key", file, network, filepath.Dir(running.ConfigPath(node.Matcher(signer))))
		}
		resumeBatches()
		s.RequireSuccess("amendment submit %s %s", file, gateway)
	}
	s.RequireFailure("2 ledger nodes would remain", "amendment rebalance 1.json %s --check-with %s --effective-batch 999 --remove ledger:0", network, gateway)

	s.RequireSuccess("init ledger new --name new --address %s --admin-listen %s", clustertest.FindFreeAddress(t), clustertest.FindFreeAddress(t))
	amend("1.json", "--add new/descriptor.json")
	configPath := filepath.Join(s.Directory, "new", "config.json")
	configuration, err := config.ReadNode(configPath)
	require.NoError(t, err)
	configuration.GenesisFile, configuration.AmendmentFiles = running.GenesisPath(), []string{"../1.json"}
	require.NoError(t, jsonfile.Write(configPath, configuration))
	process, _ := s.StartCommand("ledger --config %s", configPath)
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	require.NoError(t, running.WaitForBatch(t.Context(), 40))

	amend("2.json", "--remove ledger:0")
	s.RequireSuccess("can-stop ledger:0 %s new %s --wipe --wait 1m", running.Directory(), network)
	expectedOrders := s.RequireSuccess("order list %s --trader 1 --key 1.key", network)
	require.NoError(t, errors.Join(running.Kill(node.Ledger(0)), running.Kill(node.Ledger(1))))
	require.Equal(t, expectedOrders, s.RequireSuccess("order list %s --trader 1 --key 1.key", network))
	amend("3.json", "--revoke ledger:0")

	lastBatch := getBatch()
	var report audit.Report
	require.NoError(t, json.Unmarshal([]byte(s.RequireSuccess("audit --json --genesis %s --amendment 1.json --amendment 2.json new/data", running.GenesisPath())), &report))
	require.GreaterOrEqual(t, report.LastBatch, lastBatch)
	require.Len(t, report.Shards, genesis.Parameters.ShardCount)
}
