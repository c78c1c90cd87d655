package flow

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	initialRate, minRate = 30_000, 4_000
	// One batch multiplies the rate by a factor within these bounds.
	minRateFactor, maxRateFactor = 0.5, 4
	// After a decrease, the rate may grow with a power of the time: slowly at first, and to double within recoveryTime.
	// A delay far below the target allows a faster return to the usual rate, which counts as at least minUsualRate.
	minUsualRate                   = initialRate / 2
	recoveryTime, recoveryExponent = 1500 * time.Millisecond, 4
	// The target delay allows workIntervals, and at least minWorkTime, for the work on a batch.
	workIntervals, minWorkTime = 0.75, 150 * time.Millisecond
	// It falls by targetStep for each doubling of the largest trader's rate, between these rates.
	targetStep                                      = 9 * time.Millisecond
	minTraderRate, neutralTraderRate, maxTraderRate = 125, 1000, 128_000
	// Batches must stay late for minLateTime. A slow leader or a pause delays them, but leaves no queue.
	minLateTime = 250 * time.Millisecond
	// For the first usualRateLifetime of a lateness, the rate stays usualRateFactor above the usual one, which has
	// the time constant usualRateTime. So only the gateways whose load has grown yield.
	usualRateLifetime, usualRateTime, usualRateFactor = 3 * time.Second, 3 * time.Second, 1.25
	// A delay far beyond the target that stays within delayTolerance while the rate halves does not depend on the load.
	delayTolerance = 1.25
	// Beyond maxNetworkDelay the rate must halve twice, because a long queue barely drains during one halving.
	maxNetworkDelay = 700 * time.Millisecond
	// The target is baseDelayFactor times such a delay, up to maxBaseTarget.
	baseDelayFactor, maxBaseTarget = 2, 3 * time.Second
	// A shorter delay lowers it by 1/baseDelayDivisor of the difference, because the delays of a starved host vary widely.
	baseDelayDivisor = 8
	// A pause saves up to 1/burstDivisor of the window.
	burstDivisor = 4
)

var optionFour, optionNear, optionKeep = strings.Contains(os.Getenv("FLOW_VARIANT"), "four"), strings.Contains(os.Getenv("FLOW_VARIANT"), "near"), strings.Contains(os.Getenv("FLOW_VARIANT"), "keep")

var optionCold, optionLast = strings.Contains(os.Getenv("FLOW_VARIANT"), "cold"), strings.Contains(os.Getenv("FLOW_VARIANT"), "last")

// window admits envelopes at rate, while less than rate times getDuration is unsettled.
type window struct {
	// growth is the factor by which the last batch has raised rate.
	rate, growth float64
	parameters   *protocol.Parameters
	targetOffset time.Duration
	// baseDelay is 0, or the last delay that the load did not explain, lowered by each shorter one since.
	baseDelay time.Duration
	// decreasedRate is the result of the last decrease.
	decreasedAt   time.Duration
	decreasedRate float64
	// usualRate averages what has settled in time without a limit. A long lateness clears isUsualRateFloor.
	usualRate                   float64
	isLimited, isUsualRateFloor bool
	canAdopt                    bool
	// late is nil unless the last batch was late.
	late *lateness

	// balance is the units that may be forwarded at refilledAt. The last envelope can make it negative.
	balance    float64
	refilledAt time.Duration
	// unsettledUnits is the sum of uncutUnits and batches.
	ceilingUnits, uncutUnits, unsettledUnits int
	batches                                  []unsettledBatch
}

// lateness describes consecutive late batches. The delay has been about the same since rate applied.
type lateness struct {
	startedAt, delay, minDelay time.Duration
	rate                       float64
}

type unsettledBatch struct {
	Cut
	// usedRate is at most the rate at the time of the cut.
	usedRate float64
}

