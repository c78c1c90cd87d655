package ifma

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func convertToBig(value limbs) *big.Int {
	result := new(big.Int)
	for _, limb := range slices.Backward(value[:]) {
		result.Add(result.Lsh(result, limbBits), new(big.Int).SetUint64(limb))
	}
	return result
}

func TestFieldArithmeticMatchesBigIntegersAtTheLimbBounds(t *testing.T) {
	if !Supported {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
	const limbBound = uint64(1<<limbBits + 1<<18)
	prime := convertToBig(limbs{limbMask - 18, limbMask, limbMask, limbMask, limbMask})
	random := rand.New(rand.NewPCG(1, 0))
	generateElement := func() (e element) {
		for lane := range lanes {
			choices := []uint64{0, 1, limbMask - 18, limbMask, limbBound - 1, random.Uint64N(limbBound)}
			common := choices[random.IntN(len(choices))]
			for i := range limbCount {
				e[i][lane] = []uint64{common, choices[random.IntN(len(choices))]}[random.IntN(2)]
			}
		}
		return e
	}
	for _, operation := range []struct {
		actual   func(out, a, b *element)
		expected func(out, a, b *big.Int) *big.Int
	}{
		{add, (*big.Int).Add},
		{subtract, (*big.Int).Sub},
		{multiply, (*big.Int).Mul},
		{func(out, a, _ *element) { square(out, a) }, func(out, a, _ *big.Int) *big.Int { return out.Mul(a, a) }},
	} {
		for range 1000 {
			a, b, out := generateElement(), generateElement(), element{}
			operation.actual(&out, &a, &b)
			for lane := range lanes {
				actual := out.getLane(lane)
				expected := operation.expected(new(big.Int), convertToBig(a.getLane(lane)), convertToBig(b.getLane(lane)))
				require.Equal(t, expected.Mod(expected, prime).String(), convertToBig(actual.reduce()).String())
				require.Less(t, slices.Max(actual[:]), limbBound)
			}
		}
	}
}
