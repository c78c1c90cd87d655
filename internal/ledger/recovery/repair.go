package recovery

import (
	"errors"
	"maps"
	"slices"
	"syscall"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const maxRepairs = 16

type damageCause uint8

const (
	causeCorruption damageCause = iota + 1
	// causeReadError may be transient.
	causeReadError
)

// Repairer finds and replaces damaged batches and index files. Call its methods on the event loop.
type Repairer struct {
	environment node.Environment
	history     *history.Store
	fileQueue   node.Queue
	fetch       FetchFunc

	// A batch stays in damaged from its first failed read until its replacement is durable.
	damaged map[uint64]damageCause
	// repairing holds the batches that are being fetched or written.
	repairing map[uint64]bool
	// unarchived holds the pruned batches that a sibling has requested, and of which every store has denied an intact copy.
	unarchived                         ledgerrpc.BatchRanges
	repairedCount                      uint64
	isRebuildingIndex, isUpdatingIndex bool
	// incompleteShards holds the shards of which a stored record has no slice.
	incompleteShards map[int]bool
	scrub            scrub
}

// NewRepairer returns a Repairer that writes to store in fileQueue.
func NewRepairer(environment node.Environment, store *history.Store, fileQueue node.Queue, fetch FetchFunc) *Repairer {
	return &Repairer{
		environment: environment, history: store, fileQueue: fileQueue, fetch: fetch,
		damaged: map[uint64]damageCause{}, repairing: map[uint64]bool{}, incompleteShards: map[int]bool{},
		scrub: scrub{nextBatch: store.FirstBatch(), lastBatch: store.LastBatch(), isFirstPass: true},
	}
}

// DamagedCount returns the number of batches that are known to be damaged.
func (r *Repairer) DamagedCount() int { return len(r.damaged) }

// RepairedCount returns the number of batches that have been replaced.
func (r *Repairer) RepairedCount() uint64 { return r.repairedCount }

// IsIncomplete reports whether a read has found a record without a slice of shard.
func (r *Repairer) IsIncomplete(shard int) bool { return r.incompleteShards[shard] }

// HandleReadError records a damaged batch and starts its repair. That of urgentBatch may exceed the limit on repairs.
func (r *Repairer) HandleReadError(err error, urgentBatch uint64) {
	damage, isDamage := errors.AsType[*history.DamageError](err)
	missing, isSliceMissing := errors.AsType[*history.MissingSliceError](err)
	loss, isUnarchived := errors.AsType[*history.ArchiveLossError](err)
	switch {
	case errors.Is(err, history.ErrMissing):
	case isUnarchived:
		r.environment.Logger().Error("cannot read the history", "error", err)
		r.unarchived = r.unarchived.Add(ledgerrpc.BatchRanges{{First: loss.Batch, Last: loss.Batch}})
	case isSliceMissing:
		r.incompleteShards[missing.Shard] = true
	case !isDamage:
		r.environment.Logger().Error("cannot read the history", "error", err)
	case damage.IsIndex:
		r.rebuildIndex(damage)
	default:
		if r.damaged[damage.Batch] == 0 {
			r.environment.Logger().Error("repairing a damaged batch from other nodes", "error", err)
		}
		r.damaged[damage.Batch] = causeCorruption
		if storage.IsUnreadable(err) {
			r.damaged[damage.Batch] = causeReadError
		}
		if len(r.repairing) < maxRepairs || damage.Batch == urgentBatch {
			r.startRepair(damage.Batch)
		}
	}
}

// AdvanceRepairs starts the repairs that had no free slot or have failed. It must be called once per batch interval.
func (r *Repairer) AdvanceRepairs() {
	maps.DeleteFunc(r.damaged, func(batch uint64, _ damageCause) bool { return r.history.IsPruned(batch) })
	for _, batch := range slices.Sorted(maps.Keys(r.damaged)) {
		if len(r.repairing) >= maxRepairs {
			return
		}
		r.startRepair(batch)
	}
}

func (r *Repairer) startRepair(batch uint64) {
	if !r.repairing[batch] && r.fetch(batch, r.storeRepair) {
		r.repairing[batch] = true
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

// storeRepair leaves the batch in damaged after an error, so that AdvanceRepairs fetches it again.
func (r *Repairer) storeRepair(entry *ledgerrpc.Entry) {
	var err error
	r.fileQueue.Run(func() { err = r.history.Repair(entry) }, func() {
		delete(r.repairing, entry.Batch())
		if err != nil {
			r.environment.Logger().Error("cannot store a repaired batch", "batch", entry.Batch(), "error", err)
			return
		}
		delete(r.damaged, entry.Batch())
		r.repairedCount++
		r.environment.Metrics().AddCounter("ledger_repaired_batches", 1)
	})
}

// AdvanceIndex extends the index towards appliedBatch, by one step unless the backlog is long. It must be called once per batch interval.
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
		} else if err == nil && r.history.HasLongIndexBacklog(appliedBatch) {
			r.AdvanceIndex(appliedBatch)
		}
	})
}
