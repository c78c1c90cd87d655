package flow

import (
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
	units               float64
}

func (s sample) getDelay() time.Duration { return s.settledAt - s.closedAt }

// history holds the unsettled batches, and the last historyBatches + 1 settled ones.
type history struct {
	unsettled, settled []sample
	utilizations       [historyBatches]float64
}

func (h *history) addCut(cut sample, utilization float64) {
	h.unsettled, h.utilizations = append(h.unsettled, cut), [historyBatches]float64(append(h.utilizations[1:], utilization))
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
func (h *history) measureLoad(now time.Duration, parameters *protocol.Parameters, pendingUnits float64) load {
	interval, targetDelay := parameters.BatchInterval(), computeTargetDelay(parameters)
	latest, mean := h.utilizations[historyBatches-1], 0.0
	for _, utilization := range h.utilizations {
		mean += utilization / historyBatches
	}
	if h.isDelayGrowing(interval) && h.measureDelay(now) > targetDelay {
		latest, mean = 1, 1
	}
	// After a step in the load, the oldest unsettled batch stands in for the settled rate.
	oldest := h.unsettled[0]
	capacity := max(h.measureSettledRate(interval)/max(mean, minUtilization), oldest.units*float64(interval)/float64(max(now-oldest.closedAt, targetDelay)))
	if max(latest, mean) < highUtilization {
		capacity = max(capacity, h.unsettled[len(h.unsettled)-1].units)
	}
	measured := load{max(latest, mean, minUtilization), capacity, targetUtilization * capacity, latest >= targetUtilization && h.measureDelay(now) > targetDelay}
	// A stage that is always busy, but causes no delay, gets more.
	if measured.hasQueue || mean >= targetUtilization {
		// The backlog shows the next batch's delay several batches before that is measured.
		backlogUnits := pendingUnits
		for _, cut := range h.unsettled {
			backlogUnits += cut.units
		}
		excess := backlogUnits/max(capacity, 1) - float64(targetDelay+interval)/float64(interval)
		if measured.hasQueue {
			excess = max(excess, 0)
		}
		measured.budget *= max(1-excess/historyBatches, minBudgetFactor)
	}
	return measured
}

// measureDelay returns that of the last settled batch, or the age of the next if that is more.
func (h *history) measureDelay(now time.Duration) time.Duration {
	if len(h.settled) == 0 {
		return 0
	}
	return max(h.settled[len(h.settled)-1].getDelay(), now-h.unsettled[0].closedAt)
}

// isDelayGrowing detects a saturated link, which no Meter sees. After a fault the delays fall, and distance keeps them constant.
func (h *history) isDelayGrowing(interval time.Duration) bool {
	for i := 1; i < len(h.settled); i++ {
		if h.settled[i].getDelay() < h.settled[i-1].getDelay()+interval/holdBatches {
			return false
		}
	}
	return len(h.settled) > historyBatches
}

func (h *history) measureSettledRate(interval time.Duration) (rate float64) {
	for _, cut := range h.settled[min(len(h.settled), 1):] {
		rate += cut.units * float64(interval) / float64(max(h.settled[len(h.settled)-1].settledAt-h.settled[0].settledAt, interval))
	}
	return rate
}
