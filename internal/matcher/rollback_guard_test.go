package matcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/node"
)

func TestGuardPermitsSigningOnlyAfterTheCertifiedResultIsReproduced(t *testing.T) {
	c := newTestCluster(t)
	batch, certified := c.settledBatch, c.certificates[c.settledBatch]
	ledgerFeed := feed.New(c.GetEnvironment(node.Matcher(0)), c.network, 0)
	guard := newRollbackGuard(c.network, ledgerFeed.Survey())

	forged := *certified
	forged.Certificate.Header.Batch++
	ledgerFeed.HandleMessage(node.Ledger(0), forged.Message())
	require.Zero(t, guard.survey.CertifiedBatch())
	for index := range c.network.Ledgers {
		require.False(t, guard.permitsSigning())
		ledgerFeed.HandleMessage(node.Ledger(index), certified.Message())
	}
	require.NoError(t, guard.recordProgress(batch, batch-1))
	require.False(t, guard.permitsSigning())

	different := certified.Certificate.Header
	different.InputDigest[0]++
	guard.recordResult(different)
	require.ErrorContains(t, guard.recordProgress(batch, batch), "diverged")
	require.False(t, guard.permitsSigning())

	guard.recordResult(certified.Certificate.Header)
	require.NoError(t, guard.recordProgress(batch, batch))
	require.True(t, guard.permitsSigning())
}
