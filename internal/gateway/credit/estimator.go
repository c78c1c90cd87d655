package credit

import (
	"cmp"
	"slices"
	"time"
)

// The Estimator's times, in batch intervals.
const (
	// queueIntervals is the delay above the baseline that an overloaded gateway aims for.
	queueIntervals = 1.25
	// A batch is late if it takes entryIntervals more than that.
	entryIntervals = 0.5
	// correctionIntervals is the time over which it removes a deviation from that.
	correctionIntervals          = 3.0
	minCorrection, maxCorrection = 0.5, 1.5
	// A batch that met no queue implies a capacity of probeFactor times its size.
	probeFactor = 1.25
	// An overload ends after exitIntervals in which no trader was limited.
	exitIntervals = 3
	// A queue disproves the proven rate if it grows by growthIntervals after a late batch, or if it
	// exceeds standingQueueIntervals after maxSamples batches and standingQueueAgeIntervals of lateness.
	growthIntervals           = 1
	standingQueueIntervals    = 5
	standingQueueAgeIntervals = 10
	advertisementIntervals    = 10
)

const (
	// minBudgetUnits is a rate that is never refused while batches settle.
	minBudgetUnits = 2048
	maxBudgetUnits = 1 << 24
	// maxSamples is the number of settled batches that give the throughput and the baseline.
	maxSamples = 8
	// baselineDrift bounds the rise of the baseline per batch.
	baselineDrift = 250 * time.Microsecond
	// provenSampleCount consecutive timely batches prove a rate, which then decays by
	// provenDecay per batch. A demand above surgeFactor times that rate is a surge.
	provenSampleCount = 4
	provenDecay       = 0.9
	surgeFactor       = 1.25
)

// Pipeline is the state that a budget depends on, apart from the recorded batches.
type Pipeline struct {
	BatchInterval time.Duration
	// RevealWindow is 0 with escrow.
	RevealWindow time.Duration
	// PendingUnits await a cut, and the oldest of them was sent PendingAge ago.
	PendingUnits int
	PendingAge   time.Duration
	// IsLimiting is that of the current Grant.
	IsLimiting bool
}

// sample is this gateway's part of one batch.
type sample struct {
	batch uint64
	units int
	// sentAt is when its newest envelopes were sent. Their delay is high under overload, and
	// low right after a stall.
	sentAt, settledAt time.Duration
}

func (s sample) getDelay() time.Duration { return s.settledAt - s.sentAt }

type advertisement struct {
	units      float64
	receivedAt time.Duration
}

// Estimator computes a gateway's budget. Normally that is what the matchers advertise,
// which bounds the first batches of a surge. If batches settle late during a surge, some
// stage is overloaded, and the budget becomes the measured throughput, corrected towards
// a short queue. Lateness without a surge is a fault, which refusing orders would not end.
type Estimator struct {
	quorum int
	// advertisements is indexed by matcher.
	advertisements []advertisement
	unsettled      []sample
	// settled is oldest first.
	settled []sample

	// baseline is the delay without a queue, and provenUnits a rate at which batches were timely.
	baseline    time.Duration
	provenUnits float64
	// timelyCount counts the consecutive timely batches, and lateCount the late ones, of
	// which the first settled at lateSince.
	timelyCount, lateCount int
	lateSince              time.Duration
	overloadedUntil        time.Duration
}

// NewEstimator returns an Estimator that has measured nothing.
func NewEstimator(matcherCount, quorum int) *Estimator {
	return &Estimator{quorum: quorum, advertisements: make([]advertisement, matcherCount)}
}

// RecordCapacity takes the units per batch interval that matcher can sustain from this gateway.
func (e *Estimator) RecordCapacity(now time.Duration, matcher int, units uint64) {
	e.advertisements[matcher] = advertisement{float64(min(units, maxBudgetUnits)), now}
}

// RecordCut takes the units that batch included, the newest of which were sent at sentAt.
func (e *Estimator) RecordCut(batch uint64, units int, sentAt time.Duration) {
	e.unsettled = append(e.unsettled, sample{batch: batch, units: units, sentAt: sentAt})
}

