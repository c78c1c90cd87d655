package cluster_test

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestEveryNodeRecoversFromItsFault(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Genesis: protocoltest.NewGenesis(), LedgerCount: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	getBatch := func(id node.ID) uint64 {
		status, err := c.Admin(id).GetStatus(ctx)
		require.NoError(t, err)
		return status.Batch
	}
	observer, rolledBack, partitioned, wiped, paused := node.Gateway(0), node.Matcher(0), node.Matcher(1), node.Ledger(0), node.Gateway(1)
	require.NoError(t, c.SaveDisk(rolledBack))
	require.NoError(t, c.WaitForBatch(ctx, getBatch(observer)+3))

	require.NoError(t, c.Rollback(rolledBack))
	require.NoError(t, c.Admin(partitioned).SetFaults(ctx, admin.Faults{Partitioned: true}))
	require.NoError(t, c.Wipe(wiped))
	require.NoDirExists(t, c.DataDirectory(wiped))
	require.NoError(t, c.Pause(paused))
	faultBatch := getBatch(observer) + c.Network().Parameters.MaxUnsettledBatches + 2
	require.NoError(t, c.WaitForBatch(ctx, faultBatch, observer))
	require.Less(t, getBatch(partitioned), faultBatch)

	require.NoError(t, c.Restart(rolledBack))
	require.NoError(t, c.Admin(partitioned).SetFaults(ctx, admin.Faults{}))
	require.NoError(t, c.Restart(wiped))
	require.NoError(t, c.Resume(paused))
	require.NoError(t, c.WaitForBatch(ctx, getBatch(observer)+3))

	require.ErrorContains(t, c.Admin(observer).SetFaults(ctx, admin.Faults{Behavior: "censor"}), "requires a matcher")
	if usage := c.GetNodeUsage(node.Matcher(0)); runtime.GOOS == "linux" {
		require.Positive(t, usage.CPUSeconds)
		require.Positive(t, usage.PeakRSSBytes)
	}
}

func TestFloodingGatewayIsSuspendedWhileBatchesSettle(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Genesis: protocoltest.NewGenesis(), LedgerCount: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	observer, flooder := node.Gateway(0), node.Gateway(1)
	require.NoError(t, c.Admin(flooder).SetFaults(ctx, admin.Faults{Behavior: "flood"}))
	for _, receiver := range []node.ID{node.Matcher(0), node.Ledger(0)} {
		for isSuspended := false; !isSuspended; {
			status, err := c.Admin(receiver).GetStatus(ctx)
			require.NoError(t, err)
			require.NoError(t, c.WaitForBatch(ctx, status.Batch+1, observer))
			_, isSuspended = status.SuspendedPeers[flooder]
		}
	}
}

func TestStartReportsTheLogOfAFailedNode(t *testing.T) {
	t.Parallel()
	_, err := cluster.Start(t.Context(), cluster.Options{
		Executable: clustertest.BuildExecutable(t), Genesis: protocoltest.NewGenesis(),
		Configure: func(id node.ID, configuration *config.Node) {
			if id == node.Ledger(1) {
				configuration.GenesisFile = "absent.json"
			}
		},
	})
	require.ErrorContains(t, err, "ledger:1 exited unexpectedly")
	require.ErrorContains(t, err, "absent.json")
}

func TestStartRefusesADirectoryWithFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), nil, 0o600))
	_, err := cluster.Start(t.Context(), cluster.Options{Directory: directory, Genesis: protocoltest.NewGenesis()})
	require.ErrorContains(t, err, "is not empty")
}
