package verdict

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
)

const idPrefixBytes = len(protocol.EnvelopeIDPrefix{})

// nonceEntry is the first verdict of one envelope ID.
type nonceEntry struct {
	nonce uint64
	// From rules 3, idPrefix distinguishes the IDs of one trader and nonce. Only the trader itself can sign two colliding envelopes.
	idPrefix protocol.EnvelopeIDPrefix
	trader   protocol.TraderID
	// lifetime is the expiry batch minus the batch of the verdict.
	lifetime uint16
	code     protocol.VerdictCode
}

// entryExtension is what a nonceEntry also has under the rules before 5, whose certified snapshots hold it.
type entryExtension struct {
	// idSuffix follows idPrefix. It has no effect from rules 3.
	idSuffix [len(protocol.Hash{}) - idPrefixBytes]byte
	// clientID is 0 unless the entry gave its client's record. The entry is then kept for clientLifetime batches.
	clientID       uint32
	clientLifetime uint16
}

func (e *nonceEntry) compare(trader protocol.TraderID, nonce uint64) int {
	if e.trader != trader {
		return cmp.Compare(e.trader, trader)
	}
	return cmp.Compare(e.nonce, nonce)
}

// nonceRun holds the first verdicts of one batch, in (trader, nonce, ID) order.
// Entries with one trader and nonce share the longest of their lifetimes.
// A run is immutable once it is in a nonceTable, so snapshots share it.
type nonceRun struct {
	batch uint64
	// maxRetention is the highest getRetention.
	maxRetention uint16
	entries      []nonceEntry
	// extensions is indexed like entries, or is nil from rules 5.
	extensions []entryExtension
}

// getRetention returns the count of batches after r.batch for which the entry at index is kept.
func (r *nonceRun) getRetention(index int) uint16 {
	if r.extensions == nil {
		return r.entries[index].lifetime
	}
	return max(r.entries[index].lifetime, r.extensions[index].clientLifetime)
}

// shareLifetimes sets maxRetention, and gives the entries of each trader and nonce one lifetime.
func (r *nonceRun) shareLifetimes() {
	for start := 0; start < len(r.entries); {
		first, end := &r.entries[start], start+1
		for ; end < len(r.entries) && r.entries[end].compare(first.trader, first.nonce) == 0; end++ {
			first.lifetime = max(first.lifetime, r.entries[end].lifetime)
		}
		for i := start; i < end; i++ {
			r.entries[i].lifetime = first.lifetime
			r.maxRetention = max(r.maxRetention, r.getRetention(i))
		}
		start = end
	}
}

// skipEntries returns the end of the entries from start that satisfy isSkipped, by an exponential search.
func (r *nonceRun) skipEntries(start int, isSkipped func(*nonceEntry) bool) int {
	step := 1
	for ; start+step <= len(r.entries) && isSkipped(&r.entries[start+step-1]); step *= 2 {
		start += step
	}
	return start + sort.Search(min(step-1, len(r.entries)-start), func(i int) bool { return !isSkipped(&r.entries[start+i]) })
}

// nonceTable holds the runs that have an unexpired entry.
type nonceTable struct {
	// runs is in batch order.
	runs  []nonceRun
	index nonceIndex
}

// addRun takes ownership of the run of the next batch, and drops expired runs.
func (t *nonceTable) addRun(added nonceRun) {
	t.runs = slices.DeleteFunc(t.runs, func(run nonceRun) bool { return run.batch+uint64(run.maxRetention) < added.batch })
	added.shareLifetimes()
	t.index.addRun(&added)
	if len(added.entries) > 0 {
		t.runs = append(t.runs, added)
	}
}

// nonceSearch looks up the candidates of one batch in increasing (trader, nonce) order. Each search of a run continues from the
// previous one, so a trader that resends thousands of envelopes costs a scan and not a binary search for each.
type nonceSearch struct {
	table *nonceTable
	batch uint64
	// comparesWholeIDs is set before rules 3.
	comparesWholeIDs bool
	// offsets is nil, or has for each run the count of entries that precede the last nonce searched in it.
	offsets []int
	// batches is scratch space.
	batches []uint64
}

func (t *nonceTable) newSearch(batch uint64, rules protocol.RulesVersion) nonceSearch {
	return nonceSearch{table: t, batch: batch, comparesWholeIDs: rules < protocol.Rules3}
}

// findVerdict returns the earlier verdict of the envelope with id, whose Code is 0 if
// there is none, and whether an unexpired envelope holds its nonce.
func (s *nonceSearch) findVerdict(trader protocol.TraderID, nonce uint64, id *protocol.Hash) (verdict protocol.Verdict, isUsed bool) {
	s.batches = s.table.index.appendBatches(s.batches[:0], trader, nonce)
	for _, batch := range s.batches {
		runIndex, exists := slices.BinarySearchFunc(s.table.runs, batch, func(run nonceRun, batch uint64) int { return cmp.Compare(run.batch, batch) })
		if !exists {
			continue
		}
		run := &s.table.runs[runIndex]
		start, end := s.findEntries(runIndex, trader, nonce)
		if start == end || batch+uint64(run.entries[start].lifetime) < s.batch {
			continue
		}
		isUsed = true
		offset, isFound := sort.Find(end-start, func(i int) int { return s.compareID(id, run, start+i) })
		if isFound && (verdict.Code == 0 || batch < verdict.Batch) {
			verdict = protocol.Verdict{Code: run.entries[start+offset].code, Batch: batch}
		}
	}
	return verdict, isUsed
}

// findEntries returns the range of the entries with trader and nonce in the run at runIndex.
func (s *nonceSearch) findEntries(runIndex int, trader protocol.TraderID, nonce uint64) (start, end int) {
	if s.offsets == nil {
		s.offsets = make([]int, len(s.table.runs))
	}
	run := &s.table.runs[runIndex]
	start = run.skipEntries(s.offsets[runIndex], func(e *nonceEntry) bool { return e.compare(trader, nonce) < 0 })
	s.offsets[runIndex] = start
	return start, run.skipEntries(start, func(e *nonceEntry) bool { return e.compare(trader, nonce) == 0 })
}

func (s *nonceSearch) compareID(id *protocol.Hash, run *nonceRun, index int) int {
	order := bytes.Compare(id[:idPrefixBytes], run.entries[index].idPrefix[:])
	if order != 0 || !s.comparesWholeIDs {
		return order
	}
	return bytes.Compare(id[idPrefixBytes:], run.extensions[index].idSuffix[:])
}
