package clientcore

import (
	"fmt"
	"time"
)

const (
	// answerMargin is the time that a healthy gateway may take beyond the batch interval and the round trip.
	answerMargin = 40 * time.Millisecond
	// escrowAnswerMargin replaces it for envelopes where no reveal window is at stake. It allows for an acknowledgment that accompanies its outcome.
	escrowAnswerMargin = 100 * time.Millisecond
	// queueingMargin is what a gateway that limits its traders may add for its queue.
	queueingMargin = time.Second
	// droppedCutCount cuts that pass an overdue envelope show that its gateway does not forward it.
	droppedCutCount = 2
	// standbySpeedRatio is how many times shorter a standby's queueing delay must be than the primary's silence.
	standbySpeedRatio = 4
	// minSwapInterval bounds the rate of the swaps that are not caused by a silent primary.
	minSwapInterval = 5 * time.Second
	// Each further time that a gateway drops envelopes, the client stays away dropPenaltyFactor times longer.
	dropPenaltyFactor = 4
)

// overdueMonitor decides when the standby replaces a primary that is still connected.
//
// Once an acknowledgment, an outcome or a reply is overdue, it probes the primary and then the standby. It
// swaps them only on evidence that the standby is better. So a stall of the whole network, which
// makes every client's envelopes overdue, causes neither a resend nor a new subscription.
type overdueMonitor struct {
	clock    *clock
	view     *chainView
	failover *failover
	outbox   *outbox
	requests *requestTable

	isMonitoring bool
	swappedAt    time.Time
	// standbyLateAt is the time of the standby's last late reply, which explains the primary's silence until then.
	standbyLateAt time.Time
	// unacknowledged is the oldest overdue envelope without an answer, or nil. overdueBatch was the
	// primary's last cut when it was found.
	unacknowledged *Envelope
	overdueBatch   uint64
}

func (m *overdueMonitor) getProbeTimeout(probed *link, now time.Time) time.Duration {
	extension := max(m.failover.backoff.getExtension(now), min(m.failover.answerBackoff.getExtension(now), backoffStep))
	return probed.getShortestRoundTrip() + answerMargin + extension
}

func (m *overdueMonitor) getAnswerTimeout(now time.Time) time.Duration {
	margin := answerMargin
	if m.view.header.Epoch != 0 {
		margin = escrowAnswerMargin
	}
	if m.failover.primary != nil && m.failover.primary.isLimited {
		margin += queueingMargin
	}
	return m.view.getBatchInterval() + m.failover.primary.getShortestRoundTrip() + margin + m.failover.getExtension(now)
}

// startMonitoring follows the pending envelopes until none is left.
func (m *overdueMonitor) startMonitoring() {
	if !m.isMonitoring && m.failover.needsStandby() {
		m.isMonitoring = true
		m.clock.schedule(m.getAnswerTimeout(m.clock.Now()), m.checkEnvelopes)
	}
}

// monitorQuery hedges query if it becomes overdue, and checks a primary that has sent nothing meanwhile.
func (m *overdueMonitor) monitorQuery(query *query) {
	if !m.failover.mayUseStandby() {
		return
	}
	primary := m.failover.primary
	frameCount := primary.getFrameCount()
	m.clock.schedule(m.getAnswerTimeout(m.clock.Now()), func() {
		if !m.requests.isPending(query) {
			return
		}
		m.requests.hedgeQuery(query)
		if primary != nil && primary == m.failover.primary && primary.frameCount == frameCount {
			primary.probeAfterTimeout()
			m.clock.schedule(m.getProbeTimeout(primary, m.clock.Now()), func() { m.checkProbe(nil) })
		}
	})
}

func (m *overdueMonitor) checkEnvelopes() {
	now := m.clock.Now()
	timeout := m.getAnswerTimeout(now)
	oldest, since := m.outbox.findLongestWait()
	switch remaining := timeout + m.computeGrace(since) - now.Sub(since); {
	case m.outbox.finisher.pendingOperationCount == 0:
		m.isMonitoring, m.unacknowledged = false, nil
	case oldest == nil || !m.failover.canSend():
		m.clock.schedule(timeout, m.checkEnvelopes)
	case remaining > 0:
		m.clock.schedule(remaining, m.checkEnvelopes)
	default:
		m.failover.primary.probeAfterTimeout()
		if oldest == m.unacknowledged && oldest.awaitsVerdict() {
			m.failover.standby.sendProbe()
		}
		m.clock.schedule(m.getProbeTimeout(m.failover.primary, now), func() { m.checkProbe(oldest) })
		m.clock.schedule(timeout, m.checkEnvelopes)
	}
}

// computeGrace postpones the timeout of a wait that began at since, by up to a batch interval, while the primary sends
// other frames. Between distant sites the needless probes would otherwise raise answerBackoff, and delay a failover.
func (m *overdueMonitor) computeGrace(since time.Time) time.Duration {
	if m.failover.primary == nil {
		return 0
	}
	return min(max(m.failover.primary.receivedAt.Sub(since), 0), m.view.getBatchInterval())
}

