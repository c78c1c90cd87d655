package clientcore

import (
	"slices"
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
	// largeEnvelopeOperations is the count at which an envelope's cost is small beside its operations.
	largeEnvelopeOperations = 32
)

// flushSchedule decides how long the first operation after a flush waits for others.
type flushSchedule struct {
	clock *clock
	view  *chainView
	// minInterval is Config.BundleInterval.
	minInterval time.Duration
	// canBundle is false if an envelope holds one operation.
	canBundle bool
	cuts      cutSchedule

	flushedAt time.Time
	// hadLargeEnvelope says that the last flush had one. Holding such a client's operations past a cut would save little.
	hadLargeEnvelope bool
	// phase is random. While the gateway asks for bundling, it selects the client's batches and its time within them.
	phase uint16
}

func (s *flushSchedule) observeFlush(sealed []*Envelope, now time.Time) {
	s.flushedAt = now
	s.hadLargeEnvelope = slices.ContainsFunc(sealed, func(envelope *Envelope) bool { return len(envelope.Tags) >= largeEnvelopeOperations })
}

// computeDelay waits for minInterval since the last flush, or for a random part of the slack before the next cut,
// which spreads the clients' messages over the batch. With bundleBatches, it allows one flush in that many batches.
func (s *flushSchedule) computeDelay(now time.Time, bundleBatches uint64) time.Duration {
	if s.minInterval < 0 {
		return 0
	}
	if bundleBatches > 0 && s.canBundle && !s.hadLargeEnvelope {
		return s.computeBundleDelay(now, bundleBatches)
	}
	delay := min(s.minInterval-now.Sub(s.flushedAt), s.minInterval)
	if slack := s.cuts.computeSlack(now); slack > 0 {
		return max(delay, s.clock.drawDuration(slack/2, slack))
	}
	return delay
}

func (s *flushSchedule) computeBundleDelay(now time.Time, batchCount uint64) time.Duration {
	interval := s.view.getBatchInterval()
	lead := interpolateDuration(interval/cutMarginDivisor, interval/2, s.phase)
	wait, _ := s.cuts.computeWait(now, lead)
	if wait == 0 {
		// The wait is unknown while cuts are overdue, when more envelopes would do the most harm.
		return time.Duration(batchCount) * interval
	}
	batch := s.cuts.batch + uint64(now.Add(wait+lead).Sub(s.cuts.deadline)/s.cuts.interval)
	return wait + time.Duration((uint64(s.phase)-batch)%batchCount)*s.cuts.interval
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

// computeWait returns the time from now until lead before the next deadline, and false if that is unknown.
func (s *cutSchedule) computeWait(now time.Time, lead time.Duration) (wait time.Duration, isKnown bool) {
	wait = s.deadline.Sub(now) - lead
	if s.interval == 0 || wait < -maxScheduleAgeBatches*s.interval {
		return 0, false
	}
	return (wait%s.interval + s.interval) % s.interval, true
}

// computeSlack returns how long an operation can be held at now without changing its batch.
func (s *cutSchedule) computeSlack(now time.Time) time.Duration {
	wait, isKnown := s.computeWait(now, 0)
	if !isKnown || wait > s.interval-s.uncertainty-s.interval/lateCutDivisor {
		return 0
	}
	return max(wait-s.interval/burstMarginDivisor, (wait-s.interval/cutMarginDivisor)/2, 0)
}
