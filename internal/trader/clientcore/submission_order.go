package clientcore

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// A trader's envelopes take effect in nonce order, because a connection and its gateway preserve their order. A retry
// would leave that order, so these rules apply to it:
//
//   - An envelope is never sent again once a later one may have taken effect. It ends as refused or expired.
//   - An envelope that was refused or rejected is sent again only while no later one awaits an answer.
//   - The queue holds new envelopes while the matchers reject an earlier one for its key or epoch, since
//     they would make its retry impossible. It holds none for a refusal, so that a cancel passes an overload.
//
// A failover resends envelopes whose answers are unknown, so no rule of the client can keep their order. From rules 4
// the matchers do, by Envelope.ClientID: they admit no envelope after a later one of its client.

var (
	errOvertaken       = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "a later envelope of the trader was admitted first, so this one was not sent again")
	errEarlierEnvelope = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the matchers did not admit the key or the epoch of the trader's earlier envelope for %s", deliveryTimeout)
)

// submissionOrder is one trader's state for these rules.
type submissionOrder struct {
	// admittedNonce is the highest nonce of an envelope that is acknowledged, or final and possibly applied.
	admittedNonce uint64
	// lastSealed and lastRejected are nil or pending. The latter had the verdict unknown_key or wrong_epoch, and no refusal since.
	lastSealed, lastRejected *Envelope
}

func (s *submissionOrder) observeAdmission(envelope *Envelope) {
	s.admittedNonce = max(s.admittedNonce, envelope.Nonce)
}

func (s *submissionOrder) observeRejection(envelope *Envelope) {
	if s.lastRejected == nil || s.lastRejected.Nonce < envelope.Nonce {
		s.lastRejected = envelope
	}
}

func (s *submissionOrder) observeRefusal(envelope *Envelope) {
	if s.lastRejected == envelope {
		s.lastRejected = nil
	}
}

func (s *submissionOrder) observeFinalStatus(envelope *Envelope) {
	if envelope.Status == StatusApplied || envelope.Status == StatusUnknown {
		s.observeAdmission(envelope)
	}
	if s.lastSealed == envelope {
		s.lastSealed = nil
	}
	if s.lastRejected == envelope {
		s.lastRejected = nil
	}
}

// checkNewEnvelope returns an error if the trader's next envelope must wait for the verdict of an earlier one.
func (s *submissionOrder) checkNewEnvelope(view *chainView) error {
	if rejected := s.lastRejected; rejected != nil && rejected.needsVerdict(view.cutBatch) {
		if code := rejected.Verdict.Code; code == protocol.VerdictUnknownKey || code == protocol.VerdictWrongEpoch && rejected.canReseal() {
			return errEarlierEnvelope
		}
	}
	// After a change of the reveal mode, an envelope of the previous mode is about to be rejected.
	last := s.lastSealed
	if last != nil && last.IsEscrowed() != (view.header.Epoch != 0) && last.needsVerdict(view.cutBatch) && !last.delivery.isSkipped {
		return errEarlierEnvelope
	}
	return nil
}

func (e *Envelope) isOvertaken() bool {
	return !e.isAcknowledged() && e.Nonce < e.sender.order.admittedNonce
}

// needsVerdict reports whether another copy of e can be admitted after cutBatch, and in order.
func (e *Envelope) needsVerdict(cutBatch uint64) bool {
	return !e.isAcknowledged() && e.ExpiryBatch > cutBatch && !e.isOvertaken()
}

// findUnansweredNonces returns each trader's highest nonce among the envelopes that isSelected accepts and that have an unanswered copy.
func (o *outbox) findUnansweredNonces(isSelected func(*Envelope) bool) map[*traderState]uint64 {
	nonces := map[*traderState]uint64{}
	for _, entry := range o.pending {
		if envelope := entry.envelope; !envelope.isFinal() && envelope.delivery.unansweredCopyCount > 0 && isSelected(envelope) {
			nonces[envelope.sender] = envelope.Nonce
		}
	}
	return nonces
}

// keepOrder removes from envelopes those that were skipped, if a later one can be admitted before their next copy.
func (o *outbox) keepOrder(envelopes []*Envelope) []*Envelope {
	if !slices.ContainsFunc(envelopes, func(envelope *Envelope) bool { return envelope.delivery.isSkipped }) {
		return envelopes
	}
	unansweredNonces := o.findUnansweredNonces(func(*Envelope) bool { return true })
	return slices.DeleteFunc(envelopes, func(envelope *Envelope) bool {
		return envelope.delivery.isSkipped && envelope.Nonce < unansweredNonces[envelope.sender]
	})
}

// endRetries takes an overtaken envelope. One that needs no reveal stays pending, because a gateway may have forwarded it.
func (o *outbox) endRetries(envelope *Envelope) {
	envelope.delivery.endRetries()
	if !envelope.delivery.isIdle() {
		return
	}
	envelope.releaseQuota()
	if !envelope.mayExecuteUnacknowledged() {
		o.finisher.finishEnvelope(envelope, StatusRefused, 0, errOvertaken)
	}
}
