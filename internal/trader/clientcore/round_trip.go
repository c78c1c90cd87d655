package clientcore

import "time"

// slowSampleCount consecutive samples that cannot meet the reveal window show that a link is too slow.
const slowSampleCount = 3

// roundTrip is a link's round-trip time, as its probes measure it.
type roundTrip struct {
	sampleCount      int
	shortest, latest time.Duration
	// slowCount counts the latest consecutive samples that could not meet the reveal window.
	slowCount int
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

func (r *roundTrip) getQueueingDelay() time.Duration { return r.latest - r.shortest }

// needsSample reports whether the link may be too slow, which the next samples decide.
func (r *roundTrip) needsSample() bool { return r.slowCount > 0 && r.slowCount < slowSampleCount }

func (r *roundTrip) isTooSlow() bool { return r.slowCount >= slowSampleCount }
