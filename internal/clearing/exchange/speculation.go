package exchange

import (
	"slices"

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
	e.applyEnvelopes(isSelected)
	return nil
}

// SpeculateResult is SpeculateTraders for every trader, followed by as much of the batch as can be rolled back.
func (e *Exchange) SpeculateResult(input *protocol.BatchInput) error {
	if err := e.SpeculateTraders(input, selectEveryTrader); err != nil {
		return err
	}
	if slices.ContainsFunc(e.getTraderTasks(), func(task *traderTask) bool { return task.hasDeferredParticipant }) {
		return nil
	}
	e.runAuctions()
	effects := e.collectEffects()
	// Step 4 has no rollback, and the slices depend on it.
	if e.isAmended() || e.listDueKeyReplacements() != nil ||
		slices.ContainsFunc(effects, func(effect *traderEffects) bool { return len(effect.registryOperations) > 0 }) {
		return nil
	}
	return e.buildResult(effects, nil)
}

type revealState struct{ isRevealed, isExcused bool }

// observeReveals reports whether the reveals of p differ from those at the last call.
func (t *traderTask) observeReveals(p *participant) (hasChanged bool) {
	envelopes, observed := t.exchange.batch.input.Envelopes, t.exchange.scratch.revealStates
	for index := p.envelopes.start; index < p.envelopes.end; index++ {
		if state := (revealState{envelopes[index].Revealed, envelopes[index].Excused}); state != observed[index] {
			observed[index], hasChanged = state, true
		}
	}
	return hasChanged
}
