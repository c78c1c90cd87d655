package credit

import (
	"slices"
	"time"
)

// A batch's queue is its delay from the cut to the settlement, less the baseline, in batch intervals.
const (
	// A batch is timely up to timelyQueue, and late from lateQueue.
	timelyQueue, lateQueue = 1.5, 1.75
	// An overload ends at once if recent batches have had less than idleQueue and the CPUs have spare time.
	idleQueue = 0.3
	// A rate above surgeFactor times the proven one is a surge. The factor falls to 1 as the
	// shortest queue of historyBatches grows to standingQueue.
	surgeFactor    = 1.25
	standingQueue  = 4
	historyBatches = 4
	// An overload ends after exitBatches timely batches in which the level limited nobody.
	exitBatches = 2
	// smallBacklogUnits may be unsettled however slow the network is, so that one bulk submission is no overload.
	smallBacklogUnits = 40 << 10
	// decay is the weight of the earlier batches in a moving sum.
	decay       = 0.75
	provenDecay = 0.98
	// baselineDrift bounds the rise of the baseline per batch.
	baselineDrift = 250 * time.Microsecond
)

// getFairUnits adds part of what the gateway has less than the mean, so the gateways' budgets converge.
func (s *sample) getFairUnits() float64 {
	return max(s.units, (3*s.units+s.CutUnits/float64(s.GatewayCount))/4)
}

// movingRate is the ratio of two exponentially weighted sums.
type movingRate struct{ units, intervals float64 }

func (r *movingRate) addSample(units, intervals float64) {
	r.units, r.intervals = decay*r.units+units, decay*r.intervals+intervals
}

func (r *movingRate) getRate() float64 { return r.units / max(r.intervals, 0.01) }

// estimator computes a gateway's budget. Normally that keeps the unsettled units within what the matchers
// can clear in one interval, which bounds the first batches of a surge. If batches are late during a
// surge, some stage is overloaded, and the budget follows the rate at which they settle. Lateness
// without a surge is a fault, which refusing orders would not end.
type estimator struct {
	// baseline is the delay without a queue.
	baseline, lastSettledAt time.Duration
	// queues has those of the last settled batches.
	queues [historyBatches]float64
	// offered and timely are the network's rates in all batches and in the timely ones. service is
	// this gateway's rate over the time in which a batch was in progress.
	offered, timely, service movingRate
	// share is this gateway's part of the network's units.
	share movingRate
	// provenRate is the decaying maximum of timely.
	provenRate float64
	// overloadBatches counts down to the end of an overload.
	overloadBatches int
	// isExcessive is set if the last batch was a surge that busy matchers cannot sustain, or were slow to cut.
	isExcessive bool
	// isGeneral is set from when light traders are seen to have caused an overload until its end.
	isGeneral bool
	// smallBatchCount counts the consecutive batches that were too small to cause a queue.
	smallBatchCount int
}

// getBaseline includes the reveal window, which a batch that closes early does not show.
func (e *estimator) getBaseline(batch *sample) time.Duration {
	return max(e.baseline, batch.RevealWindow)
}

func (e *estimator) getLastQueue() float64 { return e.queues[historyBatches-1] }

func (e *estimator) computeQueue(now time.Duration, batch *sample) float64 {
	return float64(now-batch.ClosedAt-e.getBaseline(batch)) / float64(batch.Interval)
}

// computeServiceTime returns for how many intervals batch has been the oldest one in progress.
func (e *estimator) computeServiceTime(now time.Duration, batch *sample) float64 {
	return max(min(e.computeQueue(now, batch), float64(now-e.lastSettledAt)/float64(batch.Interval)), 0)
}

func (e *estimator) recordSettlement(now time.Duration, batch *sample) {
	if e.smallBatchCount++; batch.units > surgeFactor*minBudgetUnits*batch.intervals {
		e.smallBatchCount = 0
	}
	drift := baselineDrift
	if e.smallBatchCount > 2*historyBatches {
		drift = batch.Interval / 8
	}
	if delay := now - batch.ClosedAt; e.lastSettledAt == 0 || delay < e.baseline+drift {
		e.baseline = delay
	} else {
		e.baseline += drift
	}
	queue := e.computeQueue(now, batch)
	if e.queues = [historyBatches]float64(append(e.queues[1:], queue)); queue <= timelyQueue && e.overloadBatches == 0 {
		e.timely.addSample(batch.CutUnits, batch.intervals)
		e.provenRate = max(e.timely.getRate(), provenDecay*e.provenRate)
	}
	units := batch.getFairUnits()
	if batch.grant.IsOverloaded && batch.grant.isLimiting && queue < targetUtilization {
		// Traders leave credit unused, so a small batch that was fast is no reason to lower the budget.
		units = max(units, e.service.getRate()*(targetUtilization+dampingIntervals))
	}
	e.service.addSample(units, e.computeServiceTime(now, batch)+dampingIntervals)
	e.lastSettledAt = now
}

// recordCut takes the unsettled batches after a cut, and starts an overload if they show one.
func (e *estimator) recordCut(now time.Duration, unsettled []*sample) {
	batch, wasExcessive := unsettled[len(unsettled)-1], e.isExcessive
	// The backlog of a fault is large too, but follows batches that were too small.
	rate := batch.CutUnits / max(batch.intervals, 1)
	isSurge := rate > surgeFactor*e.provenRate && e.offered.getRate() > 0.9*e.provenRate
	e.isExcessive = isSurge && batch.isBusy() &&
		(rate > minCapacityShare*batch.CapacityUnits || now-batch.ClosedAt-e.baseline > batch.Interval/2)
	e.offered.addSample(batch.CutUnits, batch.intervals)
	e.share.addSample(batch.getFairUnits(), batch.CutUnits)
	if wasExcessive && e.isExcessive || e.lastSettledAt > 0 && sumUnits(unsettled) > smallBacklogUnits && e.detectOverload(e.computeQueue(now, unsettled[0])) {
		e.overloadBatches = exitBatches
	} else if !batch.isBusy() && slices.Max(e.queues[:]) < idleQueue {
		e.overloadBatches = 0
	}
}

func sumUnits(batches []*sample) (units float64) {
	for _, batch := range batches {
		units += batch.units
	}
	return units
}

// detectOverload takes the queue of the oldest unsettled batch. After a stall queues shrink, and
// on a slow network they are constant, so one that keeps growing shows a loss of capacity.
func (e *estimator) detectOverload(queue float64) bool {
	lastQueue := e.getLastQueue()
	isSurging := e.offered.getRate() > minBudgetUnits+e.provenRate*(surgeFactor-(surgeFactor-1)*slices.Min(e.queues[:])/standingQueue)
	isGrowing := lastQueue > lateQueue && queue > max(lastQueue+1, standingQueue)
	return isSurging && max(lastQueue, queue) > lateQueue || isGrowing
}

// recordLimiting takes whether the last budget limits a trader, and reports whether there is an overload.
func (e *estimator) recordLimiting(isLimiting bool) (isOverloaded bool) {
	if e.overloadBatches > 0 && (isLimiting || e.getLastQueue() > timelyQueue) {
		e.overloadBatches = exitBatches
	} else {
		e.overloadBatches = max(e.overloadBatches-1, 0)
	}
	return e.overloadBatches > 0
}
