// Package commit stores verified entries in batch order, and applies them to the state.
//
//  1. Accept (event loop): check the hash chain.
//  2. Commit (commit queue, pool): append and sync one record. Meanwhile validate
//     the postings, and push each subscribed gateway its excerpt.
//  3. Announce (event loop): call OnDurable.
//  4. Apply (state queue): at the next read or after a delay, update the versioned state and the history index.
package commit

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// DiskRetryInterval is the delay before a failed sync or open is repeated.
const DiskRetryInterval = 250 * time.Millisecond

// Config holds what a Pipeline writes to and reports to.
type Config struct {
	Network *protocol.Network
	History *history.Store
	// State is used only in StateQueue.
	State      *state.State
	StateQueue *LazyQueue
	// GetApplyDelay returns how long batch may stay unapplied while nothing reads the state.
	GetApplyDelay func(batch uint64) time.Duration
	// ListSubscriptions returns an immutable map, by gateway, of who receives the excerpt of batch.
	ListSubscriptions func(batch uint64) map[int]*ledgerrpc.Subscription
	// OnDurable is called when DurableBatch has risen, and OnApplied when AppliedBatch has, or IsIdle may have become true.
	OnDurable, OnApplied func()
	// OnApplyQueued may queue work that sees the state after exactly batch.
	OnApplyQueued func(batch uint64)
	// OnApplyWork takes the time that applying a batch has taken.
	OnApplyWork func(flow.Work)
}

// Position is a point from which a Pipeline can continue.
type Position struct {
	// Record is that of the last batch, which is stored and applied.
	Record
	// Digest is that of the header of Batch, or zero if that is damaged.
	Digest    protocol.Hash
	Validator *state.Validator
}

// Pipeline is the commit path of one set of shards. Call its methods on the event loop.
type Pipeline struct {
	environment node.Environment
	config      Config
	commitQueue node.Queue
	// validator belongs to the running commit.
	validator *state.Validator

	// appliedBatch <= durable.Batch <= acceptedBatch.
	appliedBatch, acceptedBatch uint64
	durable                     Record
	acceptedDigest              protocol.Hash
	// appliedAt is the time at which appliedBatch was applied.
	appliedAt time.Duration
	// uncommitted holds the accepted batches that wait for the running commit. The certificate of the last arrived at certifiedAt.
	uncommitted  []*ledgerrpc.Entry
	certifiedAt  time.Duration
	isCommitting bool
	// isRolloverDue belongs to the running commit.
	isRolloverDue, isRollingOver bool
	diskErr                      error
}

// NewPipeline returns a Pipeline that needs SetPosition before Accept.
func NewPipeline(environment node.Environment, config Config) *Pipeline {
	return &Pipeline{environment: environment, config: config, commitQueue: environment.NewQueue()}
}

// SetPosition requires IsIdle.
func (p *Pipeline) SetPosition(position Position) {
	p.appliedBatch, p.durable, p.acceptedBatch = position.Batch, position.Record, position.Batch
	p.acceptedDigest, p.validator = position.Digest, position.Validator
}

// IsIdle reports whether every accepted batch is applied, and nothing writes to the log.
func (p *Pipeline) IsIdle() bool { return p.appliedBatch == p.acceptedBatch && !p.isRollingOver }

// DurableBatch returns the last batch that is synced and validated. Later work in StateQueue sees it applied.
func (p *Pipeline) DurableBatch() uint64 { return p.durable.Batch }

// DurableRecord describes DurableBatch.
func (p *Pipeline) DurableRecord() Record { return p.durable }

// AppliedBatch returns the last batch that is applied.
func (p *Pipeline) AppliedBatch() uint64 { return p.appliedBatch }

// DiskErr returns the error of the sync that is being retried, or nil.
func (p *Pipeline) DiskErr() error { return p.diskErr }

// Accept takes the verified entry of the next batch, whose certificate arrived at certifiedAt, until StartCommit.
func (p *Pipeline) Accept(entry *ledgerrpc.Entry, certifiedAt time.Duration) error {
	header := &entry.Certificate.Header
	if p.acceptedDigest != (protocol.Hash{}) && header.Previous != p.acceptedDigest {
		return fmt.Errorf("certified batch %d follows header %s, expected %s: the network has forked or the data directory is from another run",
			header.Batch, header.Previous, p.acceptedDigest)
	}
	p.acceptedBatch, p.acceptedDigest = header.Batch, header.Digest(p.config.Network)
	p.uncommitted, p.certifiedAt = append(p.uncommitted, entry), certifiedAt
	return nil
}

