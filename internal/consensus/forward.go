package consensus

import "time"

// pendingForward is a certificate that is broadcast at dueAt if a peer may lack it.
type pendingForward struct {
	certificate *Certificate
	round       *round
	// dueAt is 0 until the next Step, which knows the time.
	dueAt time.Duration
}

// scheduleForward postpones the broadcast of a new certificate, so that the
// remaining votes can arrive. A nullification shows that something has failed
// already, and leaves at once.
func (m *Machine) scheduleForward(r *round, certificate *Certificate) {
	if certificate.Kind == Nullify {
		m.sendMessage(Broadcast, certificate)
		return
	}
	m.pendingForwards = append(m.pendingForwards, pendingForward{certificate: certificate, round: r})
}

// forwardCertificates drops each pending certificate for which every voter has
// voted: the correct ones are a quorum, and they sent their votes to every peer.
func (m *Machine) forwardCertificates() {
	remaining := m.pendingForwards[:0]
	for _, pending := range m.pendingForwards {
		if pending.dueAt == 0 {
			pending.dueAt = m.now + m.config.Timing.ForwardDelay
		}
		switch certificate := pending.certificate; {
		case pending.round.countVotes(certificate.Kind, certificate.Subject) == m.config.VoterCount:
		case m.hasReached(pending.dueAt):
			m.sendMessage(Broadcast, certificate)
		default:
			remaining = append(remaining, pending)
		}
	}
	m.pendingForwards = remaining
}
