package ledgerrpc

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// replicaSet is the hosts of one shard in one placement.
type replicaSet struct {
	placementIndex int
	firstBatch     uint64
	hosts          []int
}

// listReplicaSets returns the distinct consecutive hosts of each shard, oldest first.
func listReplicaSets(network *protocol.Network) [][]replicaSet {
	sets := make([][]replicaSet, network.Parameters.ShardCount)
	for index, placement := range network.ListPlacements() {
		for shard, hosts := range placement.Hosts {
			hosts = slices.Sorted(slices.Values(hosts))
			if last := len(sets[shard]) - 1; last < 0 {
				sets[shard] = []replicaSet{{0, 0, hosts}}
			} else if !slices.Equal(sets[shard][last].hosts, hosts) {
				sets[shard] = append(sets[shard], replicaSet{index, placement.FirstBatch, hosts})
			}
		}
	}
	return sets
}

// findFirstSettlingSet returns the index of the last set that has taken over: a majority of its hosts,
// with an added one that is no longer joining, holds its first batch. It returns 0 if no later set has.
func findFirstSettlingSet(sets []replicaSet, quorum int, getDurableBatch func(ledger int) uint64, isJoining func(ledger int) bool) int {
	for index := len(sets) - 1; index > 0; index-- {
		holderCount, hasAddedHolder := 0, false
		for _, host := range sets[index].hosts {
			if getDurableBatch(host) >= sets[index].firstBatch {
				holderCount++
				hasAddedHolder = hasAddedHolder || !slices.Contains(sets[index-1].hosts, host) && !isJoining(host)
			}
		}
		if holderCount >= quorum && hasAddedHolder {
			return index
		}
	}
	return 0
}

// FindMoveIndex returns the index of the last of placements that is in force by batch and adds a host to shard, or 0.
func FindMoveIndex(placements []*protocol.Placement, shard int, batch uint64) int {
	for index := len(placements) - 1; index > 0; index-- {
		isAdded := func(host int) bool { return !slices.Contains(placements[index-1].Hosts[shard], host) }
		if placements[index].FirstBatch <= batch && slices.ContainsFunc(placements[index].Hosts[shard], isAdded) {
			return index
		}
	}
	return 0
}
