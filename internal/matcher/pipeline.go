package matcher

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/matcher/admission"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
)

// sequencedBatch is what consensus has decided about one batch.
type sequencedBatch struct {
	// position is that of the block that holds the batch's cut.
	position         chainPosition
	commits, reveals []sequencer.Reference
	isClosed         bool
}

func (b *sequencedBatch) getNumber() uint64 { return b.position.state.CutBatch }

// pipelineBatch is a batch between its finalized cut and its result.
type pipelineBatch struct {
	sequencedBatch
	cutAt, closedAt time.Duration
	// commitHandles and revealHandles are nil until they are acquired.
	commitHandles, revealHandles []*chunkHandle
	// cut is nil until the batch is admitted.
	cut *admission.Cut
	// observerCount is the number of queued Commit and ObserveReveals calls, which clearing must not overlap.
	observerCount int
	speculation   speculationSchedule
}

// pipelineListener receives the outputs of a pipeline, each in batch order.
type pipelineListener interface {
	handleAdmitted(cut *admission.Cut)
	handleFullyRevealed(batch uint64)
	handleCleared(result *exchange.Result)
	handleCaptured(state *capturedState)
}

// pipeline executes the finalized markers. Admission and clearing run on
// separate queues, so a batch is acknowledged while earlier ones are cleared.
type pipeline struct {
	*host
	chunks      *chunkCache
	checkpoints *checkpointer
	listener    pipelineListener
	// Only work on the corresponding queue uses admission and exchange.
	admission      *admission.State
	admissionQueue node.Queue
	exchange       *exchange.Exchange
	clearingQueue  node.Queue

	// batches holds the finalized cuts after clearedBatch.
	batches                     []*pipelineBatch
	admittedBatch, clearedBatch uint64
	isDeciding, isClearing      bool
	lastClearedAt               time.Duration
	speculationTimer            deadlineTimer
	// decided is nil until the verdicts of the batch after admittedBatch are computed.
	decided *decidedCut
	// isDiscarded suppresses the outcome of the work that is still running.
	isDiscarded bool
}

func newPipeline(host *host, chunks *chunkCache, checkpoints *checkpointer, listener pipelineListener, state *restoredState) *pipeline {
	batch := state.position.state.CutBatch
	state.admission.SetExtraSnapshots(checkpoints.isScheduled)
	return &pipeline{
		host: host, chunks: chunks, checkpoints: checkpoints, listener: listener,
		admission: state.admission, admissionQueue: host.NewQueue(), exchange: state.exchange, clearingQueue: host.NewQueue(),
		admittedBatch: batch, clearedBatch: batch, lastClearedAt: host.Now(),
	}
}

// replaceState returns a pipeline that continues from a later state. p must not be used afterwards.
func (p *pipeline) replaceState(state *restoredState) *pipeline {
	p.isDiscarded = true
	p.chunks.evictAll()
	next := newPipeline(p.host, p.chunks, p.checkpoints, p.listener, state)
	for _, batch := range p.batches {
		if batch.getNumber() > next.clearedBatch {
			next.batches = append(next.batches, &pipelineBatch{sequencedBatch: batch.sequencedBatch, cutAt: p.Now(), closedAt: p.Now()})
		}
	}
	return next
}

// runStage runs work on queue, and then done unless p was discarded meanwhile.
func (p *pipeline) runStage(queue node.Queue, work, done func()) {
	queue.Run(work, func() {
		if !p.isDiscarded {
			done()
		}
	})
}

// addBlock takes the decisions of the next finalized block. It ignores those
// that a snapshot already covers.
func (p *pipeline) addBlock(block *evaluatedBlock) {
	for _, decision := range block.decisions {
		switch {
		case decision.Batch <= p.clearedBatch:
		case decision.Phase == sequencer.PhaseCut:
			sequenced := sequencedBatch{position: block.chainPosition, commits: decision.Chunks}
			p.batches = append(p.batches, &pipelineBatch{sequencedBatch: sequenced, cutAt: p.Now()})
		default:
			batch := p.findBatch(decision.Batch)
			batch.reveals, batch.isClosed, batch.closedAt = decision.Chunks, true, p.Now()
		}
	}
	p.acquireChunks()
}

// findBatch returns nil unless the batch is cut and not yet cleared.
func (p *pipeline) findBatch(number uint64) *pipelineBatch {
	if index := number - p.clearedBatch - 1; number > p.clearedBatch && index < uint64(len(p.batches)) {
		return p.batches[index]
	}
	return nil
}

// getWindow returns the batches whose chunks are kept in memory. These are the
// batches that can be admitted, given the lag of verdicts behind results.
func (p *pipeline) getWindow() []*pipelineBatch {
	return p.batches[:min(len(p.batches), int(p.network.Parameters.MaxUnsettledBatches))]
}

