package verdict

import (
	"cmp"
	"slices"
)

// candidate is a copy of an envelope. It holds no pointer, so the collector skips a list of them.
type candidate struct {
	// Source locates the copy. That of the first copy also covers the others. Its Verdict is 0 for a copy
	// that has a defect and, once the candidates are decided, for a further copy or a retry.
	Source
	clientID uint32
	// nonceEntry has no code.
	nonceEntry
}

// candidateSorter collects one batch's candidates and reuses its buffers.
type candidateSorter struct {
	unsorted, sorted []candidate
	offsets          []int32
}

// allocate returns count candidates, each of which the caller must overwrite.
func (s *candidateSorter) allocate(count int) []candidate {
	s.unsorted = slices.Grow(s.unsorted[:0], count)[:count]
	return s.unsorted
}

// groupByTrader returns the candidates without a defect after a stable counting sort by trader.
func (s *candidateSorter) groupByTrader(traderCount int) []candidate {
	s.offsets = append(s.offsets[:0], make([]int32, traderCount+1)...)
	for i := range s.unsorted {
		if s.unsorted[i].Verdict != 0 {
			s.offsets[s.unsorted[i].trader+1]++
		}
	}
	for trader := range traderCount {
		s.offsets[trader+1] += s.offsets[trader]
	}
	s.sorted = slices.Grow(s.sorted[:0], len(s.unsorted))[:s.offsets[traderCount]]
	for _, candidate := range s.unsorted {
		if candidate.Verdict != 0 {
			s.sorted[s.offsets[candidate.trader]] = candidate
			s.offsets[candidate.trader]++
		}
	}
	return s.sorted
}

// listSources returns the sources of the decided candidates that got their first verdict.
func (s *candidateSorter) listSources() []Source {
	sources := make([]Source, 0, len(s.sorted))
	for i := range s.sorted {
		if s.sorted[i].Verdict != 0 {
			sources = append(sources, s.sorted[i].Source)
		}
	}
	return sources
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
func sortEachTrader(cut *Cut, candidates []candidate) {
	compare := func(a, b candidate) int {
		if a.nonce != b.nonce {
			return cmp.Compare(a.nonce, b.nonce)
		}
		return cut.getID(a.Source).Compare(*cut.getID(b.Source))
	}
	for len(candidates) > 0 {
		end := findTraderEnd(candidates, 0)
		if end > 1 {
			slices.SortFunc(candidates[:end], compare)
		}
		candidates = candidates[end:]
	}
}
