package exchange

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/clearing/registry"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol"
)

// Result is the outcome of one batch. The caller owns it.
type Result struct {
	Header protocol.ResultHeader
	// Slices is indexed by shard.
	Slices [][]byte
	// SliceTree has each shard's protocol.SliceLeaf, under Header.SliceRoot.
	SliceTree        *merkle.Tree
	AdmissionUpdates []protocol.AdmissionUpdate
	// OperationCount counts the operations of applied envelopes, failed ones included.
	OperationCount int
	FillCount      int
	// AccountCount and BookedOrderCount indicate the size of the state.
	AccountCount, BookedOrderCount int
	// StateBytes is what counted against Parameters.StateLimitMiB at the start of the batch. It is 0 before rules 3.
	StateBytes int64
}

// ApplyBatch is ComputeResult followed by Commit. It does not retain input.
func (e *Exchange) ApplyBatch(input *protocol.BatchInput) (*Result, error) {
	result, err := e.ComputeResult(input)
	if err != nil {
		return nil, err
	}
	if err := e.Commit(); err != nil {
		return nil, err
	}
	return result, nil
}

// ComputeResult clears the batch that follows the last one, and reuses whatever speculation has done for the same
// reveals. It returns a result only once every invariant is checked. The next call must be Commit.
//
// Nothing that a trader sends causes an error. An error means that input is out of order, in which case e is
// unchanged, or that an invariant is violated, in which case e must be discarded.
func (e *Exchange) ComputeResult(input *protocol.BatchInput) (*Result, error) {
	if err := e.startBatch(input); err != nil {
		return nil, err
	}
	e.batch.IsFinal = true
	e.traderStep.Run(selectEveryTrader)
	if e.result == nil || e.traderStep.HasNewOutput() {
		e.auctionStep.Run()
		// Step 4 changes no balance or order, and leaves forced transfers to step 3. Running it before step 3 lets a task encode a trader as soon as it has posted.
		effects := e.traderStep.CollectEffects()
		if err := e.buildResult(effects, registry.Apply(e.batch, effects)); err != nil {
			return nil, err
		}
	}
	// Only the updated orders and balances show whether each reservation is covered.
	if err := e.postingStep.Commit(); err != nil {
		return nil, err
	}
	return e.result, nil
}

// Commit completes the batch of the last ComputeResult, and frees unused memory.
func (e *Exchange) Commit() error {
	if !e.batch.IsFinal {
		return errors.New("no computed result to commit")
	}
	e.batch.Finish()
	e.result = nil
	return nil
}

// startBatch makes input the running batch, unless it is already.
func (e *Exchange) startBatch(input *protocol.BatchInput) error {
	switch {
	case e.batch.Input == input && !e.batch.IsFinal:
		return nil
	case e.batch.Input != nil:
		return fmt.Errorf("input of batch %d: batch %d is not committed", input.Batch, e.batch.Header.Batch)
	}
	if err := e.traderStep.ValidateInput(input); err != nil {
		return fmt.Errorf("input of batch %d: %w", input.Batch, err)
	}
	e.batch.Start(input)
	e.traderStep.Plan()
	e.auctionStep.Plan()
	return nil
}

func selectEveryTrader(protocol.TraderID) bool { return true }

// buildResult computes step 3 and sets e.result.
func (e *Exchange) buildResult(effects []*trading.Effects, changes *registry.Changes) error {
	if err := e.postingStep.Run(effects, changes); err != nil {
		return err
	}
	batch, header := e.batch, &e.batch.Header
	result := &Result{
		AdmissionUpdates: changes.KeyUpdates, FillCount: e.auctionStep.CountFills(),
		AccountCount: len(batch.Owners), BookedOrderCount: batch.CountBookedOrders(), StateBytes: batch.StateBytes,
	}
	result.Slices, result.SliceTree = e.postingStep.AssembleSlices()
	header.SliceRoot = result.SliceTree.Root()
	// The slices record every change of a balance or an order, so a chain over them commits to the state.
	header.StateDigest = batch.Network.Digest(protocol.DomainState, batch.LastHeader.StateDigest[:], header.InputDigest[:], header.SliceRoot[:])
	result.Header = *header
	for _, effect := range effects {
		result.AdmissionUpdates = append(result.AdmissionUpdates, effect.QuotaUpdates...)
	}
	result.AdmissionUpdates = append(result.AdmissionUpdates, changes.LimitQuotaUpdates...)
	for _, task := range e.traderStep.Tasks {
		result.OperationCount += task.OperationCount
		task.HasNewOutput = false
	}
	e.result = result
	return nil
}