func newWindow(now time.Duration, parameters *protocol.Parameters, ceilingUnits int) window {
	return window{
		rate: initialRate, growth: 1, parameters: parameters, ceilingUnits: ceilingUnits, balance: math.Inf(1), refilledAt: now,
		decreasedRate: math.Inf(1), canAdopt: true,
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
	return max(ComputeTargetDelay(w.parameters), min(baseDelayFactor*w.baseDelay, maxBaseTarget)) + w.targetOffset
}

func (w *window) getDuration() time.Duration {
	return w.parameters.BatchInterval() + w.getTargetDelay()
}

func (w *window) getLimit() float64 { return w.rate * w.getDuration().Seconds() }

func (w *window) exceedsBurst(units float64) bool { return units > w.getLimit()/burstDivisor }

func (w *window) canForward(now time.Duration, units int) bool {
	limit := w.getLimit()
	w.balance = min(w.balance+w.rate*(now-w.refilledAt).Seconds(), limit/burstDivisor)
	w.refilledAt = now
	return w.balance > 0 && float64(w.unsettledUnits) < limit && (w.uncutUnits == 0 || w.uncutUnits+units <= w.ceilingUnits)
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
	if cut.Units == 0 {
		return
	}
	w.removeUncut(cut.Units)
	w.unsettledUnits += cut.Units
	duration := max(cut.LastSentAt-cut.FirstSentAt, w.parameters.BatchInterval())
	usedRate := min(float64(cut.Units)/duration.Seconds(), w.rate)
	w.batches = append(w.batches, unsettledBatch{cut, usedRate})
}

func (w *window) recordSettlement(now time.Duration, settledBatch uint64) {
	w.batches = slices.DeleteFunc(w.batches, func(batch unsettledBatch) bool {
		if batch.Batch > settledBatch {
			return false
		}
		w.unsettledUnits -= batch.Units
		w.updateRate(now, batch)
		return true
	})
}

// updateRate ignores what was forwarded before the last decrease, so that an outage causes only one.
func (w *window) updateRate(now time.Duration, settled unsettledBatch) {
	if settled.FirstSentAt < w.decreasedAt {
		return
	}
	delay := max(now-settled.FirstSentAt-w.parameters.BatchInterval(), time.Millisecond)
	w.baseDelay, w.growth = w.baseDelay-max(w.baseDelay-delay, 0)/baseDelayDivisor, 1
	target := w.getTargetDelay()
	isFarTooLate := float64(delay) > delayTolerance*float64(max(target, ComputeTargetDelay(w.parameters)))
	requiredDivisor := 2.0
	isFarTooLate = isFarTooLate || optionNear
	if delay > maxNetworkDelay || optionFour {
		requiredDivisor = 4
	}
	upperDelay := delay
	if optionLast {
		upperDelay = max(delay, now-settled.LastSentAt)
	}
	if w.late == nil {
		w.late = &lateness{startedAt: now - w.parameters.BatchInterval(), minDelay: delay}
	}
	w.late.minDelay = min(w.late.minDelay, delay)
	switch late := w.late; {
	case delay <= target:
		// The square root damps the growth. A batch that spans less than an interval has a longer delay than its first envelope shows.
		headroom := float64(target) / float64(max(delay, now-settled.LastSentAt))
		factor := min(math.Sqrt(headroom), maxRateFactor)
		recovery := 1 + math.Pow(float64(now-w.decreasedAt)/float64(recoveryTime), recoveryExponent)
		maxRate := max(recovery*w.decreasedRate, min(headroom*w.decreasedRate, maxRateFactor*max(w.usualRate, minUsualRate)))
		w.growth = max(min(factor*settled.usedRate, maxRate)/w.rate, 1)
		w.rate, w.late, w.canAdopt = w.growth*w.rate, nil, !w.isLimited
		if !w.isLimited {
			w.isUsualRateFloor = true
			w.usualRate += (settled.usedRate - w.usualRate) * min(float64(w.parameters.BatchInterval())/float64(usualRateTime), 1)
		}
	case now-late.startedAt < minLateTime:
	case w.canAdopt && delay <= maxNetworkDelay && float64(upperDelay) <= 1.1*float64(late.minDelay):
		w.baseDelay, w.decreasedRate, w.late, w.canAdopt = delay*3/4, math.Inf(1), nil, false
		if w.isLimited && (!optionCold || w.usualRate == 0) {
			w.growth = max(maxRateFactor*settled.usedRate/w.rate, 1)
			w.rate *= w.growth
		}
	case w.rate == minRate || w.rate <= late.rate/requiredDivisor && isSimilar(delay, late.delay) && isFarTooLate:
		// A lower rate would not help, so the target adapts.
		w.rate, w.decreasedRate, w.baseDelay, w.late = max(w.rate, late.rate), math.Inf(1), delay, nil
	default:
		if !isSimilar(delay, late.delay) {
			late.delay, late.rate = delay, w.rate
		}
		// A full window delivers factor times the rate.
		factor := float64(w.getDuration()) / float64(now-settled.FirstSentAt)
		factor = max(factor, minRateFactor)
		w.isUsualRateFloor = w.isUsualRateFloor && now-late.startedAt <= usualRateLifetime
		if w.isUsualRateFloor {
			factor = max(factor, min(usualRateFactor*w.usualRate/w.rate, 1))
		}
		w.rate = max(factor*w.rate, minRate)
		w.decreasedAt, w.decreasedRate, w.canAdopt = now, w.rate, false
		w.baseDelay /= 2 // A queue that was taken for a base delay would otherwise sustain itself.
	}
}

func isSimilar(first, second time.Duration) bool {
	return float64(max(first, second)) <= delayTolerance*float64(min(first, second))
}
