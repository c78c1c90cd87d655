package verdict

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
)

// nonceEntry is the first verdict of one envelope ID.
type nonceEntry struct {
	trader protocol.TraderID
	code   protocol.VerdictCode
	// lifetime is the expiry batch minus the batch of the verdict.
	lifetime uint16
	nonce    uint64
	id       protocol.Hash
	// clientID is 0 unless the envelope was admitted, and makes that client's lower nonces expire for clientLifetime batches.
	clientID       uint32
	clientLifetime uint16
}

// getRetention returns the count of batches after that of its verdict in which e has an effect.
func (e *nonceEntry) getRetention() uint16 { return max(e.lifetime, e.clientLifetime) }

// countIDBytes returns the length of the prefix that distinguishes the IDs of one trader and nonce. From rules 3 it is
// that of an outcome, which halves the table in a snapshot. Only the trader itself can sign two colliding envelopes.
func countIDBytes(rules protocol.RulesVersion) int {
	if rules >= protocol.Rules3 {
		return len(protocol.EnvelopeIDPrefix{})
	}
	return len(protocol.Hash{})
}

func (e *nonceEntry) compare(trader protocol.TraderID, nonce uint64) int {
	if e.trader != trader {
		return cmp.Compare(e.trader, trader)
	}
	return cmp.Compare(e.nonce, nonce)
}

// nonceRun holds the first verdicts of one batch, in (trader, nonce, ID) order.
// Entries with one trader and nonce share the longest of their lifetimes.
// A run is immutable, so snapshots share it.
type nonceRun struct {
	batch       uint64
	maxLifetime uint16
	entries     []nonceEntry
	// earlierHighestNonces has, for each of entries, at least every nonce of its trader in earlier runs.
	earlierHighestNonces []uint64
	// groupStarts has, for each value of trader >> groupShift up to the last entry's, the count of entries with a lower one.
	groupStarts []uint32
	groupShift  int
}

// indexTraders sets groupStarts, which saves a search most of its cache misses. r must have an entry.
func (r *nonceRun) indexTraders() {
	const entriesPerGroup = 2
	lastTrader := r.entries[len(r.entries)-1].trader
	r.groupShift = bits.Len(uint(lastTrader) * entriesPerGroup / uint(len(r.entries)))
	r.groupStarts = make([]uint32, 0, lastTrader>>r.groupShift+1)
	for i := range r.entries {
		for len(r.groupStarts) <= int(r.entries[i].trader>>r.groupShift) {
			r.groupStarts = append(r.groupStarts, uint32(i))
		}
	}
}

// findGroupStart returns an index before which every entry has a lower trader.
func (r *nonceRun) findGroupStart(trader protocol.TraderID) int {
	if group := int(trader >> r.groupShift); group < len(r.groupStarts) {
		return int(r.groupStarts[group])
	}
	return len(r.entries)
}

// nonceTable holds the runs that have an unexpired entry. Traders normally use
// increasing nonces, which highestNonces shows to be new without a search.
type nonceTable struct {
	runs []nonceRun
	// highestNonces has each trader's highest nonce in the older and the newer generation of runs.
	// So one nonce that is too high makes the trader's others need a search only until it expires.
	highestNonces [][2]uint64
	// newerBatch is the first batch of the newer generation.
	newerBatch uint64
}

// getHighestNonce returns at least every nonce of trader in t.runs.
func (t *nonceTable) getHighestNonce(trader protocol.TraderID) uint64 {
	return max(t.highestNonces[trader][0], t.highestNonces[trader][1])
}

// nonceSearch looks up nonces in increasing (trader, nonce) order. Each search of a run continues from the
// previous one, so a trader that resends thousands of envelopes costs a scan and not a binary search for each.
type nonceSearch struct {
	table *nonceTable
	// idBytes is the length of the prefix by which IDs are compared.
	idBytes int
	// offsets has, for each run, the count of entries that precede the last nonce searched in it.
	offsets []int
	// No run has a nonce of trader from the last one searched up to, but not including, nextNonce.
	trader    protocol.TraderID
	nextNonce uint64
}

func (t *nonceTable) newSearch(rules protocol.RulesVersion) nonceSearch {
	return nonceSearch{table: t, idBytes: countIDBytes(rules), offsets: make([]int, len(t.runs))}
}

