package credit

import (
	"sync/atomic"
	"time"
)

// LoadSignal reports whether so many matchers are busy that every quorum has one of them.
type LoadSignal struct {
	maxFaulty int
	// busyUntil is indexed by matcher.
	busyUntil []time.Duration
	isBusy    atomic.Bool
}

// NewLoadSignal returns a LoadSignal that is not busy.
func NewLoadSignal(matcherCount, maxFaulty int) *LoadSignal {
	return &LoadSignal{maxFaulty: maxFaulty, busyUntil: make([]time.Duration, matcherCount)}
}

// RecordLoad takes one matcher's advertisement. It must be called by one goroutine.
func (s *LoadSignal) RecordLoad(now time.Duration, matcher int, isBusy bool, batchInterval time.Duration) {
	if s.busyUntil[matcher] = 0; isBusy {
		s.busyUntil[matcher] = now + advertisementIntervals*batchInterval
	}
	busyCount := 0
	for _, until := range s.busyUntil {
		if now < until {
			busyCount++
		}
	}
	s.isBusy.Store(busyCount > s.maxFaulty)
}

// IsBusy is safe for concurrent use.
func (s *LoadSignal) IsBusy() bool { return s.isBusy.Load() }
