package pipeline

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/matcher/opening"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/snapshot"
	"kiwara.example/kiwara/internal/node"
)

// advanceClearing starts to clear the next batch. A provisional input has no output.
func (p *Pipeline) advanceClearing() {
	if p.isClearing {
		return
	}
	batch := p.clearedBatch + 1
	input := p.config.Opening.TakeInput(batch)
	if input == nil {
		return
	}
	p.isClearing = true
	if input.Finality != opening.Final {
		speculate := func() error {
			return p.speculation.Speculate(p.exchange, input.Build(), int(input.Finality))
		}
		p.runClearingStage("speculate", batch, speculate, func() { p.isClearing = false })
		return
	}
	var result *exchange.Result
	p.runClearingStage("clear", batch, func() (err error) {
		result, err = p.exchange.ComputeResult(input.Build())
		p.speculation.FinishBatch()
		return err
	}, func() { p.computed = result })
}

// runClearingStage runs work on the clearing queue. If it fails, the node stops and no later callback runs.
func (p *Pipeline) runClearingStage(stage string, batch uint64, work func() error, done func()) {
	var err error
	startedAt := p.environment.Now()
	p.runWork(p.clearingQueue, func() { err = work() }, func() {
		if err != nil {
			p.isDiscarded = true
			p.environment.Fail(fmt.Errorf("%s batch %d: %w", stage, batch, err))
			return
		}
		node.ObserveSince(p.environment, stage, startedAt)
		done()
	})
}

// publishResult hands over the computed result once the output has capacity, and then completes the state.
func (p *Pipeline) publishResult() {
	result := p.computed
	if result == nil || p.config.IsOutputFull != nil && p.config.IsOutputFull() {
		return
	}
	position := p.batches[0].position
	p.computed, p.isClearing, p.clearedBatch, p.lastClearedAt = nil, false, result.Header.Batch, p.environment.Now()
	p.batches = slices.Delete(p.batches, 0, 1)
	p.config.OnCleared(result)
	p.runClearingStage("commit", p.clearedBatch, p.exchange.Commit, func() {})
	p.recordResult(position, result)
	p.acquireChunks()
	p.config.Opening.SetCleared(p.clearedBatch)
}

// recordResult passes result to the verdicts, and captures the state for a snapshot
// or a checkpoint. It queues its work before that of any later batch.
func (p *Pipeline) recordResult(position ordering.Position, result *exchange.Result) {
	captured := &snapshot.Capture{
		Position:     position,
		IsSnapshot:   result.Header.Batch%p.config.Network.Parameters.SnapshotIntervalBatches == 0,
		IsCheckpoint: p.config.Checkpoints.DecideCapture(result, p.IsCatchingUp()),
	}
	record := func() { captured.Verdicts = p.verdicts.RecordResult(result.Header.Batch, result.AdmissionUpdates) }
	if !captured.IsSnapshot && !captured.IsCheckpoint {
		p.verdictQueue.Run(record, nil)
		return
	}
	pendingCount, startedAt := 2, p.environment.Now()
	complete := func() {
		if pendingCount--; pendingCount == 0 {
			node.ObserveSince(p.environment, "capture_snapshot", startedAt)
			p.config.OnCaptured(captured)
		}
	}
	p.runWork(p.verdictQueue, record, complete)
	p.runWork(p.clearingQueue, func() { captured.Exchange = p.exchange.Snapshot() }, complete)
}
