package simd

import (
	"encoding/binary"
	"math"
	"unsafe"

	"filippo.io/edwards25519/field"
)

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
	// interleavedCount is the number of independent exponentiations that hide
	// the latency of each other's squarings.
	interleavedCount = 4
)

// limbs is one integer modulo p = 2^255 - 19, in radix 2^51.
type limbs [limbCount]uint64

// element is one integer modulo p per lane.
//
// With AVX2, sums are not carried, so each element has a magnitude that bounds its
// limbs. It is 1 after multiply, square, normalize and setLane.
type element [limbCount][maxLanes]uint64

var (
	zero         = broadcast(limbs{})
	one          = broadcast(limbs{1})
	half         = broadcast(limbs{limbMask - 8, limbMask, limbMask, limbMask, limbMask >> 1})
	curveD       = broadcast(limbs{929955233495203, 466365720129213, 1662059464998953, 2033849074728123, 1442794654840575})
	twiceCurveD  = broadcast(limbs{1859910466990425, 932731440258426, 1072319116312658, 1815898335770999, 633789495995903})
	sqrtMinusOne = broadcast(limbs{1718705420411056, 234908883556509, 2233514472574048, 2117202627021982, 765476049583133})
)

// In the following functions, out may alias any operand.

// multiply requires magnitudes whose product is at most 3.
//
//go:noescape
func multiply(out, a, b *element)

// square requires the magnitude 1.
//
//go:noescape
func square(out, a *element)

// add also adds the magnitudes.
//
//go:noescape
func add(out, a, b *element)

// subtract also adds the magnitudes.
//
//go:noescape
func subtract(out, a, b *element)

//go:noescape
func normalize(e *element)

func broadcast(value limbs) *element {
	e := newAligned[element]()
	for lane := range LaneCount {
		e.setLane(lane, value)
	}
	return e
}

func (e *element) setWords(lane int, words *laneWords) {
	for i, word := range words {
		e[i][lane] = word
	}
}

func (e *element) getWords(lane int) laneWords {
	return laneWords{e[0][lane], e[1][lane], e[2][lane], e[3][lane], e[4][lane]}
}

func (e *element) setLane(lane int, value limbs) {
	words := value.pack()
	e.setWords(lane, &words)
}

// pack requires limbs below 2^51.
func (l limbs) pack() (words laneWords) {
	if hasIFMA {
		return laneWords(l)
	}
	carry := 19 * (l[limbCount-1] >> (limbBits - 1))
	for i, limb := range &l {
		const unusedBits = 64 - limbBits
		words[i], carry = math.Float64bits(float64(int64(limb<<unusedBits)>>unusedBits+int64(carry))), limb>>(limbBits-1)
	}
	return words
}

// getLane returns the representative in [0, p) of a lane of magnitude 1.
func (e *element) getLane(lane int) limbs { return e.getWords(lane).unpack().reduce() }

// unpack returns an integer below 2p for words of magnitude 1.
func (w laneWords) unpack() limbs {
	if !hasIFMA {
		for i, word := range &w {
			w[i] = uint64(int64(math.Float64frombits(word)) + limbMask)
		}
		w[0] -= 18
	}
	return limbs(w)
}

// decodeLimbs returns the low 255 bits of a little-endian integer.
func decodeLimbs(encoded *[32]byte) limbs {
	load := func(offset int) uint64 { return binary.LittleEndian.Uint64(encoded[offset:]) }
	return limbs{load(0) & limbMask, load(6) >> 3 & limbMask, load(12) >> 6 & limbMask, load(19) >> 1 & limbMask, load(24) >> 12 & limbMask}
}

// reduce returns the representative of l in [0, p).
func (l limbs) reduce() limbs {
	// l is below 2p, so the carry out of l + 19 is the multiple of p to subtract.
	carry := uint64(19)
	for _, limb := range l {
		carry = (limb + carry) >> limbBits
	}
	carry *= 19
	for i, limb := range l {
		l[i], carry = (limb+carry)&limbMask, (limb+carry)>>limbBits
	}
	return l
}

// isZero and isOdd require the magnitude 1. Signed limbs then give an integer between -p and p,
// which has the sign of its highest nonzero limb.
func (e *element) isZero(lane int) bool {
	if hasIFMA {
		return e.getLane(lane) == limbs{}
	}
	return (e[0][lane]|e[1][lane]|e[2][lane]|e[3][lane]|e[4][lane])&^signBit == 0
}

func (e *element) isOdd(lane int) bool {
	if hasIFMA || e[4][lane]&^signBit == 0 {
		return e.getLane(lane)[0]&1 == 1
	}
	return uint64(int64(math.Float64frombits(e[0][lane])))&1 != e[4][lane]/signBit
}

func (w laneWords) toFieldElement() (converted field.Element) {
	l := w.unpack().reduce()
	var encoded [32]byte
	for i, word := range [...]uint64{l[0] | l[1]<<51, l[1]>>13 | l[2]<<38, l[2]>>26 | l[3]<<25, l[3]>>39 | l[4]<<12} {
		binary.LittleEndian.PutUint64(encoded[8*i:], word)
	}
	_, _ = converted.SetBytes(encoded[:]) // Only a wrong length fails.
	return converted
}

// powerChain computes x^(2^252 - 3) = x^((p - 5) / 8). Entry i defines power
// i + 1 as an earlier power, squared repeatedly, times another; power 0 is x.
var powerChain = [...]struct{ base, squarings, factor int }{
	{0, 1, 0},   // 2^2 - 1
	{1, 2, 1},   // 2^4 - 1
	{2, 1, 0},   // 2^5 - 1
	{3, 5, 3},   // 2^10 - 1
	{4, 10, 4},  // 2^20 - 1
	{5, 20, 5},  // 2^40 - 1
	{6, 10, 4},  // 2^50 - 1
	{7, 50, 7},  // 2^100 - 1
	{8, 100, 8}, // 2^200 - 1
	{9, 50, 7},  // 2^250 - 1
	{10, 2, 0},  // 2^252 - 3
}

// powers holds x at index 0, and then the results of powerChain.
type powers [len(powerChain) + 1]element

// exponentiate evaluates powerChain on each of inputs in lockstep.
func exponentiate(inputs []powers) {
	for index, step := range powerChain {
		for i := range inputs {
			square(&inputs[i][index+1], &inputs[i][step.base])
		}
		squareEach(inputs, index+1, step.squarings-1)
		for i := range inputs {
			multiply(&inputs[i][index+1], &inputs[i][index+1], &inputs[i][step.factor])
		}
	}
}

// squareEach squares the power at index of each of inputs, repeatCount times.
func squareEach(inputs []powers, index, repeatCount int) {
	if !hasIFMA && repeatCount > 0 {
		squareEachAVX2(&inputs[0][index], len(inputs), unsafe.Sizeof(inputs[0]), repeatCount)
		return
	}
	for range repeatCount {
		for i := range inputs {
			square(&inputs[i][index], &inputs[i][index])
		}
	}
}

//go:noescape
func squareEachAVX2(first *element, count int, strideBytes uintptr, repeatCount int)
