package ingest

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// stallsPerWindow divides the reveal window to give the shortest pause that is a disruption.
	stallsPerWindow = 8
	minStall        = 10 * time.Millisecond
	outageIntervals = 4
	minLateOwners   = 3
	// backlogIntervals, with the window, is the gap between settlements after which batches reach the clients together.
	// A trader that withholds can cause a gap of one interval with the window.
	backlogIntervals = 2
	// minBacklogBytes is TCP's initial window, which also applies after a pause. An acknowledgment behind more
	// output needs further round trips, and the gateway cannot see when it arrives.
	minBacklogBytes = 14 << 10
)

// disruptionMonitor tracks when the gateway last failed its clients: it was paused, starved of CPU
// time or cut off from the matchers, or it closed their sessions.
type disruptionMonitor struct {
	environment   node.Environment
	getParameters func() *protocol.Parameters

	disruptedAt, lastCutAt time.Duration
	// settledBatch settled at settledAt. Clients have until backlogReadAt to read the backlog of the last outage.
	settledBatch             uint64
	settledAt, backlogReadAt time.Duration
}

func (m *disruptionMonitor) recordSettlement(batch uint64) {
	if batch <= m.settledBatch {
		return
	}
	now := m.environment.Now()
	// A gateway that starts on a network with history cannot know whether an outage preceded that.
	isRestart := m.settledBatch == 0 && batch > m.getParameters().MaxUnsettledBatches
	if isRestart || m.settledBatch > 0 && now-m.settledAt > m.getMaxSettlementGap() {
		m.recordBacklog()
	}
	m.settledBatch, m.settledAt = batch, now
}

func (m *disruptionMonitor) recordBacklog() {
	m.backlogReadAt = m.environment.Now() + m.getBacklogTime()
}

func (m *disruptionMonitor) recordDisruption() { m.disruptedAt = m.environment.Now() }

// scheduleCall is Environment.After that records a disruption if the call is late.
func (m *disruptionMonitor) scheduleCall(delay time.Duration, callback func()) {
	dueAt := m.environment.Now() + delay
	m.environment.After(delay, func() {
		if now := m.environment.Now(); now-dueAt > m.getMinStall() || now-m.lastCutAt > m.getMaxCutGap() {
			m.recordDisruption()
		}
		callback()
	})
}

func (m *disruptionMonitor) scheduleProbe() { m.scheduleCall(m.getMinStall(), m.scheduleProbe) }

func (m *disruptionMonitor) getMinStall() time.Duration {
	return max(minStall, m.getParameters().RevealWindow()/stallsPerWindow)
}

func (m *disruptionMonitor) getBacklogTime() time.Duration {
	parameters := m.getParameters()
	return time.Duration(parameters.MaxUnsettledBatches) * parameters.BatchInterval()
}

func (m *disruptionMonitor) getMaxSettlementGap() time.Duration {
	parameters := m.getParameters()
	return parameters.RevealWindow() + backlogIntervals*parameters.BatchInterval()
}

// getMaxCutGap includes the window, because an open batch can hold back cuts at the backlog bound.
func (m *disruptionMonitor) getMaxCutGap() time.Duration {
	parameters := m.getParameters()
	return parameters.RevealWindow() + outageIntervals*parameters.BatchInterval()
}

// scheduleAttestation is called once every acknowledgment of cut is queued. The traders' time starts when those have
// been written. An attestation takes the path of a reveal, from the socket on, so it reaches the close only if a reveal
// at the deadline would have. A session whose socket the gateway is slow to write or read gets none.
func (i *Ingest) scheduleAttestation(cut *acknowledgedCut, written *sessionBarrier) {
	batch, queuedAt := cut.notice.Certificate.Header.Batch, i.loop.Now()
	parameters := i.config.Network.ParametersAt(batch)
	if parameters.RulesVersion < protocol.Rules2 || !i.reveals.batches[batch].hasUnopened() {
		return
	}
	if queuedAt >= i.disruptions.backlogReadAt {
		for _, leaves := range cut.sessions {
			leaves.session.ResetSentBytes()
		}
	}
	written.waitForSessions(i.disruptions.getMinStall(), func(acknowledged sessionSet) {
		i.disruptions.scheduleCall(parameters.RevealDeadline(), func() {
			i.waitForInput(cut, acknowledged, func(served sessionSet) { i.attestMisses(cut, queuedAt, served) })
		})
	})
}

