package clientcore

import "time"

// Fractions of the batch interval, as divisors.
const (
	// cutDriftDivisor gives the distance by which each bound relaxes per batch.
	cutDriftDivisor = 100
	// cutAdvanceDivisor limits the rise of the lower bound per batch, so that a few late cuts do not
	// make the client miss the next punctual one.
	cutAdvanceDivisor = 20
	// cutMarginDivisor gives the time before a cut in which nothing is held.
	cutMarginDivisor = 7
	// cutProbeDivisor gives the time after a cut in which nothing is held, to detect a late cut.
	cutProbeDivisor = 25
)

// maxCutPhaseAgeBatches is how long after its last sample a cutPhase is used.
const maxCutPhaseAgeBatches = 5

// cutPhase learns from acknowledgments when envelopes must be sent. An envelope that is sent before
// N * interval + phase joins batch N. Its time of arrival within the batch has no effect on the
// result, so a busy client holds operations during the early part of a batch, and then needs fewer
// messages and signatures. The phase is in the client's own time and includes the network delay.
type cutPhase struct {
	interval time.Duration
	// origin is the zero of the offsets. It moves with batch.
	origin time.Time
	// batch is that of the last sample, or 0. The phase is between earliest and latest.
	batch            uint64
	earliest, latest time.Duration
}

// addSample records that the envelopes sent from firstSentAt to lastSentAt joined batch.
func (p *cutPhase) addSample(batch uint64, firstSentAt, lastSentAt time.Time) {
	if batch <= p.batch {
		return
	}
	age := time.Duration(min(batch-p.batch, maxCutPhaseAgeBatches+1))
	if p.batch == 0 || age > maxCutPhaseAgeBatches || p.latest-p.earliest >= p.interval {
		p.batch, p.origin, p.earliest, p.latest = batch, lastSentAt, -p.interval/2, p.interval/2
		if span := lastSentAt.Sub(firstSentAt); span < p.interval {
			p.earliest, p.latest = -span/2, p.interval-span
		}
		return
	}
	p.batch, p.origin = batch, p.origin.Add(age*p.interval)
	drift := age * p.interval / cutDriftDivisor
	p.earliest, p.latest = p.earliest-drift, p.latest+drift
	lower, upper := lastSentAt.Sub(p.origin), firstSentAt.Sub(p.origin)+p.interval
	switch {
	case lower > p.latest:
		p.latest = max(upper, lower+p.interval/cutMarginDivisor)
	case upper < p.earliest:
		p.earliest = upper - (p.earliest - upper)
	case lower <= upper:
		p.earliest = min(max(p.earliest, lower), p.earliest+p.interval/cutAdvanceDivisor)
		p.latest = min(p.latest, upper)
	}
}

// computeSlack returns how long an operation can be held at now without changing its batch.
func (p *cutPhase) computeSlack(now time.Time) time.Duration {
	if p.batch == 0 {
		return 0
	}
	offset := now.Sub(p.origin)
	// The next cut is batchesAhead after that of the last sample.
	batchesAhead := (offset-p.latest-p.interval/cutProbeDivisor)/p.interval + 1
	if batchesAhead < 1 || batchesAhead > maxCutPhaseAgeBatches {
		return 0
	}
	nextCut := p.earliest + batchesAhead*(p.interval-p.interval/cutDriftDivisor)
	return max(nextCut-p.interval/cutMarginDivisor-offset, 0)
}
