package consensus

import (
	"slices"
	"time"
)

const (
	// latencySampleCount covers two leader rotations of seven voters, so the
	// views of faulty leaders cannot move the median.
	latencySampleCount = 15
	// latencyMultiple is the number of measured latencies added to MinTimeout.
	latencyMultiple = 3
	// maxLatencyAllowance bounds that addition, because a sample can span an outage.
	maxLatencyAllowance = 2 * time.Second
	// proposalTimeoutDivisor divides MinTimeout in the proposal timeout.
	proposalTimeoutDivisor = 5
	// proposalMarginMultiple is the number of MinTimeouts by which the proposal timeout's allowance exceeds one latency at most.
	// The median outlasts a congestion by several views, and a multiple of it would be spent on the next failed leader.
	proposalMarginMultiple = 2
	// maxDoublings keeps the shift in timeout from overflowing.
	maxDoublings = 16
	// maxRetransmitIntervals bounds the backoff of retransmissions, which keeps them from saturating slow peers.
	maxRetransmitIntervals = 4
	// maxSlowRetransmitIntervals bounds how far retransmissions follow a long view timeout.
	maxSlowRetransmitIntervals = 16
	// maxRepeatedPayloadBytes bounds the retransmissions of a proposal in one view. Faulty voters can enlarge a correct
	// leader's payload, and its copies would delay the leader's votes. Without them, a lost proposal costs the view.
	maxRepeatedPayloadBytes = 64 << 10
)

// viewTimer computes the view timeout and tracks the times of the current view.
type viewTimer struct {
	timing     Timing
	faultLimit int

	view      uint64
	enteredAt time.Duration
	// running is true while a block is due, which it has been since startedAt.
	running      bool
	startedAt    time.Duration
	proposalSeen bool
	retransmitAt time.Duration
	// retransmitCount counts the retransmissions in this view while a block was due.
	retransmitCount int
	// repeatedPayloadBytes sums the retransmitted proposals of this view.
	repeatedPayloadBytes int

	// recentExpiries counts the expiries since a payload was last finalized. The
	// first faultLimit leaders get the same timeout, because all may be faulty.
	recentExpiries int
	expiryCount    uint64

	// A latency sample is the time from this voter's notarize vote to the
	// finalization of that block: two syncs and two network hops. One view is
	// sampled at a time; sampledView is 0 if none is.
	sampledView   uint64
	sampledVoteAt time.Duration
	samples       []time.Duration
	medianLatency time.Duration
}

func (t *viewTimer) timeout() time.Duration {
	base := t.timing.MinTimeout + min(latencyMultiple*t.medianLatency, maxLatencyAllowance)
	doublings := min(max(t.recentExpiries+1-max(t.faultLimit, 1), 0), maxDoublings)
	return min(base<<doublings, t.timing.MaxTimeout)
}

// getProposalTimeout returns how long a leader may take to propose. A proposal needs no sync, and replacing
// its leader takes about one latency, so the first faultLimit leaders get much less than the view timeout.
func (t *viewTimer) getProposalTimeout() time.Duration {
	if t.recentExpiries >= t.faultLimit || len(t.samples) == 0 {
		return t.timeout()
	}
	allowance := min(latencyMultiple*t.medianLatency, t.medianLatency+proposalMarginMultiple*t.timing.MinTimeout)
	return min(t.timing.MinTimeout/proposalTimeoutDivisor+allowance, t.timeout())
}

// getRetransmitDelay returns intervalCount retransmit intervals, or what the timeout has grown by if that
// is longer. An answer takes that long on slow voters, and a copy would only delay it.
func (t *viewTimer) getRetransmitDelay(intervalCount int) time.Duration {
	interval := t.timing.RetransmitInterval
	return max(time.Duration(intervalCount)*interval, min(t.timeout()-t.timing.MinTimeout, maxSlowRetransmitIntervals*interval))
}

func (t *viewTimer) enterView(view uint64, now time.Duration) {
	t.view, t.enteredAt = view, now
	t.running, t.proposalSeen, t.retransmitCount, t.repeatedPayloadBytes = false, false, 0, 0
	t.retransmitAt = now + t.getRetransmitDelay(1)
}

func (t *viewTimer) setRunning(running bool, now time.Duration) {
	if running && !t.running {
		t.startedAt = now
	}
	t.running = running
}

func (t *viewTimer) recordRetransmission(now time.Duration) {
	t.retransmitAt = now + t.getRetransmitDelay(min(1+t.retransmitCount, maxRetransmitIntervals))
	if t.running {
		t.retransmitCount++
	}
}

// tryRepeatProposal reports whether proposal may be sent again, and if so counts it.
func (t *viewTimer) tryRepeatProposal(proposal *Block) bool {
	if t.repeatedPayloadBytes+len(proposal.Payload) > maxRepeatedPayloadBytes {
		return false
	}
	t.repeatedPayloadBytes += len(proposal.Payload)
	return true
}

func (t *viewTimer) recordExpiry() {
	t.expiryCount++
	t.recentExpiries++
	if t.sampledView == t.view {
		t.sampledView = 0 // This voter now votes nullify, so a later view is more likely to be finalized.
	}
	if t.recentExpiries > t.faultLimit {
		t.samples = t.samples[:0] // Faulty leaders do not explain these expiries, so the next sample replaces the median.
	}
}

func (t *viewTimer) observeNotarizeVote(view uint64, now time.Duration) {
	t.retransmitAt = now + t.getRetransmitDelay(1)
	if t.sampledView == 0 {
		t.sampledView, t.sampledVoteAt = view, now
	}
}

func (t *viewTimer) observeFinalized(block *Block, now time.Duration) {
	if len(block.Payload) > 0 {
		t.recentExpiries = 0
	}
	if block.View == t.sampledView {
		if len(t.samples) == latencySampleCount {
			t.samples = slices.Delete(t.samples, 0, 1)
		}
		t.samples = append(t.samples, now-t.sampledVoteAt)
		t.medianLatency = slices.Sorted(slices.Values(t.samples))[(len(t.samples)-1)/2]
	}
	if block.View >= t.sampledView {
		t.sampledView = 0
	}
}
