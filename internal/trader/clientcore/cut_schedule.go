package clientcore

import (
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// cutMarginDivisor gives the part of the batch interval before a deadline in which nothing is held.
	cutMarginDivisor = 10
	// lateCutDivisor gives the part after a deadline in which nothing is held, since the cut may be late.
	lateCutDivisor = 20
	// maxScheduleAgeBatches is how long an announcement is used.
	maxScheduleAgeBatches = 5
)

// cutSchedule holds the gateway's announcement of the next cuts, in the client's own time. An envelope's
// time of arrival within a batch has no effect on the result, so a busy client holds operations during
// the early part of a batch, and then needs fewer messages and signatures.
type cutSchedule struct {
	// deadline is the last time to send an envelope for the announced cut.
	deadline time.Time
	// interval is 0 without an announcement.
	interval time.Duration
}

func newCutSchedule(announced *kiwarav1.NextCut, receivedAt time.Time, roundTrip time.Duration) cutSchedule {
	return cutSchedule{
		deadline: receivedAt.Add(time.Duration(announced.GetDeadlineUs())*time.Microsecond - roundTrip),
		interval: time.Duration(announced.GetIntervalUs()) * time.Microsecond,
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
	if !isKnown || wait > s.interval-s.interval/lateCutDivisor {
		return 0
	}
	return max(wait-s.interval/cutMarginDivisor, 0)
}
