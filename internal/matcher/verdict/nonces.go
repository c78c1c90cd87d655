package verdict

import (
	"cmp"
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
}

// nonceTable holds the runs that have an unexpired entry. Traders normally use
// increasing nonces, which highestNonces shows to be new without a search.
type nonceTable struct {
	runs []nonceRun
	// highestNonces is, per trader, at least every nonce in runs.
	highestNonces []uint64
}

// find returns the earlier verdict of the envelope with id, whose Code is 0 if
// there is none, and whether an unexpired envelope holds its nonce at batch.
func (t *nonceTable) find(trader protocol.TraderID, nonce uint64, id *protocol.Hash, batch uint64) (verdict protocol.Verdict, used bool) {
	if int(trader) >= len(t.highestNonces) || nonce > t.highestNonces[trader] {
		return verdict, false
	}
	for index, mayBeEarlier := len(t.runs)-1, true; index >= 0 && mayBeEarlier; index-- {
		run := &t.runs[index]
		var entries []nonceEntry
		if entries, mayBeEarlier = run.findNonce(trader, nonce); len(entries) == 0 || run.batch+uint64(entries[0].lifetime) < batch {
			continue
		}
		used = true
		if index, found := sort.Find(len(entries), func(i int) int { return id.Compare(entries[i].id) }); found {
			verdict = protocol.Verdict{Code: entries[index].code, Batch: run.batch}
		}
	}
	return verdict, used
}

// findNonce returns the entries with trader and nonce, and whether an earlier run may have any.
func (r *nonceRun) findNonce(trader protocol.TraderID, nonce uint64) (entries []nonceEntry, mayBeEarlier bool) {
	start, found := sort.Find(len(r.entries), func(i int) int { return -r.entries[i].compare(trader, nonce) })
	mayBeEarlier = true
	for i := max(start-1, 0); i < min(start+1, len(r.entries)); i++ {
		if r.entries[i].trader == trader {
			mayBeEarlier = nonce <= r.earlierHighestNonces[i]
		}
	}
	if !found {
		return nil, mayBeEarlier
	}
	entries = r.entries[start:]
	return entries[:sort.Search(len(entries), func(i int) bool { return entries[i].compare(trader, nonce) > 0 })], mayBeEarlier
}

// add takes ownership of the sorted entries of batch, and drops expired runs.
func (t *nonceTable) add(batch uint64, entries []nonceEntry) {
	t.runs = slices.DeleteFunc(t.runs, func(run nonceRun) bool { return run.batch+uint64(run.maxLifetime) < batch })
	if len(entries) == 0 {
		return
	}
	if missing := int(entries[len(entries)-1].trader) + 1 - len(t.highestNonces); missing > 0 {
		t.highestNonces = append(t.highestNonces, make([]uint64, missing)...)
	}
	run := nonceRun{batch: batch, entries: entries, earlierHighestNonces: make([]uint64, len(entries))}
	for i := range entries {
		run.earlierHighestNonces[i] = t.highestNonces[entries[i].trader]
	}
	for len(entries) > 0 {
		first, count := &entries[0], 1
		for ; count < len(entries) && entries[count].compare(first.trader, first.nonce) == 0; count++ {
			first.lifetime = max(first.lifetime, entries[count].lifetime)
		}
		for i := range count {
			entries[i].lifetime = first.lifetime
		}
		run.maxLifetime = max(run.maxLifetime, first.lifetime)
		t.highestNonces[first.trader] = max(t.highestNonces[first.trader], first.nonce)
		entries = entries[count:]
	}
	t.runs = append(t.runs, run)
}
