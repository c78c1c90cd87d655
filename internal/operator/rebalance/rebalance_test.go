package rebalance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestPlanIsBalancedAndMovesFewReplicas(t *testing.T) {
	topology := protocol.Topology{Parameters: protocol.Parameters{ShardCount: 32, ReplicaCount: 3}, Ledgers: make([]protocol.Member, 3)}
	hosts := topology.GenesisPlacement().Hosts
	for _, step := range []struct {
		ledgers      []int
		minMoveCount int
	}{{[]int{0, 1, 2}, 0}, {[]int{0, 1, 2, 3}, 24}, {[]int{0, 1, 2, 3, 4, 5}, 32}, {[]int{0, 2, 3, 4, 5}, 16}, {[]int{6, 7, 8}, 96}} {
		planned, err := Plan(hosts, step.ledgers)
		require.NoError(t, err)
		moveCount := 0
		for _, ledger := range step.ledgers {
			shards := (&protocol.Placement{Hosts: planned}).ListShards(ledger)
			require.InDelta(t, 96/float64(len(step.ledgers)), len(shards), 0.99)
			moveCount += len(slices.DeleteFunc(shards, func(shard int) bool { return slices.Contains(hosts[shard], ledger) }))
		}
		require.LessOrEqual(t, moveCount, step.minMoveCount*9/8)
		hosts = planned
	}
	_, err := Plan(hosts, []int{6, 7})
	require.ErrorContains(t, err, "2 ledger nodes would remain")
}
