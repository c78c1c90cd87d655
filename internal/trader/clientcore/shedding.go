package clientcore

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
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
	backoff           backoff
	lastRefusedTrader protocol.TraderID
	// cause is the last overloaded refusal, and nil before the first.
	cause *kiwarav1.Error
	// envelopes awaits its final status, which must not be reported from within Submit.
	envelopes []*Envelope
}

func (c *Core) startBackoff(refused *Envelope, cause *kiwarav1.Error, now time.Time) {
	shedder := &c.shedder
	if last := shedder.lastRefusedTrader; shedder.cause != nil && last != refused.Trader && c.findTrader(last).backoff.coversEnvelope(refused, now) {
		shedder.backoff.addRefusal(refused)
	}
	refused.sender.backoff.addRefusal(refused)
	shedder.lastRefusedTrader, shedder.cause = refused.Trader, cause
}

// shedEnvelopes refuses the envelopes that a backoff covers, and returns the others.
func (c *Core) shedEnvelopes(envelopes []*Envelope, now time.Time) []*Envelope {
	shedder := &c.shedder
	return slices.DeleteFunc(envelopes, func(envelope *Envelope) bool {
		if shedder.cause == nil || !shedder.backoff.coversEnvelope(envelope, now) && !envelope.sender.backoff.coversEnvelope(envelope, now) {
			return false
		}
		if shedder.envelopes = append(shedder.envelopes, envelope); len(shedder.envelopes) == 1 {
			c.scheduleCall(0, c.finishShedEnvelopes)
		}
		return true
	})
}

func (c *Core) finishShedEnvelopes() {
	for _, envelope := range c.shedder.envelopes {
		if !envelope.isFinal() {
			envelope.Err = c.shedder.cause
			c.finishEnvelope(envelope, StatusRefused, 0)
		}
	}
	c.shedder.envelopes = nil
}
