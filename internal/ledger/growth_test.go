package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// changePlacement adopts hosts, and starts the nodes that it adds.
func (h *harness) changePlacement(addedCount int, hosts ...[]int) {
	var added []protocol.Member
	for range addedCount {
		added = append(added, protocoltest.NewLedgerMember(len(h.nodes)))
		h.nodes, h.disks = append(h.nodes, nil), append(h.disks, nil)
	}
	protocoltest.Amend(h.Network, uint64(len(h.Entries))+2, h.Network.NewPlacementChange(hosts, added, nil))
	for index := len(h.nodes) - addedCount; index < len(h.nodes); index++ {
		h.startLedger(index, memoryfs.New())
	}
}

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
