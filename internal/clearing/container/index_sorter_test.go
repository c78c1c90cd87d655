package container

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIndexSorterAgreesWithAComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sorter IndexSorter
	for range 300 {
		highMask, lowMask := random.Uint64()>>random.IntN(65)<<random.IntN(64), random.Uint32()>>random.IntN(33)
		keys, base := sorter.Reset(random.IntN(1<<random.IntN(13))), random.Uint64()
		for i := range keys {
			keys[i] = KeyedIndex{High: base ^ random.Uint64()&highMask, Low: random.Uint32() & lowMask, Index: uint32(i)}
		}
		expected := slices.Clone(keys)
		slices.SortStableFunc(expected, func(a, b KeyedIndex) int { return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low)) })
		require.True(t, slices.Equal(expected, sorter.Sort()), "masks %x and %x", highMask, lowMask)
	}
}
