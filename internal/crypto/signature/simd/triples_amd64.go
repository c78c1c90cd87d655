package simd

import (
	"slices"
	"sync"
)

// termGroup is one product of a scalar and a point per lane.
type termGroup struct {
	scalars   [maxLanes]biasedScalar
	multiples [(maxDigit + 1) * maxLanes]row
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
		c.sum.loadPoints(points[:LaneCount])
		c.sum.storeMultiples(c.groups[i].multiples[:], &c.addend, &c.cached)
	}
	c.sum.setIdentity()
	for bit := scalarBits - digitBits; bit >= 0; bit -= digitBits {
		c.sum.double(digitBits)
		for i := range c.groups {
			var selected selection
			for lane := range LaneCount {
				selected.selectDigit(c.groups[i].multiples[:], lane, &c.groups[i].scalars[lane], bit)
			}
			c.sum.addSelection(&selected, &c.addend)
		}
	}
	return &c.sum
}
