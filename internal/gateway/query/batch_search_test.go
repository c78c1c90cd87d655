package query

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchSearchFindsTheFirstBatchAtATime(t *testing.T) {
	const batchCount = 100_000
	random := rand.New(rand.NewPCG(1, 1))
	for name, c := range map[string]struct {
		drawGapMS     func() uint64
		maxMeanProbes int
	}{
		"regular":  {func() uint64 { return 195 + random.Uint64N(11) }, 8},
		"outages":  {func() uint64 { return 200 + 3_600_000*(random.Uint64N(5000)/4999) }, 20},
		"repeated": {func() uint64 { return random.Uint64N(1000) / 999 << random.IntN(30) }, 30},
	} {
		times := []uint64{1_900_000_000_000}
		for len(times) < batchCount {
			times = append(times, times[len(times)-1]+c.drawGapMS())
		}
		targets, probeCount := []uint64{0, math.MaxUint64, times[0], times[batchCount-1]}, 0
		for range 500 {
			targets = append(targets, times[random.IntN(batchCount)]+random.Uint64N(3)-1)
		}
		for _, timeMS := range targets {
			search := &batchSearch{timeMS: timeMS, lowBatch: 1, highBatch: batchCount + 1}
			for search.lowBatch < search.highBatch {
				probe := search.selectProbe()
				search.addProbe(probe, times[probe-1])
			}
			expectedIndex, _ := slices.BinarySearch(times, timeMS)
			require.EqualValues(t, expectedIndex+1, search.lowBatch, name)
			require.LessOrEqual(t, search.probeCount, probesPerBisection*(1+bits.Len(batchCount)), name)
			probeCount += search.probeCount
		}
		require.LessOrEqual(t, probeCount/len(targets), c.maxMeanProbes, name)
	}
}
