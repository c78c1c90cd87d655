package simd

import (
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/platform/memory"
)

const (
	maxWindowBits    = 8
	prefetchDistance = 2
	signBit          = 1 << (wordBits - 1)
)

// laneBits is the share of a word that one lane handles.
var laneBits = wordBits / LaneCount

// wordTerm is the product of one signed word of a scalar and a point.
type wordTerm struct {
	word  int64
	point *affineRow
}

// bucketSummer computes a sum of wordTerms with Pippenger's bucket method. The lanes work on
// different bits of the same term, so each has its own buckets and none conflict.
// Its vector fields come first to keep their alignment.
type bucketSummer struct {
	sum, bucket point
	addend      cachedPoint
	// buckets[digit*LaneCount+lane] is the sum of the points with that digit. Digit 0 is never read.
	buckets [(1<<(maxWindowBits-1) + 1) * maxLanes]row
}

var bucketSummerPool = sync.Pool{New: func() any { return newAligned[bucketSummer]() }}

// Sum returns, in variable time, the sum of terms, whose points must be valid. A scalar below 2^63 costs a quarter of a full one.
func Sum(terms []Term) *edwards25519.Point {
	s := bucketSummerPool.Get().(*bucketSummer)
	defer bucketSummerPool.Put(s)
	s.sum.setIdentity()
	groups := wordGroupPool.Get().(*wordGroups)
	defer wordGroupPool.Put(groups)
	for word, group := range slices.Backward(groups.splitScalars(terms)) {
		if s.addGroup(group); word > 0 {
			s.sum.double(wordBits - laneBits)
		}
	}
	s.combineLanes()
	return s.sum.convertFirstLane()
}

// wordGroups holds wordTerms by the index of their weight. All those of a recurring point have the weight 1.
type wordGroups [scalarWords][]wordTerm

var wordGroupPool = sync.Pool{New: func() any { return new(wordGroups) }}

// splitScalars replaces the content of g, and returns it without the empty groups at its end.
func (g *wordGroups) splitScalars(terms []Term) [][]wordTerm {
	for i := range g {
		g[i] = g[i][:0]
	}
	groups := g[:1]
	for i := range terms {
		source := terms[i].Point
		for index, biased := range addBias(&terms[i].Scalar, signBit) {
			switch word := int64(biased - signBit); {
			case word == 0:
			case source.IsRecurring:
				groups[0] = append(groups[0], wordTerm{word, &source.multiples[index]})
			default:
				groups = groups[:max(len(groups), index+1)]
				groups[index] = append(groups[index], wordTerm{word, &source.affine})
			}
		}
	}
	return groups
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

// addGroup multiplies s.sum by 2^laneBits. To lane i it then adds each point times the laneBits of its word at i * laneBits.
func (s *bucketSummer) addGroup(terms []wordTerm) {
	widths := chooseWindows(len(terms))
	bit, bias := laneBits, computeBias(widths)
	for _, width := range slices.Backward(widths) {
		bit -= width
		buckets := s.buckets[:(1<<(width-1)+1)*LaneCount]
		for i := range buckets {
			buckets[i] = identityRow
		}
		s.addToBuckets(terms, bias, uint(bit), uint(width))
		s.sum.double(width)
		s.addWeightedBuckets(buckets)
	}
}

func (s *bucketSummer) addToBuckets(terms []wordTerm, bias uint64, bit, width uint) {
	var rows [maxLanes]*row
	laneCount, laneShift, zeroField := LaneCount, uint(laneBits)%wordBits, 1<<(width-1)
	for i, term := range terms {
		memory.PrefetchValue(terms[min(i+prefetchDistance, len(terms)-1)].point)
		// The digits reach below -2^63 but not up to 2^63, so a positive word is negated together with its point.
		isPositive := ^term.word >> (wordBits - 1)
		negativeMask, fields := int(isPositive), (uint64(term.word^isPositive-isPositive)+bias)>>(bit%wordBits)
		for lane := range rows[:laneCount] {
			digit := int(fields)&(2*zeroField-1) - zeroField
			sign := digit >> (wordBits - 1)
			rows[lane] = &s.buckets[((digit^sign)-sign)*laneCount+lane]
			negativeMask, fields = negativeMask^sign&(1<<lane), fields>>laneShift
		}
		broadcastPoint(&s.addend.affinePoint, term.point, uint8(negativeMask))
		gatherLanes(&s.bucket.x, &rows)
		s.bucket.addAffine(&s.addend.affinePoint)
		scatterLanes(&rows, &s.bucket.x)
	}
}

// addWeightedBuckets adds each of buckets times its digit to s.sum.
func (s *bucketSummer) addWeightedBuckets(buckets []row) {
	for start := len(buckets) - LaneCount; start > 0; start -= LaneCount {
		// s.addend is the sum of the higher buckets.
		if loadRows(&s.bucket.x, buckets[start:], 1); start < len(buckets)-LaneCount {
			s.bucket.add(&s.addend)
		}
		s.bucket.toCached(&s.addend)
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
