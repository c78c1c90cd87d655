package flow

import (
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// load is what the last batches show of the exchange.
type load struct {
	// utilization is at least minUtilization. capacity is this gateway's rate at full utilization.
	utilization, capacity, budget float64
	// hasQueue is set if a stage is saturated and batches are late. Either alone limits nobody.
	hasQueue bool
}

type sample struct {
	batch               uint64
	closedAt, settledAt time.Duration
	units, utilization  float64
}

func (s sample) getDelay() time.Duration { return s.settledAt - s.closedAt }

// history holds the unsettled batches, and the last historyBatches + 1 settled ones.
type history struct {
	unsettled, settled []sample
	utilizations       [historyBatches]float64
	cutUnits           [historyBatches + 1]float64
	// capacity is the latest estimate.
	capacity float64
	// isLinkSaturated stands in for the Meter that a link lacks.
	isLinkSaturated bool
}

func (h *history) addCut(cut sample) {
	h.unsettled, h.utilizations = append(h.unsettled, cut), [historyBatches]float64(append(h.utilizations[1:], cut.utilization))
	h.cutUnits = [historyBatches + 1]float64(append(h.cutUnits[1:], cut.units))
}

// RecordSettlement takes the last settled batch.
func (h *history) RecordSettlement(now time.Duration, settledBatch uint64) {
	h.unsettled = slices.DeleteFunc(h.unsettled, func(cut sample) bool {
		if cut.batch <= settledBatch {
			cut.settledAt = now
			h.settled = append(h.settled[max(len(h.settled)-historyBatches, 0):], cut)
		}
		return cut.batch <= settledBatch
	})
}

// computeTargetDelay takes the view timeout as the operators' statement of the network's distances.
func computeTargetDelay(parameters *protocol.Parameters) time.Duration {
	delay := time.Duration(targetDelayIntervals*float64(parameters.BatchInterval())) + parameters.ViewTimeout()
	if parameters.RevealMode != protocol.RevealEscrow {
		delay += parameters.RevealWindow()
	}
	return delay
}

// measureLoad follows addCut.
func (h *history) measureLoad(now time.Duration, parameters *protocol.Parameters, pendingUnits float64, isLimited bool) load {
	interval, targetDelay, delay := parameters.BatchInterval(), computeTargetDelay(parameters), h.measureDelay(now)
	h.isLinkSaturated = delay > targetDelay && h.utilizations[historyBatches-1] < targetUtilization && h.isDelayMoving(interval)
	if h.isLinkSaturated {
		h.utilizations = [historyBatches]float64{1, 1, 1, 1}
	}
	measured := load{utilization: max(h.utilizations[historyBatches-1], computeMean(h.utilizations[:]), minUtilization)}
	measured.hasQueue = measured.utilization >= targetUtilization && delay > targetDelay
	h.capacity = h.estimateCapacity(now, parameters, measured.hasQueue, isLimited)
	measured.capacity = h.capacity
	factor := 1.0
	if delay > targetDelay {
		factor = max(targetUtilization*float64(targetDelay)/float64(delay), lateUtilization)
	}
	if measured.utilization >= targetUtilization {
		// The backlog shows the next batch's delay several batches before that is measured.
		backlogUnits := pendingUnits
		for _, cut := range h.unsettled {
			backlogUnits += cut.units
		}
		excess := backlogUnits/max(measured.capacity, 1) - float64(targetDelay+interval)/float64(interval)
		factor = min(factor, targetUtilization*max(1-excess/historyBatches, minBudgetFactor))
	}
	measured.budget = factor * measured.capacity
	return measured
}

// estimateCapacity divides a rate by its utilization.
func (h *history) estimateCapacity(now time.Duration, parameters *protocol.Parameters, hasQueue, isLimited bool) float64 {
	interval, targetDelay := parameters.BatchInterval(), computeTargetDelay(parameters)
	settledUnits, elapsed, serviceTime := h.sumSettled(interval)
	if oldest := h.unsettled[0]; hasQueue {
		// After a step in the load, the oldest unsettled batch stands in for the settled ones.
		return max(settledUnits/serviceTime, oldest.units*float64(interval)/float64(max(now-oldest.closedAt, targetDelay)))
	}
	// The reports cover the work on the cuts before the latest, or on a backlog.
	utilization, rate := max(computeMean(h.utilizations[:]), minUtilization), max(computeMean(h.cutUnits[:historyBatches]), settledUnits/elapsed)
	capacity, lateness := rate/utilization, float64(h.measureDelay(now))/float64(targetDelay)
	if isLimited {
		// Stages that share a machine slow each other down, so batches are late before one of them saturates.
		// A rate above the last queue's is therefore tried in steps that shrink with the spare time.
		usage := max(utilization, min(targetUtilization*lateness, utilization/lateUtilization, 1))
		capacity = min(rate/usage, max(h.capacity, rate*(1+(1-usage)*math.Sqrt(1-usage))))
	}
	if len(h.settled) > 0 && lateness <= 1 && utilization < targetUtilization {
		return max(capacity, h.settled[len(h.settled)-1].units)
	}
	return capacity
}

// hasSurge reports whether an unsettled cut, or pendingRate, far exceeds the rate at which the last batches settled.
// It is false if a fault has stopped a steady load, and after a start, when that rate is unknown.
func (h *history) hasSurge(interval time.Duration, pendingRate float64) bool {
	settledUnits, elapsed, _ := h.sumSettled(interval)
	maxRate := pendingRate
	for _, cut := range h.unsettled {
		maxRate = max(maxRate, cut.units)
	}
	return len(h.settled) >= historyBatches && maxRate > max(burstFactor*settledUnits/elapsed, minBudgetUnits)
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

// measureDelay returns that of the last settled batch, or the age of the next if that is more.
func (h *history) measureDelay(now time.Duration) time.Duration {
	if len(h.settled) == 0 {
		return 0
	}
	return max(h.settled[len(h.settled)-1].getDelay(), now-h.unsettled[0].closedAt)
}

// isDelayMoving reports a delay that grows with each batch, or still changes after that. Distance keeps it constant.
func (h *history) isDelayMoving(interval time.Duration) bool {
	isGrowing, minChange := len(h.settled) > historyBatches, interval/holdBatches
	for i := historyBatches / 2; i < len(h.settled); i++ {
		isGrowing = isGrowing && h.settled[i].getDelay() >= h.settled[i-1].getDelay()+minChange
	}
	return isGrowing || h.isLinkSaturated && (h.settled[historyBatches].getDelay()-h.settled[0].getDelay()).Abs() >= minChange
}

// sumSettled returns the last batches' units, the intervals that they cover, and those in which the exchange worked on them.
func (h *history) sumSettled(interval time.Duration) (units, elapsed, serviceTime float64) {
	for i := 1; i < len(h.settled); i++ {
		gap := h.settled[i].settledAt - h.settled[i-1].settledAt
		units += h.settled[i].units
		elapsed += float64(gap) / float64(interval)
		serviceTime += max(float64(min(gap, h.settled[i].getDelay())), float64(gap)*h.settled[i].utilization) / float64(interval)
	}
	return units, max(elapsed, 1), max(serviceTime, 1)
}
