package recovery

import (
	"errors"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
)

const (
	// A scrub reads the whole history to find damage that no query has met. It
	// reads scrubStepBatches per batch interval, and starts again after scrubPause.
	scrubStepBatches = 16
	scrubPause       = time.Hour
	// Wipes and releases wait for the first pass, so its steps continue up to the first of these bounds.
	firstPassStepBatches = 256
	firstPassStepBytes   = 4 << 20
	// maxScrubbedDamage is the number of damaged batches at which the scrub waits for their repairs.
	maxScrubbedDamage = 4096
)

// scrub is the position of a pass over the history. The batches from nextBatch to lastBatch remain.
type scrub struct {
	nextBatch, lastBatch uint64
	// isFirstPass is set until the records that were stored before the start have been read.
	isFirstPass, isReading bool
	// nextPassAt is 0 during a pass.
	nextPassAt time.Duration
}

// AdvanceScrub reads the next batches, which must have a slice of each of shards. It must be called once per batch interval.
func (r *Repairer) AdvanceScrub(shards []int) {
	pass := &r.scrub
	if pass.isReading || r.environment.Now() < pass.nextPassAt || len(r.damaged) >= maxScrubbedDamage {
		return
	}
	if pass.nextPassAt != 0 {
		*pass = scrub{lastBatch: r.history.LastBatch()}
	}
	pass.nextBatch = max(pass.nextBatch, r.history.FirstBatch())
	if pass.nextBatch > pass.lastBatch {
		*pass = scrub{nextPassAt: r.environment.Now() + scrubPause}
		return
	}
	pass.isReading = true
	step := *pass
	var readErrs []error
	r.fileQueue.Run(func() { readErrs = step.readBatches(r.history, shards) }, func() {
		pass.nextBatch, pass.isReading = step.nextBatch, false
		for _, err := range readErrs {
			r.HandleReadError(err, 0)
		}
	})
}

// readBatches advances nextBatch by one step. It passes only the batches that are intact, or that
// a repair or the backfill will replace. After any other error, the next step reads that batch again.
func (s *scrub) readBatches(store *history.Store, shards []int) (readErrs []error) {
	for batchCount, byteCount := 0, 0; s.nextBatch <= s.lastBatch && !s.isStepComplete(batchCount, byteCount); batchCount++ {
		entry, err := store.Read(s.nextBatch)
		if err == nil {
			byteCount += entry.DataBytes()
			err = history.CheckSlices(entry, shards)
		}
		if err != nil && !errors.Is(err, history.ErrMissing) {
			readErrs = append(readErrs, err)
			if damage, isDamage := errors.AsType[*history.DamageError](err); !isDamage || damage.IsIndex {
				return readErrs
			}
		}
		s.nextBatch++
	}
	return readErrs
}

func (s *scrub) isStepComplete(batchCount, byteCount int) bool {
	return batchCount >= scrubStepBatches && (!s.isFirstPass || batchCount >= firstPassStepBatches || byteCount >= firstPassStepBytes)
}
