package cluster_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestCopiedDirectoriesCountOnlyOnceTheyHaveCaughtUp(t *testing.T) {
	t.Parallel()
	if errors.Is(datadir.RecordBirthTime(t.TempDir()), errors.ErrUnsupported) {
		t.Skip("the file system has no birth times")
	}
	c := clustertest.Start(t, cluster.Options{Genesis: protocoltest.NewGenesis(), LedgerCount: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	all, backups := c.NodeIDs(node.RoleMatcher, node.RoleLedger), t.TempDir()
	applyTo := func(ids []node.ID, actions ...func(node.ID) error) {
		for _, action := range actions {
			for _, id := range ids {
				require.NoError(t, action(id))
			}
		}
	}
	saveCopy := func(id node.ID) error {
		backup := filepath.Join(backups, id.String())
		return errors.Join(os.RemoveAll(backup), os.CopyFS(backup, os.DirFS(c.DataDirectory(id))))
	}
	restoreCopy := func(id node.ID) error {
		return errors.Join(c.Wipe(id), os.CopyFS(c.DataDirectory(id), os.DirFS(filepath.Join(backups, id.String()))))
	}
	requireReason := func(expected string) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			for _, id := range c.NodeIDs(node.RoleMatcher) {
				status, err := c.Admin(id).GetStatus(ctx)
				require.NoError(t, err)
				require.Contains(t, status.Reason, expected)
			}
		}, time.Minute, 50*time.Millisecond)
	}

	// Copies in a running network catch up, and are originals from then on.
	minority := []node.ID{node.Matcher(0), node.Ledger(0)}
	applyTo(minority, c.Kill, saveCopy, restoreCopy, c.Restart)
	require.NoError(t, c.WaitUntilReady(ctx))
	require.Eventually(t, func() bool {
		return !datadir.IsCopy(c.DataDirectory(minority[0])) && !datadir.IsCopy(c.DataDirectory(minority[1]))
	}, time.Minute, 50*time.Millisecond)

	applyTo(all, c.Kill, saveCopy, restoreCopy, c.Restart)
	requireReason("was lost or copied")
	acceptCopy := func(id node.ID) error { return datadir.AcceptCopy(c.DataDirectory(id)) }
	applyTo(c.NodeIDs(node.RoleLedger), restoreCopy, acceptCopy, c.Restart)
	requireReason("abstaining")

	// No batch has settled since the copies were made, so this is a move.
	applyTo(all, restoreCopy, acceptCopy, c.Restart)
	require.NoError(t, c.WaitUntilReady(ctx))
	status, err := c.Admin(node.Ledger(0)).GetStatus(ctx)
	require.NoError(t, err)
	require.NoError(t, c.WaitForBatch(ctx, status.Batch+c.Network().Parameters.MaxUnsettledBatches+1))
}
