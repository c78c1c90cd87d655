package simd

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

const (
	// MaxTerms bounds one sum.
	MaxTerms = 1024

	halfBits      = scalarBits / 2
	maxWindowBits = 8
)

// laneBits is the share of half a scalar that one lane handles.
var laneBits = halfBits / LaneCount

// bucketSummer computes a sum with Pippenger's bucket method. The lanes work on
// different bits of the same term, so each has its own buckets and none conflict.
// The halves of the scalars are summed separately, since many terms have no high half.
// Its vector fields come first to keep their alignment.
type bucketSummer struct {
	decoder
	sum, bucket, runningSum point
	addend                  cachedPoint
	// buckets[digit*LaneCount+lane] is the sum of the points with that digit. Digit 0 is never read.
	buckets [(1<<(maxWindowBits-1) + 1) * maxLanes]row
	// termRows has each term's point in the form that broadcastPoint reads.
	termRows [MaxTerms]row
	scalars  [MaxTerms]biasedScalar
}

var bucketSummerPool = sync.Pool{New: func() any { return newAligned[bucketSummer]() }}

// Sum returns, in variable time, the sum of at most MaxTerms terms, or nil if one has
// an invalid point. A scalar below 2^126 costs half as much as a full one.
func Sum(terms []Term) *edwards25519.Point {
	s := bucketSummerPool.Get().(*bucketSummer)
	defer bucketSummerPool.Put(s)
	points := appendPoints(make([]*Point, 0, len(terms)), terms)
	if s.decodePoints(points); !hasValidPoints(terms) {
		return nil
	}
	s.storeTermRows(points)

	lowWidths, highWidths := chooseWindows(len(terms)), chooseWindows(countLongScalars(terms))
	lowBias, highBias := computeBiasWord(lowWidths), computeBiasWord(highWidths)
	for i := range terms {
		s.scalars[i] = addBias(&terms[i].Scalar, &biasedScalar{lowBias, lowBias, highBias, highBias})
	}
	s.sum.setIdentity()
	s.addHalf(len(terms), halfBits, highWidths)
	s.sum.double(halfBits - laneBits)
	s.addHalf(len(terms), 0, lowWidths)
	s.combineLanes()
	return s.sum.convertFirstLane()
}

// countLongScalars counts the scalars that have digits in most windows of the high half.
func countLongScalars(terms []Term) (count int) {
	for i := range terms {
		if [8]byte(terms[i].Scalar[24:]) != [8]byte{} {
			count++
		}
	}
	return count
}

func (s *bucketSummer) storeTermRows(points []*Point) {
	for start := 0; start < len(points); start += LaneCount {
		s.bucket.loadPoints(points[start:min(start+LaneCount, len(points))])
		s.bucket.toAffine(&s.addend.affinePoint, half)
		subtract(&s.addend.twiceZ, zero, &s.addend.twiceDT)
		storeRows(s.termRows[start:], &s.addend.yPlusX)
	}
}

// chooseWindows divides laneBits into the digit widths that need the fewest
// additions for termCount terms: one per term and window, and two per bucket.
func chooseWindows(termCount int) (widths []int) {
	countAdditions := func(windowCount int) int {
		return windowCount*termCount + (windowCount+laneBits%windowCount)<<(laneBits/windowCount)
	}
	windowCount := laneBits / maxWindowBits
	for windowCount < laneBits/2 && countAdditions(windowCount+1) < countAdditions(windowCount) {
		windowCount++
	}
	for i := range windowCount {
		widths = append(widths, (laneBits+i)/windowCount)
	}
	return widths
}

func computeBiasWord(widths []int) (bias uint64) {
	for i, bit := 0, 0; bit < 64; i++ {
		bit += widths[i%len(widths)]
		bias |= 1 << (bit - 1)
	}
	return bias
}

// addHalf multiplies s.sum by 2^laneBits. To lane i it then adds each of the first
// termCount points times the laneBits of its scalar at firstBit + i * laneBits.
func (s *bucketSummer) addHalf(termCount, firstBit int, widths []int) {
	bit := firstBit + laneBits
	for _, width := range slices.Backward(widths) {
		bit -= width
		buckets := s.buckets[:(1<<(width-1)+1)*LaneCount]
		for i := range buckets {
			buckets[i] = identityRow
		}
		for index := range termCount {
			s.addToBuckets(index, uint(bit), uint(width))
		}
		s.sum.double(width)
		s.addWeightedBuckets(buckets)
	}
}

func (s *bucketSummer) addToBuckets(termIndex int, bit, width uint) {
	var rows [maxLanes]*row
	var negativeMask, anyDigit uint64
	for lane := range LaneCount {
		magnitude, sign := s.scalars[termIndex].getDigit(bit+uint(lane*laneBits), width)
		rows[lane] = &s.buckets[int(magnitude)*LaneCount+lane]
		negativeMask, anyDigit = negativeMask|sign<<lane, anyDigit|magnitude
	}
	if anyDigit == 0 {
		return
	}
	gatherLanes(&s.bucket.x, &rows)
	broadcastPoint(&s.addend.affinePoint, &s.termRows[termIndex], uint8(negativeMask))
	s.bucket.addAffine(&s.addend.affinePoint)
	scatterLanes(&rows, &s.bucket.x)
}

// addWeightedBuckets adds each of buckets times its digit to s.sum.
func (s *bucketSummer) addWeightedBuckets(buckets []row) {
	s.runningSum.setIdentity()
	for start := len(buckets) - LaneCount; start > 0; start -= LaneCount {
		loadRows(&s.bucket.x, buckets[start:], 1)
		s.bucket.toCached(&s.addend)
		s.runningSum.add(&s.addend)
		s.runningSum.toCached(&s.addend)
		s.sum.add(&s.addend)
	}
}

// combineLanes sets lane 0 of s.sum to the sum of each lane i times 2^(i * laneBits).
func (s *bucketSummer) combineLanes() {
	for count := LaneCount; count > 1; count /= 2 {
		rows := s.buckets[:count]
		storeRows(s.buckets[:], &s.sum.x)
		loadRows(&s.sum.x, rows[1:], 2)
		s.sum.double(halfBits / count)
		s.sum.toCached(&s.addend)
		loadRows(&s.sum.x, rows, 2)
		s.sum.add(&s.addend)
	}
}
