package signature

import (
	"encoding/binary"
	"math/big"
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature/simd"
)

// groupOrder is 2^252 plus two words.
var groupOrder = simd.Scalar{0x5812631a5cf5d3ed, 0x14def9dea2f79cd6, 0, 1 << orderTopBit}

// orderTopBit is the bit of 2^252 in the last word of a scalar.
const orderTopBit = 60

// wideScalar is a little-endian integer on which verification computes, in variable time.
// The library's scalars would convert each operand to Montgomery form and back.
type wideScalar [8]uint64

// highWordWeights holds the weight of each word in the high half of a wideScalar, modulo groupOrder.
var highWordWeights = func() (weights [4]simd.Scalar) {
	encoded := groupOrder.Encode()
	slices.Reverse(encoded[:])
	order := new(big.Int).SetBytes(encoded[:])
	for i := range weights {
		new(big.Int).Exp(big.NewInt(2), big.NewInt(int64(256+64*i)), order).FillBytes(encoded[:])
		slices.Reverse(encoded[:])
		weights[i] = simd.DecodeScalar(&encoded)
	}
	return weights
}()

// factor is the little-endian magnitude of an equation's random factor.
type factor [2]uint64

// decodeFactor uses one bit as a sign, because simd.Sum takes a third pass for a magnitude of 128 bits.
func decodeFactor(random []byte) (magnitude factor, isNegative bool) {
	high := binary.LittleEndian.Uint64(random[factorBytes/2:])
	return factor{binary.LittleEndian.Uint64(random), high >> 1}, high&1 == 1
}

// negateScalar takes a scalar below 2^254, and returns one of at most 4 * groupOrder.
func negateScalar(scalar *simd.Scalar) simd.Scalar {
	var multiple wideScalar
	multiple.addProduct(&groupOrder, 4)
	difference, _ := subtractScalars((*simd.Scalar)(multiple[:]), scalar)
	return difference
}

// addFactorProduct requires that the result fits seven words.
func (w *wideScalar) addFactorProduct(scalar *simd.Scalar, multiplier factor) {
	addWordProduct((*[7]uint64)(w[:]), scalar, multiplier[0])
	addWordProduct((*[7]uint64)(w[1:]), scalar, multiplier[1])
}

// addProduct requires that the result fits seven words.
func (w *wideScalar) addProduct(scalar *simd.Scalar, word uint64) {
	addWordProduct((*[7]uint64)(w[:]), scalar, word)
}

func addWordProduct(w *[7]uint64, scalar *simd.Scalar, word uint64) {
	high0, low0 := bits.Mul64(scalar[0], word)
	high1, low1 := bits.Mul64(scalar[1], word)
	high2, low2 := bits.Mul64(scalar[2], word)
	high3, low3 := bits.Mul64(scalar[3], word)
	low1, carry := bits.Add64(low1, high0, 0)
	low2, carry = bits.Add64(low2, high1, carry)
	low3, carry = bits.Add64(low3, high2, carry)
	high3 += carry
	w[0], carry = bits.Add64(w[0], low0, 0)
	w[1], carry = bits.Add64(w[1], low1, carry)
	w[2], carry = bits.Add64(w[2], low2, carry)
	w[3], carry = bits.Add64(w[3], low3, carry)
	w[4], carry = bits.Add64(w[4], high3, carry)
	w[5], carry = bits.Add64(w[5], 0, carry)
	w[6] += carry
}

// reduce returns a scalar below 2^254 that is congruent to w modulo groupOrder.
func (w *wideScalar) reduce() simd.Scalar {
	folded := wideScalar{w[0], w[1], w[2], w[3]}
	for i, word := range w[4:] {
		if word != 0 {
			folded.addProduct(&highWordWeights[i], word)
		}
	}
	// folded is below 2^319, and 2^252 is congruent to minus the low words of groupOrder.
	quotient := simd.Scalar{folded[3]>>orderTopBit | folded[4]<<(64-orderTopBit), folded[4] >> orderTopBit}
	var excess wideScalar
	excess.addProduct(&quotient, groupOrder[0])
	excess.addProduct(&simd.Scalar{0, quotient[0], quotient[1]}, groupOrder[1])
	folded[3] &= 1<<orderTopBit - 1
	folded.addProduct(&groupOrder, 1)
	difference, _ := subtractScalars((*simd.Scalar)(folded[:]), (*simd.Scalar)(excess[:]))
	return difference
}

func subtractScalars(a, b *simd.Scalar) (difference simd.Scalar, isNegative bool) {
	var borrow uint64
	for i := range difference {
		difference[i], borrow = bits.Sub64(a[i], b[i], borrow)
	}
	return difference, borrow != 0
}

// negateCanonical returns groupOrder minus encoded, and whether encoded is below groupOrder.
func negateCanonical(encoded *[32]byte) (negated simd.Scalar, isCanonical bool) {
	scalar := simd.DecodeScalar(encoded)
	negated, isNegative := subtractScalars(&groupOrder, &scalar)
	return negated, !isNegative && negated != simd.Scalar{}
}
