package clientcore

import (
	"errors"
	"slices"
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	minStandbyProbeInterval = 15 * time.Second
	maxStandbyProbeInterval = 45 * time.Second
	// A standby connects after a random delay. A command that sends one order has ended by then, and
	// the handshakes that follow the loss of a gateway are spread out.
	minStandbyDelay            = 500 * time.Millisecond
	maxFirstStandbyDelay       = 1500 * time.Millisecond
	maxReplacementStandbyDelay = 10 * time.Second
	// A first connection that takes over slowSetupTime suggests that many clients log in at once. The first
	// standby then waits for up to slowSetupFactor times as long, because it costs as much as another client's login.
	slowSetupTime       = time.Second
	slowSetupFactor     = 10
	maxSlowStandbyDelay = time.Minute
	// A client away from its first choice's site tries that site again after one to two times returnDelay.
	returnDelay = 2 * time.Second
	// maxEvictionDelay bounds how long a gateway can keep a client without a standby.
	maxEvictionDelay = 10 * time.Minute
	// hedgeDelay exceeds the three round trips of a handshake across a continent.
	hedgeDelay   = 400 * time.Millisecond
	maxDialCount = 4
	noGateway    = -1
)

// These are multiples of Config.StallTimeout.
const (
	// An idle stream has a message every ten batches.
	idleStallTimeouts      = 2
	handshakeStallTimeouts = 3
	// After maxStallTimeouts even a slow standby replaces a silent primary.
	maxStallTimeouts = 10
)

// linkHandler takes the events of a failover's links.
type linkHandler interface {
	// handleMessage returns an error if source must be abandoned.
	handleMessage(source *link, message *kiwarav1.ServerMessage) error
	// handleDemotion precedes resumeOnPrimary if the previous primary stays open as the standby.
	handleDemotion(demoted *link)
	// resumeOnPrimary is called when a link that can already send becomes the primary.
	resumeOnPrimary()
	reportConnection(gateway int, err error)
	isBusy() bool
}

// failover keeps the primary link, which carries all traffic, and an idle, authenticated standby at
// another gateway. Changing gateways therefore needs no handshake. It implements sender.
//
// A link gets its role when its Hello arrives. Until then it may race against others.
// An established primary is never closed for its silence until another link has answered. A handshake
// costs as much as fifty messages, so clients that left slow gateways would keep them slow.
type failover struct {
	clock        *clock
	handler      linkHandler
	gateways     gatewayOrder
	stallTimeout time.Duration
	// allowsStandby is the opposite of Config.DisableStandby. Only a client with traders keeps one while it is idle.
	allowsStandby, hasTraders bool

	// Either link may be nil. dialing holds the links that await their Hello, oldest first.
	primary, standby               *link
	dialing                        []*link
	isStandbyScheduled, hadStandby bool
	// setupTime is how long the first primary took from its dial until it was ready.
	setupTime time.Duration
	// isStandbyEvicted is set while a full gateway's retry delay runs.
	isStandbyEvicted bool
	// needsSecondLink keeps a standby for an expiryChecker, even if the client has none otherwise.
	needsSecondLink bool
	// isLagSuspected does the same for a lagMonitor.
	isLagSuspected bool
	// standbyProbeInterval is random, so that clients return to a gateway gradually.
	standbyProbeInterval time.Duration
	// backoff grows when a reply is late, and answerBackoff when a timeout expires although the primary is healthy,
	// as between distant sites. Only the first step of the latter extends the timeout of a probe.
	backoff, answerBackoff timeoutBackoff
	returnAt               time.Time
	pacer                  dialPacer
	// isDialDeferred is set while a dial waits for pacer.
	isDialDeferred bool
}

func (f *failover) canSend() bool { return f.primary.canSend() }

// getPrimaryGateway returns 0 if there is no primary.
func (f *failover) getPrimaryGateway() uint16 {
	if f.primary == nil {
		return 0
	}
	return uint16(f.primary.gateway)
}

// isTooDistant reports whether several round trips to the primary have been too long for a reveal.
func (f *failover) isTooDistant() bool { return f.primary != nil && f.primary.roundTrip.isTooSlow() }

