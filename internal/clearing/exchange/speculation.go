package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxEarlyRuns bounds how often step 1 runs for one trader before a batch's auctions.
	maxEarlyRuns = 2
	// The auctions are speculated only if the stale participants have at most 1/staleWeightDivisor of the weight.
	staleWeightDivisor = 8
	maxBurstCount      = 15
)

// Speculate does work of ComputeResult in advance, for the reveals that input has so far. It is meant to be called at
// regular intervals while they arrive. Every call for a batch, and its ComputeResult, must pass the same input, in
// which only Revealed and Body may change between calls; a revealed envelope always has the same Body. Neither the
// number of calls nor the reveals that they see have any effect on a result or a later snapshot.
//
// A call runs step 1 for each trader whose reveals are complete or have paused. If isResultDue is set and few traders
// remain, it also runs the rest of the batch; that happens at most once per batch, which bounds the work that a late
// reveal wastes. Errors are those of ComputeResult.
func (e *Exchange) Speculate(input *protocol.BatchInput, isResultDue bool) error {
	if err := e.startBatch(input); err != nil {
		return err
	}
	e.applyEnvelopes((*participant).isWorthSpeculating)
	if !isResultDue || e.batch.hasRunAuctions || staleWeightDivisor*e.sumStaleWeights() > sumWeights(e.scratch.traderRanges) {
		return nil
	}
	e.runTraderTasks(func(task *traderTask) { task.applyParticipants(isAlwaysReady) })
	e.runAuctions()
	effects := e.collectEffects()
	// Step 4 has no rollback, and the slices depend on it.
	if slices.ContainsFunc(effects, func(effect *traderEffects) bool { return len(effect.registryOperations) > 0 }) {
		return nil
	}
	return e.buildResult(effects, nil)
}

func (e *Exchange) sumStaleWeights() (total int) {
	for _, task := range e.getTraderTasks() {
		total += task.staleWeight
	}
	return total
}

// revealProgress follows a participant's reveals over the calls of Speculate. A burst is a run of consecutive calls
// that each see new reveals.
type revealProgress struct {
	// isStale is set unless step 1 has run for exactly the observed reveals.
	isStale bool
	// isComplete is set if every admitted envelope is revealed.
	isComplete                     bool
	isInBurst                      bool
	burstCount, expectedBurstCount uint8
	// runCount counts the runs of step 1 that followed a reveal.
	runCount uint8
}

func newRevealProgress(average burstAverage) revealProgress {
	return revealProgress{isStale: true, expectedBurstCount: average.getBurstCount()}
}

func (p *participant) isWorthSpeculating() bool {
	return p.runCount < maxEarlyRuns && (p.isComplete || (!p.isInBurst && p.burstCount >= p.expectedBurstCount))
}

func isAlwaysReady(*participant) bool { return true }

// observeReveals updates each participant's progress. A reveal is rarely withdrawn, so only the final call looks at
// the participants that are complete and applied.
func (t *traderTask) observeReveals() {
	envelopes, isRevealed := t.exchange.batch.input.Envelopes, t.exchange.scratch.isRevealed
	for i := range t.participants {
		p := &t.participants[i]
		if p.isComplete && !p.isStale && !t.exchange.batch.isFinal {
			continue
		}
		hasChanged, isComplete := false, true
		for index := p.envelopes.start; index < p.envelopes.end; index++ {
			memory.Prefetch(&envelopes[min(int(index)+prefetchGroupSize/2, len(envelopes)-1)].Revealed)
			envelope := &envelopes[index]
			if envelope.Revealed != isRevealed[index] {
				isRevealed[index], hasChanged = envelope.Revealed, true
			}
			isComplete = isComplete && (envelope.Revealed || envelope.Verdict != protocol.VerdictAdmitted)
		}
		if hasChanged && !p.isInBurst {
			p.burstCount = min(p.burstCount+1, maxBurstCount)
		}
		p.isStale, p.isComplete, p.isInBurst = p.isStale || hasChanged, isComplete, hasChanged
	}
}

// burstAverage is the moving average of a trader's bursts per batch after the first, in units of 1/burstAverageScale.
// It makes speculation wait for a trader that habitually reveals late. It differs between replicas.
type burstAverage int16

const (
	burstAverageScale   = 256
	burstAverageBatches = 8
)

func (a *burstAverage) getBurstCount() uint8 {
	return uint8(1 + (*a+burstAverageScale/2)/burstAverageScale)
}

func (a *burstAverage) addBatch(burstCount uint8) {
	if burstCount > 0 {
		*a += (burstAverage(burstCount-1)*burstAverageScale - *a) / burstAverageBatches
	}
}
