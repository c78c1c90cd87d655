package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// This is the procedure of docs/operations.md, "Replacing a machine", with no other wait between the wipes.
func TestWipingEveryLedgerNodeInTurnLosesNoBatch(t *testing.T) {
	const settledBatch = 40
	executable, genesis := clustertest.BuildExecutable(t), protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = 5
	running, s := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3}), clustertest.NewShell(t, executable)
	arguments := fmt.Sprintf("%s --network %s", running.Directory(), running.NetworkPath())
	s.RequireFailure("node is ledger:3", "can-stop ledger:3 %s", arguments)
	s.RequireSuccess("can-stop matcher:0 %s --wipe --wait 1m", arguments)
	require.NoError(t, running.WaitForBatch(t.Context(), settledBatch))

	for index := range 3 {
		s.RequireSuccess("can-stop ledger:%d %s --wipe --wait 1m", index, arguments)
		require.NoError(t, running.Kill(node.Ledger(index)))
		require.NoError(t, running.Wipe(node.Ledger(index)))
		s.RequireFailure("must not be stopped", "can-stop ledger:%d %s --wait 0s", (index+1)%3, arguments)
		require.NoError(t, running.Restart(node.Ledger(index)))
	}
	s.RequireSuccess("can-stop ledger:0 %s --wipe --wait 1m", arguments)
	for index := range 3 {
		_, path, err := datadir.Find(running.DataDirectory(node.Ledger(index)), running.Network().ID)
		require.NoError(t, err)
		directory, err := storage.OpenDirectory(path)
		require.NoError(t, err)
		batchCount := 0
		for _, err := range history.ScanEntries(directory) {
			require.NoError(t, err)
			batchCount++
		}
		require.GreaterOrEqual(t, batchCount, settledBatch)
	}
}
