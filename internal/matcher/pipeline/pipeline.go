// Package pipeline executes finalized cuts: it computes their verdicts, has the opening
// stage open them, and clears them. A matcher and the audit's replay both run it.
package pipeline

import (
	"time"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/clearing/speculation"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// ChunkSource supplies commit chunks.
type ChunkSource interface {
	AcquireChunks(references []sequencer.Reference) []*chunks.Handle
	// FindHandles is AcquireChunks without side effects. A chunk that is not in memory gets nil.
	FindHandles(references []sequencer.Reference) []*chunks.Handle
}

// CheckpointSchedule selects the batches after which a checkpoint is captured.
type CheckpointSchedule interface {
	// IsScheduled is safe for concurrent use, and holds for every batch that DecideCapture may select.
	IsScheduled(batch uint64) bool
	DecideCapture(result *exchange.Result, isCatchingUp bool) bool
}

// Config connects a Pipeline to its inputs and outputs. Each callback is called in batch order.
type Config struct {
	Network     *protocol.Network
	Chunks      ChunkSource
	Opening     opening.Stage
	Checkpoints CheckpointSchedule
	// IsOutputFull may be nil. While it is true, no result is passed to OnCleared.
	IsOutputFull func() bool
	OnAdmitted   func(cut *verdict.Cut)
	// OnCleared and OnCaptured do not wait until the batch's input is durable.
	OnCleared  func(result *exchange.Result)
	OnCaptured func(state *snapshot.Capture)
}

// Pipeline runs verdicts and clearing on separate queues, so a batch is acknowledged
// while earlier ones are cleared.
type Pipeline struct {
	environment node.Environment
	config      Config
	// Only work on the corresponding queue uses verdicts and exchange.
	verdicts      *verdict.State
	verdictQueue  node.Queue
	exchange      *exchange.Exchange
	speculation   speculation.Policy
	clearingQueue node.Queue

	// batches holds the finalized cuts after clearedBatch.
	batches                     []*finalizedCut
	admittedBatch, clearedBatch uint64
	isDeciding, isClearing      bool
	lastClearedAt               time.Duration
	// decided is nil until the verdicts of the batch after admittedBatch are computed.
	decided *decidedCut
	// computed is the result of the batch after clearedBatch while the output is full, or nil.
	computed *exchange.Result
	// isDiscarded suppresses the outcome of the work that is still running.
	isDiscarded bool
}

// finalizedCut is a batch between its finalized cut and its result.
type finalizedCut struct {
	// position is that of the block that holds the cut.
	position    ordering.Position
	decision    sequencer.Decision
	finalizedAt time.Duration
	// handles is nil before the chunks are acquired, and after the batch is admitted.
	handles []*chunks.Handle
}

func (c *finalizedCut) getBatch() uint64 { return c.position.State.CutBatch }

// New returns a Pipeline that owns state and continues from it.
func New(environment node.Environment, config Config, state *snapshot.State) *Pipeline {
	batch := state.Position.State.CutBatch
	state.Verdicts.SetCheckpointSchedule(config.Checkpoints.IsScheduled)
	config.Opening.Reset(batch)
	return &Pipeline{
		environment: environment, config: config,
		verdicts: state.Verdicts, verdictQueue: environment.NewQueue(), exchange: state.Exchange, clearingQueue: environment.NewQueue(),
		admittedBatch: batch, clearedBatch: batch, lastClearedAt: environment.Now(),
	}
}

// ReplaceState returns a Pipeline that continues from a later state. p must not be used afterwards.
func (p *Pipeline) ReplaceState(state *snapshot.State) *Pipeline {
	p.isDiscarded = true
	next := New(p.environment, p.config, state)
	for _, batch := range p.batches {
		next.addCut(batch.position, batch.decision)
	}
	return next
}

// ClearedBatch returns the last batch that was passed to OnCleared, or that of the initial state.
func (p *Pipeline) ClearedBatch() uint64 { return p.clearedBatch }

// LastClearedAt returns when ClearedBatch last changed.
func (p *Pipeline) LastClearedAt() time.Duration { return p.lastClearedAt }

// IsCatchingUp reports whether the next batch to clear is known to be settled.
func (p *Pipeline) IsCatchingUp() bool { return len(p.batches) > len(p.getWindow()) }

// AddBlock takes the next finalized block.
func (p *Pipeline) AddBlock(block *ordering.Block) {
	for _, decision := range block.Decisions {
		if decision.Phase == sequencer.PhaseCut {
			p.addCut(block.Position, decision)
		}
	}
	p.config.Opening.HandleFinalized(block.State, block.Decisions)
}

// addCut ignores a cut that the restored state covers.
func (p *Pipeline) addCut(position ordering.Position, decision sequencer.Decision) {
	if position.State.CutBatch > p.clearedBatch {
		p.batches = append(p.batches, &finalizedCut{position: position, decision: decision, finalizedAt: p.environment.Now()})
		p.acquireChunks()
	}
}

// Advance starts the work whose inputs are complete. It must be called after every event.
// proposal is the valid block that consensus is voting on, or nil.
func (p *Pipeline) Advance(proposal *ordering.Block) {
	p.publishResult()
	p.advanceVerdicts(proposal)
	p.config.Opening.Advance()
	p.advanceClearing()
}

// getWindow returns the batches whose chunks are kept in memory. These are the
// batches that can be admitted, given the lag of verdicts behind results.
func (p *Pipeline) getWindow() []*finalizedCut {
	return p.batches[:min(len(p.batches), int(p.config.Network.Parameters.MaxUnsettledBatches))]
}

func (p *Pipeline) acquireChunks() {
	for _, batch := range p.getWindow() {
		if batch.handles == nil && batch.getBatch() > p.admittedBatch {
			batch.handles = p.config.Chunks.AcquireChunks(batch.decision.Chunks)
		}
	}
}

// runWork runs work on queue, and then done unless p was discarded meanwhile.
func (p *Pipeline) runWork(queue node.Queue, work, done func()) {
	queue.Run(work, func() {
		if !p.isDiscarded {
			done()
		}
	})
}

// IsRegistered reports whether key belongs to trader as of the newest verdicts. It is safe for concurrent use.
func (p *Pipeline) IsRegistered(trader protocol.TraderID, key protocol.PublicKey) bool {
	return p.verdicts.IsRegistered(trader, key)
}
