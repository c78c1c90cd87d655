package ledger

import "kiwara.example/kiwara/internal/protocol/ledgerrpc"

// backfillStepBatches is the number of skipped batches fetched per tick. It keeps
// the backfill from delaying the syncs of current batches.
const backfillStepBatches = 32

// advanceBackfill stores the assembled batches at the start of the archive's
// first gap, and fetches those that follow.
func (n *Node) advanceBackfill() {
	gaps := n.store.archive.ListGaps()
	if n.backfilling || len(gaps) == 0 {
		return
	}
	var bundles []*ledgerrpc.Bundle
	for offset := range min(gaps[0].Count, backfillStepBatches) {
		batch := gaps[0].FirstBatch + offset
		if batch > n.acceptedBatch {
			return // The installation that created the gap has not finished.
		}
		if assembly := n.backfills[batch]; assembly == nil {
			n.backfills[batch] = n.newAssembly()
			n.fetchMissing(batch, n.backfills[batch], 0)
		} else if assembly.isComplete() && uint64(len(bundles)) == offset {
			bundles = append(bundles, &assembly.Bundle)
		}
	}
	if len(bundles) > 0 {
		n.storeBackfill(bundles)
	}
}

func (n *Node) storeBackfill(bundles []*ledgerrpc.Bundle) {
	n.backfilling = true
	var err error
	n.fileQueue.Run(func() { err = n.store.archive.Backfill(bundles) }, func() {
		if n.backfilling = false; err != nil {
			n.environment.Logger().Debug("cannot store skipped batches; retrying", "error", err)
			return
		}
		for _, bundle := range bundles {
			n.backfills[bundle.Batch()].stopFetch()
			delete(n.backfills, bundle.Batch())
		}
		n.advanceBackfill()
	})
}

// countMissingBatches returns the number of batches that are still to be backfilled.
func (n *Node) countMissingBatches() (count uint64) {
	if n.store != nil {
		for _, gap := range n.store.archive.ListGaps() {
			count += gap.Count
		}
	}
	return count
}
