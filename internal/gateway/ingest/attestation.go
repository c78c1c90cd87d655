package ingest

import (
	"cmp"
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
	minSilentOwners = 3
)

// disruptionMonitor tracks when the gateway last failed its clients: it was paused, starved of CPU
// time or cut off from the matchers, or it closed their sessions.
type disruptionMonitor struct {
	environment   node.Environment
	getParameters func() *protocol.Parameters

	disruptedAt, lastCutAt time.Duration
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

// getMaxCutGap includes the window, because an open batch can hold back cuts at the backlog bound.
func (m *disruptionMonitor) getMaxCutGap() time.Duration {
	parameters := m.getParameters()
	return parameters.RevealWindow() + outageIntervals*parameters.BatchInterval()
}

// scheduleAttestation is called once every acknowledgment of batch is sent to sessions. An attestation takes
// the path of a reveal, from the session loops on, so it reaches the close only if a reveal at the deadline would have.
func (i *Ingest) scheduleAttestation(batch uint64, sessions []sessionLeaves) {
	parameters, acknowledgedAt := i.config.Network.ParametersAt(batch), i.loop.Now()
	// A slow exchange delays acknowledgments and reveals in queues that the gateway cannot see.
	if parameters.RulesVersion < protocol.Rules2 || i.GetGrant().IsSlow {
		return
	}
	attestMisses := func() {
		if i.takeReveals(); areMostSessionsSilent(sessions, i.reveals.getUnopened(batch)) {
			return
		}
		healthyTime := acknowledgedAt - i.disruptions.disruptedAt
		// Clients may still be leaving because of a disruption until its batches have settled.
		coversClosedSessions := healthyTime > time.Duration(parameters.MaxUnsettledBatches)*parameters.BatchInterval()
		i.reveals.attestMisses(batch, func(missed *Submission) bool {
			// A resent chunk can be cut long after the disruption that closed its sessions.
			return healthyTime > 0 && (coversClosedSessions && missed.acceptedAt > i.disruptions.disruptedAt || !missed.session.IsClosed())
		})
	}
	i.disruptions.scheduleCall(parameters.RevealDeadline(), func() {
		if len(i.reveals.getUnopened(batch)) > 0 {
			i.waitForSessionLoops(attestMisses)
		}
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

// areMostSessionsSilent reports whether most of sessions have revealed nothing. That is the only sign of a
// delay in the gateway's sockets or network. Sessions of one owner count once, so no trader can excuse itself.
func areMostSessionsSilent(sessions []sessionLeaves, unopened commitments) bool {
	if 2*len(unopened) <= len(sessions) {
		return false
	}
	missCounts, silentOwners := map[*session.Session]int{}, map[*session.Owner]bool{}
	for _, missed := range unopened {
		missCounts[missed.session]++
	}
	for _, leaves := range sessions {
		if missCounts[leaves.session] == leaves.admittedCount && leaves.admittedCount > 0 {
			silentOwners[leaves.session.GetOwner()] = true
		}
	}
	return len(silentOwners) >= minSilentOwners && 2*len(silentOwners) > len(sessions)
}

func (p *revealPacker) getUnopened(batch uint64) commitments {
	if reveals := p.batches[batch]; reveals != nil {
		return reveals.unopened
	}
	return nil
}

// RecordDisruption is called when the gateway closes sessions through no fault of their clients.
func (i *Ingest) RecordDisruption() { i.disruptions.recordDisruption() }

// attestMisses sends a miss attestation for each unopened envelope whose trader had the time to reveal.
func (p *revealPacker) attestMisses(batch uint64, hadTime func(*Submission) bool) {
	reveals := p.batches[batch]
	if reveals == nil || len(reveals.unopened) == 0 {
		return
	}
	var attestations []protocol.Reveal
	for _, missed := range reveals.unopened {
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
