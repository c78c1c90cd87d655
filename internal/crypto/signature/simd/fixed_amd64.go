package simd

import (
	"sync"

	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/platform/memory"
)

// Table holds multiples of one point, so that a product needs no doubling. It takes 90 KiB.
type Table struct {
	// rows[(position*(maxDigit+1)+digit)*LaneCount+lane] is the cachedPoint of the
	// point times digit * 16^(position + lane*laneDigits).
	rows []row
}

var getBaseTable = sync.OnceValue(func() *Table { return NewTable(edwards25519.NewGeneratorPoint()) })

type tableBuilder struct {
	decoder
	power, multiple point
	addend, cached  cachedPoint
}

// NewTable returns the table of source.
func NewTable(source *edwards25519.Point) *Table {
	points, shifted := make([]*Point, LaneCount), new(edwards25519.Point).Set(source)
	for lane := range points {
		points[lane] = &Point{Encoding: [32]byte(shifted.Bytes())}
		for range laneDigits * digitBits {
			shifted.Add(shifted, shifted)
		}
	}
	b, table := newAligned[tableBuilder](), &Table{make([]row, laneDigits*(maxDigit+1)*LaneCount)}
	b.computeRoots(points)
	b.power = b.points[0]
	for position := range laneDigits {
		b.multiple = b.power
		b.multiple.storeMultiples(table.getMultiples(position), &b.addend, &b.cached)
		b.power.double(digitBits)
	}
	return table
}

func (t *Table) getMultiples(position int) []row { return t.rows[position*(maxDigit+1)*LaneCount:] }

// storeMultiples sets rows[digit*LaneCount+lane] to the cachedPoint of digit times that
// lane of p, for digits up to maxDigit. It overwrites p and both temporaries.
func (p *point) storeMultiples(rows []row, addend, cached *cachedPoint) {
	for lane := range LaneCount {
		rows[lane] = cachedIdentityRow
	}
	p.toCached(addend)
	storeRows(rows[LaneCount:], &addend.yPlusX)
	for digit := 2; digit <= maxDigit; digit++ {
		p.add(addend)
		p.toCached(cached)
		storeRows(rows[digit*LaneCount:], &cached.yPlusX)
	}
}

// selection is one signed multiple per lane, from rows that storeMultiples wrote.
type selection struct {
	rows                   [maxLanes]*row
	negativeMask, anyDigit uint64
}

func (s *selection) selectDigit(multiples []row, lane int, scalar *biasedScalar, bit int) {
	magnitude, sign := scalar.getDigit(uint(bit), digitBits)
	s.rows[lane] = &multiples[int(magnitude)*LaneCount+lane]
	s.negativeMask, s.anyDigit = s.negativeMask|sign<<lane, s.anyDigit|magnitude
}

func (p *point) addSelection(selected *selection, temporary *cachedPoint) {
	if selected.anyDigit != 0 {
		gatherLanes(&temporary.yPlusX, &selected.rows)
		negateLanes(&temporary.affinePoint, uint8(selected.negativeMask))
		p.add(temporary)
	}
}

// AddBaseProduct returns, in variable time, the encoding of scalar times the table's point
// plus baseScalar times the base point. Both are below 2^254.
func (t *Table) AddBaseProduct(scalar, baseScalar *Scalar) [32]byte {
	selections := t.appendSelections(make([]selection, 0, 2*scalarBits/digitBits/(maxLanes/2)), scalar)
	selections = getBaseTable().appendSelections(selections, baseScalar)
	m := baseMultiplierPool.Get().(*baseMultiplier)
	defer baseMultiplierPool.Put(m)
	m.sum.setIdentity()
	for i := range selections {
		m.sum.addSelection(&selections[i], &m.addend)
	}
	storeRows(m.partialSums[:], &m.sum.x)
	var encodings [1][32]byte
	m.encodeSums(encodings[:])
	return encodings[0]
}

func (t *Table) appendSelections(selections []selection, scalar *Scalar) []selection {
	biased := addBias(scalar, tableBias)
	for position := range laneDigits {
		var selected selection
		for lane := range LaneCount {
			selected.selectDigit(t.getMultiples(position), lane, &biased, (lane*laneDigits+position)*digitBits)
			memory.PrefetchValue(selected.rows[lane])
		}
		selections = append(selections, selected)
	}
	return selections
}
