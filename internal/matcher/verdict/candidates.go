package verdict

import (
	"cmp"
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// candidate is a copy of an envelope. It holds no pointer, so the collector skips a list of them.
type candidate struct {
	// Source locates the copy. That of the first copy also covers the others. Once the candidates
	// are decided, its Verdict is 0 for a further copy, a retry or an overtaken envelope.
	Source
	clientID uint32
	// nonceEntry has no code.
	nonceEntry
}

// candidateSorter collects one batch's candidates and reuses its buffers. Only the sort of their traders is serial.
type candidateSorter struct {
	unsorted, sorted []candidate
	// traders is indexed like unsorted. A copy with a defect has the count of traders.
	traders []protocol.TraderID
	order   routing.Inbox[protocol.TraderID]
}

// allocate returns count candidates and their traders. The caller must overwrite each trader, and each candidate without a defect.
func (s *candidateSorter) allocate(count int) ([]candidate, []protocol.TraderID) {
	s.unsorted, s.traders = slices.Grow(s.unsorted[:0], count)[:count], slices.Grow(s.traders[:0], count)[:count]
	return s.unsorted, s.traders
}

// sortTraders orders the candidates without a defect by trader, and keeps the order of each trader's. It sets the length of s.sorted.
func (s *candidateSorter) sortTraders(traderCount int) {
	s.order.Reset(s.traders, routing.IDRange{End: traderCount + 1}, func(trader *protocol.TraderID) protocol.TraderID { return *trader })
	count := s.findTraderStart(protocol.TraderID(traderCount))
	s.sorted = slices.Grow(s.sorted[:0], count)[:count]
}

// findTraderStart returns the count of sorted candidates with a lower trader.
func (s *candidateSorter) findTraderStart(trader protocol.TraderID) int {
	return sort.Search(len(s.order.Keys), func(index int) bool { return *s.order.GetMessage(s.order.Keys[index]) >= trader })
}

// findTaskEnd returns the end of about taskEnvelopes sorted candidates from start, which include all those of their traders.
func (s *candidateSorter) findTaskEnd(start int) int {
	lastKey := s.order.Keys[min(start+taskEnvelopes, len(s.sorted))-1]
	return s.findTraderStart(*s.order.GetMessage(lastKey) + 1)
}

// fillSorted sets and returns s.sorted[start:end]. Calls for disjoint ranges may be concurrent.
func (s *candidateSorter) fillSorted(start, end int) []candidate {
	keys, candidates := s.order.Keys[start:end], s.sorted[start:end]
	for i, key := range keys {
		memory.PrefetchValue(&s.unsorted[uint32(keys[min(i+prefetchDistance, len(keys)-1)])])
		candidates[i] = s.unsorted[uint32(key)]
	}
	return candidates
}

// appendSources appends the sources of the decided candidates that got their first verdict.
func appendSources(sources []Source, candidates []candidate) []Source {
	for i := range candidates {
		if candidates[i].Verdict != 0 {
			sources = append(sources, candidates[i].Source)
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
