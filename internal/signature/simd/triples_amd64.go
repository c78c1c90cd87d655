package simd

import (
	"slices"
	"sync"
)

// termGroup is one product of a scalar and a point per lane.
type termGroup struct {
	scalars [maxLanes]biasedScalar
	// table[digit][lane] is the cachedPoint of digit times the lane's point.
	table [maxDigit + 1][maxLanes]row
}

// tripleChecker computes one sum of three terms per lane with Straus's method: the
// terms share one chain of doublings. Its vector fields come first to keep their alignment.
type tripleChecker struct {
	decoder
	sum            point
	addend, cached cachedPoint
	groups         [3]termGroup
}

var tripleCheckerPool = sync.Pool{New: func() any { return newAligned[tripleChecker]() }}

// CheckTriples reports for each of triples, in variable time, whether its points are
// valid and its sum has small order.
func CheckTriples(triples [][3]Term) []bool {
	c := tripleCheckerPool.Get().(*tripleChecker)
	defer tripleCheckerPool.Put(c)
	points := make([]*Point, 0, 3*len(triples))
	for i := range triples {
		points = appendPoints(points, triples[i][:])
	}
	c.decodePoints(points)
	results := make([]bool, 0, len(triples))
	for part := range slices.Chunk(triples, LaneCount) {
		small := c.evaluateSums(part).hasSmallOrder()
		for lane := range part {
			results = append(results, small[lane] && hasValidPoints(part[lane][:]))
		}
	}
	return results
}

// evaluateSums returns the sum of triples[i] in lane i.
func (c *tripleChecker) evaluateSums(triples [][3]Term) *point {
	for i := range c.groups {
		var points [maxLanes]*Point
		for lane := range LaneCount {
			term := &triples[min(lane, len(triples)-1)][i]
			points[lane], c.groups[i].scalars[lane] = term.Point, addBias(&term.Scalar, &tableBias)
		}
		c.buildTable(&c.groups[i], points[:LaneCount])
	}
	c.sum.setIdentity()
	for bit := scalarBits - digitBits; bit >= 0; bit -= digitBits {
		c.sum.double(digitBits)
		for i := range c.groups {
			c.addDigits(&c.groups[i], uint(bit))
		}
	}
	return &c.sum
}

// buildTable overwrites c.sum.
func (c *tripleChecker) buildTable(group *termGroup, points []*Point) {
	for lane := range LaneCount {
		group.table[0][lane] = cachedIdentityRow
	}
	c.sum.loadPoints(points)
	c.sum.toCached(&c.addend)
	storeRows(group.table[1][:], &c.addend.yPlusX)
	for digit := 2; digit <= maxDigit; digit++ {
		c.sum.add(&c.addend)
		c.sum.toCached(&c.cached)
		storeRows(group.table[digit][:], &c.cached.yPlusX)
	}
}

// addDigits adds each lane's point times the digit at bit of its scalar.
func (c *tripleChecker) addDigits(group *termGroup, bit uint) {
	var rows [maxLanes]*row
	var negativeMask, anyDigit uint64
	for lane := range LaneCount {
		magnitude, sign := group.scalars[lane].getDigit(bit, digitBits)
		rows[lane] = &group.table[magnitude][lane]
		negativeMask, anyDigit = negativeMask|sign<<lane, anyDigit|magnitude
	}
	if anyDigit == 0 {
		return
	}
	gatherLanes(&c.addend.yPlusX, &rows)
	negateLanes(&c.addend.affinePoint, uint8(negativeMask))
	c.sum.add(&c.addend)
}
