package ledgerrpc

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Assignment is the shards that one placement adds to a ledger node. They share one log.
type Assignment struct {
	// PlacementIndex is the index in protocol.Network.ListPlacements.
	PlacementIndex int
	// Configuration is the number of the first configuration with that placement.
	Configuration uint32
	Shards        []int
}

// ListAssignments returns every assignment that the ledger node at index ledger has had, oldest first.
func ListAssignments(network *protocol.Network, ledger int) (assignments []Assignment) {
	configurations := []uint32{0}
	for _, amendment := range network.LiveAmendments() {
		if amendment.Change.Kind == protocol.ChangePlacement {
			configurations = append(configurations, amendment.Sequence)
		}
	}
	var previous []int
	for index, placement := range network.ListPlacements() {
		current := placement.ListShards(ledger)
		if added := slices.DeleteFunc(slices.Clone(current), func(shard int) bool { return slices.Contains(previous, shard) }); len(added) > 0 {
			assignments = append(assignments, Assignment{index, configurations[index], added})
		}
		previous = current
	}
	return assignments
}

// ListHostedShards returns the increasing shards that the latest placement gives the ledger node at index ledger.
func ListHostedShards(network *protocol.Network, ledger int) []int {
	return network.LatestPlacement().ListShards(ledger)
}

// ListPossibleHosts returns, for each shard, its hosts in every placement, the latest first.
func ListPossibleHosts(network *protocol.Network) [][]int {
	possible := make([][]int, network.Parameters.ShardCount)
	for _, placement := range slices.Backward(network.ListPlacements()) {
		for shard, hosts := range placement.Hosts {
			for _, host := range hosts {
				if !slices.Contains(possible[shard], host) {
					possible[shard] = append(possible[shard], host)
				}
			}
		}
	}
	return possible
}
