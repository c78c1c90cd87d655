package ifma

import (
	"sync"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// laneDigits is the number of a scalar's digits that each lane handles: lane i
// takes those of the i-th 32 bits.
const laneDigits = 32 / digitBits

// baseTable holds, at [position][digit] in lane i, the base point times
// digit * 16^position * 2^(32i).
type baseTable [laneDigits][maxDigit + 1]cachedPoint

// baseMultiplier is the working memory of MultiplyBase.
type baseMultiplier struct {
	sum    point
	addend cachedPoint
}

var baseMultiplierPool = sync.Pool{New: func() any { return newAligned[baseMultiplier]() }}

// selectLanes sets lane i of out to lane i of table[indexes[i]]. It reads the
// whole table, so its memory accesses do not depend on indexes.
//
//go:noescape
func selectLanes(out *cachedPoint, table *[maxDigit + 1]cachedPoint, indexes *[lanes]uint64)

var getBaseTable = sync.OnceValue(func() *baseTable {
	m, table, base := newAligned[multiscalar](), newAligned[baseTable](), edwards25519.NewGeneratorPoint()
	for lane := range lanes {
		m.groups[0].encodings[lane] = [32]byte(base.Bytes())
		for range laneDigits * digitBits {
			base.Add(base, base)
		}
	}
	m.decodePoints(m.groups[:1])
	for position := range table {
		m.points[0].toCached(&m.addend)
		m.points[0].double(digitBits)
		m.sum.setIdentity()
		for digit := range table[position] {
			m.sum.toCached(&table[position][digit])
			m.sum.add(&m.addend)
		}
	}
	return table
})

// MultiplyBase replaces each of scalars, a little-endian integer below 2^254,
// with the encoding of that multiple of the base point, in constant time.
// All results share one field inversion.
func MultiplyBase(scalars [][32]byte) {
	m := baseMultiplierPool.Get().(*baseMultiplier)
	defer baseMultiplierPool.Put(m)
	points := make([]struct{ x, y, z, earlierZProduct field.Element }, len(scalars))
	product := new(field.Element).One()
	for i := range points {
		m.multiply(&scalars[i])
		p := &points[i]
		p.x, p.y, p.z, p.earlierZProduct = m.sum.x.convertFirstLane(), m.sum.y.convertFirstLane(), m.sum.z.convertFirstLane(), *product
		product.Multiply(product, &p.z)
	}
	inverse := product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		p := &points[i]
		inverseZ := new(field.Element).Multiply(inverse, &p.earlierZProduct)
		inverse.Multiply(inverse, &p.z)
		scalars[i] = [32]byte(p.y.Multiply(&p.y, inverseZ).Bytes())
		scalars[i][31] |= byte(p.x.Multiply(&p.x, inverseZ).IsNegative() << 7)
	}
}

func (m *baseMultiplier) multiply(scalar *[32]byte) {
	table, words := getBaseTable(), biasScalar(scalar)
	m.sum.setIdentity()
	for position := range table {
		var magnitudes [lanes]uint64
		var negativeMask uint64
		for lane := range lanes {
			magnitude, sign := splitDigit(words[lane/2], uint(lane%2*laneDigits+position)*digitBits)
			magnitudes[lane], negativeMask = magnitude, negativeMask|sign<<lane
		}
		selectLanes(&m.addend, &table[position], &magnitudes)
		negateLanes(&m.addend, uint8(negativeMask))
		m.sum.add(&m.addend)
	}
	m.sum.sumLanes(&m.addend)
}