// checkRoundTrip returns an error if the latest round trip was too long for revealWindow, which is 0 under escrow.
func (f *failover) checkRoundTrip(revealWindow time.Duration) error {
	if f.primary == nil || f.primary.roundTrip.slowCount == 0 || revealWindow == 0 {
		return nil
	}
	return newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"the round trip to gateway %d takes %s, so a reveal would miss the reveal window of %s; nothing was sent",
		f.primary.gateway, f.primary.roundTrip.latest.Round(time.Millisecond), revealWindow)
}

func (f *failover) sendMessage(message *kiwarav1.ClientMessage) { f.primary.sendMessage(message) }

// start races one gateway of each site, so that the nearest one becomes the primary.
func (f *failover) start() {
	for _, gateway := range f.gateways.listRacedGateways() {
		f.dialGateway(gateway)
	}
}

func (f *failover) closeLinks() {
	f.primary.close()
	f.standby.close()
	f.cancelDials()
}

func (f *failover) cancelDials() {
	for _, dialed := range f.dialing {
		dialed.close()
	}
	f.dialing = nil
}

func (f *failover) getExtension(now time.Time) time.Duration {
	return max(f.backoff.getExtension(now), f.answerBackoff.getExtension(now))
}

// checkLinks applies the timeouts on silence. elapsed is the nominal time since the previous call.
func (f *failover) checkLinks(elapsed time.Duration) {
	extension := f.getExtension(f.clock.Now())
	handshakeTimeout := handshakeStallTimeouts*f.stallTimeout + extension
	for _, dialed := range slices.Clone(f.dialing) {
		dialed.addSilence(elapsed, false)
		if dialed.silence >= handshakeTimeout {
			f.abandonSilentLink(dialed)
		}
	}
	if f.standby != nil {
		f.standby.addSilence(elapsed, false)
		f.checkStandby(handshakeTimeout)
	}
	if f.primary != nil {
		f.primary.addSilence(elapsed, f.handler.isBusy())
		f.checkPrimary(handshakeTimeout, extension)
	}
	f.closeUnneededStandby()
	f.tryHomeSite()
}

// tryHomeSite probes or dials the site of the first choice, if the primary is elsewhere. A new link there replaces the standby.
func (f *failover) tryHomeSite() {
	if f.primary == nil || f.standby == nil || f.primary.gateway == f.gateways.configured[0] || !f.needsStandby() {
		return
	}
	now := f.clock.Now()
	if now.Before(f.returnAt) {
		return
	}
	f.returnAt = now.Add(f.clock.drawDuration(returnDelay, 2*returnDelay))
	switch {
	case f.gateways.isAtHome(f.primary.gateway):
	case f.gateways.isAtHome(f.standby.gateway):
		f.standby.sendProbe()
	case len(f.dialing) == 0 && f.pacer.getDelay(now) == 0:
		f.dialGateway(f.gateways.selectHomeGateway(now))
	}
}

func (f *failover) checkStandby(timeout time.Duration) {
	switch standby := f.standby; {
	case standby.probeSilence >= timeout, standby.phase != phaseReady && standby.silence >= timeout:
		f.abandonSilentLink(standby)
	case standby.silence >= f.standbyProbeInterval:
		standby.sendProbe()
	}
}

func (f *failover) checkPrimary(handshakeTimeout, extension time.Duration) {
	// A stall takes this time twice: before the probe, and after it.
	timeout := f.stallTimeout/2 + extension
	switch primary := f.primary; {
	case primary.phase != phaseReady:
		if primary.silence >= handshakeTimeout {
			f.abandonSilentLink(primary)
		}
	case primary.silence >= maxStallTimeouts*f.stallTimeout && primary.isStalled && f.standby.canSend():
		f.abandonSilentLink(primary)
	case primary.probeSilence >= timeout:
		f.handleStall()
	case primary.busySilence >= timeout, primary.silence >= idleStallTimeouts*f.stallTimeout+extension:
		primary.probeAfterTimeout()
	}
}

