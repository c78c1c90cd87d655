package clientcore

import (
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// cutMarginDivisor gives the part of the batch interval before a deadline in which nothing is held.
	cutMarginDivisor = 10
	// burstMarginDivisor gives the part before a deadline by which the operations of the first half of a batch are sent.
	// Signing and verifying them later would delay the cut (journal/latency.md).
	burstMarginDivisor = 3
	// lateCutDivisor gives the part after a deadline in which nothing is held, since the cut may be late.
	lateCutDivisor = 20
	// cutDriftDivisor gives the part by which the deadline may be postponed per batch.
	cutDriftDivisor = 50
	// maxScheduleAgeBatches is how long an announcement is used.
	maxScheduleAgeBatches = 5
)

// flushSchedule decides how long the first operation after a flush waits for others.
type flushSchedule struct {
	clock *clock
	// minInterval is Config.BundleInterval.
	minInterval time.Duration
	cuts        cutSchedule

	flushedAt time.Time
	// bundleDueAt is when small envelopes may next leave. It is zero unless the gateway asks for bundling.
	bundleDueAt time.Time
}

// observeFlush starts another bundlePeriod if the flush has sent the bundles.
func (s *flushSchedule) observeFlush(now time.Time, hasSentBundles bool, bundlePeriod time.Duration) {
	s.flushedAt = now
	if hasSentBundles && !s.bundleDueAt.IsZero() {
		s.bundleDueAt = now.Add(bundlePeriod)
	}
}

// computeBundleDelay returns for how long small envelopes must still wait. It shortens the first period at random,
// since all clients learn of it at once.
func (s *flushSchedule) computeBundleDelay(now time.Time, bundlePeriod time.Duration) time.Duration {
	if bundlePeriod == 0 || s.minInterval < 0 {
		s.bundleDueAt = time.Time{}
		return 0
	}
	if s.bundleDueAt.IsZero() {
		s.bundleDueAt = now.Add(s.clock.drawDuration(0, bundlePeriod))
	}
	return min(max(s.bundleDueAt.Sub(now), 0), bundlePeriod)
}

// computeDelay waits for the end of the bundle period, or else for minInterval since the last flush, or for a random
// part of the slack before the next cut, which spreads the clients' messages over the batch.
func (s *flushSchedule) computeDelay(now time.Time, bundlePeriod time.Duration) time.Duration {
	if s.minInterval < 0 {
		return 0
	}
	if bundlePeriod > 0 {
		return s.computeBundleDelay(now, bundlePeriod)
	}
	delay := min(s.minInterval-now.Sub(s.flushedAt), s.minInterval)
	if slack := s.cuts.computeSlack(now); slack > 0 {
		return max(delay, s.clock.drawDuration(slack/2, slack))
	}
	return delay
}

// cutSchedule holds the gateway's announcement of the next cuts, in the client's own time. An envelope's
// time of arrival within a batch has no effect on the result, so a busy client holds operations during
// the early part of a batch, and then needs fewer messages and signatures.
type cutSchedule struct {
	// The last time to send an envelope for the cut of batch is between deadline and uncertainty after it.
	batch       uint64
	deadline    time.Time
	uncertainty time.Duration
	// interval is 0 without an announcement.
	interval time.Duration
}

// observeAnnouncement postpones the deadline only gradually, because a message that waited in a
// buffer makes it appear later than it is.
func (s *cutSchedule) observeAnnouncement(announced *kiwarav1.NextCut, receivedAt time.Time, roundTrip time.Duration) {
	previous := *s
	*s = cutSchedule{
		batch: announced.GetBatch(), interval: time.Duration(announced.GetIntervalUs()) * time.Microsecond,
		deadline: receivedAt.Add(time.Duration(announced.GetDeadlineUs())*time.Microsecond - roundTrip),
	}
	if age := s.batch - previous.batch; s.interval == previous.interval && age <= maxScheduleAgeBatches {
		expected := previous.deadline.Add(time.Duration(age) * (s.interval + s.interval/cutDriftDivisor))
		s.uncertainty = min(max(s.deadline.Sub(expected), 0), s.interval/2)
		s.deadline = s.deadline.Add(-s.uncertainty)
	}
}

// computeSlack returns how long an operation can be held at now without changing its batch.
func (s *cutSchedule) computeSlack(now time.Time) time.Duration {
	wait := s.deadline.Sub(now)
	if s.interval == 0 || wait < -maxScheduleAgeBatches*s.interval {
		return 0
	}
	wait = (wait%s.interval + s.interval) % s.interval
	if wait > s.interval-s.uncertainty-s.interval/lateCutDivisor {
		return 0
	}
	return max(wait-s.interval/burstMarginDivisor, (wait-s.interval/cutMarginDivisor)/2, 0)
}
