package ledgerrpc

import (
	"encoding/binary"
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Takeover is a ledger node's part in the change of the hosts that settle a shard's batches:
//
//  1. An added host is joining. It helps its own placement to settle, but proves nothing about the earlier ones.
//  2. Once a majority of the new hosts is ready, each old host durably fences the earlier placements: its
//     announcements no longer count for them.
//  3. Once the unfenced hosts of each earlier placement are no majority, and an added host holds every batch
//     that the fenced ones knew, it has taken over. A starting node that hears it need not await the old hosts.
type Takeover struct {
	// DurableBatch and CertifiedBatch are those of Progress.
	DurableBatch, CertifiedBatch uint64
	// ReadyShards lists the shards that the node announces, and in which it follows the certificates of f + 1 matchers.
	ReadyShards []int
	// JoiningShards is that of Progress.
	JoiningShards []int
	// Fences holds, by shard, the index of the first placement for which the node's announcements can still count.
	Fences []int
	// TakenOverIndexes holds, by shard, the index of the last placement as whose added host the node has taken over, or 0.
	// An earlier host reports a sibling's takeover once it holds the batches that the sibling knew.
	TakenOverIndexes []int
	// FencedTakeoverIndexes is TakenOverIndexes for the node's own takeovers from fenced placements. One after a recovery can lack the fences.
	FencedTakeoverIndexes []int
}

func (t *Takeover) appendTo(payload []byte) []byte {
	payload = appendIDs(appendIDs(appendUvarints(payload, t.DurableBatch, t.CertifiedBatch), t.ReadyShards), t.JoiningShards)
	payload = AppendPlacementIndexes(AppendPlacementIndexes(payload, t.Fences), t.TakenOverIndexes)
	return AppendPlacementIndexes(payload, t.FencedTakeoverIndexes)
}

func readTakeover(decoder *codec.Decoder) *Takeover {
	return &Takeover{
		DurableBatch: decoder.Uvarint(), CertifiedBatch: decoder.Uvarint(),
		ReadyShards: readIDs[int](decoder, math.MaxUint16), JoiningShards: readIDs[int](decoder, math.MaxUint16),
		Fences: ReadPlacementIndexes(decoder), TakenOverIndexes: ReadPlacementIndexes(decoder), FencedTakeoverIndexes: ReadPlacementIndexes(decoder),
	}
}

// MaxNoticeBytes bounds the encoding of a TakeoverNotice: two numbers, and up to 1,024 shards of at most two bytes.
const MaxNoticeBytes = 2*binary.MaxVarintLen32 + 2*1024

// TakeoverNotice tells an old host that a matcher has seen a takeover. With those of f + 1 matchers, the host fences without hearing the new ones.
type TakeoverNotice struct {
	// PlacementIndex is that of the placement that has taken Shards over.
	PlacementIndex int
	Shards         []int
}

func (n *TakeoverNotice) appendTo(payload []byte) []byte {
	return appendIDs(codec.AppendCount(payload, n.PlacementIndex), n.Shards)
}

// AppendPlacementIndexes appends a list of placement indexes, by shard.
func AppendPlacementIndexes(buffer []byte, indexes []int) []byte {
	buffer = codec.AppendCount(buffer, len(indexes))
	for _, index := range indexes {
		buffer = codec.AppendCount(buffer, index)
	}
	return buffer
}

// ReadPlacementIndexes reads what AppendPlacementIndexes has written.
func ReadPlacementIndexes(decoder *codec.Decoder) (indexes []int) {
	for range decoder.Int(math.MaxUint16) {
		indexes = append(indexes, decoder.Int(math.MaxInt32))
	}
	return indexes
}

// GetPlacementIndex returns the element of shard in a list of placement indexes, or 0 if the list is shorter.
func GetPlacementIndex(indexes []int, shard int) int {
	if shard >= len(indexes) {
		return 0
	}
	return indexes[shard]
}
