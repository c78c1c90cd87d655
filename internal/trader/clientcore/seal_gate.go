package clientcore

import (
	"slices"
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// sealGate holds unsealed envelopes until they can be sealed with a chance of taking effect. It keeps
// each trader's order, and refuses an envelope that has waited for deliveryTimeout.
type sealGate struct {
	clock    *clock
	view     *chainView
	failover *failover
	subkeys  *subkeyFetcher
	finisher *finisher
	// emit takes ownership of the envelopes that pass.
	emit func(envelopes []*Envelope, now time.Time)

	held []*Envelope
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
		if envelope.isFinal() {
			return true
		}
		err := roundTripErr
		if err == nil {
			err = g.checkEnvelope(envelope, isCutStale, now)
		}
		switch {
		case err == nil:
			return false
		case roundTripErr != nil && g.failover.primary.roundTrip.isTooSlow(), isHeldTooLong(envelope, now):
			g.finisher.refuseLater(envelope, err)
		default:
			g.holdEnvelope(envelope, now)
		}
		return true
	})
	if len(passed) > 0 {
		g.emit(passed, now)
	}
	if len(g.held) > 0 {
		g.subkeys.sendRequests(now)
	}
}

func isHeldTooLong(envelope *Envelope, now time.Time) bool {
	return !envelope.heldSince.IsZero() && now.Sub(envelope.heldSince) >= deliveryTimeout
}

// checkEnvelope returns the reason why envelope cannot be sealed now.
func (g *sealGate) checkEnvelope(envelope *Envelope, isCutStale bool, now time.Time) error {
	// The reply to a probe that followed the envelope is as recent as the round trip allows.
	if isCutStale && (envelope.heldSince.IsZero() || envelope.heldSince.Sub(g.view.currentAt) > time.Millisecond) {
		return errNoGateway
	}
	if err := g.subkeys.checkTrader(envelope.sender, now); err != nil {
		return err
	}
	if envelope.sender.heldCount > 0 || isHeldTooLong(envelope, now) {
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
	envelope.sender.heldCount++
	g.held = append(g.held, envelope)
}

// releaseEnvelopes examines the held envelopes again.
func (g *sealGate) releaseEnvelopes(now time.Time) {
	held := g.held
	if len(held) == 0 {
		return
	}
	for _, envelope := range held {
		envelope.sender.heldCount = 0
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
