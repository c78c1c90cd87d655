package consensus

import "time"

// pendingForward is a certificate that is sent at dueAt to each peer that may lack it.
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
			m.forwardCertificate(pending)
		default:
			remaining = append(remaining, pending)
		}
	}
	m.pendingForwards = remaining
}

// forwardCertificate omits the peers that have shown that they hold the certificate, or no longer need it.
func (m *Machine) forwardCertificate(pending pendingForward) {
	certificate := pending.certificate
	encoded := EncodeMessage(certificate)
	for peer, votes := range pending.round.votes {
		hasNotarization := certificate.Kind == Notarize && votes[Finalize] != nil
		hasFinalized := m.config.HasFinalized != nil && m.config.HasFinalized(peer, certificate.Subject.Height)
		if m.isPeer(peer) && !hasNotarization && !hasFinalized {
			m.output.Messages = append(m.output.Messages, Outgoing{To: peer, Data: encoded})
		}
	}
}