// RecordSettlement takes the last settled batch.
func (e *Estimator) RecordSettlement(now time.Duration, settledBatch uint64, pipeline Pipeline) {
	e.unsettled = slices.DeleteFunc(e.unsettled, func(cut sample) bool {
		if cut.batch <= settledBatch {
			cut.settledAt = now
			e.addSample(cut, pipeline)
		}
		return cut.batch <= settledBatch
	})
}

func (e *Estimator) addSample(added sample, pipeline Pipeline) {
	e.settled = append(slices.Delete(e.settled, 0, len(e.settled)/maxSamples), added)
	if len(e.settled) > 1 && e.getExcessIntervals(added.getDelay(), pipeline) > entryIntervals {
		if e.timelyCount, e.lateCount = 0, e.lateCount+1; e.lateCount == 1 {
			e.lateSince = added.settledAt
		}
	} else {
		e.timelyCount, e.lateCount = e.timelyCount+1, 0
	}
	e.updateBaseline(added, pipeline.BatchInterval)
	if e.IsOverloaded(added.settledAt) {
		e.timelyCount = 0
	}
	if e.timelyCount >= provenSampleCount {
		smallest := slices.MinFunc(e.settled[len(e.settled)-provenSampleCount:], func(a, b sample) int { return cmp.Compare(a.units, b.units) })
		e.provenUnits = max(e.provenUnits*provenDecay, min(float64(smallest.units), e.computeThroughput(pipeline.BatchInterval)))
	}
}

// updateBaseline follows a longer delay slowly, unless it is steady and the batches are too small to have caused it.
func (e *Estimator) updateBaseline(added sample, batchInterval time.Duration) {
	shortest := slices.MinFunc(e.settled, func(a, b sample) int { return cmp.Compare(a.getDelay(), b.getDelay()) }).getDelay()
	isSteady := (added.getDelay() - e.settled[0].getDelay()).Abs() < batchInterval/4
	if len(e.settled) == 1 || isSteady && !slices.ContainsFunc(e.settled, e.isLarge) {
		e.baseline = shortest
	} else if !e.IsOverloaded(added.settledAt) {
		e.baseline += baselineDrift
	}
	e.baseline = min(e.baseline, shortest)
}

func (e *Estimator) isLarge(settled sample) bool {
	return float64(settled.units) > surgeFactor*e.getMinBudget()
}

// getMinBudget keeps a long delay that has another cause from reducing the budget to nothing.
func (e *Estimator) getMinBudget() float64 { return max(e.provenUnits/2, minBudgetUnits) }

// getExcessIntervals returns by how much delay exceeds the target.
func (e *Estimator) getExcessIntervals(delay time.Duration, pipeline Pipeline) float64 {
	// A batch may close early, so the baseline need not include the reveal window.
	return float64(delay-max(e.baseline, pipeline.RevealWindow))/float64(pipeline.BatchInterval) - queueIntervals
}

// IsOverloaded reports whether the budget follows the measured throughput.
func (e *Estimator) IsOverloaded(now time.Duration) bool { return now < e.overloadedUntil }

// UpdateBudget returns the units per batch interval that the gateway may accept.
func (e *Estimator) UpdateBudget(now time.Duration, pipeline Pipeline) float64 {
	delay := e.measureDelay(now, pipeline)
	excessIntervals := e.getExcessIntervals(delay, pipeline)
	if e.hasStandingQueue(now, excessIntervals, pipeline) {
		e.provenUnits = 0
	}
	if excessIntervals > entryIntervals && e.isSurging(delay, pipeline) || e.IsOverloaded(now) && pipeline.IsLimiting {
		e.overloadedUntil = now + exitIntervals*pipeline.BatchInterval
	}
	if !e.IsOverloaded(now) {
		return max(e.getAdvertisedUnits(now, pipeline.BatchInterval), 2*e.provenUnits, minBudgetUnits)
	}
	return max(e.correctThroughput(now, excessIntervals, pipeline), e.getMinBudget())
}

