package ledgerrpc

import (
	"math"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// BatchRange is the batches from First through Last.
type BatchRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// ShardInventory lists a replica's batches of Shard. Each list is increasing, and has a gap between any two ranges.
type ShardInventory struct {
	Shard int `json:"shard"`
	// Stored holds the batches that the replica may have, locally or in the archive.
	Stored []BatchRange `json:"stored"`
	// Verified holds those that it has written or read back since its start.
	Verified []BatchRange `json:"verified"`
}

// Inventory tells a sibling which batches the sender holds.
type Inventory struct {
	// IsRequest asks for the receiver's Inventory.
	IsRequest bool
	// DurableBatch, Voters and IsWitness are those of the sender's Progress.
	DurableBatch uint64
	Voters       protocol.Voters
	IsWitness    bool
	Shards       []ShardInventory
}

// Message returns i as a message.
func (i Inventory) Message() node.Message {
	payload := appendUvarints(codec.AppendBool([]byte{FormatVersion}, i.IsRequest), i.DurableBatch)
	payload = codec.AppendBool(appendVoters(payload, i.Voters), i.IsWitness)
	payload = codec.AppendList(payload, i.Shards, func(shard *ShardInventory, buffer []byte) []byte {
		return appendRanges(appendRanges(codec.AppendCount(buffer, shard.Shard), shard.Stored), shard.Verified)
	})
	return node.Message{Kind: KindInventory, Payload: payload}
}

// DecodeInventory decodes the payload of a KindInventory message.
func DecodeInventory(payload []byte) (Inventory, error) {
	decoder := newDecoder(payload)
	inventory := Inventory{IsRequest: decoder.Bool(), DurableBatch: decoder.Uvarint(), Voters: readVoters(decoder), IsWitness: decoder.Bool()}
	inventory.Shards = codec.ReadList(decoder, func(decoder *codec.Decoder) ShardInventory {
		return ShardInventory{decoder.Int(math.MaxUint16), readRanges(decoder), readRanges(decoder)}
	})
	return inventory, decoder.Finish()
}

func appendRanges(buffer []byte, ranges []BatchRange) []byte {
	return codec.AppendList(buffer, ranges, func(r *BatchRange, buffer []byte) []byte { return appendUvarints(buffer, r.First, r.Last) })
}

func readRanges(decoder *codec.Decoder) []BatchRange {
	ranges := codec.ReadList(decoder, func(decoder *codec.Decoder) BatchRange { return BatchRange{decoder.Uvarint(), decoder.Uvarint()} })
	for index, r := range ranges {
		if r.First > r.Last || index > 0 && (r.First == 0 || r.First-1 <= ranges[index-1].Last) {
			decoder.Failf("range %d is %d to %d, expected increasing ranges with gaps between them", index, r.First, r.Last)
		}
	}
	return ranges
}
