package verdict

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// candidate is an authenticated, unexpired copy of an envelope.
type candidate struct {
	trader protocol.TraderID
	// source locates the copy. That of the first copy also covers the others.
	source     Source
	quotaSlots uint16
	// firstCode is the envelope's first verdict, and 0 for a further copy or a retry.
	firstCode protocol.VerdictCode
	nonce     uint64
	envelope  *protocol.Envelope
	id        *protocol.Hash
	// verdict is where the cut stores this copy's verdict.
	verdict *protocol.Verdict
}

func (c *candidate) reject(code protocol.VerdictCode) { c.firstCode, c.verdict.Code = code, code }

func (c *candidate) prefetch() {
	memory.Prefetch(&c.envelope.Trader)
	memory.Prefetch(&c.envelope.Nonce)
	memory.Prefetch(&c.envelope.Signature)
	memory.Prefetch(c.id)
}

// candidateSorter collects one batch's candidates and reuses its buffers.
type candidateSorter struct {
	unsorted, sorted []candidate
	offsets          []int32
}

// allocate returns count zero candidates to fill in. Those left zero are ignored.
func (s *candidateSorter) allocate(count int) []candidate {
	s.unsorted = slices.Grow(s.unsorted[:0], count)[:count]
	return s.unsorted
}

// groupByTrader returns the candidates after a stable counting sort by trader.
func (s *candidateSorter) groupByTrader(traderCount int) []candidate {
	s.offsets = append(s.offsets[:0], make([]int32, traderCount+1)...)
	for i := range s.unsorted {
		if s.unsorted[i].envelope != nil {
			s.offsets[s.unsorted[i].trader+1]++
		}
	}
	for trader := range traderCount {
		s.offsets[trader+1] += s.offsets[trader]
	}
	s.sorted = slices.Grow(s.sorted[:0], len(s.unsorted))[:s.offsets[traderCount]]
	for _, candidate := range s.unsorted {
		if candidate.envelope != nil {
			s.sorted[s.offsets[candidate.trader]] = candidate
			s.offsets[candidate.trader]++
		}
	}
	return s.sorted
}

// findTraderEnd returns the end of the candidates that have the trader at index.
func findTraderEnd(candidates []candidate, index int) int {
	end := index + 1
	for end < len(candidates) && candidates[end].trader == candidates[index].trader {
		end++
	}
	return end
}

// sortEachTrader puts each trader's nearly sorted candidates in (nonce, ID) order.
func sortEachTrader(candidates []candidate) {
	for len(candidates) > 0 {
		end := findTraderEnd(candidates, 0)
		slices.SortFunc(candidates[:end], compareCandidates)
		candidates = candidates[end:]
	}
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
