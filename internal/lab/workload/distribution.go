package workload

import (
	"math"
	"math/rand/v2"
)

// Distribution is a discrete distribution over indexes. A guide table (Chen and
// Asau's method) makes its quantile function take constant expected time.
type Distribution struct {
	// cumulative[i] is the probability of an index up to i.
	cumulative []float64
	// guide[j] is the quantile at j / len(guide).
	guide []int32
}

// NewDistribution returns the distribution whose probabilities are proportional
// to weights, which must have a positive sum.
func NewDistribution(weights []float64) *Distribution {
	d := &Distribution{make([]float64, len(weights)), make([]int32, len(weights))}
	total, partialSum := SumWeights(weights), 0.0
	for i, weight := range weights {
		partialSum += weight
		d.cumulative[i] = partialSum / total
	}
	index := 0
	for j := range d.guide {
		index = d.scanFrom(index, float64(j)/float64(len(d.guide)))
		d.guide[j] = int32(index)
	}
	return d
}

// Quantile returns the lowest index whose cumulative probability exceeds
// fraction, which must be in [0, 1).
func (d *Distribution) Quantile(fraction float64) int {
	return d.scanFrom(int(d.guide[int(fraction*float64(len(d.guide)))]), fraction)
}

func (d *Distribution) scanFrom(index int, fraction float64) int {
	for d.cumulative[index] <= fraction {
		index++
	}
	return index
}

// Sample draws one index.
func (d *Distribution) Sample(random *rand.Rand) int { return d.Quantile(random.Float64()) }

// ZipfProbabilities returns the probabilities of count ranks under a Zipf law.
func ZipfProbabilities(count int, exponent float64) []float64 {
	probabilities := make([]float64, count)
	for i := range probabilities {
		probabilities[i] = math.Pow(float64(i+1), -exponent)
	}
	total := SumWeights(probabilities)
	for i := range probabilities {
		probabilities[i] /= total
	}
	return probabilities
}

// SumWeights returns the sum of weights, added in index order.
func SumWeights(weights []float64) (total float64) {
	for _, weight := range weights {
		total += weight
	}
	return total
}
