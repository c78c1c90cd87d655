package simd

import (
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"
)

// newZeroSum returns terms whose sum, by an independent implementation, is the identity.
func newZeroSum(t *testing.T, random *rand.ChaCha8, longCount, shortCount int) []Term {
	drawScalar := func(byteCount int) *edwards25519.Scalar {
		var wide [64]byte
		_, _ = random.Read(wide[:byteCount])
		wide[byteCount-1] >>= 2
		drawn, err := edwards25519.NewScalar().SetUniformBytes(wide[:])
		require.NoError(t, err)
		return drawn
	}
	terms, points, total := make([]Term, longCount+shortCount), make([]Point, longCount+shortCount), edwards25519.NewScalar()
	setTerm := func(index int, factor *edwards25519.Scalar, source *edwards25519.Point) {
		points[index] = Point{Encoding: [32]byte(source.Bytes()), IsRecurring: index < longCount && (index%3 > 0 || shortCount%2 == 0)}
		terms[index] = Term{DecodeScalar((*[32]byte)(factor.Bytes())), &points[index]}
	}
	for i := 1; i < len(terms); i++ {
		factor, logarithm := drawScalar(64), drawScalar(64)
		if i%5 == 0 {
			// The words at the limits of a signed one.
			words := Scalar{signBit, signBit - 2, signBit - 1, 1}
			encoded := words.Encode()
			_, _ = factor.SetCanonicalBytes(encoded[:])
		}
		if i >= longCount {
			factor = drawScalar(wordBits / 8)
		}
		total.MultiplyAdd(factor, logarithm, total)
		setTerm(i, factor, new(edwards25519.Point).ScalarBaseMult(logarithm))
	}
	setTerm(0, total.Negate(total), edwards25519.NewGeneratorPoint())
	DecodePoints(points)
	return terms
}

func TestSumAtEveryWindowWidth(t *testing.T) {
	skipIfUnsupported(t)
	random := rand.NewChaCha8([32]byte{})
	for termCount := 1024; termCount > 1; termCount = termCount * 2 / 3 {
		for _, longCount := range []int{1, termCount / 2, termCount} {
			terms := newZeroSum(t, random, longCount, termCount-longCount)
			require.Equal(t, 1, Sum(terms).Equal(edwards25519.NewIdentityPoint()), "%d terms, %d long", termCount, longCount)
			terms[termCount-1].Scalar[0] ^= 1 << (random.Uint64() % 62)
			require.Zero(t, Sum(terms).Equal(edwards25519.NewIdentityPoint()), "%d terms, %d long", termCount, longCount)
		}
	}
}