// waitForInput calls done with those of candidates that have an unopened envelope in cut, and whose input so far has been handled.
func (i *Ingest) waitForInput(cut *acknowledgedCut, candidates sessionSet, done func(sessionSet)) {
	hasMiss := sessionSet{}
	for missed := range i.reveals.batches[cut.notice.Certificate.Header.Batch].listUnopened() {
		hasMiss[missed.session] = candidates[missed.session]
	}
	var polled []*session.Session
	for _, leaves := range cut.sessions {
		if hasMiss[leaves.session] {
			polled = append(polled, leaves.session)
		}
	}
	if len(polled) == 0 {
		return
	}
	barrier := newSessionBarrier(i.loop, len(polled))
	for _, current := range polled {
		current.PollInput(func() { barrier.addSession(current) })
	}
	barrier.waitForSessions(i.disruptions.getMinStall(), func(served sessionSet) { i.waitForSessionLoops(func() { done(served) }) })
}

// attestMisses attests the unopened envelopes of served, unless the gateway has failed its clients since queuedAt.
func (i *Ingest) attestMisses(cut *acknowledgedCut, queuedAt time.Duration, served sessionSet) {
	batch, healthyTime := cut.notice.Certificate.Header.Batch, queuedAt-i.disruptions.disruptedAt
	i.takeReveals()
	trailing := findTrailingMisses(cut, i.reveals.batches[batch].listUnopened())
	if trailing.areMostSessionsLate(len(cut.sessions)) {
		// Some connections will take longer than the others to catch up.
		i.disruptions.recordBacklog()
		return
	}
	if healthyTime <= 0 {
		return
	}
	// Clients may still be leaving because of a disruption until its batches have settled.
	coversClosedSessions := healthyTime > i.disruptions.getBacklogTime()
	i.reveals.attestMisses(batch, func(missed *Submission) bool {
		if missed.session.IsCloseExcused(missed.envelope.Trader) {
			return false
		}
		// After an outage, a client must read the records of its backlog before its next acknowledgment.
		if queuedAt < i.disruptions.backlogReadAt && missed.session.GetSentBytes() >= minBacklogBytes && trailing.envelopeIDs[missed.id] {
			return false
		}
		// A resent chunk can be cut long after the disruption that closed its sessions.
		return served[missed.session] && (coversClosedSessions && missed.acceptedAt > i.disruptions.disruptedAt || !missed.session.IsClosed())
	})
}

// waitForSessionLoops calls done once each session loop has handled the input that it has now.
func (i *Ingest) waitForSessionLoops(done func()) {
	remainingCount := len(i.config.SessionLoops)
	countLoop := func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for _, loop := range i.config.SessionLoops {
		loop.Post(func() { i.loop.Post(countLoop) })
	}
}

// trailingMisses holds the unopened envelopes after which their session has opened no other of the cut. A client
// reveals in the order of its acknowledgment, so only these can be late. It has skipped the others.
type trailingMisses struct {
	envelopeIDs map[protocol.Hash]bool
	owners      map[*session.Owner]bool
}

func findTrailingMisses(cut *acknowledgedCut, unopened iter.Seq[*Submission]) trailingMisses {
	isUnopened := map[protocol.Hash]bool{}
	for missed := range unopened {
		isUnopened[missed.id] = true
	}
	trailing := trailingMisses{map[protocol.Hash]bool{}, map[*session.Owner]bool{}}
	for _, leaves := range cut.sessions {
		for _, index := range slices.Backward(leaves.indexes) {
			if !isAdmittedByCut(cut.notice, index) {
				continue
			}
			if !isUnopened[cut.envelopeIDs[index]] {
				break
			}
			trailing.envelopeIDs[cut.envelopeIDs[index]] = true
			trailing.owners[leaves.session.GetOwner()] = true
		}
	}
	return trailing
}

// areMostSessionsLate is the only sign of a delay in the gateway's network. Sessions
// of one owner count once, so no trader can excuse itself.
func (t trailingMisses) areMostSessionsLate(sessionCount int) bool {
	return len(t.owners) >= minLateOwners && 2*len(t.owners) > sessionCount
}

// RecordDisruption is called when the gateway closes sessions through no fault of their clients.
func (i *Ingest) RecordDisruption() { i.disruptions.recordDisruption() }

// attestMisses sends a miss attestation for each unopened envelope whose trader had the time to reveal.
func (p *revealPacker) attestMisses(batch uint64, hadTime func(*Submission) bool) {
	reveals := p.batches[batch]
	if !reveals.hasUnopened() {
		return
	}
	var attestations []protocol.Reveal
	for missed := range reveals.listUnopened() {
		if hadTime(missed) {
			attestations = append(attestations, protocol.NewMissAttestation(missed.envelope.Trader, missed.envelope.Nonce))
		}
	}
	slices.SortFunc(attestations, func(a, b protocol.Reveal) int {
		return cmp.Or(cmp.Compare(a.Trader, b.Trader), cmp.Compare(a.Nonce, b.Nonce))
	})
	for _, attestation := range attestations {
		p.appendReveal(reveals, attestation)
	}
	p.flushReveals(reveals)
	p.environment.Metrics().AddCounter("attested_misses", uint64(len(attestations)))
}
