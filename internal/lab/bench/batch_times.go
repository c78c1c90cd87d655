package bench

import (
	"maps"
	"slices"
	"time"
)

// batchTimes maps batches to the first time at which any client saw them
// acknowledged, and settled.
type batchTimes struct {
	acknowledgedAt, settledAt map[uint64]time.Duration
	// lastSealedAt is when the last of a batch's envelopes was sealed.
	lastSealedAt map[uint64]time.Duration
}

func newBatchTimes() batchTimes {
	return batchTimes{map[uint64]time.Duration{}, map[uint64]time.Duration{}, map[uint64]time.Duration{}}
}

func recordEarliest(times map[uint64]time.Duration, batch uint64, at time.Duration) {
	if earliest, found := times[batch]; !found || at < earliest {
		times[batch] = at
	}
}

func (b batchTimes) countSettled(start, end time.Duration) (batchCount uint64) {
	for _, at := range b.settledAt {
		if at > start && at <= end {
			batchCount++
		}
	}
	return batchCount
}

// findMaxGap returns the whole length of the longest period without a
// settlement that overlaps (start, end).
func (b batchTimes) findMaxGap(start, end, stoppedAt time.Duration) (maxGap time.Duration) {
	var previous time.Duration
	for _, at := range append(slices.Sorted(maps.Values(b.settledAt)), stoppedAt) {
		if at > start && previous < end {
			maxGap = max(maxGap, at-previous)
		}
		previous = max(at, 0)
	}
	return maxGap
}

// findMaxUnsettled returns the most batches that had been cut but not seen
// settled at a first acknowledgment in (start, end].
func (b batchTimes) findMaxUnsettled(start, end time.Duration) (maxCount uint64) {
	if len(b.settledAt) == 0 {
		return uint64(len(b.acknowledgedAt))
	}
	firstObserved := slices.Min(slices.Collect(maps.Keys(b.settledAt)))
	for acknowledged, at := range b.acknowledgedAt {
		if at <= start || at > end {
			continue
		}
		for batch := acknowledged; batch >= max(firstObserved, 1); batch-- {
			if settledAt, found := b.settledAt[batch]; found && settledAt <= at {
				break
			}
			maxCount = max(maxCount, acknowledged-batch+1)
		}
	}
	return maxCount
}
