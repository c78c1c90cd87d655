package recover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/matcher"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func listMatchers(firstIndex, count int) (ids []node.ID) {
	for index := range count {
		ids = append(ids, node.Matcher(firstIndex+index))
	}
	return ids
}

func (c *testCluster) planLostLedger(matcherCount int) (*Report, error) {
	return BuildPlan(c.t.Context(), c.newRequest(LostLedger, listMatchers(0, matcherCount)...), memoryfs.New().Root())
}

func (c *testCluster) runUntilSettled(batch uint64) {
	require.True(c.t, c.RunUntil(time.Minute, func() bool { return c.Ledgers[0].Status().Batch >= batch && c.Ledgers[1].Status().Batch >= batch }))
}

// runUntilVote stops once matcherCount matchers have synced a finalize vote for batch.
func (c *testCluster) runUntilVote(batch uint64, matcherCount int) {
	require.True(c.t, c.RunUntil(time.Minute, func() bool {
		for _, id := range listMatchers(0, matcherCount) {
			directory, err := replay.OpenDirectory(c.Genesis, c.Network, c.Directories[id])
			if require.NoError(c.t, err); directory.VotedBatch < batch {
				return false
			}
		}
		return true
	}))
}

func TestPlanIncludesTheBatchThatHasJustSettled(t *testing.T) {
	c := startCluster(t)
	for batch := uint64(3); batch < 6; batch++ {
		c.runUntilSettled(batch)
		report, err := c.planLostLedger(3)
		require.NoError(t, err)
		require.Equal(t, batch, report.Plan.LastBatch)
		require.False(t, report.HasPendingBatch)
	}
}

func TestTwoMatchersDoNotShowTheLastSettledBatch(t *testing.T) {
	c := startCluster(t)
	c.runUntilSettled(3)
	c.StopNode(node.Matcher(0))
	c.StopNode(node.Matcher(1))
	c.runUntilSettled(4)
	_, err := c.planLostLedger(2)
	require.ErrorContains(t, err, "batch 4 may have settled")
	knownissue.ExpectFailure(t, 810, func(t testing.TB) { require.NoError(t, err) })
}

func TestFinalizeVotesWithoutAFinalizationLeaveTheBatchPending(t *testing.T) {
	c := startCluster(t)
	c.runUntilSettled(1)
	c.runUntilVote(2, 5)
	_, err := c.planLostLedger(2)
	require.ErrorContains(t, err, "batch 2 may have settled")
	for matcherCount := 3; matcherCount <= 5; matcherCount++ {
		report, err := c.planLostLedger(matcherCount)
		require.NoError(t, err)
		require.EqualValues(t, 1, report.Plan.LastBatch, "no finalization covers batch 2")
		require.Nil(t, report.Plan.Snapshot, "the plan must not skip batch 2")
		require.True(t, report.HasPendingBatch)
		require.Equal(t, 5-matcherCount, report.MissingVoterCount)
	}
}

func TestAbstainingMatcherIsNoWitness(t *testing.T) {
	c := startCluster(t)
	c.runUntilSettled(3)
	for _, id := range listMatchers(0, 5) {
		c.StopNode(id)
		c.Directories[id] = memoryfs.New().Root()
	}
	for _, id := range listMatchers(0, 5) {
		c.StartNode(id, func(environment *nodetest.Environment) node.Core { return c.newCore(environment, id) })
	}
	c.RunFor(3 * time.Second)
	_, err := c.planLostLedger(7)
	require.ErrorContains(t, err, "2 of the given matchers have a current and complete vote log")
}

// replaceMatcherKey submits a new key for id from effectiveBatch, and returns it.
func (c *testCluster) replaceMatcherKey(id node.ID, effectiveBatch uint64) *signature.PrivateKey {
	key := protocoltest.DeriveKey("matcher", 99)
	c.runUntilBatch(2)
	member := protocol.Member{Name: "new", Key: key.PublicKey(), Address: "new.example:7000"}
	amendment := protocoltest.SignLiveAmendment(c.Network, effectiveBatch, c.Network.ProposeMemberChange(id, member))
	for index := range protocoltest.MatcherCount {
		c.SendMessage(node.Ledger(0), node.Matcher(index), node.Message{Kind: node.KindAmendmentProposal, Payload: amendment.Append(nil)})
	}
	c.runUntilBatch(10)
	return key
}

func TestDirectoryOfAPendingKeyIsNoWitness(t *testing.T) {
	t.Parallel()
	c, id := startCluster(t), node.Matcher(2)
	key := c.replaceMatcherKey(id, 90)
	c.StopNode(id)
	c.Directories[id] = memoryfs.New().Root()
	c.StartNode(id, func(environment *nodetest.Environment) node.Core {
		return matcher.New(matcher.Config{Genesis: c.Genesis, Network: c.Network, Index: id.Index, Key: key, FS: c.Directories[id], TrustVoteLog: true}, environment)
	})
	c.runUntilSettled(50)
	directory, err := replay.OpenDirectory(c.Genesis, c.Network, c.Directories[id])
	require.NoError(t, err)
	require.GreaterOrEqual(t, directory.ClosedBatch, uint64(45), "the process follows the chain")
	_, err = c.planLostLedger(3)
	require.ErrorContains(t, err, "2 of the given matchers have a current and complete vote log")
}

// The process with the new key may have voted for a later batch than the given directory shows.
func TestMatcherIsNoWitnessDuringTheHandoverOfItsKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.replaceMatcherKey(node.Matcher(2), 90)
	for _, batch := range []uint64{50, 92} {
		c.runUntilSettled(batch)
		report, err := c.planLostLedger(3)
		require.NoError(t, err)
		require.Equal(t, batch, report.Plan.LastBatch)
		require.Equal(t, batch > 90, report.HasPendingBatch)
	}
}
