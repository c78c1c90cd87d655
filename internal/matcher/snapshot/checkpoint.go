package snapshot

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// CheckpointPolicy says when a matcher writes its checkpoint.
type CheckpointPolicy struct {
	// Interval is rounded down to whole batches, and at least one.
	Interval time.Duration
	// MinOperationCount is the least replay work that a checkpoint must save for each checkpointAccountCount accounts.
	MinOperationCount int
}

// checkpointAccountCount accounts take about 0.1 s of CPU time to write, and an order as much as accountsPerOrder accounts.
const checkpointAccountCount, accountsPerOrder = 2_000_000, 4

// defaultCheckpointPolicy bounds a restart's replay to about 4 s of traffic, or
// at low rates to under a million operations (journal/matcher-recovery.md).
var defaultCheckpointPolicy = CheckpointPolicy{Interval: 4200 * time.Millisecond, MinOperationCount: 750_000}

// Checkpointer writes this matcher's state between the snapshots, to shorten the
// replay after a restart. A checkpoint is neither signed nor served, so each matcher
// takes its own at a different batch, and no quorum waits for one. Nothing is pruned
// because of it, so losing it costs only time.
type Checkpointer struct {
	environment node.Environment
	network     *protocol.Network
	index       int
	policy      CheckpointPolicy
	store       *store.Store
	fileQueue   node.Queue
	// writer is used only by work on fileQueue.
	writer  checkpointWriter
	results *certify.Certifier
	guard   *certify.Guard

	// operationCount counts the operations since the last checkpoint.
	operationCount int
	// unsettled is the state that waits for the settlement of its batch, or nil.
	unsettled *Capture
	isWriting bool
	// resumeBatch is the batch whose result ends the suspension of the restored checkpoint, or 0.
	resumeBatch uint64
}

// NewCheckpointer returns the Checkpointer of the matcher at index. A zero policy means the default.
func NewCheckpointer(environment node.Environment, network *protocol.Network, index int, policy CheckpointPolicy,
	logs *store.Store, fileQueue node.Queue, results *certify.Certifier, guard *certify.Guard,
) *Checkpointer {
	return &Checkpointer{
		environment: environment, network: network, index: index, policy: cmp.Or(policy, defaultCheckpointPolicy),
		store: logs, fileQueue: fileQueue, writer: checkpointWriter{files: logs.Snapshots}, results: results, guard: guard,
	}
}

// ScheduleCheckpoint makes state, which may be nil, the next checkpoint.
func (c *Checkpointer) ScheduleCheckpoint(state *Capture) {
	if c.unsettled != nil {
		c.unsettled.Release()
	}
	c.unsettled = state
}

// SuspendRestored hides the restored checkpoint until a batch after lastLoggedCut is
// cleared. No quorum vouches for its content, so if that makes the replay fail or panic,
// the next start uses the stable snapshot. It blocks.
func (c *Checkpointer) SuspendRestored(lastLoggedCut uint64) {
	c.resumeBatch = lastLoggedCut + 1
	c.logRenameError(c.store.Snapshots.SuspendCheckpoint())
}

func (c *Checkpointer) logRenameError(err error) {
	if err != nil {
		c.environment.Logger().Warn("renaming the checkpoint failed", "error", err)
	}
}

// IsScheduled reports whether batch is one of this matcher's checkpoint batches. It is
// safe for concurrent use.
func (c *Checkpointer) IsScheduled(batch uint64) bool {
	interval := uint64(max(1, c.policy.Interval/c.network.ParametersAt(batch).BatchInterval()))
	return batch%interval == interval*uint64(c.index)/uint64(len(c.network.Matchers))
}

// DecideCapture takes each result in order, and reports whether to checkpoint the state
// after it. A recent snapshot is no substitute, because it takes seconds to become stable.
func (c *Checkpointer) DecideCapture(result *exchange.Result, isCatchingUp bool) bool {
	c.operationCount += result.OperationCount
	if result.Header.Batch < c.resumeBatch || c.guard.HasDiverged() {
		return false
	}
	if c.resumeBatch != 0 {
		c.resumeBatch = 0
		c.fileQueue.Run(func() { c.logRenameError(c.store.Snapshots.ResumeCheckpoint()) }, nil)
	}
	minOperationCount := c.policy.MinOperationCount * max(1, (result.AccountCount+accountsPerOrder*result.BookedOrderCount)/checkpointAccountCount)
	if c.operationCount < minOperationCount || isCatchingUp || c.isWriting || !c.IsScheduled(result.Header.Batch) {
		return false
	}
	c.operationCount = 0
	return true
}

// WriteIfSettled writes the captured state once the ledger no longer needs the
// results up to it, and a quorum has signed the same result as this matcher.
func (c *Checkpointer) WriteIfSettled(settledBatch uint64) {
	state := c.unsettled
	if state == nil || c.isWriting || state.getBatch() > settledBatch {
		return
	}
	if !c.results.IsCertified(state.getBatch()) {
		if !c.results.IsInWindow(state.getBatch()) {
			c.ScheduleCheckpoint(nil)
		}
		return
	}
	c.unsettled, c.isWriting = nil, true
	// A restart takes the blocks since the stable snapshot from the vote log.
	c.store.Votes.SyncFirstCopy(func() { c.writeCheckpoint(state) })
}

func (c *Checkpointer) writeCheckpoint(state *Capture) {
	if c.guard.HasDiverged() {
		state.Release()
		return
	}
	var err error
	startedAt := c.environment.Now()
	c.fileQueue.Run(func() { err = c.writer.writeCheckpoint(state) }, func() {
		state.Release()
		c.isWriting = false
		if err != nil {
			c.environment.Logger().Warn("storing a checkpoint failed", "batch", state.getBatch(), "error", err)
			return
		}
		node.ObserveSince(c.environment, "write_checkpoint", startedAt)
	})
}
