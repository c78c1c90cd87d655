package credit

import "time"

const (
	// targetUtilization is the part of the time in which an overloaded exchange has a batch in progress.
	targetUtilization = 0.97
	// dampingIntervals is added to each batch's time, since a short one overstates the spare capacity.
	dampingIntervals = 0.5
	// A backlog is removed over drainIntervals, with at least minBudgetShare of the service rate.
	drainIntervals, minBudgetShare = 2.5, 0.4
	// maxBacklogIntervals of unsettled work end the acceptance of envelopes during an overload.
	maxBacklogIntervals = 5
	// minCapacityShare of the clearing capacity is always granted outside an overload. Matchers that are
	// short of CPU time sustain less than that, and at most busyCapacityShare.
	minCapacityShare, busyCapacityShare = 0.45, 0.38
	// minBudgetUnits is a rate that is never refused while batches settle.
	minBudgetUnits = 2048
)

// computeBudget returns the rate that the gateway may accept, and sets the bounds of grant on unsettled units.
func (e *estimator) computeBudget(now time.Duration, unsettled []*sample, grant *Grant) float64 {
	batch := unsettled[len(unsettled)-1]
	share := max(batch.units/max(batch.CutUnits, 1), 1/float64(batch.GatewayCount))
	grant.capacityUnits, grant.surgeRate = share*batch.CapacityUnits, share*surgeFactor*e.provenRate
	e.isGeneral = e.overloadBatches > 0 && batch.lightSlots >= minLightSlots && (e.isGeneral || batch.isGeneralRise || batch.lightUnits > grant.surgeRate)
	switch {
	case e.overloadBatches > 0:
		return max(e.computeOverloadBudget(now, unsettled, grant), minBudgetUnits)
	case e.isExcessive:
		return max(busyCapacityShare*grant.capacityUnits-sumUnits(unsettled)/3, grant.surgeRate, minBudgetUnits)
	}
	return max(grant.capacityUnits-sumUnits(unsettled), minCapacityShare*grant.capacityUnits, grant.surgeRate, minBudgetUnits)
}

// computeOverloadBudget returns the service rate, less what removes the queue.
func (e *estimator) computeOverloadBudget(now time.Duration, unsettled []*sample, grant *Grant) float64 {
	const toleratedQueue = 1.25
	oldest, batch := unsettled[0], unsettled[len(unsettled)-1]
	rate := e.estimateServiceRate(now, oldest, batch)
	// The queue that the next batch will meet shows first in the backlog, but other gateways' only in the delay.
	queue := max(sumUnits(unsettled)/max(rate, 1)-min(e.computeServiceTime(now, oldest), 1), e.computeQueue(now, oldest))
	budget := rate * min(max(1-(queue-toleratedQueue)/drainIntervals, minBudgetShare), 1)
	grant.minPendingUnits = int(max(0.75*rate, grant.surgeRate/surgeFactor, 2*minBudgetUnits))
	grant.windowUnits = int(rate * (maxBacklogIntervals + float64(e.getBaseline(batch))/float64(batch.Interval)))
	if batch.grant.level < 2*minLevel {
		// Too many traders are active for any level to limit them.
		grant.windowUnits, grant.minPendingUnits = grant.windowUnits*2/5, int(max(budget, minBudgetUnits))
		return budget
	}
	if e.isGeneral {
		return budget
	}
	// A few traders caused the queue, so the others' usual traffic gives up nothing if possible.
	budget = max(budget, min(1.1*batch.lightUnits, 0.9*rate), min(surgeFactor*grant.surgeRate, 0.6*rate))
	grant.minPendingUnits = max(grant.minPendingUnits, int(2*budget))
	return budget
}

// estimateServiceRate returns the rate at which batches like latest would take their target time.
func (e *estimator) estimateServiceRate(now time.Duration, oldest, latest *sample) float64 {
	// A batch that has taken longer than expected lowers the estimate before it settles.
	service, elapsed := e.service, e.computeServiceTime(now, oldest)
	if elapsed > targetUtilization && (elapsed+dampingIntervals)*service.getRate() > oldest.units {
		service.addSample(oldest.units, elapsed+dampingIntervals)
	}
	rate := service.getRate() * (targetUtilization + dampingIntervals)
	if latest.isBusy() {
		return min(rate, e.share.getRate()*max(busyCapacityShare*latest.CapacityUnits, e.provenRate))
	}
	return rate
}
