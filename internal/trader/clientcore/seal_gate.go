package clientcore

import (
	"cmp"
	"slices"
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// sealGate holds unsealed envelopes until they can be sealed with a chance of taking effect, which
// includes credit. It keeps each trader's order, and refuses an envelope that has waited for deliveryTimeout.
type sealGate struct {
	clock    *clock
	view     *chainView
	failover *failover
	subkeys  *subkeyFetcher
	finisher *finisher
	credit   *creditLimiter
	// emit takes ownership of the envelopes that pass.
	emit func(envelopes []*Envelope, now time.Time)

	held               []*Envelope
	isReleaseScheduled bool
}

// addEnvelopes takes ownership of envelopes.
func (g *sealGate) addEnvelopes(envelopes []*Envelope, now time.Time) {
	if g.view.isCutStale(now) {
		g.failover.primary.sendProbe()
	}
	g.examineEnvelopes(envelopes, now)
}

func (g *sealGate) examineEnvelopes(envelopes []*Envelope, now time.Time) {
	isCutStale, roundTripErr := g.view.isCutStale(now), g.checkRoundTrip()
	passed := slices.DeleteFunc(envelopes, func(envelope *Envelope) bool {
		account, units := &envelope.sender.credit, computeCreditUnits(len(envelope.Tags))
		hasCredit, refusal := g.checkCredit(envelope, now)
		err := cmp.Or(refusal, roundTripErr)
		if err == nil && !envelope.isFinal() {
			err = g.checkEnvelope(envelope, isCutStale, hasCredit, now)
		}
		switch {
		case envelope.isFinal():
		case err == nil:
			account.balance, account.unsealedUnits = account.balance-float64(units), account.unsealedUnits-units
			return false
		case refusal != nil, roundTripErr != nil && g.failover.primary.roundTrip.isTooSlow(), isHeldTooLong(envelope, now):
			g.finisher.refuseLater(envelope, err)
		default:
			g.holdEnvelope(envelope, now)
			return true
		}
		account.unsealedUnits -= units
		return true
	})
	if len(passed) > 0 {
		g.emit(passed, now)
	}
	if len(g.held) > 0 {
		g.subkeys.sendRequests(now)
	}
}

// checkCredit refuses the orders for which a cancel has waited for heldIntervals, because it must not overtake them.
func (g *sealGate) checkCredit(envelope *Envelope, now time.Time) (hasCredit bool, refusal error) {
	sender := envelope.sender
	if envelope == sender.overdueCancel {
		sender.overdueCancel = nil
	}
	hasCredit, refusal = g.credit.checkCredit(sender, sender.heldUnits, now)
	switch {
	case envelope.CancelOnly:
		return true, nil
	case !hasCredit && refusal == nil && sender.overdueCancel != nil:
		return false, g.credit.getRefusal(noCreditMessage)
	}
	return hasCredit, refusal
}

func isHeldTooLong(envelope *Envelope, now time.Time) bool {
	return !envelope.heldSince.IsZero() && now.Sub(envelope.heldSince) >= deliveryTimeout
}

// checkEnvelope returns the reason why envelope cannot be sealed now.
func (g *sealGate) checkEnvelope(envelope *Envelope, isCutStale, hasCredit bool, now time.Time) error {
	// The reply to a probe that followed the envelope is as recent as the round trip allows.
	if isCutStale && (envelope.heldSince.IsZero() || envelope.heldSince.Sub(g.view.currentAt) > time.Millisecond) {
		return errNoGateway
	}
	if err := g.subkeys.checkTrader(envelope.sender, now); err != nil {
		return err
	}
	if !hasCredit {
		g.scheduleRelease()
		return g.credit.getRefusal(noCreditMessage)
	}
	if envelope.sender.heldUnits > 0 || isHeldTooLong(envelope, now) {
		return errNoGateway
	}
	return nil
}

// checkRoundTrip returns an error if the latest round trip was too long for a reveal.
func (g *sealGate) checkRoundTrip() error {
	primary := g.failover.primary
	if primary == nil || primary.roundTrip.slowCount == 0 || g.view.getRevealWindow() == 0 {
		return nil
	}
	return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the round trip to gateway %d takes %s, so a reveal would miss the reveal window of %s; nothing was sent",
		primary.gateway, primary.roundTrip.latest.Round(time.Millisecond), g.view.getRevealWindow())
}

func (g *sealGate) holdEnvelope(envelope *Envelope, now time.Time) {
	if envelope.heldSince.IsZero() {
		envelope.heldSince = now
	}
	envelope.sender.heldUnits += computeCreditUnits(len(envelope.Tags))
	g.held = append(g.held, envelope)
}

// scheduleRelease examines the held envelopes once they have earned some more credit.
func (g *sealGate) scheduleRelease() {
	const releasesPerBatch = 8
	if !g.isReleaseScheduled {
		g.isReleaseScheduled = true
		g.clock.schedule(g.view.getBatchInterval()/releasesPerBatch, func() {
			g.isReleaseScheduled = false
			g.releaseEnvelopes(g.clock.Now())
		})
	}
}

// releaseEnvelopes examines the held envelopes again.
func (g *sealGate) releaseEnvelopes(now time.Time) {
	held := g.held
	if len(held) == 0 {
		return
	}
	for _, envelope := range held {
		envelope.sender.heldUnits = 0
		if envelope.CancelOnly && !envelope.isFinal() && now.Sub(envelope.heldSince) >= heldIntervals*g.view.getBatchInterval() {
			envelope.sender.overdueCancel = envelope
		}
	}
	g.held = nil
	g.examineEnvelopes(held, now)
}

// observeHeartbeat notes that the process is running, and refreshes what an idle client needs to seal at once.
func (g *sealGate) observeHeartbeat(now time.Time) {
	primary := g.failover.primary
	if !primary.canSend() {
		return
	}
	if !g.view.isCutStale(now) {
		g.view.markCurrent(now)
	}
	// A held envelope may await the subkeys of an epoch that has ended.
	if len(g.held) > 0 || g.view.needsHeader(now) {
		primary.sendProbe()
	}
	if primary.roundTrip.isTooSlow() && now.Sub(g.view.progressAt) >= g.failover.backoff.getExtension(now)-maxHeartbeatInterval {
		primary.sendProbe()
		g.failover.probeStandby()
	}
}
