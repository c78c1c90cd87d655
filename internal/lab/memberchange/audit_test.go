package memberchange

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/audit"
	"kiwara.example/kiwara/internal/platform/objectstore"
)

// openArchive knows only the genesis.
func (c *amendedCluster) openArchive(store string) *audit.Archive {
	genesis, network, err := config.ReadGenesis(c.GenesisPath())
	require.NoError(c.t, err)
	stores, err := objectstore.Open(network.ID.String(), store)
	require.NoError(c.t, err)
	return &audit.Archive{Genesis: genesis, Network: network, Stores: &objectstore.Group{Stores: stores}}
}

func TestAuditLearnsAReplacedKeyFromTheArchive(t *testing.T) {
	t.Parallel()
	const snapshotBatches, segmentBatches = 10, 20
	c := startClusterWithWindow(t, 0, func(options *cluster.Options) {
		options.Archive, options.Genesis.Parameters.SnapshotIntervalBatches = &config.Archive{SnapshotStride: 1}, snapshotBatches
	})
	c.replaceKey(node.Matcher(6))
	// Every certificate now has the new key's signature.
	require.NoError(t, c.Kill(node.Matcher(3)))
	require.NoError(t, c.Kill(node.Matcher(4)))
	lastBatch, store := (c.placeOrder()/segmentBatches+2)*segmentBatches, c.ListArchiveDirectories()[0]
	require.Eventually(t, func() bool {
		batches, err := c.openArchive(store).SelectRange(audit.Bound{}, audit.Bound{})
		return err == nil && batches.LastBatch >= lastBatch+2*segmentBatches
	}, time.Minute, 200*time.Millisecond)
	for _, id := range c.NodeIDs(node.RoleMatcher)[:3] {
		require.NoError(t, c.Terminate(id))
	}
	for _, id := range c.NodeIDs(node.RoleLedger) {
		require.NoError(t, c.Terminate(id))
	}
	c.RequireSuccess("audit --genesis %s --archive %s --to %d", c.GenesisPath(), store, lastBatch)
	c.checkPlanLearnsTheKey(store, lastBatch)

	// The results arrive before a snapshot that names the amendment.
	root := filepath.Join(store, c.Network().ID.String())
	require.NoError(t, os.Rename(filepath.Join(root, "snapshots"), filepath.Join(root, "withheld")))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var fileCount uint64
	var retries []error
	follower := &audit.Follower{Archive: c.openArchive(store), Table: audit.Orders, OutputDirectory: t.TempDir(), PollInterval: time.Millisecond}
	follower.OnFile = func(string) {
		if fileCount++; fileCount == lastBatch/segmentBatches {
			cancel()
		}
	}
	follower.OnRetry = func(err error) {
		retries = append(retries, err)
		require.ErrorContains(t, err, "waiting for an archived snapshot")
		require.NoError(t, os.Rename(filepath.Join(root, "withheld"), filepath.Join(root, "snapshots")))
	}
	require.NoError(t, follower.Run(ctx))
	require.Equal(t, lastBatch/segmentBatches, fileCount)
	require.Len(t, retries, 1)

	// The claim of a snapshot that only the new key verifies is not enough.
	amendment, err := config.ReadAmendment(c.amendmentPaths[0])
	require.NoError(t, err)
	unconfirmed := *amendment.Live
	unconfirmed.Confirmations = nil
	copyPath := filepath.Join(root, "amendments", unconfirmed.Digest(c.Network()).String())
	require.NoError(t, os.WriteFile(copyPath, unconfirmed.Append(nil), 0o600))
	archive := c.openArchive(store)
	_, err = archive.SelectRange(audit.Bound{}, audit.Bound{})
	require.NoError(t, err)
	require.Empty(t, archive.Network.LiveAmendments())
}

// checkPlanLearnsTheKey plans from a copy of store that was switched on after the replacement: it has no inputs, and only the snapshot of snapshotBatch.
func (c *amendedCluster) checkPlanLearnsTheKey(store string, snapshotBatch uint64) {
	copied := filepath.Join(c.Shell.Directory, "late-store")
	source, root := filepath.Join(store, c.Network().ID.String()), filepath.Join(copied, c.Network().ID.String())
	for _, name := range []string{"results", "amendments"} {
		require.NoError(c.t, os.CopyFS(filepath.Join(root, name), os.DirFS(filepath.Join(source, name))))
	}
	snapshotName := fmt.Sprintf("snapshots/%012d", snapshotBatch)
	content, err := os.ReadFile(filepath.Join(source, snapshotName))
	require.NoError(c.t, err)
	require.NoError(c.t, os.Mkdir(filepath.Join(root, "snapshots"), 0o700))
	require.NoError(c.t, os.WriteFile(filepath.Join(root, snapshotName), content, 0o600))

	arguments := fmt.Sprintf("--lost everything --genesis %s --archive %s", c.GenesisPath(), copied)
	require.Contains(c.t, c.RequireSuccess("recover plan late-plan %s", arguments), "node=matcher:6")
	require.NoError(c.t, os.RemoveAll(filepath.Join(root, "amendments")))
	c.RequireFailure("put the replaced keys in force again", "recover plan refused-plan %s", arguments)
}
