package ingest

import (
	"slices"
	"time"
)

const (
	// maxScheduleSamples is the number of cuts from which a deadline is estimated.
	maxScheduleSamples = 16
	// leadToleranceDivisor gives the part of the batch interval by which leads may vary between cuts.
	leadToleranceDivisor = 4
	// A view timeout of up to maxNearbyViewTimeout says that the nodes are nearby. Deadlines then need an interval of 1/nearbyIntervalDivisor of it.
	maxNearbyViewTimeout  = 100 * time.Millisecond
	nearbyIntervalDivisor = 2
)

// hasReliableDeadlines reports whether a network's delays, judged by its view timeout, vary by only a small part of interval.
func hasReliableDeadlines(viewTimeout, interval time.Duration) bool {
	return viewTimeout <= interval || viewTimeout <= min(maxNearbyViewTimeout, nearbyIntervalDivisor*interval)
}

// cutSchedule converts a batch's time to the last local time at which a chunk could have
// been sent for it. It needs no synchronized clocks.
type cutSchedule struct {
	// offsets holds the times of recent notices minus their batch times. The lowest is the
	// clocks' difference plus the shortest time from a cut to its notice.
	offsets []time.Duration
	// leads holds by how much a chunk preceded that earliest notice, and still missed the cut, or would have.
	leads []time.Duration
}

// recordCut returns the deadline of a cut with the chunks included. excluded, unless it is nil, is the first chunk that missed it.
func (s *cutSchedule) recordCut(timeMS int64, noticeAt time.Duration, included []*pendingChunk, excluded *pendingChunk, batchInterval time.Duration) time.Duration {
	batchTime := time.Duration(timeMS) * time.Millisecond
	s.offsets = appendSample(s.offsets, noticeAt-batchTime)
	earliestNoticeAt := max(batchTime+slices.Min(s.offsets), noticeAt-batchInterval)
	if len(included) > 0 {
		// A chunk that made the cut with a much shorter lead shows that a sample is from a queue or a fault that has ended.
		maxLead := max(0, earliestNoticeAt-included[len(included)-1].sentAt) + batchInterval/leadToleranceDivisor
		s.leads = slices.DeleteFunc(s.leads, func(lead time.Duration) bool { return lead > maxLead })
	}
	switch {
	case len(included) > 0 && earliestNoticeAt-included[len(included)-1].sentAt < s.estimateLead(batchInterval):
		// The deadline was early. Few chunks follow one, so the first that missed the cut may be far too late.
		missedAt := included[len(included)-1].sentAt + computeFlushStep(batchInterval)
		if excluded != nil {
			missedAt = min(missedAt, excluded.sentAt)
		}
		s.leads = appendSample(s.leads, max(0, earliestNoticeAt-missedAt))
	case excluded != nil && earliestNoticeAt-excluded.sentAt < 3*batchInterval:
		s.leads = appendSample(s.leads, max(0, earliestNoticeAt-excluded.sentAt))
	}
	return earliestNoticeAt - s.estimateLead(batchInterval)
}

func (s *cutSchedule) estimateLead(batchInterval time.Duration) time.Duration {
	if len(s.leads) == 0 {
		return batchInterval / 8
	}
	// The lead of an excluded chunk is a lower bound, unless the chunk was lost.
	return slices.Sorted(slices.Values(s.leads))[len(s.leads)*3/4]
}

func appendSample(samples []time.Duration, sample time.Duration) []time.Duration {
	return append(slices.Delete(samples, 0, len(samples)/maxScheduleSamples), sample)
}