// isCatchingUp reports whether the next batch to clear is known to be settled.
func (p *pipeline) isCatchingUp() bool { return len(p.batches) > len(p.getWindow()) }

func (p *pipeline) acquireChunks() {
	for _, batch := range p.getWindow() {
		if batch.commitHandles == nil && batch.cut == nil {
			batch.commitHandles = p.chunks.acquireChunks(batch.commits)
		}
		if batch.revealHandles == nil && batch.isClosed {
			batch.revealHandles = p.chunks.acquireChunks(batch.reveals)
		}
	}
}

// listAwaitedChunks returns the chunks of the window that are not in memory, oldest first.
func (p *pipeline) listAwaitedChunks() (chunks []sequencer.Reference) {
	for _, batch := range p.getWindow() {
		for _, handles := range [][]*chunkHandle{batch.commitHandles, batch.revealHandles} {
			for _, handle := range handles {
				if !handle.isLoaded {
					chunks = append(chunks, handle.reference)
				}
			}
		}
	}
	return chunks
}

// advanceClearing starts to clear the next batch, speculatively unless it is closed.
func (p *pipeline) advanceClearing() {
	if p.isClearing || p.admittedBatch == p.clearedBatch {
		return
	}
	if next := p.batches[0]; !next.isClosed {
		p.speculateBatch(next)
	} else if chunks, isComplete := collectChecked(next.revealHandles); isComplete && next.observerCount == 0 {
		p.clearBatch(next, chunks)
	}
}

// observeReveals checks whether chunks complete the reveals of an open, admitted batch.
func (p *pipeline) observeReveals(number uint64, chunks ...*admission.CheckedChunk) {
	batch := p.findBatch(number)
	if batch == nil || batch.cut == nil || batch.isClosed {
		return
	}
	var isFullyRevealed bool
	batch.observerCount++
	p.runStage(p.admissionQueue, func() {
		for _, chunk := range chunks {
			batch.cut.ObserveReveals(chunk)
		}
		isFullyRevealed = batch.cut.IsFullyRevealed()
	}, func() {
		if len(chunks) > 0 {
			batch.speculation.recordReveals(p.Now(), isFullyRevealed)
		}
		if batch.observerCount--; isFullyRevealed {
			p.listener.handleFullyRevealed(number)
		}
	})
}

func (p *pipeline) clearBatch(batch *pipelineBatch, chunks []*admission.CheckedChunk) {
	p.isClearing = true
	p.observeStage("wait_for_clear", batch.closedAt)
	var result *exchange.Result
	var err error
	startedAt := p.Now()
	p.runStage(p.clearingQueue, func() { result, err = p.exchange.ComputeResult(batch.cut.BuildInput(chunks)) }, func() {
		if err != nil {
			p.Fail(fmt.Errorf("clear batch %d: %w", batch.getNumber(), err))
			return
		}
		p.observeStage("clear", startedAt)
		p.isClearing, p.clearedBatch, p.lastClearedAt = false, batch.getNumber(), p.Now()
		p.batches = slices.Delete(p.batches, 0, 1)
		p.listener.handleCleared(result)
		p.commitBatch(batch.getNumber())
		p.recordResult(batch.position, result)
		p.acquireChunks()
	})
}

// commitBatch completes the state after the result has been handed over. Later work on the queue follows it, and its
// done callback does not run if the commit fails.
func (p *pipeline) commitBatch(number uint64) {
	var err error
	startedAt := p.Now()
	p.runStage(p.clearingQueue, func() { err = p.exchange.Commit() }, func() {
		if p.observeStage("commit", startedAt); err != nil {
			p.isDiscarded = true
			p.Fail(fmt.Errorf("commit batch %d: %w", number, err))
		}
	})
}

// recordResult passes result to admission, and captures the state for a snapshot
// or a checkpoint. It queues its work before that of any later batch.
func (p *pipeline) recordResult(position chainPosition, result *exchange.Result) {
	captured := &capturedState{
		position:     position,
		isSnapshot:   result.Header.Batch%p.network.Parameters.SnapshotIntervalBatches == 0,
		isCheckpoint: p.checkpoints.decideCapture(result, p.isCatchingUp()),
	}
	record := func() { captured.admission = p.admission.RecordResult(result.Header.Batch, result.AdmissionUpdates) }
	if !captured.isSnapshot && !captured.isCheckpoint {
		p.admissionQueue.Run(record, nil)
		return
	}
	pendingCount, startedAt := 2, p.Now()
	complete := func() {
		if pendingCount--; pendingCount == 0 {
			p.observeStage("capture_snapshot", startedAt)
			p.listener.handleCaptured(captured)
		}
	}
	p.runStage(p.admissionQueue, record, complete)
	p.runStage(p.clearingQueue, func() { captured.exchange = p.exchange.Snapshot() }, complete)
}