func (f *failover) abandonSilentLink(silent *link) {
	f.backoff.raiseExtension(0, f.clock.Now())
	silent.HandleDisconnect(silent.describeSilence())
}

// handleStall asks a second link, which it opens even if the client keeps no standby. That link's answer replaces the primary.
func (f *failover) handleStall() {
	if !f.primary.isStalled {
		f.handler.reportConnection(f.primary.gateway, f.primary.describeSilence())
	}
	// A client whose standby was evicted is one of many, so only some of them dial at each timeout.
	const evictedDialDivisor = 4
	f.primary.isStalled, f.primary.probeSilence = true, 0
	if !f.isStandbyEvicted || f.clock.drawUint16()%evictedDialDivisor == 0 {
		f.dialSecondLink()
	}
	f.standby.sendProbe()
}

func (f *failover) endStall() {
	f.primary.isStalled = false
	f.closeUnneededStandby()
	f.handler.reportConnection(f.primary.gateway, nil)
}

// needsAnotherLink reports whether there is no primary, or a reason for a second link.
func (f *failover) needsAnotherLink() bool {
	return f.primary == nil || f.primary.isStalled || f.primary.isSuspected || f.needsStandby() || f.needsSecondLink || f.isLagSuspected
}

func (f *failover) closeUnneededStandby() {
	if !f.needsAnotherLink() {
		f.standby.close()
		f.standby = nil
		f.cancelDials()
	}
}

func (f *failover) hasSecondGateway() bool { return len(f.gateways.listUsable()) > 1 }

func (f *failover) requireSecondLink(isRequired bool) {
	f.needsSecondLink = isRequired
	if isRequired {
		f.dialSecondLink()
	}
	f.closeUnneededStandby()
}

// dialGateway also schedules a hedge, so that a client without a primary never waits for a connection timeout.
func (f *failover) dialGateway(gateway int) {
	now := f.clock.Now()
	dialed := &link{owner: f, gateway: gateway, phase: phaseConnecting, openedAt: now, queryIDs: map[uint64]bool{}}
	f.pacer.recordDial(f.clock, len(f.gateways.configured))
	dialed.connection = f.clock.Connect(gateway, dialed)
	f.dialing = append(f.dialing, dialed)
	if f.primary == nil {
		f.clock.schedule(hedgeDelay+f.backoff.getExtension(now), f.dialPrimary)
	}
}

// dialNextGateway dials a gateway that has no link, unless another dial is more recent than hedgeDelay.
func (f *failover) dialNextGateway() {
	now := f.clock.Now()
	if count := len(f.dialing); count >= maxDialCount || count > 0 && now.Sub(f.dialing[count-1].openedAt) < hedgeDelay {
		return
	}
	if delay := f.pacer.getDelay(now); delay > 0 {
		f.deferDial(delay)
		return
	}
	var linkedGateways []int
	for _, open := range append([]*link{f.primary}, f.dialing...) {
		if open != nil {
			linkedGateways = append(linkedGateways, open.gateway)
		}
	}
	if gateway := f.gateways.selectGateway(linkedGateways, now); gateway != noGateway {
		f.dialGateway(gateway)
	} else if len(f.dialing) == 0 {
		f.dialGateway(f.primary.gateway) // The only gateway may answer on a new connection.
	}
}

// deferDial merges all requests for a dial into one, which takes place if it is still needed after delay.
func (f *failover) deferDial(delay time.Duration) {
	if f.isDialDeferred {
		return
	}
	f.isDialDeferred = true
	f.clock.schedule(delay, func() {
		f.isDialDeferred = false
		if f.standby == nil && f.needsAnotherLink() {
			f.dialNextGateway()
		}
	})
}

func (f *failover) dialPrimary() {
	if f.primary == nil {
		f.dialNextGateway()
	}
}

func (f *failover) dialSecondLink() {
	if f.primary != nil && f.standby == nil {
		f.dialNextGateway()
	}
}

