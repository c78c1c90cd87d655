package ifma

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// A scalar is written in signed digits from -maxDigit to maxDigit.
	digitBits = 4
	maxDigit  = 1 << (digitBits - 1)
	maxDigits = 256 / digitBits
	// maxGroups holds two terms per signature and the base point.
	maxGroups = 2*maxCombinedItems/lanes + 1
)

// identityEncoding is the encoding of the point (0, 1).
var identityEncoding = [32]byte{1}

// tableRow is one lane of a cachedPoint.
type tableRow struct {
	yPlusX, yMinusX, twiceZ, twiceDT limbs
}

// gatherLanes sets lane i of out to rows[i].
//
//go:noescape
func gatherLanes(out *cachedPoint, rows *[lanes]*tableRow)

func (r *tableRow) setFromLane(source *cachedPoint, lane int) {
	for i := range limbCount {
		r.yPlusX[i], r.yMinusX[i] = source.yPlusX[i][lane], source.yMinusX[i][lane]
		r.twiceZ[i], r.twiceDT[i] = source.twiceZ[i][lane], source.twiceDT[i][lane]
	}
}

// setNegation leaves twiceDT below 2^52, which suffices for multiply, its only use.
func (r *tableRow) setNegation(source *tableRow) {
	r.yPlusX, r.yMinusX, r.twiceZ = source.yMinusX, source.yPlusX, source.twiceZ
	for i := range limbCount {
		r.twiceDT[i] = 2*limbMask - source.twiceDT[i]
	}
	r.twiceDT[0] -= 2 * 18
}

// termGroup is one product of a scalar and a point per lane.
type termGroup struct {
	encodings [lanes][32]byte
	digits    [maxDigits][lanes]int8
	// valid marks the encodings that are points.
	valid [lanes]bool
	// table[lane][maxDigit+digit] is digit times the lane's point.
	table [lanes][2*maxDigit + 1]tableRow
}

// multiscalar computes, in each lane, a sum of products of scalars and points
// with Straus's method: all terms of a lane share one chain of doublings.
// It holds no pointer, and its vector fields come first to keep their alignment.
type multiscalar struct {
	sum            point
	addend, cached cachedPoint
	points         [interleavedCount]point
	powers         [interleavedCount]powers
	groups         [maxGroups]termGroup
	groupCount     int
}

// reset makes room for termCount terms that are all zero.
func (m *multiscalar) reset(termCount int) {
	m.groupCount = (termCount + lanes - 1) / lanes
	for i := range m.groupCount {
		clear(m.groups[i].digits[:])
		for lane := range lanes {
			m.groups[i].encodings[lane] = identityEncoding
		}
	}
}

// setTerm sets the term at index, which belongs to lane index % lanes.
func (m *multiscalar) setTerm(index int, factor *scalar.Scalar, encoding [32]byte) {
	group, lane := &m.groups[index/lanes], index%lanes
	group.encodings[lane] = encoding
	for position, digit := range factor.ToRadix16() {
		group.digits[position][lane] = digit
	}
}

// evaluate sets sum and reports the lanes in which every encoding is a point.
func (m *multiscalar) evaluate() (valid [lanes]bool) {
	groups := m.groups[:m.groupCount]
	for interleaved := range slices.Chunk(groups, interleavedCount) {
		m.decodePoints(interleaved)
	}
	m.sum.setIdentity()
	for position := maxDigits - 1; position >= 0; position-- {
		m.sum.double(digitBits)
		for i := range groups {
			m.addDigits(&groups[i], &groups[i].digits[position])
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

func (m *multiscalar) addDigits(group *termGroup, digits *[lanes]int8) {
	if *digits == [lanes]int8{} {
		return
	}
	var rows [lanes]*tableRow
	for lane, digit := range digits {
		rows[lane] = &group.table[lane][maxDigit+digit]
	}
	gatherLanes(&m.addend, &rows)
	m.sum.add(&m.addend)
}

func (m *multiscalar) decodePoints(groups []termGroup) {
	for i := range groups {
		m.points[i].startDecoding(&groups[i].encodings, &m.powers[i][0])
	}
	exponentiate(m.powers[:len(groups)])
	for i := range groups {
		groups[i].valid = m.points[i].finishDecoding(&groups[i].encodings, &m.powers[i][len(powerChain)])
		m.buildTable(&groups[i], &m.points[i])
	}
}

// buildTable overwrites multiple, which holds the points of group.
func (m *multiscalar) buildTable(group *termGroup, multiple *point) {
	source := &m.addend
	multiple.toCached(source)
	for digit := 1; digit <= maxDigit; digit++ {
		if digit > 1 {
			source = &m.cached
			multiple.add(&m.addend)
			multiple.toCached(source)
		}
		for lane := range lanes {
			group.table[lane][maxDigit+digit].setFromLane(source, lane)
		}
	}
	for lane := range lanes {
		rows := &group.table[lane]
		rows[maxDigit] = tableRow{yPlusX: limbs{1}, yMinusX: limbs{1}, twiceZ: limbs{2}}
		for digit := 1; digit <= maxDigit; digit++ {
			rows[maxDigit-digit].setNegation(&rows[maxDigit+digit])
		}
	}
}
