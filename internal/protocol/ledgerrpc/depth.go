package ledgerrpc

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// ComputeRank converts a price to a number that increases away from the best price of side. It is its own inverse.
func ComputeRank(side protocol.Side, price int64) int64 {
	if side == protocol.SideBuy {
		return -price
	}
	return price
}

// RankedLevel is a protocol.Level with the ComputeRank of its price.
type RankedLevel struct{ Rank, Quantity int64 }

// Depth holds levels of both sides of a book. It is indexed by side, and each list is increasing in Rank.
type Depth [2][]RankedLevel

// CountLevels counts the levels of both sides.
func (d *Depth) CountLevels() int { return len(d[protocol.SideBuy]) + len(d[protocol.SideSell]) }

func (d *Depth) appendLevels(buffer []byte) []byte {
	for _, levels := range d {
		buffer = codec.AppendCount(buffer, len(levels))
		var previousRank int64
		for _, level := range levels {
			buffer = binary.AppendVarint(binary.AppendVarint(buffer, level.Rank-previousRank), level.Quantity)
			previousRank = level.Rank
		}
	}
	return buffer
}

func readDepth(decoder *codec.Decoder) (depth Depth) {
	for side := range depth {
		var rank int64
		depth[side] = codec.ReadList(decoder, func(decoder *codec.Decoder) RankedLevel {
			rank += decoder.Varint()
			return RankedLevel{rank, decoder.Varint()}
		})
	}
	return depth
}

// MaxLevelChanges bounds the changes of orders from which a ledger node sums one LevelChanges.
const MaxLevelChanges = 1 << 16

// LevelChanges holds the lots that one batch has added to the levels of one book. They may be negative.
type LevelChanges struct {
	Batch      uint64
	Instrument protocol.InstrumentID
	// IsOmitted replaces Levels beyond MaxLevelChanges, or beyond MaxReplyRows in the whole reply.
	IsOmitted bool
	Levels    Depth
}

func (c *LevelChanges) appendChanges(buffer []byte) []byte {
	return c.Levels.appendLevels(codec.AppendBool(appendUvarints(buffer, c.Batch, uint64(c.Instrument)), c.IsOmitted))
}

func readLevelChanges(decoder *codec.Decoder) LevelChanges {
	return LevelChanges{decoder.Uvarint(), protocol.InstrumentID(decoder.Uvarint32()), decoder.Bool(), readDepth(decoder)}
}

// MergeLevels returns the first maxCount levels of the sum of two increasing lists, without those whose quantities cancel.
func MergeLevels(first, second []RankedLevel, maxCount int) []RankedLevel {
	merged := make([]RankedLevel, 0, min(len(first)+len(second), maxCount))
	for len(first)+len(second) > 0 && len(merged) < maxCount {
		if len(first) == 0 || (len(second) > 0 && second[0].Rank < first[0].Rank) {
			first, second = second, first
		}
		level := first[0]
		first = first[1:]
		if len(second) > 0 && second[0].Rank == level.Rank {
			level.Quantity += second[0].Quantity
			second = second[1:]
		}
		if level.Quantity != 0 {
			merged = append(merged, level)
		}
	}
	return merged
}
