package escrow

import (
	"bytes"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	crypto "kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/platform/parallel"
)

// rangeEnvelopes is the number of keys that one parallel task combines. It divides partEnvelopes.
const (
	rangeEnvelopes = min(1<<11, partEnvelopes)
	rangeBytes     = rangeEnvelopes * crypto.KeyBytes
)

func countRanges(byteCount int) int { return (byteCount + rangeBytes - 1) / rangeBytes }

// vector is what one matcher sent. Once no part is missing, only trials use it.
type vector struct {
	sender       int
	parts        []func() []byte
	missingCount int
}

func (v *vector) listParts() (parts [][]byte) {
	for _, getPart := range v.parts {
		parts = append(parts, getPart())
	}
	return parts
}

func (v *vector) getRange(index int) []byte {
	rest := v.parts[index*rangeBytes/partBytes]()[index*rangeBytes%partBytes:]
	return rest[:min(len(rest), rangeBytes)]
}

func listSenders(vectors []*vector) []int {
	senders := make([]int, len(vectors))
	for i, shares := range vectors {
		senders[i] = shares.sender
	}
	return senders
}

func listRanges(vectors []*vector, index int) []crypto.Vector {
	ranges := make([]crypto.Vector, len(vectors))
	for i, shares := range vectors {
		ranges[i] = shares.getRange(index)
	}
	return ranges
}

// vectorSet collects one vector of byteCount bytes per sender.
type vectorSet struct {
	byteCount int
	bySender  map[int]*vector
	// complete is in order of completion. No subset of the first triedCount gives the keys.
	complete   []*vector
	triedCount int
	// digests is in order of arrival. The last trial had the first triedDigestCount.
	digests          []senderDigest
	triedDigestCount int
}

func newVectorSet(envelopeCount int) vectorSet {
	return vectorSet{byteCount: envelopeCount * crypto.KeyBytes, bySender: map[int]*vector{}}
}

// addPart keeps the first version of each part. A trial decrypts it when it first needs it.
func (s *vectorSet) addPart(part receivedPart) error {
	sender := part.sender
	if expected := min(partBytes, s.byteCount-int(part.Index)*partBytes); expected <= 0 || len(part.Data) != expected {
		return fmt.Errorf("part %d has %d bytes, which does not fit the %d-byte vector of batch %d", part.Index, len(part.Data), s.byteCount, part.Batch)
	}
	if s.bySender[sender] == nil {
		partCount := (s.byteCount + partBytes - 1) / partBytes
		s.bySender[sender] = &vector{sender, make([]func() []byte, partCount), partCount}
	}
	if received := s.bySender[sender]; received.parts[part.Index] == nil {
		received.parts[part.Index] = sync.OnceValue(part.getPlaintext)
		if received.missingCount--; received.missingCount == 0 {
			s.complete = append(s.complete, received)
		}
	}
	return nil
}

func (s *vectorSet) lacksVector(sender int) bool {
	return s.bySender[sender] == nil || s.bySender[sender].missingCount > 0
}

// hasUntriedSubset reports whether some subset of size vectors has not been tried.
func (s *vectorSet) hasUntriedSubset(size int) bool {
	return len(s.complete) >= max(size, s.triedCount+1)
}

// takeTrial returns the subsets that have not been tried, and marks them as tried.
func (s *vectorSet) takeTrial() trial {
	next := trial{s.byteCount, s.complete, s.triedCount, s.digests}
	s.triedCount, s.triedDigestCount = len(s.complete), len(s.digests)
	return next
}

// trial searches the subsets of vectors that are not within the first triedCount. It runs off the event loop.
type trial struct {
	byteCount  int
	vectors    []*vector
	triedCount int
	digests    []senderDigest
}

func (t trial) iterateSubsets(size int) iter.Seq[[]*vector] {
	return func(yield func([]*vector) bool) {
		for mask := uint(1) << t.triedCount; mask < 1<<len(t.vectors); mask++ {
			if bits.OnesCount(mask) != size {
				continue
			}
			var subset []*vector
			for rest := mask; rest != 0; rest &= rest - 1 {
				subset = append(subset, t.vectors[bits.TrailingZeros(rest)])
			}
			if !yield(subset) {
				return
			}
		}
	}
}

// findAgreedKeys returns a key vector that maxFaulty + 1 matchers sent, or nil.
func (t trial) findAgreedKeys(maxFaulty int) crypto.Vector {
	for subset := range t.iterateSubsets(maxFaulty + 1) {
		differs := func(other *vector) bool {
			return !slices.EqualFunc(subset[0].listParts(), other.listParts(), bytes.Equal)
		}
		if !slices.ContainsFunc(subset[1:], differs) {
			return slices.Concat(subset[0].listParts()...)
		}
	}
	return nil
}

// combineShares returns the keys of 2 * maxFaulty + 1 consistent share vectors, or nil. Each subset
// starts with the ranges at which earlier ones failed, so a few corrupt shares cost few whole passes.
func (t trial) combineShares(maxFaulty int) crypto.Vector {
	var keys crypto.Vector
	var failedRanges []int
	for subset := range t.iterateSubsets(2*maxFaulty + 1) {
		if keys == nil {
			keys = make(crypto.Vector, t.byteCount)
		}
		isInconsistent := func(index int) bool { return !combineRange(subset, index, keys) }
		if slices.ContainsFunc(failedRanges, isInconsistent) {
			continue
		}
		failedRange := findInParallel(countRanges(t.byteCount), isInconsistent)
		if failedRange < 0 {
			return keys
		}
		failedRanges = append(failedRanges, failedRange)
	}
	return nil
}

func combineRange(subset []*vector, index int, keys crypto.Vector) (isConsistent bool) {
	ranges := listRanges(subset, index)
	return crypto.Combine(listSenders(subset), ranges, keys[index*rangeBytes:][:len(ranges[0])])
}

// findInParallel returns some index below count that satisfies isMatch, or -1 after testing all.
func findInParallel(count int, isMatch func(index int) bool) int {
	var found atomic.Int64
	found.Store(-1)
	parallel.High.Run(count, parallel.CountWorkers(), func(index int) {
		if found.Load() < 0 && isMatch(index) {
			found.Store(int64(index))
		}
	})
	return int(found.Load())
}
