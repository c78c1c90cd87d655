package flow

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// load is what the last batches show of the exchange. Its times are in batch intervals.
type load struct {
	// rate is what this gateway has settled, or the mean of all if that is more, so that a flood elsewhere takes nothing from a light one.
	rate, utilization float64
	// delay is the time from a cut to its settlement. backlog is what the unsettled batches will add to it.
	delay, backlog, targetDelay float64
}

// hasQueue is true if a stage is saturated and batches are late. Either alone limits nobody.
func (l load) hasQueue() bool {
	return l.utilization >= saturatedUtilization && l.delay > l.targetDelay
}

// computeBudget returns the rate that moves the delay to extraDelay above its target within drainBatches.
// It is at least the rate of highUtilization, since a delay at a lower one is distance and not a queue.
func (l load) computeBudget(extraDelay float64) float64 {
	delayFactor := 1 + (l.targetDelay+extraDelay-l.delay-l.backlog)/drainBatches
	utilizationFactor := min(highUtilization/l.utilization, max(l.targetDelay/l.delay, spareFactor))
	return max(l.rate*max(delayFactor, utilizationFactor), minBudgetUnits)
}

// sample is one batch.
type sample struct {
	batch                         uint64
	closedAt, settledAt           time.Duration
	units, meanUnits, utilization float64
}

func (s sample) getDelay() time.Duration { return s.settledAt - s.closedAt }

// history holds the unsettled batches, and the last historyBatches + 1 settled ones.
type history struct {
	unsettled, settled []sample
	// isLinkSaturated stands in for the Meter that a link lacks.
	isLinkSaturated bool
}

// RecordSettlement takes the last settled batch.
func (h *history) RecordSettlement(now time.Duration, settledBatch uint64) {
	h.unsettled = slices.DeleteFunc(h.unsettled, func(cut sample) bool {
		if cut.batch <= settledBatch {
			cut.settledAt = now
			h.settled = append(takeLast(h.settled, historyBatches), cut)
		}
		return cut.batch <= settledBatch
	})
}

func takeLast[T any](values []T, count int) []T { return values[max(len(values)-count, 0):] }

// computeTargetDelay takes the view timeout as the operators' statement of the network's distances.
func computeTargetDelay(parameters *protocol.Parameters) time.Duration {
	delay := time.Duration(targetDelayIntervals*float64(parameters.BatchInterval())) + parameters.ViewTimeout()
	if parameters.RevealMode != protocol.RevealEscrow {
		delay += parameters.RevealWindow()
	}
	return delay
}

// measureLoad covers the last batchCount batches. There must be an unsettled one.
func (h *history) measureLoad(now time.Duration, parameters *protocol.Parameters, batchCount int) load {
	interval, targetDelay := float64(parameters.BatchInterval()), computeTargetDelay(parameters)
	samples, settledCount := slices.Concat(h.settled, h.unsettled), len(h.settled)
	measured := load{targetDelay: float64(targetDelay) / interval}
	for _, cut := range takeLast(samples, batchCount) {
		measured.utilization += max(cut.utilization, minUtilization) / float64(batchCount)
	}
	if settledCount == 0 {
		return measured
	}
	// An overdue batch counts as if it settled now.
	samples[settledCount].settledAt = now
	if samples[settledCount].getDelay() > max(samples[settledCount-1].getDelay(), targetDelay) {
		settledCount++
	}
	window := takeLast(samples[:settledCount], batchCount+1)
	last, latest := samples[settledCount-1], samples[len(samples)-1]
	// The queue is that of all gateways, and each gets the part of the settled rate that it has lately sent.
	_, settledUnits := sumUnits(window[1:])
	_, unsettledUnits := sumUnits(samples[settledCount:])
	ownUnits, meanUnits := sumUnits(takeLast(samples, historyBatches))
	meanRate := settledUnits / max(float64(last.settledAt-window[0].settledAt)/interval, kFilter*float64(last.closedAt-window[0].closedAt)/interval, 1)
	measured.rate, measured.delay = meanRate*max(ownUnits/max(meanUnits, 1), 1), float64(last.getDelay())/interval
	measured.backlog = unsettledUnits/max(meanRate, 1) - float64(latest.closedAt-last.closedAt)/interval
	// Small batches can only remove a queue.
	measured.backlog = max(measured.backlog, min(measured.targetDelay-measured.delay, 0))
	h.isLinkSaturated = measured.delay > measured.targetDelay && h.isDelayMoving(parameters.BatchInterval())
	if h.isLinkSaturated {
		measured.utilization = 1
	}
	return measured
}

// hasLightBatch reports a load that was too light to show the capacity.
func (h *history) hasLightBatch() bool {
	return slices.ContainsFunc(takeLast(slices.Concat(h.settled, h.unsettled), historyBatches), func(cut sample) bool { return cut.utilization < minUtilization })
}

func sumUnits(samples []sample) (units, meanUnits float64) {
	for _, cut := range samples {
		units, meanUnits = units+cut.units, meanUnits+cut.meanUnits
	}
	return units, meanUnits
}

// isDelayMoving reports a delay that grows with each batch, or still changes after that. Distance keeps it constant.
func (h *history) isDelayMoving(interval time.Duration) bool {
	isGrowing, minChange := len(h.settled) > historyBatches, interval/holdBatches
	for i := historyBatches / 2; i < len(h.settled); i++ {
		isGrowing = isGrowing && h.settled[i].getDelay() >= h.settled[i-1].getDelay()+minChange
	}
	return isGrowing || h.isLinkSaturated && (h.settled[historyBatches].getDelay()-h.settled[0].getDelay()).Abs() >= minChange
}
