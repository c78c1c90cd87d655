package recovery

import "kiwara.example/kiwara/internal/protocol/ledgerrpc"

// listAbsent returns the gaps of the history and the damaged batches for which isCounted accepts the cause.
func (r *Repairer) listAbsent(isCounted func(damageCause) bool) ledgerrpc.BatchRanges {
	var ranges []ledgerrpc.BatchRange
	for _, gap := range r.history.ListGaps() {
		ranges = append(ranges, ledgerrpc.BatchRange{First: gap.FirstBatch, Last: gap.FirstBatch + gap.Count - 1})
	}
	for batch, cause := range r.damaged {
		if isCounted(cause) {
			ranges = append(ranges, ledgerrpc.BatchRange{First: batch, Last: batch})
		}
	}
	return ledgerrpc.NewBatchRanges(ranges...)
}

// ListMissing returns the batches up to the end of the log that await their backfill or repair.
func (r *Repairer) ListMissing() ledgerrpc.BatchRanges {
	return r.listAbsent(func(damageCause) bool { return true })
}

// ListStored returns the batches that the history may have. That includes what read errors hide, because it may become readable.
func (r *Repairer) ListStored() ledgerrpc.BatchRanges {
	if r.history.NeedsRescan() {
		return ledgerrpc.AllBatches
	}
	absent := r.listAbsent(func(cause damageCause) bool { return cause == causeCorruption })
	return ledgerrpc.NewBatchPrefix(r.history.LastBatch()).Subtract(absent.Add(r.unarchived))
}

// ListVerified returns the batches that are verified in the archive and pruned, or whose records have been
// written or read back since the start and have failed no later read.
func (r *Repairer) ListVerified() ledgerrpc.BatchRanges {
	var unread []ledgerrpc.BatchRange
	if r.scrub.isFirstPass {
		unread = append(unread, ledgerrpc.BatchRange{First: r.scrub.nextBatch, Last: r.scrub.lastBatch})
	}
	if firstBatch := r.history.GetUnverifiedBatch(); firstBatch > 0 {
		unread = append(unread, ledgerrpc.BatchRange{First: firstBatch, Last: r.history.FirstBatch() - 1})
	}
	return ledgerrpc.NewBatchPrefix(r.history.LastBatch()).Subtract(r.ListMissing().Add(ledgerrpc.NewBatchRanges(unread...)))
}
