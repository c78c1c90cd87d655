package ledger

import (
	"errors"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
)

const (
	maxRepairs = 16
	// A scrub reads the whole history to find damage that no query has met. It
	// reads scrubStepBatches per batch interval, and starts again after scrubPause.
	scrubStepBatches = 16
	scrubPause       = time.Hour
)

// handleReadError starts the repair of a damaged batch.
func (n *Node) handleReadError(err error) {
	if errors.Is(err, history.ErrMissing) {
		return
	}
	damage, isDamage := errors.AsType[*history.DamageError](err)
	if !isDamage {
		n.environment.Logger().Error("cannot read the history", "error", err)
		return
	}
	if damage.IsIndex {
		n.rebuildIndex(damage)
		return
	}
	blocksReplay := damage.Batch == n.appliedBatch+1
	if n.repairs[damage.Batch] == nil && (len(n.repairs) < maxRepairs || blocksReplay) {
		n.environment.Logger().Error("repairing a damaged batch from other nodes", "error", err)
		n.repairs[damage.Batch] = n.newAssembly()
		n.fetchMissing(damage.Batch, n.repairs[damage.Batch], 0)
	}
}

func (n *Node) rebuildIndex(damage *history.DamageError) {
	if n.rebuildingIndex {
		return
	}
	n.rebuildingIndex = true
	n.environment.Logger().Error("rebuilding a damaged index from the log", "error", damage)
	var err error
	n.fileQueue.Run(func() { err = n.store.history.RebuildIndex(damage.Batch) }, func() {
		if n.rebuildingIndex = false; err != nil {
			n.environment.Logger().Error("cannot rebuild the index", "batch", damage.Batch, "error", err)
		}
	})
}

// finishRepair stores batch if it is being repaired and is complete. If that
// fails, the next read of the batch starts another repair.
func (n *Node) finishRepair(batch uint64) {
	assembly := n.repairs[batch]
	if assembly == nil || !assembly.isComplete() {
		return
	}
	assembly.stopFetch()
	delete(n.repairs, batch)
	var err error
	n.fileQueue.Run(func() { err = n.store.history.Repair(&assembly.Entry) }, func() {
		if err != nil {
			n.environment.Logger().Error("cannot store a repaired batch", "batch", batch, "error", err)
			return
		}
		n.repairedCount++
		n.environment.Metrics().AddCounter("ledger_repaired_batches", 1)
	})
}

// scrubFrom reads the batches firstBatch to lastBatch, one step at a time.
func (n *Node) scrubFrom(firstBatch, lastBatch uint64) {
	if firstBatch > lastBatch {
		n.environment.After(scrubPause, func() { n.scrubFrom(1, n.durableBatch) })
		return
	}
	endBatch := min(firstBatch+uint64(min(scrubStepBatches, max(0, maxRepairs-len(n.repairs)))), lastBatch+1)
	var readErrs []error
	n.fileQueue.Run(func() {
		for batch := firstBatch; batch < endBatch; batch++ {
			if _, err := n.store.history.Read(batch); err != nil {
				readErrs = append(readErrs, err)
			}
		}
	}, func() {
		for _, err := range readErrs {
			n.handleReadError(err)
		}
		n.environment.After(n.network.Parameters.BatchInterval(), func() { n.scrubFrom(endBatch, lastBatch) })
	})
}
