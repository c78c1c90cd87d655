package escrow

import "bytes"

// combineBlockBytes is the part of the vectors that is checked at once. It fits the L1 cache, and
// bounds the work that follows the first mismatch.
const combineBlockBytes = 2048

// Combine reports whether the share vectors of 2f + 1 distinct matchers lie on polynomials of
// degree f, and if so leaves their values at 0 in keys. It stops at the first mismatch. Each
// vector has the length of keys. Keys are correct only if the whole vectors are consistent, so a
// caller that combines ranges separately must use the same matchers for all of them.
func Combine(matchers []int, vectors []Vector, keys Vector) bool {
	basisCount := len(matchers)/2 + 1
	keyWeights, checkWeights := computeWeights(matchers[:basisCount], 0), [][]multiplier{}
	for _, matcher := range matchers[basisCount:] {
		checkWeights = append(checkWeights, computeWeights(matchers[:basisCount], getPoint(matcher)))
	}
	var buffer [combineBlockBytes]byte
	for start := 0; start < len(keys); start += combineBlockBytes {
		end := min(start+combineBlockBytes, len(keys))
		for i, weights := range checkWeights {
			expected := buffer[:end-start]
			if sumWeighted(expected, vectors, start, weights); !bytes.Equal(expected, vectors[basisCount+i][start:end]) {
				return false
			}
		}
		sumWeighted(keys[start:end], vectors, start, keyWeights)
	}
	return true
}

// Interpolation computes a vector from those of f + 1 distinct matchers, and checks nothing.
type Interpolation []multiplier

// NewKeyInterpolation returns the Interpolation of the keys from the shares of basis.
func NewKeyInterpolation(basis []int) Interpolation { return computeWeights(basis, 0) }

// NewShareInterpolation returns the Interpolation of the shares of matcher from those of basis.
func NewShareInterpolation(basis []int, matcher int) Interpolation {
	return computeWeights(basis, getPoint(matcher))
}

// Evaluate fills result. vectors is in the order of the basis, and each has the length of result.
func (i Interpolation) Evaluate(vectors []Vector, result Vector) { sumWeighted(result, vectors, 0, i) }

// computeWeights returns the weight of each matcher's share in the value at x.
func computeWeights(matchers []int, x byte) (weights []multiplier) {
	var basis Set
	for _, matcher := range matchers {
		basis |= 1 << matcher
	}
	for _, matcher := range matchers {
		weights = append(weights, newMultiplier(evaluateBasis(basis&^(1<<matcher), getPoint(matcher), x)))
	}
	return weights
}

// sumWeighted sets sum to the sum of weights[i] * vectors[i][offset:].
func sumWeighted(sum []byte, vectors []Vector, offset int, weights []multiplier) {
	clear(sum)
	for i := range weights {
		weights[i].addProduct(sum, vectors[i][offset:offset+len(sum)])
	}
}
