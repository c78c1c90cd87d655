package flow

import (
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// initialRate applies until a matcher has sent a Load.
	initialRate, minRate = 30_000, 4_000
	// The target delay allows workIntervals, and at least minWorkTime, for the work on a batch.
	workIntervals, minWorkTime = 0.75, 150 * time.Millisecond
	// It falls by targetStep for each doubling of the largest trader's rate, between these rates.
	targetStep                                      = 14 * time.Millisecond
	minTraderRate, neutralTraderRate, maxTraderRate = 125, 250, 128_000
	// The rate would remove the difference between the delay and its target in correctionTime, but is at least minRateFactor of Load.Rate.
	correctionTime, minRateFactor = 750 * time.Millisecond, 0.5
	// Whatever the matchers report, the rate stops growing at maxBaseDelay. A longer delay lowers it, down to minDelayedFactor of Load.Rate.
	maxBaseDelay, minDelayedFactor = 750 * time.Millisecond, 0.125
	// A pause saves the units of limitedBurstTime. Without a limit it saves those of an interval, and at least twice as many, because clients send just before a cut.
	limitedBurstTime = 50 * time.Millisecond
)

// window admits envelopes at rate, while less than rate times getDuration is unsettled.
type window struct {
	rate         float64
	parameters   *protocol.Parameters
	targetOffset time.Duration
	isLimited    bool
	// load is that of the matchers' quorum.
	load Load
	// baseDelay is the part of the delay at measuredAt that load.WorkDelay does not explain. maxRate follows from it and the average settledRate.
	baseDelay, measuredAt time.Duration
	settledRate, maxRate  float64

	// balance is the units that may be forwarded at refilledAt. The last envelope can make it negative.
	balance    float64
	refilledAt time.Duration
	// unsettledUnits is the sum of uncutUnits and batches.
	ceilingUnits, uncutUnits, unsettledUnits int
	batches                                  []unsettledCut
}

// unsettledCut has the window's rate at the time of the cut.
type unsettledCut struct {
	Cut
	rate float64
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
	return ComputeTargetDelay(w.parameters) + w.targetOffset
}

func (w *window) getDuration() time.Duration {
	return w.parameters.BatchInterval() + w.baseDelay + w.getTargetDelay()
}

func (w *window) getLimit() float64 { return w.rate * w.getDuration().Seconds() }

func (w *window) canForward(now time.Duration, units int) bool {
	burstTime := limitedBurstTime
	if !w.isLimited {
		burstTime = max(w.parameters.BatchInterval(), 2*limitedBurstTime)
	}
	w.balance = min(w.balance+w.rate*(now-w.refilledAt).Seconds(), w.rate*burstTime.Seconds())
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
		w.batches = append(w.batches, unsettledCut{cut, w.rate})
	}
}

func (w *window) recordSettlement(now time.Duration, settledBatch uint64) {
	if w.unsettledUnits == 0 && now-w.measuredAt > w.getDuration() {
		w.baseDelay, w.maxRate = 0, math.Inf(1)
	}
	w.batches = slices.DeleteFunc(w.batches, func(cut unsettledCut) bool {
		if cut.Batch > settledBatch {
			return false
		}
		w.recordDelay(now, cut)
		w.unsettledUnits -= cut.Units
		return true
	})
}

// recordDelay takes a settled cut. A queue that no Load shows, as at a saturated link or disk, counts as base delay.
// It stops growing at maxBaseDelay, where the rate is the settled one. A network that is only slow leaves room for a higher rate.
// An outage delays a cut as a queue does, so the bound is at least minRateFactor of the cut's own rate.
func (w *window) recordDelay(now time.Duration, cut unsettledCut) {
	w.settledRate = w.settledRate*math.Exp(-float64(now-w.measuredAt)/float64(averagingTime)) + float64(cut.Units)/averagingTime.Seconds()
	delay := now - cut.FirstSentAt - w.parameters.BatchInterval()
	w.baseDelay, w.measuredAt, w.maxRate = min(max(delay-w.load.WorkDelay, 0), maxBaseDelay), now, math.Inf(1)
	if delay > ComputeTargetDelay(w.parameters) {
		growth := float64(maxBaseDelay-w.baseDelay) / float64(w.getDuration())
		w.maxRate = max(w.settledRate+growth*(w.settledRate+initialRate), minRateFactor*cut.rate)
	}
	w.updateRate()
}

// updateRate counts baseDelay, because nodes that share a machine slow each other down before a matcher has a queue.
// It counts at most the target, so that a slow network leaves nearly all of the capacity.
func (w *window) updateRate() {
	delay := w.load.WorkDelay + min(w.baseDelay, ComputeTargetDelay(w.parameters))
	factor := max(1+float64(w.getTargetDelay()-delay)/float64(correctionTime), minRateFactor)
	w.rate = max(min(factor*w.load.Rate, w.maxRate), minDelayedFactor*w.load.Rate, minRate)
}
