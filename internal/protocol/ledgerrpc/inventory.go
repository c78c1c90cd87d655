package ledgerrpc

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// Holding lists the batches of Shards in one log.
type Holding struct {
	Shards []int `json:"shards"`
	// Stored holds the batches that the log may have, locally or in the archive.
	Stored BatchRanges `json:"stored"`
	// Verified holds those that the node has written or read back since its start, or has verified in the archive.
	// It is empty if the log no longer votes for Shards.
	Verified BatchRanges `json:"verified"`
	// PrunedBatch is the last batch that only the archive has.
	PrunedBatch uint64 `json:"pruned_batch,omitempty"`
}

// Holdings describes the logs of one replica. A shard that has left it and returned is in several.
type Holdings []Holding

func (h Holdings) collectBatches(shard int, getBatches func(*Holding) BatchRanges) (batches BatchRanges) {
	for i := range h {
		if slices.Contains(h[i].Shards, shard) {
			batches = batches.Add(getBatches(&h[i]))
		}
	}
	return batches
}

// ListStored returns the batches of shard that the replica may be able to serve.
func (h Holdings) ListStored(shard int) BatchRanges {
	return h.collectBatches(shard, func(holding *Holding) BatchRanges { return holding.Stored })
}

// ListLocal returns the batches of shard of which the replica's disk may have a copy.
func (h Holdings) ListLocal(shard int) BatchRanges {
	return h.collectBatches(shard, func(holding *Holding) BatchRanges {
		return holding.Stored.Subtract(NewBatchPrefix(holding.PrunedBatch))
	})
}

// ListVerified returns the batches of shard that the replica is known to hold.
func (h Holdings) ListVerified(shard int) BatchRanges {
	return h.collectBatches(shard, func(holding *Holding) BatchRanges { return holding.Verified })
}

// ListPruned returns the verified batches of shard that only the archive has. The stores may have lost them since.
func (h Holdings) ListPruned(shard int) BatchRanges {
	return h.ListVerified(shard).Subtract(h.collectBatches(shard, func(holding *Holding) BatchRanges {
		return holding.Verified.Subtract(NewBatchPrefix(holding.PrunedBatch))
	}))
}

// Inventory tells a sibling which batches the sender holds.
type Inventory struct {
	// IsRequest asks for the receiver's Inventory.
	IsRequest bool
	// DurableBatch, Voters, IsWitness and Shards are those of the sender's Progress.
	DurableBatch uint64
	Voters       protocol.Voters
	IsWitness    bool
	Shards       []int
	Holdings     Holdings
}

// IsWitnessOf reports whether the sender holds every batch of shard that it has announced. It is false if i is nil.
func (i *Inventory) IsWitnessOf(shard int) bool {
	return i != nil && i.IsWitness && slices.Contains(i.Shards, shard)
}

// Message returns i as a message.
func (i Inventory) Message() internode.Message {
	payload := appendUvarints(codec.AppendBool([]byte{FormatVersion}, i.IsRequest), i.DurableBatch)
	payload = appendIDs(codec.AppendBool(appendVoters(payload, i.Voters), i.IsWitness), i.Shards)
	payload = codec.AppendList(payload, i.Holdings, func(holding *Holding, buffer []byte) []byte {
		return appendUvarints(holding.Verified.Append(holding.Stored.Append(appendIDs(buffer, holding.Shards))), holding.PrunedBatch)
	})
	return internode.Message{Kind: KindInventory, Payload: payload}
}

// DecodeInventory decodes the payload of a KindInventory message.
func DecodeInventory(payload []byte) (Inventory, error) {
	decoder := newDecoder(payload)
	inventory := Inventory{
		IsRequest: decoder.Bool(), DurableBatch: decoder.Uvarint(), Voters: readVoters(decoder), IsWitness: decoder.Bool(), Shards: readShards(decoder),
	}
	inventory.Holdings = codec.ReadList(decoder, func(decoder *codec.Decoder) Holding {
		return Holding{readShards(decoder), ReadBatchRanges(decoder), ReadBatchRanges(decoder), decoder.Uvarint()}
	})
	return inventory, decoder.Finish()
}
