package ledgerrpc

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// expandMask returns the batches firstBatch + i for each set bit i of mask.
func expandMask(firstBatch uint64, mask uint16) BatchRanges {
	var ranges []BatchRange
	for offset := range uint64(16) {
		if mask>>offset&1 == 1 {
			ranges = append(ranges, BatchRange{firstBatch + offset, firstBatch + offset})
		}
	}
	return NewBatchRanges(ranges...)
}

func TestBatchRangesAgreeWithBitMasks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, firstBatch := range []uint64{0, 1, math.MaxUint64 - 15} {
		for range 2000 {
			leftMask, rightMask := uint16(random.Uint32()|random.Uint32()), uint16(random.Uint32())
			left, right := expandMask(firstBatch, leftMask), expandMask(firstBatch, rightMask)
			require.Equal(t, expandMask(firstBatch, leftMask|rightMask), left.Add(right))
			require.Equal(t, expandMask(firstBatch, leftMask&^rightMask), left.Subtract(right))
			require.Equal(t, expandMask(firstBatch, leftMask&rightMask), left.Intersect(right))
		}
	}
	require.Equal(t, BatchRanges{{1, 3}, {5, 5}}, expandMask(1, 0b10111))
	require.EqualValues(t, 3, expandMask(1, 0b10111).GetPrefixEnd())
	require.Zero(t, expandMask(1, 0b10110).GetPrefixEnd())
	require.Empty(t, NewBatchPrefix(0))
}

func TestRangesThatAreNotCanonicalAreRefused(t *testing.T) {
	for _, ranges := range []BatchRanges{{{2, 1}}, {{1, 2}, {3, 4}}, {{5, 6}, {1, 2}}, {{1, math.MaxUint64}, {0, 0}}} {
		decoder := codec.NewDecoder(ranges.Append(nil))
		ReadBatchRanges(decoder)
		require.ErrorContains(t, decoder.Finish(), "expected increasing ranges", ranges)
	}
}

func TestInventoryListsTheBatchesOfEveryLogOfAShard(t *testing.T) {
	sent := Inventory{IsRequest: true, DurableBatch: 9, Voters: protocol.Voters{Current: 1, Next: 2}, IsWitness: true, Shards: []int{1, 2}, Holdings: Holdings{
		{Shards: []int{1, 2}, Stored: BatchRanges{{1, 4}}, Verified: BatchRanges{{1, 3}}, PrunedBatch: 2},
		{Shards: []int{2}, Stored: BatchRanges{{7, 9}}, Verified: BatchRanges{{8, 9}}},
	}}
	received, err := DecodeInventory(sent.Message().Payload)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	require.Equal(t, BatchRanges{{1, 4}, {7, 9}}, received.Holdings.ListStored(2))
	require.Equal(t, BatchRanges{{3, 4}, {7, 9}}, received.Holdings.ListLocal(2))
	require.Equal(t, BatchRanges{{1, 3}}, received.Holdings.ListVerified(1))
	require.Empty(t, received.Holdings.ListStored(0))
}
