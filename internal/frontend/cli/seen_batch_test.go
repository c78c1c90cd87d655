package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Renaming the stored batch has the effect of a previous command whose gateway was ahead of all others.
func TestCommandReadsNoOlderBatchThanThePreviousOne(t *testing.T) {
	t.Parallel()
	const leadBatches = 40
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealWindowMS = 50, 2000
	root := shell{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t))}
	started := root.startCluster(t, genesis)
	trader := root.switchTrader(t, 1)
	readBatch := func(line string) (batch uint64) {
		_, stderr := trader.CaptureOutput("%s", line)
		_, err := fmt.Sscanf(stderr, "as of batch %d", &batch)
		require.NoError(t, err)
		return batch
	}
	advanceStoredBatch := func(minBatch, batchCount uint64) uint64 {
		paths, err := filepath.Glob(filepath.Join(root.cacheDirectory, "kiwara", "*", "*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		stored, err := strconv.ParseUint(filepath.Base(paths[0]), 10, 64)
		require.NoError(t, err)
		require.GreaterOrEqual(t, stored, minBatch)
		require.NoError(t, os.Rename(paths[0], filepath.Join(filepath.Dir(paths[0]), fmt.Sprint(stored+batchCount))))
		return stored + batchCount
	}
	batch := readBatch("balances")
	for _, line := range []string{"balances", "market depth AAA-USD", "statement"} {
		expectedBatch := advanceStoredBatch(batch, leadBatches)
		batch = readBatch(line)
		require.GreaterOrEqual(t, batch, expectedBatch, line)
	}
	// A command that is killed, as by SIGPIPE, has stored what it printed.
	require.NoError(t, started.WaitForBatch(t.Context(), batch+leadBatches))
	watch, lines := trader.StartCommand("market watch AAA-USD --json")
	require.True(t, lines.Scan())
	require.NoError(t, watch.Process.Kill())
	require.Error(t, watch.Wait())
	var update struct{ Batch uint64 }
	require.NoError(t, json.Unmarshal(lines.Bytes(), &update))
	batch = update.Batch

	advanceStoredBatch(batch, 1_000_000)
	trader.expectFailure("balances --timeout 3s", "no gateway has reached it")
}