// find returns the earlier verdict of the envelope with id, whose Code is 0 if
// there is none, and whether an unexpired envelope holds its nonce at batch.
func (s *nonceSearch) find(trader protocol.TraderID, nonce uint64, id *protocol.Hash, batch uint64) (verdict protocol.Verdict, used bool) {
	if int(trader) >= len(s.table.highestNonces) || nonce > s.table.getHighestNonce(trader) || trader == s.trader && nonce < s.nextNonce {
		return verdict, false
	}
	s.trader, s.nextNonce = trader, math.MaxUint64
	for index, mayBeEarlier := len(s.offsets)-1, true; index >= 0 && mayBeEarlier; index-- {
		run := &s.table.runs[index]
		start := run.skipEntries(max(s.offsets[index], run.findGroupStart(trader)), func(e *nonceEntry) bool { return e.compare(trader, nonce) < 0 })
		s.offsets[index], mayBeEarlier = start, run.mayBeEarlier(start, trader, nonce)
		if start < len(run.entries) && run.entries[start].trader == trader {
			s.nextNonce = min(s.nextNonce, run.entries[start].nonce)
		}
		entries := run.entries[start:run.skipEntries(start, func(e *nonceEntry) bool { return e.compare(trader, nonce) == 0 })]
		if len(entries) == 0 || run.batch+uint64(entries[0].lifetime) < batch {
			continue
		}
		used = true
		if index, found := sort.Find(len(entries), func(i int) int { return bytes.Compare(id[:s.idBytes], entries[i].id[:s.idBytes]) }); found {
			verdict = protocol.Verdict{Code: entries[index].code, Batch: run.batch}
		}
	}
	return verdict, used
}

// skipEntries returns the end of the entries from start that satisfy isSkipped, by an exponential search.
func (r *nonceRun) skipEntries(start int, isSkipped func(*nonceEntry) bool) int {
	step := 1
	for ; start+step <= len(r.entries) && isSkipped(&r.entries[start+step-1]); step *= 2 {
		start += step
	}
	return start + sort.Search(min(step-1, len(r.entries)-start), func(i int) bool { return !isSkipped(&r.entries[start+i]) })
}

// mayBeEarlier reports whether an earlier run may have the nonce, which sorts at index in r.
func (r *nonceRun) mayBeEarlier(index int, trader protocol.TraderID, nonce uint64) bool {
	for i := max(index-1, 0); i < min(index+1, len(r.entries)); i++ {
		if r.entries[i].trader == trader {
			return nonce <= r.earlierHighestNonces[i]
		}
	}
	return true
}

// add takes ownership of the sorted entries of batch, and drops expired runs.
func (t *nonceTable) add(batch uint64, entries []nonceEntry) {
	t.runs = slices.DeleteFunc(t.runs, func(run nonceRun) bool { return run.batch+uint64(run.maxLifetime) < batch })
	if len(entries) == 0 {
		return
	}
	if missing := int(entries[len(entries)-1].trader) + 1 - len(t.highestNonces); missing > 0 {
		t.highestNonces = append(t.highestNonces, make([][2]uint64, missing)...)
	}
	if len(t.runs) == 0 || t.runs[0].batch >= t.newerBatch {
		for trader, highest := range t.highestNonces {
			t.highestNonces[trader] = [2]uint64{highest[1]}
		}
		t.newerBatch = batch
	}
	run := nonceRun{batch: batch, entries: entries, earlierHighestNonces: make([]uint64, len(entries))}
	for i := range entries {
		run.earlierHighestNonces[i] = t.getHighestNonce(entries[i].trader)
	}
	for len(entries) > 0 {
		first, count := &entries[0], 1
		for ; count < len(entries) && entries[count].compare(first.trader, first.nonce) == 0; count++ {
			first.lifetime = max(first.lifetime, entries[count].lifetime)
		}
		for i := range count {
			entries[i].lifetime = first.lifetime
			run.maxLifetime = max(run.maxLifetime, entries[i].getRetention())
		}
		t.highestNonces[first.trader][1] = max(t.highestNonces[first.trader][1], first.nonce)
		entries = entries[count:]
	}
	run.indexTraders()
	t.runs = append(t.runs, run)
}
