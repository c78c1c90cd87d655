package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// countCopies returns the number of running nodes that store every batch of shard.
func (h *harness) countCopies(shard int) (count int) {
	for index, ledger := range h.nodes {
		hasEveryBatch := func(g *group) bool {
			return g.history.LastBatch() == uint64(len(h.Entries)) && len(g.history.ListGaps()) == 0
		}
		if h.GetEnvironment(node.Ledger(index)) != nil && slices.ContainsFunc(ledger.replicas.listGroups(shard), hasEveryBatch) {
			count++
		}
	}
	return count
}

// settleUntilMoved requires prompt settlement, correct reads and minCopyCount copies throughout the move.
func (h *harness) settleUntilMoved(minCopyCount int) {
	for range 40 {
		h.settleBatches(1, 2*promptTimeout)
		batch := uint64(len(h.Entries))
		for shard := range h.Network.Parameters.ShardCount {
			require.GreaterOrEqual(h.t, h.countCopies(shard), minCopyCount, "shard %d at batch %d", shard, batch)
			account := protocol.AccountID(shard)
			balances, err := h.readBalances(batch, protocol.TraderID(account/2), account)
			require.NoError(h.t, err)
			require.Equal(h.t, h.ComputeBalances(batch, []protocol.AccountID{account}), balances)
		}
	}
	for index, ledger := range h.nodes {
		if h.GetEnvironment(node.Ledger(index)) != nil {
			require.ElementsMatch(h.t, ledgerrpc.ListHostedShards(h.Network, index), ledger.collectDetails().Shards, "node %d", index)
			require.True(h.t, ledger.Status().Ready)
			h.requireHistory(index)
		}
	}
}

func TestShardsMoveWithoutAGapOrFewerCopies(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(150, promptTimeout)
	request := ledgerclient.HistoryQuery{Traders: []protocol.TraderID{2, 5}, LastBatch: 150}
	expectedHistory, _ := h.readAllHistory(request)
	for _, step := range []struct {
		addedCount int
		hosts      [][]int
	}{
		{1, [][]int{{4, 1, 2}, {1, 4, 3}, {2, 3, 0}, {3, 0, 1}}},
		{0, [][]int{{4, 1, 2}, {1, 4, 3}, {2, 3, 4}, {3, 2, 1}}},
		{0, [][]int{{0, 1, 2}, {1, 2, 3}, {2, 3, 0}, {3, 0, 1}}},
		{3, slices.Repeat([][]int{{5, 6, 7}}, 4)},
	} {
		h.changePlacement(step.addedCount, step.hosts...)
		h.settleUntilMoved(3)
		for index, disk := range h.disks {
			h.startLedger(index, disk)
		}
		h.startReader()
		h.settleUntilMoved(3)
		actualHistory, _ := h.readAllHistory(request)
		require.Equal(t, expectedHistory, actualHistory)
	}
}

func TestOldHostKeepsItsShardsWhileANewOneIsDown(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(10, promptTimeout)
	h.changePlacement(1, []int{4, 1, 2}, []int{1, 2, 3}, []int{2, 3, 4}, []int{3, 4, 1})
	h.StopNode(node.Ledger(4))
	h.StopNode(node.Ledger(1))
	h.settleBatches(30, promptTimeout)
	require.Equal(t, []int{0, 2, 3}, h.nodes[0].collectDetails().Shards)
	h.startLedger(4, h.disks[4])
	h.startLedger(1, h.disks[1])
	h.settleUntilMoved(2)
}

func TestDeadNodeIsReplacedAndAWipedOneFollowsThePlacement(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(120, promptTimeout)
	h.StopNode(node.Ledger(0))
	h.changePlacement(0, []int{3, 1, 2}, []int{1, 2, 3}, []int{2, 3, 1}, []int{3, 2, 1})
	h.settleUntilMoved(2)
	h.startLedger(2, memoryfs.New())
	h.settleUntilMoved(2)
	require.Equal(t, 3, h.countCopies(3))
}

func TestLaggingNewHostsDoNotStopSettlement(t *testing.T) {
	t.Parallel()
	h := newMovingHarness(t, 2, 3, 4)
	h.stopLedgers(3, 4)
	h.settleBatches(20, recoveryTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		entry, _ := ledgerrpc.DecodeEntry(packet.Payload)
		return !isEntryAbove(packet, 8) || len(entry.Slices) == 0
	}
	h.restartLedgers(3, 4)
	require.True(t, h.RunUntil(recoveryTimeout, func() bool { return h.getAppliedBatch(3) == 8 && h.getAppliedBatch(4) == 8 }))
	h.settleBatches(20, batchInterval)
	require.Zero(t, h.schedule.Next)

	h.Intercept = nil
	h.RunFor(recoveryTimeout)
	h.settleUntilMoved(3)
}

