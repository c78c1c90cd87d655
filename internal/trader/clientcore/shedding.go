package clientcore

import (
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// backoff holds the retry times of the last overloaded refusals. A gateway that refuses cancels
// refuses orders too, but not the reverse.
type backoff struct {
	ordersUntil, cancelsUntil time.Time
}

func (b *backoff) addRefusal(refused *Envelope) {
	if b.ordersUntil = refused.retryAt; refused.CancelOnly {
		b.cancelsUntil = refused.retryAt
	}
}

func (b *backoff) coversEnvelope(envelope *Envelope, now time.Time) bool {
	if envelope.CancelOnly {
		return now.Before(b.cancelsUntil)
	}
	return now.Before(b.ordersUntil)
}

// shedder refuses envelopes in the client until a gateway's retry time, because signing, sending
// and reading them would deepen the overload.
type shedder struct {
	// backoff covers every trader. It starts only when a second trader is refused, since the
	// refusal of one may concern that trader's share alone.
	backoff     backoff
	lastRefused *traderState
	// cause is the last overloaded refusal, and nil before the first.
	cause *kiwarav1.Error
}

func (s *shedder) addRefusal(refused *Envelope, cause *kiwarav1.Error, now time.Time) {
	if last := s.lastRefused; last != nil && last != refused.sender && last.backoff.coversEnvelope(refused, now) {
		s.backoff.addRefusal(refused)
	}
	refused.sender.backoff.addRefusal(refused)
	s.lastRefused, s.cause = refused.sender, cause
}

// checkEnvelope returns the cause of the backoff that covers envelope, or nil.
func (s *shedder) checkEnvelope(envelope *Envelope, now time.Time) error {
	if s.cause != nil && (s.backoff.coversEnvelope(envelope, now) || envelope.sender.backoff.coversEnvelope(envelope, now)) {
		return s.cause
	}
	return nil
}
