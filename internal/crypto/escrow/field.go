package escrow

import "encoding/binary"

// The field is GF(2^8) with the modulus 0x11B. Addition is XOR.

// getPoint returns the field element at which matcher evaluates the sharing polynomials.
func getPoint(matcher int) byte { return byte(matcher + 1) }

// doubleBytes multiplies each of eight field elements by 2.
func doubleBytes(elements uint64) uint64 {
	const highBits = 0x8080808080808080
	return (elements&^highBits)<<1 ^ (elements&highBits)>>7*0x1B
}

// multiplyBytes multiplies each of eight field elements by factor, in constant time.
func multiplyBytes(elements uint64, factor byte) (product uint64) {
	for bit := range 8 {
		product ^= elements & -uint64(factor>>bit&1)
		elements = doubleBytes(elements)
	}
	return product
}

func multiplyElements(a, b byte) byte { return byte(multiplyBytes(uint64(a), b)) }

// divideElements returns dividend * divisor^254.
func divideElements(dividend, divisor byte) byte {
	for range 7 {
		divisor = multiplyElements(divisor, divisor)
		dividend = multiplyElements(dividend, divisor)
	}
	return dividend
}

// multiplier holds the products of one factor with each low nibble and with each high nibble.
type multiplier struct{ low, high [16]byte }

func newMultiplier(factor byte) (m multiplier) {
	for i, nibbles := range [...]uint64{0x0001020304050607, 0x08090a0b0c0d0e0f} {
		binary.BigEndian.PutUint64(m.low[8*i:], multiplyBytes(nibbles, factor))
		binary.BigEndian.PutUint64(m.high[8*i:], multiplyBytes(nibbles<<4, factor))
	}
	return m
}

// addProduct adds the factor times source to sum, in constant time. Both have the same length, a multiple of KeyBytes.
func (m *multiplier) addProduct(sum, source []byte) {
	factor := m.low[1]
	for offset := m.addProductPrefix(sum, source); offset < len(sum); offset += 8 {
		product := multiplyBytes(binary.LittleEndian.Uint64(source[offset:]), factor)
		binary.LittleEndian.PutUint64(sum[offset:], binary.LittleEndian.Uint64(sum[offset:])^product)
	}
}

// evaluateBasis returns the value at x of the lowest-degree polynomial that is 1 at
// unitPoint and 0 at the point of each matcher in roots.
func evaluateBasis(roots Set, unitPoint, x byte) byte {
	numerator, denominator := byte(1), byte(1)
	for matcher := range MaxMatchers {
		if roots>>matcher&1 == 1 {
			numerator = multiplyElements(numerator, x^getPoint(matcher))
			denominator = multiplyElements(denominator, unitPoint^getPoint(matcher))
		}
	}
	return divideElements(numerator, denominator)
}
