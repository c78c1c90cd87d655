package ingest

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// stallsPerWindow divides the reveal window to give the shortest pause that is a disruption.
	stallsPerWindow = 8
	minStall        = 10 * time.Millisecond
	outageIntervals = 4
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

// scheduleAttestation is called once every acknowledgment of batch is sent. An attestation takes
// the path of a reveal, so it reaches the close only if a reveal at the deadline would have.
func (i *Ingest) scheduleAttestation(batch uint64) {
	parameters, acknowledgedAt := i.config.Network.ParametersAt(batch), i.loop.Now()
	if parameters.RulesVersion < protocol.Rules2 {
		return
	}
	i.disruptions.scheduleCall(parameters.RevealDeadline(), func() {
		i.takeReveals()
		healthyTime := acknowledgedAt - i.disruptions.disruptedAt
		// Clients may still be leaving because of a disruption until its batches have settled.
		coversClosedSessions := healthyTime > time.Duration(parameters.MaxUnsettledBatches)*parameters.BatchInterval()
		i.reveals.attestMisses(batch, func(missed *Submission) bool {
			return healthyTime > 0 && (coversClosedSessions || !missed.session.IsClosed())
		})
	})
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
