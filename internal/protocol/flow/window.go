package flow

import (
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// initialRate applies until more than f matchers have sent a Load.
	initialRate, minRate = 30_000, 4_000
	// The target delay allows workIntervals, and at least minWorkTime, for the work on a batch.
	workIntervals, minWorkTime                      = 0.75, 150 * time.Millisecond
	neutralTraderRate, maxTraderRate = 1000, 128_000
	// A queue of 1/burstDivisor of the window is long.
	burstDivisor = 4
)

var (
	// It falls by targetStep for each doubling of the largest trader's rate, between these rates.
	targetStep = 14 * time.Millisecond
	// The rate would remove the difference between the work delay and its target in correctionTime.
	correctionTime = 600 * time.Millisecond
	minRateFactor  = 0.5
	targetFraction = 1.0
	windowBase     = 1.0
	baseFraction   = 1.0
	// maxExcessDelay bounds by how much the whole delay exceeds the target.
	maxExcessDelay = 750 * time.Millisecond
	burstTime      = 100 * time.Millisecond
)

// window admits envelopes at rate, while less than rate times getDuration is unsettled.
type window struct {
	rate         float64
	parameters   *protocol.Parameters
	targetOffset time.Duration
	// load is that of the matchers' quorum.
	load Load
	// baseDelay is the part of the last settled batch's delay that load.WorkDelay does not explain. maxRate follows from the whole.
	baseDelay time.Duration
	maxRate   float64

	// balance is the units that may be forwarded at refilledAt. The last envelope can make it negative.
	balance    float64
	refilledAt time.Duration
	// unsettledUnits is the sum of uncutUnits and batches.
	ceilingUnits, uncutUnits, unsettledUnits int
	batches                                  []Cut
}

func newWindow(now time.Duration, parameters *protocol.Parameters, ceilingUnits int) window {
	return window{
		rate: initialRate, load: Load{Rate: initialRate}, maxRate: math.Inf(1), parameters: parameters, ceilingUnits: ceilingUnits,
		balance: math.Inf(1), refilledAt: now,
	}
}

// ComputeTargetDelay returns how long a batch may take from its cut to its settlement. The view timeout is
// the operators' statement of the network's distances.
func ComputeTargetDelay(parameters *protocol.Parameters) time.Duration {
	delay := parameters.ViewTimeout() + max(time.Duration(workIntervals*float64(parameters.BatchInterval())), minWorkTime)
	if parameters.RevealMode != protocol.RevealEscrow {
		delay += parameters.RevealWindow()
	}
	return delay
}

// setLargestTraderRate divides the capacity between the gateways: all see the same delay, so the one with the lowest target yields.
func (w *window) setLargestTraderRate(rate float64) {
	doublings := math.Log2(min(max(rate, minTraderRate), maxTraderRate) / neutralTraderRate)
	w.targetOffset = time.Duration(-doublings * float64(targetStep))
}

func (w *window) getTargetDelay() time.Duration {
	return time.Duration(targetFraction*float64(ComputeTargetDelay(w.parameters))) + w.targetOffset
}

func (w *window) getDuration() time.Duration {
	return w.parameters.BatchInterval() + time.Duration(windowBase*float64(w.baseDelay)) + w.getTargetDelay()
}

func (w *window) getLimit() float64 { return w.rate * w.getDuration().Seconds() }

func (w *window) exceedsBurst(units float64) bool { return units > w.getLimit()/burstDivisor }

func (w *window) canForward(now time.Duration, units int) bool {
	w.balance = min(w.balance+w.rate*(now-w.refilledAt).Seconds(), w.rate*max(w.parameters.BatchInterval(), burstTime).Seconds())
	w.refilledAt = now
	return w.balance > 0 && float64(w.unsettledUnits) < w.getLimit() && (w.uncutUnits == 0 || w.uncutUnits+units <= w.ceilingUnits)
}

func (w *window) addForwarded(units int) {
	w.balance -= float64(units)
	w.uncutUnits += units
	w.unsettledUnits += units
}

func (w *window) removeUncut(units int) {
	if units > w.uncutUnits {
		panic(fmt.Sprintf("%d units are cut or lost, but only %d are uncut", units, w.uncutUnits))
	}
	w.uncutUnits -= units
	w.unsettledUnits -= units
}

func (w *window) recordCut(cut Cut) {
	if cut.Units > 0 {
		w.removeUncut(cut.Units)
		w.unsettledUnits += cut.Units
		w.batches = append(w.batches, cut)
	}
}

func (w *window) recordSettlement(now time.Duration, settledBatch uint64) {
	w.batches = slices.DeleteFunc(w.batches, func(cut Cut) bool {
		if cut.Batch > settledBatch {
			return false
		}
		w.recordDelay(now - cut.FirstSentAt)
		w.unsettledUnits -= cut.Units
		return true
	})
}

// recordDelay takes the age of the oldest unsettled envelope at its settlement. It limits the rate to what a stage that no Load covers delivers.
func (w *window) recordDelay(age time.Duration) {
	delay := age - w.parameters.BatchInterval()
	w.baseDelay, w.maxRate = min(max(delay-w.load.WorkDelay, 0), maxExcessDelay), math.Inf(1)
	if excess := delay - ComputeTargetDelay(w.parameters); excess > 0 {
		factor := float64(maxExcessDelay) / float64(excess)
		w.maxRate = factor*float64(w.unsettledUnits)/age.Seconds() + max(factor-1, 0)*initialRate
	}
	w.updateRate()
}

func (w *window) updateRate() {
	factor := max(1+float64(w.getTargetDelay()-w.load.WorkDelay-min(w.baseDelay, time.Duration(baseFraction*float64(ComputeTargetDelay(w.parameters)))))/float64(correctionTime), minRateFactor)
	w.rate = max(min(factor*w.load.Rate, w.maxRate), w.load.Rate/8, minRate)
}
