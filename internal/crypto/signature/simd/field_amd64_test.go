package simd

import (
	"math"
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

// getLimbBounds returns the extreme limbs of an element of magnitude.
func getLimbBounds(magnitude int64) (lowest, highest int64) {
	if hasIFMA {
		return 0, 1<<limbBits + 1<<18 - 1
	}
	highest = magnitude * (1<<(limbBits-1) + 1<<13)
	return -highest, highest
}

// generateElement favors the limbs at which a carry, a rounding tie or an overflow is likely.
func generateElement(random *rand.Rand, magnitude int64) (e element) {
	lowest, highest := getLimbBounds(magnitude)
	for lane := range LaneCount {
		choices := []int64{0, 1, 1 << (limbBits - 1), min(highest, limbMask-18), min(highest, limbMask), lowest, highest, lowest + random.Int64N(highest-lowest)}
		common := choices[random.IntN(len(choices))]
		for i := range limbCount {
			limb := []int64{common, choices[random.IntN(len(choices))]}[random.IntN(2)]
			if e[i][lane] = uint64(limb); !hasIFMA {
				e[i][lane] = math.Float64bits(float64(limb))
			}
		}
	}
	return e
}

// readLane returns a lane's integer, after checking that it has at most magnitude.
func readLane(t *testing.T, e *element, lane int, magnitude int64) *big.Int {
	lowest, highest := getLimbBounds(magnitude)
	result := new(big.Int)
	for i := limbCount - 1; i >= 0; i-- {
		limb := int64(e[i][lane])
		if !hasIFMA {
			limb = int64(math.Float64frombits(e[i][lane]))
		}
		if limb < lowest || limb > highest {
			t.Fatalf("limb is %d, expected %d to %d", limb, lowest, highest)
		}
		result.Add(result.Lsh(result, limbBits), big.NewInt(limb))
	}
	return result
}

func TestFieldArithmeticMatchesBigIntegersAtTheLimbBounds(t *testing.T) {
	skipIfUnsupported(t)
	random := rand.New(rand.NewPCG(1, 0))
	for _, operation := range []struct {
		actual                               func(out, a, b *element)
		expected                             func(out, a, b *big.Int) *big.Int
		aMagnitude, bMagnitude, outMagnitude int64
	}{
		{add, (*big.Int).Add, 2, 3, 5},
		{subtract, (*big.Int).Sub, 3, 2, 5},
		{multiply, (*big.Int).Mul, 3, 1, 1},
		{multiply, (*big.Int).Mul, 1, 3, 1},
		{func(out, a, _ *element) { square(out, a) }, func(out, a, _ *big.Int) *big.Int { return out.Mul(a, a) }, 1, 1, 1},
		{func(out, a, _ *element) { *out = *a; normalize(out) }, func(out, a, _ *big.Int) *big.Int { return out.Set(a) }, 5, 1, 1},
	} {
		for range 1000 {
			a, b, out := generateElement(random, operation.aMagnitude), generateElement(random, operation.bMagnitude), element{}
			operation.actual(&out, &a, &b)
			for lane := range LaneCount {
				readLane(t, &out, lane, operation.outMagnitude)
			}
			normalize(&out)
			for lane := range LaneCount {
				expected := operation.expected(new(big.Int), readLane(t, &a, lane, operation.aMagnitude), readLane(t, &b, lane, operation.bMagnitude))
				require.Equal(t, expected.Mod(expected, prime).String(), convertToBig(out.getLane(lane)).String())
				require.Equal(t, [2]bool{expected.Sign() == 0, expected.Bit(0) == 1}, [2]bool{out.isZero(lane), out.isOdd(lane)})
			}
		}
	}
}

// The formulas are polynomials, so the operands need not be points.
func TestPointAdditionMatchesBigIntegersAtTheLimbBounds(t *testing.T) {
	skipIfUnsupported(t)
	random := rand.New(rand.NewPCG(2, 0))
	for range 2000 {
		var p point
		var q affinePoint
		for _, operand := range []*element{&p.x, &p.y, &p.z, &p.t, &q.yPlusX, &q.yMinusX, &q.twiceDT} {
			*operand = generateElement(random, 1)
		}
		before, addend, negatedLanes := p, q, uint8(random.Uint32())
		negateLanes(&addend, negatedLanes)
		p.addAffine(&addend)
		for lane := range LaneCount {
			read := func(e *element) *big.Int { return readLane(t, e, lane, 1) }
			yPlusX, yMinusX, twiceDT := read(&q.yPlusX), read(&q.yMinusX), read(&q.twiceDT)
			if negatedLanes>>lane&1 == 1 {
				yPlusX, yMinusX, twiceDT = yMinusX, yPlusX, twiceDT.Neg(twiceDT)
			}
			a := yMinusX.Mul(yMinusX, new(big.Int).Sub(read(&before.y), read(&before.x)))
			b := yPlusX.Mul(yPlusX, new(big.Int).Add(read(&before.y), read(&before.x)))
			c := twiceDT.Mul(twiceDT, read(&before.t))
			e, f, g, h := new(big.Int).Sub(b, a), new(big.Int).Sub(read(&before.z), c), new(big.Int).Add(read(&before.z), c), new(big.Int).Add(b, a)
			for actual, factors := range map[*element][2]*big.Int{&p.x: {e, f}, &p.y: {g, h}, &p.z: {f, g}, &p.t: {e, h}} {
				difference := new(big.Int).Mul(factors[0], factors[1])
				require.Zero(t, difference.Mod(difference.Sub(difference, read(actual)), prime).Sign())
			}
		}
	}
}

func BenchmarkVectorOperation(b *testing.B) {
	skipIfUnsupported(b)
	c, d := newAligned[bucketSummer](), newAligned[decoder]()
	for name, operation := range map[string]func(){
		"multiply":     func() { multiply(&c.sum.a, &c.sum.x, &c.sum.y) },
		"exponentiate": func() { exponentiate(d.powers[:]) },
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
