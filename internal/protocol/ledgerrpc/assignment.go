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
	// PlacementBatch is the FirstBatch of the sender's latest placement. It is 0 in a request of release 0.4.0 or earlier.
	PlacementBatch uint64
	// CompleteShards lists the shards of that placement that the sender serves with their whole history.
	CompleteShards []int
	// HeldBatch is the batch through which the sender holds every batch of CompleteShards. It is encoded
	// unless it is 0 and Takeover is nil, as in messages to and from release 0.4.0 and earlier.
	HeldBatch uint64
	// Takeover is set in every answer between later releases.
	Takeover *Takeover
}

// Message returns h as a message.
func (h Handover) Message() node.Message {
	payload := appendUvarints(codec.AppendBool([]byte{FormatVersion}, h.IsRequest), h.PlacementBatch)
	payload = appendIDs(payload, h.CompleteShards)
	if h.HeldBatch != 0 || h.Takeover != nil {
		payload = appendUvarints(payload, h.HeldBatch)
	}
	if h.Takeover != nil {
		payload = h.Takeover.appendTo(payload)
	}
	return node.Message{Kind: KindHandover, Payload: payload}
}

// DecodeHandover decodes the payload of a KindHandover message.
func DecodeHandover(payload []byte) (Handover, error) {
	decoder := newDecoder(payload)
	handover := Handover{IsRequest: decoder.Bool(), PlacementBatch: decoder.Uvarint(), CompleteShards: readIDs[int](decoder, math.MaxUint16)}
	if decoder.Remaining() > 0 {
		handover.HeldBatch = decoder.Uvarint()
		if decoder.Remaining() > 0 {
			handover.Takeover = readTakeover(decoder)
		} else if handover.HeldBatch == 0 {
			decoder.Failf("held batch is 0, expected it to be omitted")
		}
	}
	return handover, decoder.Finish()
}
