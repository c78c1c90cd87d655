package clientcore

import "time"

const (
	// slowSampleCount consecutive samples that cannot meet the reveal window show that a link is too slow.
	slowSampleCount = 3
	// lateRevealBatches consecutive batches in which no reveal was in time cause a new sample.
	lateRevealBatches = 2
)

// roundTrip is a link's round-trip time, as its probes measure it.
type roundTrip struct {
	sampleCount      int
	shortest, latest time.Duration
	// slowCount counts the latest consecutive samples that could not meet the reveal window.
	slowCount      int
	lateBatchCount int
}

// revealCounts counts a client's envelopes in one settled batch.
type revealCounts struct {
	opened, unrevealed int
}

// addSample takes a revealWindow of 0 if none applies. The nodes need its last quarter.
func (r *roundTrip) addSample(sample, revealWindow time.Duration) {
	if r.sampleCount++; r.sampleCount == 1 || sample < r.shortest {
		r.shortest = sample
	}
	if r.latest, r.slowCount = sample, r.slowCount+1; revealWindow == 0 || sample < revealWindow*3/4 {
		r.slowCount = 0
	}
}

// needsSample reports whether the link may be too slow, which the next samples decide.
func (r *roundTrip) needsSample() bool { return r.slowCount > 0 && r.slowCount < slowSampleCount }

func (r *roundTrip) isTooSlow() bool { return r.slowCount >= slowSampleCount }

// observeReveals reports whether the round trip should be measured again.
func (r *roundTrip) observeReveals(counts revealCounts) bool {
	if counts.opened > 0 {
		r.lateBatchCount = 0
	} else if counts.unrevealed > 0 {
		r.lateBatchCount++
	}
	return counts.unrevealed > 0 && r.lateBatchCount >= lateRevealBatches
}
