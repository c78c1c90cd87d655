package matcher

import (
	"kiwara.example/kiwara/internal/exchange"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
)

// CheckpointPolicy says when a matcher writes its checkpoint.
type CheckpointPolicy struct {
	IntervalBatches uint64
	// MinOperationCount is the least replay work that a checkpoint must save.
	MinOperationCount int
}

// defaultCheckpointPolicy bounds a restart's replay to about 10 s of traffic, and
// writes nothing below about 35,000 operations/s (journal/matcher-recovery.md).
var defaultCheckpointPolicy = CheckpointPolicy{IntervalBatches: 50, MinOperationCount: 1_000_000}

// checkpointer writes this matcher's state between the snapshots, to shorten the
// replay after a restart. A checkpoint is neither signed nor served, so each matcher
// takes its own at a different batch, and no quorum waits for one. Nothing is pruned
// because of it, so losing it costs only time.
type checkpointer struct {
	*host
	policy    CheckpointPolicy
	store     *store.Store
	fileQueue node.Queue
	results   *certifier

	// operationCount counts the operations since the last captured state.
	operationCount int
	// unsettled is the state that waits for the settlement of its batch, or nil.
	unsettled *capturedState
	isWriting bool
}

// mayCapture reports whether batch is due for a snapshot or for this matcher's
// checkpoint. It is safe for concurrent use.
func (c *checkpointer) mayCapture(batch uint64) bool {
	interval := c.policy.IntervalBatches
	return c.isSnapshotBatch(batch) || batch%interval == interval*uint64(c.index)/uint64(len(c.network.Matchers))
}

func (c *checkpointer) isSnapshotBatch(batch uint64) bool {
	return batch%c.network.Parameters.SnapshotIntervalBatches == 0
}

// decideCapture takes each result in order, and reports whether to capture the state after it.
func (c *checkpointer) decideCapture(result *exchange.Result, isCatchingUp bool) bool {
	batch := result.Header.Batch
	c.operationCount += result.OperationCount
	isWorthwhile := c.operationCount >= c.policy.MinOperationCount && !isCatchingUp && !c.isWriting
	isCaptured := c.isSnapshotBatch(batch) || isWorthwhile && c.mayCapture(batch)
	if isCaptured {
		c.operationCount = 0
	}
	return isCaptured
}

// writeIfSettled writes the captured state once the ledger no longer needs the
// results up to it, and a quorum has signed the same result as this matcher.
func (c *checkpointer) writeIfSettled(settledBatch uint64) {
	state := c.unsettled
	if state == nil || c.isWriting || state.getBatch() > settledBatch {
		return
	}
	if !c.results.isCertified(state.getBatch()) {
		if !c.results.isInWindow(state.getBatch()) {
			c.unsettled = nil
		}
		return
	}
	c.unsettled, c.isWriting = nil, true
	// A restart takes the blocks since the stable snapshot from the vote log.
	c.store.Votes.Sync(func() { c.writeCheckpoint(state) })
}

func (c *checkpointer) writeCheckpoint(state *capturedState) {
	if c.hasDiverged {
		return
	}
	var err error
	startedAt := c.Now()
	c.fileQueue.Run(func() { err = c.store.Snapshots.WriteCheckpoint(state.encodeParts()) }, func() {
		if c.isWriting = false; err != nil {
			c.Logger().Warn("storing a checkpoint failed", "batch", state.getBatch(), "error", err)
			return
		}
		c.observeStage("write_checkpoint", startedAt)
	})
}
