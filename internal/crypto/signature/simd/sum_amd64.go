package simd

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

const maxWindowBits = 8

// laneBits is the share of a word that one lane handles.
var laneBits = wordBits / LaneCount

// wordTerm is the product of one word of a biasedScalar and a point.
type wordTerm struct {
	word  uint64
	point *affineRow
}

// bucketSummer computes a sum of wordTerms with Pippenger's bucket method. The lanes work on
// different bits of the same term, so each has its own buckets and none conflict.
// Its vector fields come first to keep their alignment.
type bucketSummer struct {
	sum, bucket, runningSum point
	addend                  cachedPoint
	// buckets[digit*LaneCount+lane] is the sum of the points with that digit. Digit 0 is never read.
	buckets [(1<<(maxWindowBits-1) + 1) * maxLanes]row
}

var bucketSummerPool = sync.Pool{New: func() any { return newAligned[bucketSummer]() }}

// Sum returns, in variable time, the sum of terms, whose points must be valid. A key costs four times as much as another point.
func Sum(terms []Term) *edwards25519.Point {
	wordCount := len(terms)
	for i := range terms {
		if terms[i].Point.IsKey {
			wordCount += scalarWords - 1
		}
	}
	widths := chooseWindows(wordCount)
	words := appendWordTerms(make([]wordTerm, 0, wordCount), terms, computeBias(widths))
	s := bucketSummerPool.Get().(*bucketSummer)
	defer bucketSummerPool.Put(s)
	s.sumLanes(words, widths)
	s.combineLanes()
	return s.sum.convertFirstLane()
}

func appendWordTerms(words []wordTerm, terms []Term, bias uint64) []wordTerm {
	for i := range terms {
		biased, source := addBias(&terms[i].Scalar, bias), terms[i].Point
		if !source.IsKey {
			words = append(words, wordTerm{biased[0], &source.affine})
			continue
		}
		for index, word := range biased {
			words = append(words, wordTerm{word, &source.multiples[index]})
		}
	}
	return words
}

// chooseWindows divides laneBits into the digit widths that need the fewest
// additions for termCount terms: one per term and window, and two longer ones per bucket.
func chooseWindows(termCount int) (widths []int) {
	countAdditions := func(windowCount int) int {
		return windowCount*termCount + (windowCount+laneBits%windowCount)<<(laneBits/windowCount)*4/3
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

func computeBias(widths []int) (bias uint64) {
	for i, bit := 0, 0; bit < wordBits; i++ {
		bit += widths[i%len(widths)]
		bias |= 1 << (bit - 1)
	}
	return bias
}

// sumLanes sets lane i of s.sum to the sum of each point times the laneBits of its word at i * laneBits.
func (s *bucketSummer) sumLanes(terms []wordTerm, widths []int) {
	s.sum.setIdentity()
	bit := laneBits
	for _, width := range slices.Backward(widths) {
		bit -= width
		buckets := s.buckets[:(1<<(width-1)+1)*LaneCount]
		for i := range buckets {
			buckets[i] = identityRow
		}
		s.addToBuckets(terms, uint(bit), uint(width))
		s.sum.double(width)
		s.addWeightedBuckets(buckets)
	}
}

func (s *bucketSummer) addToBuckets(terms []wordTerm, bit, width uint) {
	var rows [maxLanes]*row
	laneCount, laneShift, zeroField := LaneCount, uint(laneBits)%wordBits, 1<<(width-1)
	for _, term := range terms {
		negativeMask, fields := 0, term.word>>(bit%wordBits)
		for lane := range rows[:laneCount] {
			digit := int(fields)&(2*zeroField-1) - zeroField
			sign := digit >> (wordBits - 1)
			rows[lane] = &s.buckets[((digit^sign)-sign)*laneCount+lane]
			negativeMask, fields = negativeMask|sign&(1<<lane), fields>>laneShift
		}
		broadcastPoint(&s.addend.affinePoint, term.point, uint8(negativeMask))
		gatherLanes(&s.bucket.x, &rows)
		s.bucket.addAffine(&s.addend.affinePoint)
		scatterLanes(&rows, &s.bucket.x)
	}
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
		s.sum.double(wordBits / count)
		s.sum.toCached(&s.addend)
		loadRows(&s.sum.x, rows, 2)
		s.sum.add(&s.addend)
	}
}
