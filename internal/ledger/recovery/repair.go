package recovery

import (
	"errors"
	"syscall"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	maxRepairs = 16
	// A scrub reads the whole history to find damage that no query has met. It
	// reads scrubStepBatches per batch interval, and starts again after scrubPause.
	scrubStepBatches = 16
	scrubPause       = time.Hour
)

// Repairer finds and replaces damaged batches and index files. Call its methods on the event loop.
type Repairer struct {
	environment node.Environment
	history     *history.Store
	fileQueue   node.Queue
	fetch       FetchFunc

	damagedCount                       int
	repairedCount                      uint64
	isRebuildingIndex, isUpdatingIndex bool

	// The scrub continues at scrubAt, with the batches from nextScrubBatch to lastScrubBatch.
	nextScrubBatch, lastScrubBatch uint64
	scrubAt                        time.Duration
	isScrubbing                    bool
}

// NewRepairer returns a Repairer that writes to store in fileQueue.
func NewRepairer(environment node.Environment, store *history.Store, fileQueue node.Queue, fetch FetchFunc) *Repairer {
	return &Repairer{environment: environment, history: store, fileQueue: fileQueue, fetch: fetch}
}

// DamagedCount returns the number of batches that are being repaired.
func (r *Repairer) DamagedCount() int { return r.damagedCount }

// RepairedCount returns the number of batches that have been replaced.
func (r *Repairer) RepairedCount() uint64 { return r.repairedCount }

// HandleReadError starts the repair of a damaged batch. That of urgentBatch may exceed the limit on repairs.
func (r *Repairer) HandleReadError(err error, urgentBatch uint64) {
	switch damage, isDamage := errors.AsType[*history.DamageError](err); {
	case errors.Is(err, history.ErrMissing):
	case !isDamage:
		r.environment.Logger().Error("cannot read the history", "error", err)
	case damage.IsIndex:
		r.rebuildIndex(damage)
	case (r.damagedCount < maxRepairs || damage.Batch == urgentBatch) && r.fetch(damage.Batch, r.storeRepair):
		r.environment.Logger().Error("repairing a damaged batch from other nodes", "error", err)
		r.damagedCount++
	}
}

func (r *Repairer) rebuildIndex(damage *history.DamageError) {
	if r.isRebuildingIndex {
		return
	}
	r.isRebuildingIndex = true
	r.environment.Logger().Error("rebuilding a damaged index from the log", "error", damage)
	var err error
	r.fileQueue.Run(func() { err = r.history.RebuildIndex(damage.Batch) }, func() {
		if r.isRebuildingIndex = false; err != nil {
			r.environment.Logger().Error("cannot rebuild the index", "batch", damage.Batch, "error", err)
		}
	})
}

// storeRepair does not retry: the next read of the batch starts another repair.
func (r *Repairer) storeRepair(entry *ledgerrpc.Entry) {
	var err error
	r.fileQueue.Run(func() { err = r.history.Repair(entry) }, func() {
		if r.damagedCount--; err != nil {
			r.environment.Logger().Error("cannot store a repaired batch", "batch", entry.Batch(), "error", err)
			return
		}
		r.repairedCount++
		r.environment.Metrics().AddCounter("ledger_repaired_batches", 1)
	})
}

// AdvanceIndex extends the index towards appliedBatch. It must be called once per batch interval.
func (r *Repairer) AdvanceIndex(appliedBatch uint64) {
	if r.isUpdatingIndex || !r.history.NeedsIndexUpdate(appliedBatch) {
		return
	}
	r.isUpdatingIndex = true
	var err error
	r.fileQueue.Run(func() { err = r.history.UpdateIndex() }, func() {
		// A full disk is reported by the commit path.
		if r.isUpdatingIndex = false; err != nil && !errors.Is(err, syscall.ENOSPC) {
			r.HandleReadError(err, 0)
		}
	})
}

// AdvanceScrub reads the next batches. It must be called once per batch interval.
func (r *Repairer) AdvanceScrub() {
	if r.isScrubbing || r.environment.Now() < r.scrubAt {
		return
	}
	if r.nextScrubBatch == 0 {
		r.nextScrubBatch, r.lastScrubBatch = r.history.FirstBatch(), r.history.LastBatch()
	}
	if r.nextScrubBatch > r.lastScrubBatch {
		r.nextScrubBatch, r.scrubAt = 0, r.environment.Now()+scrubPause
		return
	}
	firstBatch := r.nextScrubBatch
	endBatch := min(firstBatch+uint64(min(scrubStepBatches, max(0, maxRepairs-r.damagedCount))), r.lastScrubBatch+1)
	r.nextScrubBatch, r.isScrubbing = endBatch, true
	var readErrs []error
	r.fileQueue.Run(func() {
		for batch := firstBatch; batch < endBatch; batch++ {
			if _, err := r.history.Read(batch); err != nil {
				readErrs = append(readErrs, err)
			}
		}
	}, func() {
		r.isScrubbing = false
		for _, err := range readErrs {
			r.HandleReadError(err, 0)
		}
	})
}
