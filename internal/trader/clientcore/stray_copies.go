package clientcore

import "time"

// A copy that is unanswered when the primary changes is stray: its gateway can still forward it, at any time until the
// expiry. If the new primary refused that envelope and accepted a later one, the stray copy could follow the later one.
// So a trader's later envelopes are deferred until the new primary has accepted it, and meanwhile it is retried without a limit.
//
// A gateway refuses at once, so the reply to a probe that followed a copy shows that it was accepted. One message
// needs no probe between its envelopes, except before a cancel, which a gateway accepts after it has refused an order.

// passage says which of a trader's deferred envelopes may be sent next.
type passage uint8

const (
	passageOpen passage = iota
	passageWithoutCancels
	passageClosed
)

// markStrayCopies follows a change of the primary.
func (o *outbox) markStrayCopies() {
	o.pending.visitEnvelopes(func(envelope *Envelope) {
		envelope.isDeferred = false
		if o.needsVerdict(envelope) && envelope.unansweredCopyCount > 0 {
			envelope.hasStrayCopy, envelope.confirmingProbe, envelope.sentAt = true, 0, time.Time{}
			o.mayDefer = true
		}
	})
}

// recountStrayCopies precedes the other effects of a refusal.
func (o *outbox) recountStrayCopies(envelope *Envelope, isFromPrimary bool) {
	strayCount := envelope.unansweredCopyCount - 1
	if !isFromPrimary && envelope.awaitsVerdict() {
		strayCount--
	}
	envelope.hasStrayCopy = envelope.hasStrayCopy && strayCount > 0
	o.mayDefer = o.mayDefer || envelope.hasStrayCopy
}

func (e *Envelope) defersLaterEnvelope() bool {
	return e.hasStrayCopy && e.isSkipped && e.Nonce < e.sender.order.deferredNonce
}

// isUnconfirmed reports whether envelope has a stray copy, and the primary is not known to have accepted it.
func (o *outbox) isUnconfirmed(envelope *Envelope) bool {
	if !envelope.hasStrayCopy || !o.needsVerdict(envelope) {
		return false
	}
	return envelope.isSkipped || envelope.confirmingProbe == 0 || o.failover.primary.probeReplyCount < envelope.confirmingProbe
}

// sendDeferred sends the deferred envelopes that no stray copy can follow.
func (o *outbox) sendDeferred() {
	if !o.mayDefer || !o.failover.canSend() {
		return
	}
	passages := map[*traderState]passage{}
	var hasStrayCopy, needsProbe bool
	o.mayDefer = false
	released := o.selectPending(func(envelope *Envelope) bool {
		// The first copy of an envelope is sent even if it has expired by the client's view.
		envelope.isDeferred = envelope.isDeferred && (o.needsVerdict(envelope) || envelope.copyCount == 0 && !envelope.isOvertaken())
		isUnconfirmed, current := o.isUnconfirmed(envelope), passages[envelope.sender]
		if !envelope.isDeferred && !isUnconfirmed {
			return false
		}
		o.mayDefer = true
		if !envelope.isDeferred || current == passageClosed || current == passageWithoutCancels && envelope.CancelOnly {
			passages[envelope.sender] = passageClosed
			if envelope.isDeferred {
				envelope.sender.order.deferredNonce = envelope.Nonce
			}
			needsProbe = needsProbe || envelope.awaitsVerdict()
			return false
		}
		if envelope.hasStrayCopy && !envelope.CancelOnly {
			passages[envelope.sender] = passageWithoutCancels
		}
		envelope.isDeferred, envelope.confirmingProbe = false, o.failover.primary.probeCount+1
		hasStrayCopy = hasStrayCopy || envelope.hasStrayCopy
		return true
	})
	if hasStrayCopy {
		o.sendCopies(released, o.previousGateway)
	} else {
		o.sendCopies(released, nil)
	}
	if hasStrayCopy || needsProbe {
		o.failover.primary.sendProbe()
	}
}