// StartCommit appends every accepted batch and syncs them together. The validation
// runs meanwhile; a stored batch that fails it is never announced, also after a restart.
func (p *Pipeline) StartCommit() {
	if p.isCommitting || len(p.uncommitted) == 0 {
		return
	}
	entries, certifiedAt, startedAt, runningCount := p.uncommitted, p.certifiedAt, p.environment.Now(), 2
	p.uncommitted, p.isCommitting = nil, true
	indexInputs := make([]*history.IndexInput, len(entries))
	finishStep := func() {
		if runningCount--; runningCount == 0 {
			node.ObserveSince(p.environment, "ledger_commit", startedAt)
			node.ObserveSince(p.environment, "ledger_durable", certifiedAt)
			p.finishCommit(entries, indexInputs)
		}
	}
	p.writeEntries(entries, func() {
		node.ObserveSince(p.environment, "ledger_sync", startedAt)
		finishStep()
	})
	p.validateAndPush(entries, indexInputs, func() {
		node.ObserveSince(p.environment, "ledger_validate", startedAt)
		finishStep()
	})
}

// writeEntries appends entries, and calls done once a sync has succeeded.
func (p *Pipeline) writeEntries(entries []*ledgerrpc.Entry, done func()) {
	var err error
	p.commitQueue.Run(func() {
		for _, entry := range entries {
			p.config.History.Append(entry)
		}
		err = p.config.History.Sync()
		p.isRolloverDue = p.config.History.IsRolloverDue()
	}, func() {
		if err != nil && p.diskErr == nil {
			p.environment.Logger().Error("cannot write the log; retrying", "error", err)
		}
		if p.diskErr = err; err != nil {
			p.environment.After(DiskRetryInterval, func() { p.writeEntries(nil, done) })
			return
		}
		done()
	})
}

func (p *Pipeline) finishCommit(entries []*ledgerrpc.Entry, indexInputs []*history.IndexInput) {
	p.durable, p.isCommitting = DescribeRecord(entries[len(entries)-1]), false
	p.rollOverIfDue()
	p.config.OnDurable()
	var applyDelay time.Duration
	// Applying a small batch costs less than the timer's wake-up.
	if entries[0].DataBytes() > maxInlineValidationBytes {
		applyDelay = p.config.GetApplyDelay(p.durable.Batch)
	}
	p.config.StateQueue.holdWork(applyDelay, func() {
		for i, entry := range entries {
			p.applyEntry(entry, indexInputs[i], applyDelay)
			p.config.OnApplyQueued(entry.Batch())
		}
	})
	p.StartCommit()
}

// rollOverIfDue starts the log's next segment between two batches. The replicas of a shard often fill their
// segments in the same batch, which would then wait for three more syncs on all of them.
func (p *Pipeline) rollOverIfDue() {
	if !p.isRolloverDue || len(p.uncommitted) > 0 {
		return
	}
	p.isRollingOver = true
	// After an error, a later commit repeats it.
	p.commitQueue.Run(func() { _ = p.config.History.RollOver() }, func() {
		p.isRollingOver = false
		p.config.OnApplied()
	})
}

func (p *Pipeline) applyEntry(entry *ledgerrpc.Entry, indexInput *history.IndexInput, applyDelay time.Duration) {
	var err error
	queuedAt := p.environment.Now()
	p.config.StateQueue.Run(func() {
		p.config.History.IndexEntry(indexInput)
		err = p.config.State.Apply(entry)
	}, func() {
		if err != nil {
			p.environment.Fail(fmt.Errorf("certified result contradicts the ledger's state: %w", err))
			return
		}
		p.appliedBatch = entry.Batch()
		// A later batch can have been held and released since, so the release counts only up to applyDelay.
		releasedAt := min(max(queuedAt, p.config.StateQueue.releasedAt), queuedAt+applyDelay)
		node.ObserveSince(p.environment, "ledger_apply", releasedAt)
		p.reportApplyWork(releasedAt)
		p.environment.Metrics().AddCounter("ledger_slice_bytes", uint64(entry.DataBytes()))
		p.config.OnApplied()
	})
}

func (p *Pipeline) reportApplyWork(releasedAt time.Duration) {
	now, previousAt := p.environment.Now(), p.appliedAt
	p.appliedAt = now
	p.config.OnApplyWork(flow.Work{Batch: p.appliedBatch, BusyTime: now - max(releasedAt, previousAt), Elapsed: now - previousAt, Delay: now - releasedAt})
}
