package ledger

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The previous voters settle every batch until a move takes effect, however late its new groups are.
func TestStalledGroupThatDoesNotVoteStopsNoOtherShard(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.settleBatches(3, promptTimeout)
	// The nodes 0 and 1 each gain a shard, and are a majority of the shards 0 and 3.
	hosts := [][]int{{0, 1, 2}, {0, 2, 3}, {2, 3, 1}, {3, 0, 1}}
	protocoltest.Amend(h.Network, 1_000_000, h.Network.NewPlacementChange(hosts, nil, nil))
	h.settleBatches(10, recoveryTimeout)
	for index := range 2 {
		require.Equal(t, uint64(len(h.Entries)), h.nodes[index].replicas.groups[1].pipeline.DurableBatch())
		h.disks[index].SetHook(func(_ memoryfs.Operation, path string) error {
			if strings.HasPrefix(path, "placement-1") {
				return syscall.ENOSPC
			}
			return nil
		})
	}

	h.publishBatches(5)
	h.RunUntil(recoveryTimeout, h.isSettled)
	for _, host := range h.nodes {
		require.Equal(t, uint64(len(h.Entries)), host.replicas.groups[0].pipeline.DurableBatch(), "every voting group has the last batch")
	}
	knownissue.ExpectFailure(t, 3305, func(t testing.TB) {
		require.Equal(t, uint64(len(h.Entries)), h.client.Feed.TakenBatch(), "the last settled batch")
	})
}

// A replaced key stops voting once its own successor is ready, although the successor of another key never starts.
func TestReplacedKeyStopsVotingWhileAnotherSuccessorIsDown(t *testing.T) {
	t.Parallel()
	h := newThreeNodeHarness(t, 3)
	absent := h.replaceLedgerKey(1, 5)
	h.startSuccessor(0, 3)
	h.settleBatches(maxPromotionBatches, recoveryTimeout)
	isReplaced := h.Network.GetConfiguration(h.schedule.Current).IsReplaced(node.Ledger(0))
	knownissue.ExpectFailure(t, 3020, func(t testing.TB) { require.True(t, isReplaced, "the voters are %+v", h.schedule.Voters) })

	h.startReplica(absent, memoryfs.New())
	h.settleUntilPromoted()
}
