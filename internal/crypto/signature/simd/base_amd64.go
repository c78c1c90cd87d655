package simd

import (
	"slices"
	"sync"

	"filippo.io/edwards25519/field"
)

// maxSharedInversions is the number of products that share one field inversion.
const maxSharedInversions = 64

// laneDigits is the number of a scalar's digits that each lane handles: lane i
// takes those from i * laneDigits on.
var laneDigits = scalarBits / digitBits / LaneCount

// baseMultiplier is the working memory of MultiplyBase. Its vector fields come
// first to keep their alignment.
type baseMultiplier struct {
	sum    point
	addend cachedPoint
	// partialSums has LaneCount consecutive points per scalar.
	partialSums      [maxSharedInversions * maxLanes]row
	earlierZProducts [maxSharedInversions]field.Element
}

var baseMultiplierPool = sync.Pool{New: func() any { return newAligned[baseMultiplier]() }}

// getSigningTables returns getBaseTable as one table of selectLanes per position.
var getSigningTables = sync.OnceValue(func() (tables [][]uint64) {
	builder := newAligned[tableBuilder]()
	for position := range laneDigits {
		tables = append(tables, builder.convertToAffine(getBaseTable().getMultiples(position)))
	}
	return tables
})

func (b *tableBuilder) convertToAffine(multiples []row) []uint64 {
	elements := [...]*element{&b.cached.yPlusX, &b.cached.yMinusX, &b.cached.twiceDT}
	table := makeAligned[uint64](len(elements) * limbCount * (maxDigit + 1) * LaneCount)
	for digit := range maxDigit + 1 {
		loadRows(&b.cached.yPlusX, multiples[digit*LaneCount:], 1)
		b.powers[0][0] = b.cached.twiceZ
		normalize(&b.powers[0][0])
		scale := invert(b.powers[:1])
		for index, scaled := range elements {
			multiply(scaled, scaled, scale)
			for limb := range limbCount {
				copy(table[((index*limbCount+limb)*(maxDigit+1)+digit)*LaneCount:], scaled[limb][:LaneCount])
			}
		}
	}
	return table
}

// invert returns x^(p - 2) = (x^((p - 5) / 8))^8 x^3 for the x of its one input.
func invert(input []powers) *element {
	exponentiate(input)
	cube, result := &input[0][1], &input[0][len(powerChain)]
	for range 3 {
		square(result, result)
	}
	multiply(result, result, cube)
	return result
}

// MultiplyBase replaces each of scalars, a little-endian integer below 2^254,
// with the encoding of that multiple of the base point, in constant time.
func MultiplyBase(scalars [][32]byte) {
	m := baseMultiplierPool.Get().(*baseMultiplier)
	defer baseMultiplierPool.Put(m)
	for part := range slices.Chunk(scalars, maxSharedInversions) {
		for i := range part {
			scalar := DecodeScalar(&part[i])
			m.multiplyLanes(&scalar)
			storeRows(m.partialSums[i*LaneCount:], &m.sum.x)
		}
		m.encodeSums(part)
	}
}

// encodeSums sets each of encodings to the total of its partial sums.
func (m *baseMultiplier) encodeSums(encodings [][32]byte) {
	sums := m.partialSums[:len(encodings)*LaneCount]
	for len(sums) > len(encodings) {
		sums = m.addPairs(sums)
	}
	m.encodePoints(encodings, sums)
}

// multiplyLanes sets each lane of m.sum to the product for its digits of scalar.
func (m *baseMultiplier) multiplyLanes(scalar *Scalar) {
	biased := addBias(scalar, tableBias)
	for position, table := range getSigningTables() {
		var magnitudes [maxLanes]uint64
		var negativeMask uint64
		for lane := range LaneCount {
			magnitude, sign := biased.getDigit(uint(lane*laneDigits+position)*digitBits, digitBits)
			magnitudes[lane], negativeMask = magnitude, negativeMask|sign<<lane
		}
		selectLanes(&m.addend.affinePoint, &table[0], &magnitudes)
		negateLanes(&m.addend.affinePoint, uint8(negativeMask))
		if position == 0 {
			m.sum.setAffine(&m.addend.affinePoint)
		} else {
			m.sum.addAffine(&m.addend.affinePoint)
		}
	}
}

// addPairs replaces points, a prefix of m.partialSums, with the sums of its adjacent pairs.
func (m *baseMultiplier) addPairs(points []row) []row {
	for start := 0; start < len(points); start += 2 * LaneCount {
		loadRows(&m.sum.x, points[start+1:], 2)
		m.sum.toCached(&m.addend)
		loadRows(&m.sum.x, points[start:], 2)
		m.sum.add(&m.addend)
		storeRows(m.partialSums[start/2:], &m.sum.x)
	}
	return points[:len(points)/2]
}

// encodePoints divides by every z with one inversion, using Montgomery's trick.
func (m *baseMultiplier) encodePoints(encodings [][32]byte, points []row) {
	product := new(field.Element).One()
	for i := range points {
		z := points[i][2].toFieldElement()
		m.earlierZProducts[i] = *product
		product.Multiply(product, &z)
	}
	inverse := product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z := points[i][0].toFieldElement(), points[i][1].toFieldElement(), points[i][2].toFieldElement()
		inverseZ := new(field.Element).Multiply(inverse, &m.earlierZProducts[i])
		inverse.Multiply(inverse, &z)
		encodings[i] = [32]byte(y.Multiply(&y, inverseZ).Bytes())
		encodings[i][31] |= byte(x.Multiply(&x, inverseZ).IsNegative() << 7)
	}
}
