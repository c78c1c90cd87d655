package simd

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var prime = convertToBig(limbs{limbMask - 18, limbMask, limbMask, limbMask, limbMask})

func skipIfUnsupported(t testing.TB) {
	if !Supported {
		t.Skip("the processor lacks AVX2")
	}
}

func convertToBig(value limbs) *big.Int {
	result := new(big.Int)
	for _, limb := range slices.Backward(value[:]) {
		result.Add(result.Lsh(result, limbBits), new(big.Int).SetUint64(limb))
	}
	return result
}

// getMaxWord returns the largest word of an element of magnitude.
func getMaxWord(magnitude uint64) uint64 {
	if hasIFMA {
		return 1<<limbBits + 1<<18 - 1
	}
	return magnitude * (1<<evenDigitBits + 1<<8 + (1<<25+1<<18)<<32)
}

// generateElement favors the words at which a carry or an overflow is likely.
func generateElement(random *rand.Rand, magnitude uint64) (e element) {
	for lane := range LaneCount {
		e.setLane(lane, limbs{0, 1, limbMask - 18, limbMask, random.Uint64N(limbMask)})
		words := e.getWords(lane)
		choices := append(words[:], getMaxWord(magnitude))
		common := choices[random.IntN(len(choices))]
		for i := range limbCount {
			e[i][lane] = []uint64{common, choices[random.IntN(len(choices))]}[random.IntN(2)]
		}
	}
	return e
}

func TestFieldArithmeticMatchesBigIntegersAtTheLimbBounds(t *testing.T) {
	skipIfUnsupported(t)
	random := rand.New(rand.NewPCG(1, 0))
	for _, operation := range []struct {
		actual                               func(out, a, b *element)
		expected                             func(out, a, b *big.Int) *big.Int
		aMagnitude, bMagnitude, outMagnitude uint64
	}{
		{add, (*big.Int).Add, 2, 3, 5},
		{subtract, (*big.Int).Sub, 3, 1, 5},
		{multiply, (*big.Int).Mul, 5, 3, 1},
		{func(out, a, _ *element) { square(out, a) }, func(out, a, _ *big.Int) *big.Int { return out.Mul(a, a) }, 3, 1, 1},
		{func(out, a, _ *element) { *out = *a; normalize(out) }, func(out, a, _ *big.Int) *big.Int { return out.Set(a) }, 5, 1, 1},
	} {
		for range 1000 {
			a, b, out := generateElement(random, operation.aMagnitude), generateElement(random, operation.bMagnitude), element{}
			operation.actual(&out, &a, &b)
			for lane := range LaneCount {
				for _, word := range out.getWords(lane) {
					maxWord := getMaxWord(operation.outMagnitude)
					require.True(t, word <= maxWord && (hasIFMA || uint32(word) <= uint32(maxWord)), "word %#x exceeds %#x", word, maxWord)
				}
			}
			normalize(&out)
			for lane := range LaneCount {
				expected := operation.expected(new(big.Int), convertToBig(a.getWords(lane).unpack()), convertToBig(b.getWords(lane).unpack()))
				require.Equal(t, expected.Mod(expected, prime).String(), convertToBig(out.getLane(lane)).String())
			}
		}
	}
}

func BenchmarkVectorOperation(b *testing.B) {
	skipIfUnsupported(b)
	c := newAligned[bucketSummer]()
	for name, operation := range map[string]func(){
		"multiply":     func() { multiply(&c.sum.a, &c.sum.x, &c.sum.y) },
		"exponentiate": func() { exponentiate(c.powers[:]) },
		"add_affine":   func() { c.sum.addAffine(&c.addend.affinePoint) },
		"double":       func() { c.sum.double(1) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
