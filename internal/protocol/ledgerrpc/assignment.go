package ledgerrpc

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Assignment is the shards that one placement adds to a ledger node. They share one log.
type Assignment struct {
	// PlacementIndex is the index in protocol.Network.ListPlacements.
	PlacementIndex int
	Shards         []int
}

// ListAssignments returns every assignment that the ledger node at index ledger has had, oldest first.
func ListAssignments(network *protocol.Network, ledger int) (assignments []Assignment) {
	var previous []int
	for index, placement := range network.ListPlacements() {
		current := placement.ListShards(ledger)
		if added := slices.DeleteFunc(slices.Clone(current), func(shard int) bool { return slices.Contains(previous, shard) }); len(added) > 0 {
			assignments = append(assignments, Assignment{index, added})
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

// Handover asks a sibling which shards it has taken over, or answers that.
type Handover struct {
	IsRequest bool
	// PlacementBatch is the FirstBatch of the sender's latest placement.
	PlacementBatch uint64
	// CompleteShards lists the shards of that placement that the sender serves with their whole history.
	CompleteShards []int
}

// Message returns h as a message.
func (h Handover) Message() node.Message {
	payload := appendUvarints(codec.AppendBool([]byte{FormatVersion}, h.IsRequest), h.PlacementBatch)
	return node.Message{Kind: KindHandover, Payload: appendIDs(payload, h.CompleteShards)}
}

// DecodeHandover decodes the payload of a KindHandover message.
func DecodeHandover(payload []byte) (Handover, error) {
	decoder := newDecoder(payload)
	return Handover{decoder.Bool(), decoder.Uvarint(), readIDs[int](decoder, math.MaxUint16)}, decoder.Finish()
}