// correctThroughput predicts the delay of the next envelope from the backlog. A measured delay shows
// the effect of a budget only several batches later, so a budget that follows it oscillates.
func (e *Estimator) correctThroughput(now time.Duration, excessIntervals float64, pipeline Pipeline) float64 {
	if len(e.settled) == 0 {
		return 0
	}
	last, interval := e.settled[len(e.settled)-1], pipeline.BatchInterval
	throughput := max(e.computeThroughput(interval), 1)
	if excessIntervals < -entryIntervals {
		// Without a queue, the mean only confirms the earlier budgets.
		throughput = max(throughput, probeFactor*float64(last.units))
	} else if excessIntervals > 0 && len(e.unsettled) > 0 {
		// Until the first batch of a surge has settled, assume that it is half done.
		throughput = max(throughput, float64(e.unsettled[0].units)/(2*(queueIntervals+excessIntervals)))
	}
	delay := time.Duration(float64(e.sumBacklogUnits(pipeline))/throughput*float64(interval)) - min(now-last.settledAt, interval)
	return throughput * min(max(1-e.getExcessIntervals(delay, pipeline)/correctionIntervals, minCorrection), maxCorrection)
}

func (e *Estimator) sumBacklogUnits(pipeline Pipeline) int {
	units := pipeline.PendingUnits
	for _, cut := range e.unsettled {
		units += cut.units
	}
	return units
}

// hasStandingQueue tells a lack of capacity from a stall, which delays one batch and then less and
// less, and from a slow network, which delays all equally.
func (e *Estimator) hasStandingQueue(now time.Duration, excessIntervals float64, pipeline Pipeline) bool {
	if e.lateCount == 0 {
		return false
	}
	isGrowing := excessIntervals > e.getExcessIntervals(e.settled[len(e.settled)-1].getDelay(), pipeline)+growthIntervals
	isOld := e.lateCount >= maxSamples && now-e.lateSince > standingQueueAgeIntervals*pipeline.BatchInterval
	return isGrowing || isOld && queueIntervals+excessIntervals > standingQueueIntervals
}

// measureDelay includes the work in progress, since an overload adds to the queue until that settles.
func (e *Estimator) measureDelay(now time.Duration, pipeline Pipeline) time.Duration {
	delay := pipeline.PendingAge - pipeline.BatchInterval
	if len(e.settled) > 0 {
		delay = max(delay, e.settled[len(e.settled)-1].getDelay())
	}
	if len(e.unsettled) > 0 {
		delay = max(delay, now-e.unsettled[0].sentAt)
	}
	return delay
}

// isSurging reports whether more is unsettled than delay explains at the proven rate.
func (e *Estimator) isSurging(delay time.Duration, pipeline Pipeline) bool {
	return float64(e.sumBacklogUnits(pipeline)) > (surgeFactor*e.provenUnits+minBudgetUnits)*(1+float64(delay)/float64(pipeline.BatchInterval))
}

// computeThroughput weights each batch by its size, because a small one says little about the capacity.
func (e *Estimator) computeThroughput(batchInterval time.Duration) float64 {
	var weightedUnits, weightedIntervals float64
	for i := 1; i < len(e.settled); i++ {
		current := e.settled[i]
		duration := current.settledAt - max(e.settled[i-1].settledAt, current.sentAt-batchInterval)
		weightedUnits += float64(current.units) * float64(current.units)
		weightedIntervals += float64(current.units) * max(0.25, float64(duration)/float64(batchInterval))
	}
	return weightedUnits / max(1, weightedIntervals)
}

// getAdvertisedUnits returns what a quorum can sustain, which faulty matchers can neither raise
// nor lower beyond the correct ones' range. A silent matcher sets no limit.
func (e *Estimator) getAdvertisedUnits(now, batchInterval time.Duration) float64 {
	limits := make([]float64, len(e.advertisements))
	for matcher, advertised := range e.advertisements {
		if limits[matcher] = maxBudgetUnits; advertised.units > 0 && now-advertised.receivedAt < advertisementIntervals*batchInterval {
			limits[matcher] = advertised.units
		}
	}
	slices.Sort(limits)
	return limits[len(limits)-e.quorum]
}
