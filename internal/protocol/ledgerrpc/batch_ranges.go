package ledgerrpc

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// BatchRange is the batches from First through Last.
type BatchRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// BatchRanges is an immutable set of batches. Its ranges increase, and have a gap between any two.
type BatchRanges []BatchRange

// NewBatchRanges returns the union of ranges, which may be empty, overlap or be out of order.
func NewBatchRanges(ranges ...BatchRange) (merged BatchRanges) {
	for _, next := range slices.SortedFunc(slices.Values(ranges), func(a, b BatchRange) int { return cmp.Compare(a.First, b.First) }) {
		lastIndex := len(merged) - 1
		switch {
		case next.First > next.Last:
		case lastIndex < 0 || isSeparate(merged[lastIndex], next):
			merged = append(merged, next)
		default:
			merged[lastIndex].Last = max(merged[lastIndex].Last, next.Last)
		}
	}
	return merged
}

// NewBatchPrefix returns the batches from 1 through lastBatch.
func NewBatchPrefix(lastBatch uint64) BatchRanges { return NewBatchRanges(BatchRange{1, lastBatch}) }

func isSeparate(earlier, later BatchRange) bool {
	return later.First > earlier.Last && later.First-earlier.Last > 1
}

// Add returns the union of r and other.
func (r BatchRanges) Add(other BatchRanges) BatchRanges {
	return NewBatchRanges(slices.Concat(r, other)...)
}

// Subtract returns the batches of r that other lacks.
func (r BatchRanges) Subtract(other BatchRanges) (difference BatchRanges) {
	for _, remainder := range r {
		for len(other) > 0 && other[0].Last < remainder.Last {
			if other[0].First > remainder.First {
				difference = append(difference, BatchRange{remainder.First, other[0].First - 1})
			}
			remainder.First = max(remainder.First, other[0].Last+1)
			other = other[1:]
		}
		if len(other) == 0 {
			difference = append(difference, remainder)
		} else if other[0].First > remainder.First {
			difference = append(difference, BatchRange{remainder.First, min(remainder.Last, other[0].First-1)})
		}
	}
	return difference
}

// Intersect returns the batches of r that other has too.
func (r BatchRanges) Intersect(other BatchRanges) BatchRanges { return r.Subtract(r.Subtract(other)) }

// GetPrefixEnd returns the highest N for which r has every batch from 1 through N.
func (r BatchRanges) GetPrefixEnd() uint64 {
	if len(r) == 0 || r[0].First > 1 {
		return 0
	}
	return r[0].Last
}

// Append appends the encoding of r.
func (r BatchRanges) Append(buffer []byte) []byte {
	return codec.AppendList(buffer, r, func(next *BatchRange, buffer []byte) []byte { return appendUvarints(buffer, next.First, next.Last) })
}

// ReadBatchRanges reads what BatchRanges.Append has written.
func ReadBatchRanges(decoder *codec.Decoder) BatchRanges {
	ranges := codec.ReadList(decoder, func(decoder *codec.Decoder) BatchRange { return BatchRange{decoder.Uvarint(), decoder.Uvarint()} })
	for index, next := range ranges {
		if next.First > next.Last || index > 0 && !isSeparate(ranges[index-1], next) {
			decoder.Failf("range %d is %d to %d, expected increasing ranges with gaps between them", index, next.First, next.Last)
		}
	}
	return ranges
}

// AllBatches is what a log may hold if its content is unknown.
var AllBatches = NewBatchPrefix(math.MaxInt64)
