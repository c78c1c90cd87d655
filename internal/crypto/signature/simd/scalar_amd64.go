package simd

import "math/bits"

const (
	scalarBits = 256
	// digitBits is the width of a digit that selects from a table of maxDigit multiples.
	digitBits = 4
	maxDigit  = 1 << (digitBits - 1)
)

// biasedScalar is a scalar plus a bias that has the highest bit of each digit set.
// A field of w bits then holds a signed digit, from -2^(w-1) to 2^(w-1) - 1, plus 2^(w-1).
type biasedScalar Scalar

// tableBias is the bias for digits of digitBits.
const tableBias = 0x8888888888888888

// addBias adds bias to each word.
func addBias(scalar *Scalar, bias uint64) (sum biasedScalar) {
	var carry uint64
	for i := range sum {
		sum[i], carry = bits.Add64(scalar[i], bias, carry)
	}
	return sum
}

// getDigit returns the digit of width bits at bit, which must lie within one word,
// without a branch on its value. sign is 1 if the digit is negative.
func (s *biasedScalar) getDigit(bit, width uint) (magnitude, sign uint64) {
	base := uint64(1) << (width % 64)
	digit := s[bit%scalarBits/64]>>(bit%64)&(base-1) - base/2
	sign = digit >> 63
	return (digit ^ -sign) + sign, sign
}
