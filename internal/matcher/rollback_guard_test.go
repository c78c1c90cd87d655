package matcher

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestGuardPermitsSigningOnlyAfterTheCertifiedResultIsReproduced(t *testing.T) {
	c := newTestCluster(t)
	batch, certified := c.settledBatch, c.certificates[c.settledBatch]
	ledgerFeed := feed.New(c.GetEnvironment(node.Matcher(0)), c.network, 0)
	var divergence error
	guard := certify.NewGuard(c.network, 0, c.matchers[0].config.Key, ledgerFeed.Survey(), archive.NewProbe(c.network, nil), func(_ uint64, cause error) { divergence = cause })

	for index := range c.network.Ledgers {
		progress := ledgerrpc.Progress{DurableBatch: batch, IsWitness: true, Shards: c.network.GenesisPlacement().ListShards(index)}
		ledgerFeed.HandleMessage(node.Ledger(index), progress.Message())
	}
	forged := *certified
	forged.Certificate.Header.Batch++
	ledgerFeed.HandleMessage(node.Ledger(0), forged.Message())
	require.Equal(t, batch, ledgerFeed.Survey().CertifiedBatch())
	require.Zero(t, ledgerFeed.Survey().LatestHeader())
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

// restartIntoSurvey restarts every matcher while only one ledger node answers, and returns a condition
// that holds once each has certified the last settled batch again. isLost selects further packets to drop.
func restartIntoSurvey(c *testCluster, isLost func(packet *nodetest.Packet) bool) (isCertified func() bool) {
	c.stopMatchers(0, 1, 2, 3, 4, 5, 6)
	c.RunFor(c.network.Parameters.BatchInterval())
	settledBatch := c.settledBatch
	c.dropPackets(func(packet *nodetest.Packet) bool {
		return packet.From.Role == node.RoleLedger && packet.From.Index > 0 || isLost(packet)
	})
	c.restartMatchers(0, 1, 2, 3, 4, 5, 6)
	return func() bool {
		return !slices.ContainsFunc(c.matchers, func(restarted *Matcher) bool {
			return restarted.guard.PermitsSigning() || !restarted.certifiers[certify.SubjectResult].IsCertified(settledBatch)
		})
	}
}

func TestSignaturesOfTheSurveyAreRetransmitted(t *testing.T) {
	t.Parallel()
	c, isPartitioned := newTestCluster(t), true
	c.settleBatches(3)
	isCertified := restartIntoSurvey(c, func(packet *nodetest.Packet) bool {
		return isPartitioned && packet.From.Role == node.RoleMatcher && packet.To.Role == node.RoleMatcher
	})
	c.RunFor(15 * c.network.Parameters.BatchInterval())
	require.False(t, isCertified())
	isPartitioned = false
	c.waitUntil("the certificates", isCertified)
}

func TestMatchersWithPendingReplacementsCertifyDuringTheSurvey(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.settleBatches(3)
	for index, member := range c.network.Matchers[:5] {
		member.Key, member.Address = protocoltest.DeriveKey("replacement", index).PublicKey(), fmt.Sprint("replacement.example:", 7000+index)
		protocoltest.Amend(c.network, 900_000+20*uint64(index), c.network.ProposeMemberChange(node.Matcher(index), member))
	}
	c.waitUntil("the certificates", restartIntoSurvey(c, func(*nodetest.Packet) bool { return false }))
}
