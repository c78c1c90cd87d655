package container

import (
	"cmp"
	"math/bits"
	"slices"
)

// KeyedIndex is ordered by High, and then by Low.
type KeyedIndex struct {
	High       uint64
	Low, Index uint32
}

// IndexSorter is a radix sort that skips the bits in which the keys agree. It reuses its lists, and the zero value is ready.
type IndexSorter struct{ keys, spare []KeyedIndex }

// Reset returns count keys for the caller to overwrite.
func (s *IndexSorter) Reset(count int) []KeyedIndex {
	s.keys, s.spare = Reserve(s.keys[:0], count)[:count], Reserve(s.spare[:0], count)[:count]
	return s.keys
}

// Sort returns the keys in increasing order, with equal ones in their previous order, until the next Reset.
func (s *IndexSorter) Sort() []KeyedIndex {
	const minRadixKeys, maxDigitBits = 32, 11
	if len(s.keys) < minRadixKeys {
		slices.SortStableFunc(s.keys, func(a, b KeyedIndex) int { return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low)) })
		return s.keys
	}
	var highDifferences, lowDifferences uint64
	for _, key := range s.keys {
		highDifferences |= key.High ^ s.keys[0].High
		lowDifferences |= uint64(key.Low ^ s.keys[0].Low)
	}
	var offsets [1 << maxDigitBits]uint32
	digitBits := min(bits.Len(uint(len(s.keys))), maxDigitBits)
	for _, field := range [...]struct {
		differences uint64
		isHigh      bool
	}{{lowDifferences, false}, {highDifferences, true}} {
		for rest := field.differences; rest != 0; {
			shift := bits.TrailingZeros64(rest)
			s.sortByDigit(offsets[:1<<digitBits], field.isHigh, shift)
			rest &^= (1<<digitBits - 1) << shift
		}
	}
	return s.keys
}

// sortByDigit is stable. The length of offsets is the radix.
func (s *IndexSorter) sortByDigit(offsets []uint32, isHigh bool, shift int) {
	getDigit := func(key *KeyedIndex) uint64 {
		field := uint64(key.Low)
		if isHigh {
			field = key.High
		}
		return field >> shift & uint64(len(offsets)-1)
	}
	keys, sorted := s.keys, s.spare
	clear(offsets)
	for i := range keys {
		offsets[getDigit(&keys[i])]++
	}
	var start uint32
	for digit, count := range offsets {
		offsets[digit], start = start, start+count
	}
	for i := range keys {
		offset := &offsets[getDigit(&keys[i])]
		sorted[*offset] = keys[i]
		*offset++
	}
	s.keys, s.spare = sorted, keys
}
