package exchange

import (
	"kiwara.example/kiwara/internal/clearing/registry"
	"kiwara.example/kiwara/internal/protocol"
)

// SpeculateTraders runs step 1 in advance for the traders that isSelected accepts, with the reveals that input has so
// far. isSelected may be called concurrently.
//
// All speculation for a batch, and its ComputeResult, must pass the same input, in which only Revealed, Body, Excused and
// Gateway may change between calls. A revealed envelope always has the same Body, and an excused one the same Gateway.
// Speculation has no effect on a result or a later
// snapshot. Errors are those of ComputeResult.
func (e *Exchange) SpeculateTraders(input *protocol.BatchInput, isSelected func(protocol.TraderID) bool) error {
	if err := e.startBatch(input); err != nil {
		return err
	}
	e.traderStep.Run(isSelected)
	return nil
}

// SpeculateResult is SpeculateTraders for every trader, followed by as much of the batch as can be rolled back.
func (e *Exchange) SpeculateResult(input *protocol.BatchInput) error {
	if err := e.SpeculateTraders(input, selectEveryTrader); err != nil {
		return err
	}
	if e.traderStep.HasDeferredParticipant() {
		return nil
	}
	e.auctionStep.Run()
	effects := e.traderStep.CollectEffects()
	// Step 4 has no rollback, and the slices depend on it.
	if registry.HasWork(e.batch, effects) {
		return nil
	}
	return e.buildResult(effects, &registry.Changes{})
}
