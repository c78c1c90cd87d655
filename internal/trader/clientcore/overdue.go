package clientcore

import (
	"fmt"
	"time"
)

const (
	// answerMargin is the time that a healthy gateway may take beyond the batch interval and the round trip.
	answerMargin = 40 * time.Millisecond
	// droppedCutCount cuts that pass an overdue envelope show that its gateway does not forward it.
	droppedCutCount = 2
	// minSwapInterval bounds the rate of the swaps that are not caused by a silent primary.
	minSwapInterval = 5 * time.Second
	// queueingMemory is how long a probe's queueing delay extends the timeout, by at most maxQueueingMargin.
	queueingMemory    = time.Second
	maxQueueingMargin = 500 * time.Millisecond
)

// overdueMonitor decides when the standby replaces a primary that is still connected.
//
// Once an acknowledgment or an outcome is overdue, it probes the primary and then the standby. It
// swaps them only on evidence that the standby is better. So a stall of the whole network, which
// makes every client's envelopes overdue, causes neither a resend nor a new subscription.
type overdueMonitor struct {
	clock    *clock
	view     *chainView
	failover *failover
	outbox   *outbox

	isMonitoring bool
	swappedAt    time.Time
	// unacknowledged is the oldest overdue envelope without an answer, or nil. overdueBatch was the
	// primary's last cut when it was found.
	unacknowledged *Envelope
	overdueBatch   uint64
	// queueingMargin applies until queueingUntil. Without it, clients would swap at random between
	// gateways that are all busy, and their resends and replays would add to the load.
	queueingMargin time.Duration
	queueingUntil  time.Time
}

// observeRoundTrip takes a link that has just answered a probe.
func (m *overdueMonitor) observeRoundTrip(source *link, now time.Time) {
	if margin := min(4*(source.roundTrip.latest-source.roundTrip.shortest), maxQueueingMargin); margin >= m.getQueueingMargin(now) {
		m.queueingMargin, m.queueingUntil = margin, now.Add(queueingMemory)
	}
}

func (m *overdueMonitor) getQueueingMargin(now time.Time) time.Duration {
	if now.Before(m.queueingUntil) {
		return m.queueingMargin
	}
	return 0
}

func (m *overdueMonitor) getProbeTimeout() time.Duration {
	if primary := m.failover.primary; primary != nil {
		return answerMargin + primary.roundTrip.shortest
	}
	return answerMargin
}

func (m *overdueMonitor) getAnswerTimeout() time.Duration {
	return m.view.getBatchInterval() + m.getProbeTimeout()
}

// startMonitoring follows the pending envelopes until none is left.
func (m *overdueMonitor) startMonitoring() {
	if !m.isMonitoring && m.failover.needsStandby() {
		m.isMonitoring = true
		m.clock.schedule(m.getAnswerTimeout(), m.checkEnvelopes)
	}
}

func (m *overdueMonitor) checkEnvelopes() {
	timeout := m.getAnswerTimeout()
	oldest, since := m.outbox.findLongestWait()
	switch remaining := since.Add(timeout).Sub(m.clock.Now()); {
	case len(m.outbox.pending) == 0:
		m.isMonitoring, m.unacknowledged = false, nil
	case oldest == nil || !m.failover.canSend():
		m.clock.schedule(timeout, m.checkEnvelopes)
	case remaining > 0:
		m.clock.schedule(remaining, m.checkEnvelopes)
	default:
		m.failover.primary.sendProbe()
		m.clock.schedule(m.getProbeTimeout(), func() { m.checkProbe(oldest) })
		m.clock.schedule(timeout, m.checkEnvelopes)
	}
}

func (m *overdueMonitor) checkProbe(overdue *Envelope) {
	switch {
	case !m.failover.canSend():
	case m.isPrimarySilent(m.clock.Now()), overdue == m.unacknowledged && overdue.awaitsVerdict():
		m.failover.probeStandby()
	case overdue.awaitsVerdict():
		m.unacknowledged, m.overdueBatch = overdue, m.failover.primary.cutBatch
	}
}

func (m *overdueMonitor) isPrimarySilent(now time.Time) bool {
	probedAt := m.failover.primary.probedAt
	return !probedAt.IsZero() && now.Sub(probedAt) >= m.getProbeTimeout()+m.getQueueingMargin(now)
}

// checkReveals follows a batch in which every reveal was late. It measures the round trip if that has
// happened before, and leaves a gateway at which it keeps happening.
func (m *overdueMonitor) checkReveals() {
	primary, reveals := m.failover.primary, &m.outbox.reveals
	if !primary.canSend() || reveals.lateBatchCount < busyLateBatches {
		return
	}
	switch primary.sendProbe(); {
	case !reveals.isGatewaySlow():
	case m.failover.needsStandby():
		m.failover.probeStandby()
	case len(m.failover.gateways.configured) > 1:
		primary.HandleDisconnect(fmt.Errorf("reveals through gateway %d were late in %d consecutive batches", primary.gateway, reveals.lateBatchCount))
	}
}

// compareLinks is called when the standby has answered a probe.
func (m *overdueMonitor) compareLinks(now time.Time) {
	primary, standby := m.failover.primary, m.failover.standby
	if !primary.canSend() || standby.roundTrip.slowCount > 0 {
		return
	}
	switch {
	case m.isPrimarySilent(now) && standby.roundTrip.latest < now.Sub(primary.probedAt):
	case now.Sub(m.swappedAt) < minSwapInterval:
		return
	case m.unacknowledged != nil && m.unacknowledged.awaitsVerdict() && standby.cutBatch >= m.overdueBatch+droppedCutCount:
		primary.hasDroppedEnvelopes = true
	case primary.roundTrip.isTooSlow(), m.outbox.reveals.isGatewaySlow():
		primary.hasDroppedEnvelopes = !primary.roundTrip.isTooSlow()
	case standby.gateway == m.failover.gateways.configured[0] && !standby.hasDroppedEnvelopes:
		// Clients return to their first choice, which keeps the gateways' loads balanced.
	default:
		return
	}
	m.swappedAt, m.unacknowledged = now, nil
	m.failover.swapLinks()
}