// checkProbe takes nil unless an envelope is overdue.
func (m *overdueMonitor) checkProbe(overdue *Envelope) {
	now := m.clock.Now()
	switch {
	case !m.failover.canSend():
	case m.isPrimarySilent(now):
		m.failover.probeStandby()
	case overdue != nil && overdue != m.unacknowledged && overdue.awaitsVerdict():
		m.unacknowledged, m.overdueBatch = overdue, m.failover.primary.cutBatch
	}
}

// measureSilence returns how long the primary alone has left a probe unanswered.
func (m *overdueMonitor) measureSilence(now time.Time) time.Duration {
	if probedAt := m.failover.primary.probedAt; !probedAt.IsZero() {
		return min(now.Sub(probedAt), now.Sub(m.standbyLateAt))
	}
	return 0
}

func (m *overdueMonitor) isPrimarySilent(now time.Time) bool {
	return m.measureSilence(now) >= m.getProbeTimeout(m.failover.primary, now)
}

// checkReveals follows a batch in which every reveal was late. It measures the round trip if that has
// happened before, and leaves a gateway at which it keeps happening.
func (m *overdueMonitor) checkReveals() {
	primary, reveals := m.failover.primary, &m.outbox.reveals
	if !primary.canSend() || reveals.lateBatchCount < busyLateBatches {
		return
	}
	switch primary.sendProbe(); {
	case !reveals.isGatewaySlow(m.outbox.view):
	case m.failover.needsStandby():
		m.failover.probeStandby()
	case m.failover.hasSecondGateway():
		primary.HandleDisconnect(fmt.Errorf("reveals through gateway %d were late in %d consecutive batches", primary.gateway, reveals.lateBatchCount))
	}
}

// observeProbeReply follows the sample of source's round trip. A late reply does not speak for a standby:
// after a pause of both gateways, or of the client, either link may answer first.
func (m *overdueMonitor) observeProbeReply(source *link, wasSuspected bool, now time.Time) {
	isLate := source.roundTrip.latest > m.getProbeTimeout(source, now) || wasSuspected && source.roundTrip.getQueueingDelay() > answerMargin
	if wasSuspected {
		m.failover.answerBackoff.raiseExtension(0, now)
	}
	switch {
	case isLate && source == m.failover.standby:
		// One lost packet makes a reply late, so a single sample must not postpone a swap by its whole delay.
		m.failover.backoff.raiseExtension(0, now)
		m.standbyLateAt = now
	case isLate:
		m.failover.backoff.raiseExtension(source.roundTrip.getQueueingDelay(), now)
	case source == m.failover.standby && m.failover.canSend():
		m.compareLinks(now)
	}
	if source == m.failover.standby && m.failover.canSend() && m.failover.primary.isSuspected {
		// The standby is asked again as soon as its answer can decide.
		missing := m.computeMissingSilence(now)
		if isLate {
			missing = min(missing, m.getProbeTimeout(m.failover.primary, now))
		}
		if missing > 0 {
			m.clock.schedule(missing, func() { m.checkProbe(nil) })
		}
	}
}

// computeMissingSilence returns how much longer the primary must be silent for the standby to count as better.
func (m *overdueMonitor) computeMissingSilence(now time.Time) time.Duration {
	required := max(m.getProbeTimeout(m.failover.primary, now), standbySpeedRatio*m.failover.standby.roundTrip.getQueueingDelay())
	return required - m.measureSilence(now)
}

func (m *overdueMonitor) compareLinks(now time.Time) {
	primary, standby := m.failover.primary, m.failover.standby
	isSilent := m.computeMissingSilence(now) <= 0
	switch {
	case isSilent && primary.isStalled:
		primary.HandleDisconnect(primary.describeSilence())
		return
	case standby.roundTrip.slowCount > 0, !m.failover.mayUseStandby():
		return
	case isSilent:
	case !m.failover.needsStandby(), now.Sub(m.swappedAt) < minSwapInterval:
		return
	case m.isPrimaryDropping(now):
		primary.raiseDropPenalty()
	case primary.roundTrip.isTooSlow():
	case m.outbox.reveals.isGatewaySlow(m.outbox.view):
		primary.raiseDropPenalty()
	case m.failover.gateways.isPreferred(standby.gateway, primary.gateway) && now.Sub(m.swappedAt) >= standby.dropPenalty && standby.cutBatch+1 >= m.view.cutBatch:
		// Clients return to a gateway that they prefer, which keeps the gateways' loads balanced.
	default:
		return
	}
	m.swappedAt, m.unacknowledged = now, nil
	m.failover.swapLinks()
}

// isPrimaryDropping reports whether cuts have passed an envelope that the standby would forward sooner.
func (m *overdueMonitor) isPrimaryDropping(now time.Time) bool {
	primary, standby := m.failover.primary, m.failover.standby
	if m.unacknowledged == nil || !m.unacknowledged.awaitsVerdict() || standby.cutBatch < m.overdueBatch+droppedCutCount {
		return false
	}
	return !primary.isLimited || !standby.isLimited && now.Sub(m.unacknowledged.delivery.sentAt) >= queueingMargin
}

func (l *link) raiseDropPenalty() {
	l.dropPenalty = max(dropPenaltyFactor*l.dropPenalty, minSwapInterval)
}
