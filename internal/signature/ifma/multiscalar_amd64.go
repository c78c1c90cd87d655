package ifma

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	// A scalar is written in signed digits from -maxDigit to maxDigit - 1. Adding
	// digitBias to each of its words leaves each digit plus maxDigit in a nibble.
	digitBias   = 0x8888888888888888
	scalarWords = 4
	digitBits   = 4
	maxDigit    = 1 << (digitBits - 1)
)

// zeroTerm is 0 times the identity, (0, 1).
var zeroTerm = Term{Point: [32]byte{1}}

// tableRow is one lane of a cachedPoint.
type tableRow struct {
	yPlusX, yMinusX, twiceZ, twiceDT limbs
}

// gatherLanes sets lane i of out to rows[i].
//
//go:noescape
func gatherLanes(out *cachedPoint, rows *[lanes]*tableRow)

// scatterLanes sets rows[i] to lane i of source.
//
//go:noescape
func scatterLanes(rows *[lanes]*tableRow, source *cachedPoint)

// negateLanes negates the lanes of p whose bit is set in mask. It leaves the limbs
// of twiceDT below 2^52 only, which suffices for multiply, their only use.
//
//go:noescape
func negateLanes(p *cachedPoint, mask uint8)

// termGroup is one product of a scalar and a point per lane.
type termGroup struct {
	encodings     [lanes][32]byte
	biasedScalars [scalarWords][lanes]uint64
	// valid marks the encodings that are points.
	valid [lanes]bool
	// table[digit][lane] is digit times the lane's point.
	table [maxDigit + 1][lanes]tableRow
}

// multiscalar computes, in each lane, a sum of products of scalars and points
// with Straus's method: all terms of a lane share one chain of doublings.
// It holds no pointer, and its vector fields come first to keep their alignment.
type multiscalar struct {
	sum            point
	addend, cached cachedPoint
	points         [interleavedCount]point
	powers         [interleavedCount]powers
	groups         [MaxTerms / lanes]termGroup
	groupCount     int
}

// reset makes room for termCount terms that are all zero.
func (m *multiscalar) reset(termCount int) {
	m.groupCount = (termCount + lanes - 1) / lanes
	for index := range m.groupCount * lanes {
		m.setTerm(index, &zeroTerm)
	}
}

// setTerm sets the term at index, which belongs to lane index % lanes.
func (m *multiscalar) setTerm(index int, term *Term) {
	group, lane := &m.groups[index/lanes], index%lanes
	group.encodings[lane] = term.Point
	for i, word := range biasScalar(&term.Scalar) {
		group.biasedScalars[i][lane] = word
	}
}

func biasScalar(scalar *[32]byte) (words [scalarWords]uint64) {
	var carry uint64
	for i := range words {
		words[i], carry = bits.Add64(binary.LittleEndian.Uint64(scalar[8*i:]), digitBias, carry)
	}
	return words
}

// splitDigit returns the digit at bit of a biased word, without a branch.
// sign is 1 if the digit is negative.
func splitDigit(word uint64, bit uint) (magnitude, sign uint64) {
	digit := word>>(bit%64)%(2*maxDigit) - maxDigit
	sign = digit >> 63
	return (digit ^ -sign) + sign, sign
}

// evaluate sets sum and reports the lanes in which every encoding is a point.
func (m *multiscalar) evaluate() (valid [lanes]bool) {
	groups := m.groups[:m.groupCount]
	for interleaved := range slices.Chunk(groups, interleavedCount) {
		m.decodePoints(interleaved)
		for i := range interleaved {
			m.buildTable(&interleaved[i], &m.points[i])
		}
	}
	m.sum.setIdentity()
	for bit := 64*scalarWords - digitBits; bit >= 0; bit -= digitBits {
		m.sum.double(digitBits)
		for i := range groups {
			m.addDigits(&groups[i], uint(bit))
		}
	}
	for lane := range lanes {
		valid[lane] = true
		for i := range groups {
			valid[lane] = valid[lane] && groups[i].valid[lane]
		}
	}
	return valid
}

// addDigits adds each lane's point times the digit at bit of its scalar.
func (m *multiscalar) addDigits(group *termGroup, bit uint) {
	var rows [lanes]*tableRow
	var negativeMask, anyDigit uint64
	for lane, word := range &group.biasedScalars[bit/64] {
		magnitude, sign := splitDigit(word, bit)
		rows[lane] = &group.table[magnitude][lane]
		negativeMask, anyDigit = negativeMask|sign<<lane, anyDigit|magnitude
	}
	if anyDigit == 0 {
		return
	}
	gatherLanes(&m.addend, &rows)
	negateLanes(&m.addend, uint8(negativeMask))
	m.sum.add(&m.addend)
}

// decodePoints decodes the encodings of groups into m.points.
func (m *multiscalar) decodePoints(groups []termGroup) {
	for i := range groups {
		m.points[i].startDecoding(&groups[i].encodings, &m.powers[i][0])
	}
	exponentiate(m.powers[:len(groups)])
	for i := range groups {
		groups[i].valid = m.points[i].finishDecoding(&groups[i].encodings, &m.powers[i][len(powerChain)])
	}
}

// buildTable overwrites multiple, which holds the points of group.
func (m *multiscalar) buildTable(group *termGroup, multiple *point) {
	for lane := range lanes {
		group.table[0][lane] = tableRow{yPlusX: limbs{1}, yMinusX: limbs{1}, twiceZ: limbs{2}, twiceDT: limbs{}}
	}
	multiple.toCached(&m.addend)
	group.storeRows(1, &m.addend)
	for digit := 2; digit <= maxDigit; digit++ {
		multiple.add(&m.addend)
		multiple.toCached(&m.cached)
		group.storeRows(digit, &m.cached)
	}
}

func (g *termGroup) storeRows(digit int, source *cachedPoint) {
	var rows [lanes]*tableRow
	for lane := range lanes {
		rows[lane] = &g.table[digit][lane]
	}
	scatterLanes(&rows, source)
}
