package admission

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// candidate is an authenticated, unexpired copy of an envelope.
type candidate struct {
	trader   protocol.TraderID
	nonce    uint64
	envelope *protocol.Envelope
	id       *protocol.Hash
	// verdict is where the cut stores this copy's verdict.
	verdict *protocol.Verdict
}

func (c *candidate) prefetch() {
	memory.Prefetch(&c.envelope.Trader)
	memory.Prefetch(&c.envelope.Nonce)
	memory.Prefetch(&c.envelope.Signature)
	memory.Prefetch(c.id)
	memory.Prefetch(c.verdict)
}

// candidateSorter collects one batch's candidates and reuses its buffers.
type candidateSorter struct {
	unsorted, sorted []candidate
	offsets          []int32
}

// sort returns the candidates in (trader, nonce, ID) order: a counting sort by
// trader, then a comparison sort of each trader's nearly sorted few.
func (s *candidateSorter) sort(traderCount int) []candidate {
	s.offsets = append(s.offsets[:0], make([]int32, traderCount+1)...)
	for i := range s.unsorted {
		s.offsets[s.unsorted[i].trader+1]++
	}
	for trader := range traderCount {
		s.offsets[trader+1] += s.offsets[trader]
	}
	s.sorted = slices.Grow(s.sorted[:0], len(s.unsorted))[:len(s.unsorted)]
	for _, candidate := range s.unsorted {
		s.sorted[s.offsets[candidate.trader]] = candidate
		s.offsets[candidate.trader]++
	}
	var start int32
	for _, end := range s.offsets {
		if end-start > 1 {
			slices.SortFunc(s.sorted[start:end], compareCandidates)
		}
		start = end
	}
	return s.sorted
}

func compareCandidates(a, b candidate) int {
	if a.nonce != b.nonce {
		return cmp.Compare(a.nonce, b.nonce)
	}
	return a.id.Compare(*b.id)
}

// reset empties the sorter and drops its references to chunks.
func (s *candidateSorter) reset() {
	clear(s.unsorted)
	clear(s.sorted)
	s.unsorted = s.unsorted[:0]
}
