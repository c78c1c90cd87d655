package ledger

import "kiwara.example/kiwara/internal/protocol/ledgerrpc"

// backfillStepBatches is the number of skipped batches fetched per tick. It keeps
// the backfill from delaying the syncs of current batches.
const backfillStepBatches = 32

// advanceBackfill stores the assembled batches at the start of the history's
// first gap, and fetches those that follow.
func (n *Node) advanceBackfill() {
	gaps := n.store.history.ListGaps()
	if n.backfilling || len(gaps) == 0 {
		return
	}
	var entries []*ledgerrpc.Entry
	for offset := range min(gaps[0].Count, backfillStepBatches) {
		batch := gaps[0].FirstBatch + offset
		if batch > n.acceptedBatch {
			return // The installation that created the gap has not finished.
		}
		if assembly := n.backfills[batch]; assembly == nil {
			n.backfills[batch] = n.newAssembly()
			n.fetchMissing(batch, n.backfills[batch], 0)
		} else if assembly.isComplete() && uint64(len(entries)) == offset {
			entries = append(entries, &assembly.Entry)
		}
	}
	if len(entries) > 0 {
		n.storeBackfill(entries)
	}
}

func (n *Node) storeBackfill(entries []*ledgerrpc.Entry) {
	n.backfilling = true
	var err error
	n.fileQueue.Run(func() { err = n.store.history.Backfill(entries) }, func() {
		if n.backfilling = false; err != nil {
			n.environment.Logger().Debug("cannot store skipped batches; retrying", "error", err)
			return
		}
		for _, entry := range entries {
			n.backfills[entry.Batch()].stopFetch()
			delete(n.backfills, entry.Batch())
		}
		n.advanceBackfill()
	})
}

// countMissingBatches returns the number of certified batches of which the node has no intact
// copy. It is at least 1 until the node knows how far the network is.
func (n *Node) countMissingBatches() (count uint64) {
	if n.store != nil {
		count = n.certifiedBatch - min(n.certifiedBatch, n.store.history.LastBatch()) + uint64(len(n.repairs))
		for _, gap := range n.store.history.ListGaps() {
			count += gap.Count
		}
	}
	if !n.knowsCertifiedBatch() {
		return max(count, 1)
	}
	return count
}