func TestHostsThatReachTooFewMatchersAreNotReady(t *testing.T) {
	t.Parallel()
	h := newMovingHarness(t, 3, 4, 5)
	for matcher := range h.Network.MaxFaulty() + 1 {
		h.StopNode(node.Matcher(matcher))
	}
	h.settleBatches(20, recoveryTimeout)
	require.True(t, h.nodes[3].Status().Ready)
	require.Zero(t, h.schedule.Next)
	h.startFeed(0)
	h.settleUntilPromoted()
}

// The gateway and the revoked hosts are cut off from the new hosts, and so hear nothing from them.
func TestFormerVotersSettleNothingForAGatewayThatIsCutOffWithThem(t *testing.T) {
	t.Parallel()
	h := newMovingHarness(t, 3, 4, 5)
	protocoltest.Amend(h.Network, 6, h.Network.NewPlacementChange(nil, nil, []int{0, 1, 2}))
	h.settleBatches(1, recoveryTimeout)
	h.Intercept = func(packet *nodetest.Packet) bool {
		return packet.From.Role == node.RoleMatcher || packet.To.Role == node.RoleMatcher || isAddedHost(packet.From) == isAddedHost(packet.To)
	}
	h.publishBatches(30)
	require.EqualValues(t, 2, h.schedule.Current)
	h.stopLedgers(3, 4, 5)
	h.publishBatches(1)
	h.RunFor(recoveryTimeout)

	h.stopMatchers()
	h.stopLedgers(0, 1, 2)
	settledBatch := h.client.Reader.Watermark()
	h.RunFor(batchInterval)
	h.Intercept = nil
	h.restartLedgers(3, 4, 5)
	survey := h.startSurvey()
	require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
	require.GreaterOrEqual(t, survey.CertifiedBatch(), settledBatch)
}

func TestRestartAfterAMoveNeedsOnlyAMajorityOfTheNewHosts(t *testing.T) {
	t.Parallel()
	for _, hosts := range [][]int{{1, 2, 3}, {2, 3, 4}, {3, 4, 5}} {
		h := newMovingHarness(t, hosts...)
		h.stopLedgers(0)
		h.settleUntilPromoted()
		for index := range hosts[0] {
			h.stopLedgers(index)
		}
		h.startLedger(hosts[2], memoryfs.New())
		h.settleBatches(10, recoveryTimeout)

		h.stopMatchers()
		h.stopLedgers(hosts...)
		h.restartLedgers(hosts[0], hosts[2])
		require.True(t, h.RunUntil(recoveryTimeout, h.startSurvey().IsComplete), hosts)
	}
}

func TestSurveyAwaitsRevokedHostsThatStillVote(t *testing.T) {
	t.Parallel()
	for _, lateHosts := range [][]int{{3, 4}, {2, 4}, {2, 3, 4}} {
		h := newMovingHarness(t, 2, 3, 4)
		h.stopLedgers(lateHosts...)
		protocoltest.Amend(h.Network, 8, h.Network.NewPlacementChange(nil, nil, []int{0, 1}))
		h.settleBatches(25, recoveryTimeout)
		h.stopLedgers(2, 3)
		h.settleBatches(3, recoveryTimeout)

		h.stopMatchers()
		h.stopLedgers(0, 1)
		h.RunFor(batchInterval)
		h.restartLedgers(2, 3, 4)
		survey := h.startSurvey()
		require.False(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
		require.Contains(t, survey.DescribeWait(), "ledger:0, ledger:1")
		require.False(t, h.nodes[2].Status().Ready)
		h.restartLedgers(0)
		require.True(t, h.RunUntil(recoveryTimeout, survey.IsComplete))
		require.EqualValues(t, len(h.Entries), survey.CertifiedBatch())
	}
}

// The shards leave node 0 and return before the voters change, so its first log releases them to its second.
func TestShardsThatReturnToAHostKeepTheirCopies(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 120)
	h.moveShards(1, 2, 3)
	h.stopLedgers(3)
	h.settleBatches(5, recoveryTimeout)
	h.dropFetches(func(batch uint64) bool { return batch == 10 })
	h.moveShards(0, 1, 2)
	h.settleUntilPromoted()
	h.RunFor(recoveryTimeout)
	require.Len(t, h.nodes[0].replicas.groups, 2)
	h.Intercept = nil
	h.settleUntilMoved(3)
	require.Len(t, h.nodes[0].replicas.groups, 1)
}
