package matcher

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestGuardPermitsSigningOnlyAfterTheCertifiedResultIsReproduced(t *testing.T) {
	c := newTestCluster(t)
	batch, certified := c.settledBatch, c.certificates[c.settledBatch]
	ledgerFeed := feed.New(c.GetEnvironment(node.Matcher(0)), c.network, 0)
	var divergence error
	guard := certify.NewGuard(c.network, 0, c.matchers[0].config.Key, ledgerFeed.Survey(), func(_ uint64, cause error) { divergence = cause })

	forged := *certified
	forged.Certificate.Header.Batch++
	ledgerFeed.HandleMessage(node.Ledger(0), forged.Message())
	require.Zero(t, ledgerFeed.Survey().CertifiedBatch())
	for index := range c.network.Ledgers {
		require.False(t, guard.PermitsSigning())
		ledgerFeed.HandleMessage(node.Ledger(index), certified.Message())
	}
	guard.RecordProgress(batch, batch-1)
	require.NoError(t, divergence)
	require.False(t, guard.PermitsSigning())

	different := certified.Certificate.Header
	different.InputDigest[0]++
	guard.RecordResult(different)
	guard.RecordProgress(batch, batch)
	require.ErrorContains(t, divergence, "diverged")
	require.False(t, guard.PermitsSigning())

	divergence = nil
	guard.RecordResult(certified.Certificate.Header)
	guard.RecordProgress(batch, batch)
	require.NoError(t, divergence)
	require.True(t, guard.PermitsSigning())
}

func TestMatchersRestartBeforeTheNodesOfANewPlacementRun(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	hosts, first := slices.Clone(c.network.LatestPlacement().Hosts), len(c.network.Ledgers)
	hosts[0] = []int{0, first, first + 1}
	added := []protocol.Member{protocoltest.NewLedgerMember(first), protocoltest.NewLedgerMember(first + 1)}
	protocoltest.Amend(c.network, 1000, c.network.NewPlacementChange(hosts, added, nil))
	c.restartMatchers(0, 1, 2)
	c.requireTrading()
}

// A ledger node with uneven logs answers the survey for a shard only once it has fetched the certified batches that one log lacks.
func TestMatchersCertifyTheLedgersResultsAgainDuringTheSurvey(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.settleBatches(3)
	c.stopMatchers(0, 1, 2, 3, 4, 5, 6)
	c.RunFor(c.network.Parameters.BatchInterval())
	settledBatch := c.settledBatch
	c.dropPackets(func(packet *nodetest.Packet) bool {
		return packet.From.Role == node.RoleLedger && packet.From.Index > 0
	})
	c.restartMatchers(0, 1, 2, 3, 4, 5, 6)
	c.RunFor(20 * c.network.Parameters.BatchInterval())
	for _, restarted := range c.matchers {
		require.False(t, restarted.guard.PermitsSigning())
		results := restarted.certifiers[certify.SubjectResult]
		require.True(t, results.IsCertified(settledBatch-1))
		require.True(t, results.IsCertified(settledBatch))
		require.False(t, results.IsCertified(settledBatch+1))
	}
}
