package ledgerrpc

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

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
