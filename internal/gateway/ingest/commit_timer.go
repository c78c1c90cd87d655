package ingest

import (
	"time"

	"kiwara.example/kiwara/internal/node"
)

const (
	// The limits of the rate at which large chunks that are not full are sent.
	minFlushesPerBatch = 6
	maxFlushesPerBatch = 64
	// largeChunkUnits is the size from which a chunk's fixed cost is small, and its verification could delay a cut.
	largeChunkUnits = 4096
	// The SDKs send what they hold by a third of the interval before a deadline. It is flushed at bulkLeadPercent of the interval before.
	bulkLeadPercent = 30
	// The flushes around a deadline are a step apart, which is the interval over stepDivisor, and at most maxStep.
	stepDivisor = 24
	maxStep     = 3 * time.Millisecond
	// hedgeLeadSteps is the lead of the flush that limits what an early cut excludes.
	hedgeLeadSteps = 3
)

// commitTimer spaces the commit chunks, without delaying the first one after a pause. Each chunk costs every matcher a
// wake-up, a signature check, a log record and a reference in its report. Waiting delays an envelope only if it makes
// it miss a cut, so the spacing shrinks with the distance to the nearest deadline (journal/chunk-schedule.md).
type commitTimer struct {
	// The next flush may run from largeAt if largeChunkUnits wait, and otherwise from smallAt.
	largeAt, smallAt time.Duration
	// isDeadlineEarly says that the last cut included a chunk from after its deadline.
	isDeadlineEarly bool
	// cancel is nil unless a flush is due at dueAt.
	cancel func()
	dueAt  time.Duration
}

func (t *commitTimer) isScheduled() bool { return t.cancel != nil }

// schedule arranges one call of flush, which must call recordFlush, no sooner than earliest.
func (t *commitTimer) schedule(environment node.Environment, isLarge bool, earliest time.Duration, flush func()) {
	dueAt := max(t.smallAt, earliest)
	if isLarge {
		dueAt = max(t.largeAt, earliest)
	}
	if t.isScheduled() {
		if t.dueAt <= dueAt {
			return
		}
		t.cancel()
	}
	t.dueAt = dueAt
	t.cancel = environment.After(max(0, dueAt-environment.Now()), func() {
		t.cancel = nil
		flush()
	})
}

// recordCut takes the chunks that the latest cut included, and its deadline.
func (t *commitTimer) recordCut(included []*pendingChunk, deadline, interval time.Duration) {
	t.isDeadlineEarly = len(included) > 0 && included[len(included)-1].sentAt > deadline+computeFlushStep(interval)/2
}

// recordFlush takes the deadline of the first cut that is not known yet. Unless deadlines are reliable, every chunk counts as large.
func (t *commitTimer) recordFlush(now, deadline, interval time.Duration, isDeadlineReliable bool) {
	sinceDeadline := ((now-deadline)%interval + interval) % interval
	untilDeadline := interval - sinceDeadline
	t.largeAt = now + min(max(min(sinceDeadline, untilDeadline)/2, interval/maxFlushesPerBatch), interval/minFlushesPerBatch)
	t.smallAt = t.largeAt
	if isDeadlineReliable {
		t.smallAt = now + computeSmallChunkDelay(untilDeadline, interval)
		// Until the notice of its cut arrives, a chunk may follow an early deadline and still make that cut.
		if t.isDeadlineEarly && now >= deadline {
			t.smallAt = min(t.smallAt, now+max(sinceDeadline/2, computeFlushStep(interval)))
		}
		t.largeAt = min(t.largeAt, t.smallAt)
	}
}

func computeFlushStep(interval time.Duration) time.Duration {
	return min(interval/stepDivisor, maxStep)
}

// computeSmallChunkDelay returns the time until the next of five flushes per batch. Those at and after the deadline show cutSchedule whether it is early.
func computeSmallChunkDelay(untilDeadline, interval time.Duration) time.Duration {
	step := computeFlushStep(interval)
	bulkLead := interval * bulkLeadPercent / 100
	for _, lead := range [...]time.Duration{interval - step, bulkLead, hedgeLeadSteps * step, step, 0} {
		// A deadline moves with each cut, which must not repeat a flush.
		if delay := untilDeadline - lead; delay > step/2 {
			return delay
		}
	}
	return untilDeadline + step
}

// GetMaxInputDelay returns how long an envelope may stay unread without missing its cut. A reveal may not wait.
// It is safe for concurrent use.
func (i *Ingest) GetMaxInputDelay() time.Duration {
	// maxDelay bounds what a query loses.
	const maxDelay, deadlineDivisor = 5 * time.Millisecond, 4
	next := i.DescribeNextCut(i.loop.Now())
	if next == nil || i.GetLatestCut().Epoch == 0 {
		return 0
	}
	untilDeadline, sinceDeadline := time.Duration(next.DeadlineUs)*time.Microsecond, time.Duration(next.IntervalUs-min(next.DeadlineUs, next.IntervalUs))*time.Microsecond
	return min(maxDelay, untilDeadline/deadlineDivisor, sinceDeadline)
}
