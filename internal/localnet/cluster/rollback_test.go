package cluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestMatchersBehindTheLedgerWait(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Options{Genesis: protocoltest.NewGenesis(), LedgerCount: 3})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	applyToMatchers := func(action func(node.ID) error) {
		for _, id := range c.NodeIDs(node.RoleMatcher) {
			require.NoError(t, action(id))
		}
	}
	settleNewBatches := func() {
		status, err := c.Admin(node.Ledger(0)).GetStatus(ctx)
		require.NoError(t, err)
		require.NoError(t, c.WaitForBatch(ctx, status.Batch+c.Network().Parameters.MaxUnsettledBatches+2, node.Ledger(0)))
	}
	applyToMatchers(c.SaveDisk)

	// One dead ledger node does not block a restart from current disks.
	require.NoError(t, c.Kill(node.Ledger(2)))
	applyToMatchers(c.Kill)
	applyToMatchers(c.Restart)
	settleNewBatches()
	require.NoError(t, c.Restart(node.Ledger(2)))

	for _, damageDisk := range []func(node.ID) error{c.Rollback, c.Wipe} {
		applyToMatchers(c.Kill)
		applyToMatchers(damageDisk)
		applyToMatchers(c.Restart)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			require.NoError(t, c.Err())
			for _, id := range c.NodeIDs(node.RoleMatcher) {
				status, err := c.Admin(id).GetStatus(ctx)
				require.NoError(t, err)
				require.Contains(t, status.Reason, "the ledger has certified batch")
			}
		}, 30*time.Second, 50*time.Millisecond)
		observation, cancel := context.WithTimeout(ctx, 3*time.Second)
		require.Error(t, c.WaitUntilReady(observation, node.Matcher(0)))
		cancel()
		require.NoError(t, c.Err())
	}
}
