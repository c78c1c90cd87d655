package bench

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergedQuantilesBoundTheExactOnesFromAbove(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var halves [2]histogram
	samples := make([]time.Duration, 10_000)
	for i := range samples {
		samples[i] = time.Duration(float64(time.Millisecond) * math.Exp(12*random.Float64()))
		halves[i%2].addSample(samples[i])
	}
	halves[0].merge(&halves[1])
	slices.Sort(samples)
	for _, quantile := range []float64{0.001, 0.5, 0.99, 0.999, 1} {
		exact := samples[int(math.Ceil(quantile*float64(len(samples))))-1]
		estimate := halves[0].computeQuantile(quantile)
		require.GreaterOrEqual(t, estimate, exact)
		require.InEpsilon(t, exact, estimate, 0.002)
	}
	require.Zero(t, new(histogram).summarize())
}