// assignRole takes a link whose Hello has arrived.
func (f *failover) assignRole(greeted *link) {
	f.dialing = slices.DeleteFunc(f.dialing, func(dialed *link) bool { return dialed == greeted })
	f.gateways.recordHello(greeted.gateway)
	if f.primary == nil {
		f.primary = greeted
		f.closeUnneededStandby()
		return
	}
	f.standby.close()
	f.standby, f.hadStandby = greeted, true
	f.standbyProbeInterval = f.clock.drawDuration(minStandbyProbeInterval, maxStandbyProbeInterval)
	f.cancelDials()
}

// mayUseStandby reports whether an overdue answer justifies a second link.
func (f *failover) mayUseStandby() bool {
	return f.allowsStandby && f.hasSecondGateway() && !f.isStandbyEvicted
}

func (f *failover) needsStandby() bool { return f.hasTraders && f.mayUseStandby() }

func (f *failover) lacksStandby() bool {
	return f.needsStandby() && (f.standby == nil || f.standby.phase != phaseReady)
}

func (f *failover) scheduleStandby() {
	if !f.needsStandby() || f.standby != nil || f.isStandbyScheduled {
		return
	}
	maxDelay := maxFirstStandbyDelay
	if f.hadStandby {
		maxDelay = maxReplacementStandbyDelay
	} else if f.setupTime > slowSetupTime {
		maxDelay = min(slowSetupFactor*f.setupTime, maxSlowStandbyDelay)
	}
	f.isStandbyScheduled = true
	f.clock.schedule(f.clock.drawDuration(minStandbyDelay, maxDelay), func() {
		f.isStandbyScheduled = false
		if f.needsStandby() {
			f.dialSecondLink()
		}
	})
}

// probeStandby dials one if it is missing. A lost one keeps its random delay, because every client of a
// failed gateway is overdue at the same time, and so does the first one after a slow setup.
func (f *failover) probeStandby() {
	if f.mayUseStandby() && (!f.hadStandby && f.setupTime <= slowSetupTime || !f.isStandbyScheduled) {
		f.dialSecondLink()
	}
	f.standby.sendProbe()
}

// replaceStandby waits for the retry delay of a gateway that needed the connection for another client.
func (f *failover) replaceStandby(cause error) {
	f.standby, f.hadStandby = nil, true
	if refusal, _ := errors.AsType[*kiwarav1.Error](cause); refusal.GetRetryAfterMs() > 0 && !f.isStandbyEvicted {
		delay := min(time.Duration(refusal.RetryAfterMs)*time.Millisecond, maxEvictionDelay)
		f.isStandbyEvicted = true
		f.clock.schedule(f.clock.drawDuration(delay, 2*delay), func() {
			f.isStandbyEvicted = false
			f.scheduleStandby()
		})
	}
	f.scheduleStandby()
}

// replaceLink takes a link that has failed.
func (f *failover) replaceLink(failed *link, err error) {
	f.gateways.recordFailure(failed.gateway, f.clock.Now())
	f.dialing = slices.DeleteFunc(f.dialing, func(dialed *link) bool { return dialed == failed })
	if f.primary != nil && failed != f.primary {
		if f.standby == nil || f.standby == failed {
			f.replaceStandby(err)
		}
		return
	}
	if !failed.isStalled {
		f.handler.reportConnection(failed.gateway, err)
	}
	if failed.hasDeliveredRecords {
		f.pacer = dialPacer{} // The client is trading, and a reveal cannot wait. Each batch allows this once.
	}
	f.primary, f.standby = f.standby, nil
	switch {
	case f.primary != nil:
		f.resumeOnPrimary()
	case len(f.dialing) > 0 && f.clock.Now().Sub(f.dialing[len(f.dialing)-1].openedAt) < hedgeDelay:
		f.clock.schedule(hedgeDelay, f.dialPrimary)
	default:
		f.dialPrimary()
	}
}

// swapLinks exchanges the roles of two links that can send.
func (f *failover) swapLinks() {
	f.primary, f.standby = f.standby, f.primary
	f.handler.handleDemotion(f.standby)
	f.resumeOnPrimary()
	f.probeStandby()
}

func (f *failover) resumeOnPrimary() {
	f.primary.silence = 0
	f.handler.resumeOnPrimary()
}
