package clientcore

import (
	"errors"
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	minReconnectDelay       = 25 * time.Millisecond
	maxReconnectShift       = 4
	minStandbyProbeInterval = 15 * time.Second
	maxStandbyProbeInterval = 45 * time.Second
	// A standby connects after a random delay. A command that sends one order has ended by then, and
	// the handshakes that follow the loss of a gateway are spread out.
	minStandbyDelay            = 500 * time.Millisecond
	maxFirstStandbyDelay       = 1500 * time.Millisecond
	maxReplacementStandbyDelay = 10 * time.Second
	// maxEvictionDelay bounds how long a gateway can keep a client without a standby.
	maxEvictionDelay = 10 * time.Minute
	noGateway        = -1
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
// An established primary is never closed for its silence until another link has answered. A handshake
// costs as much as fifty messages, so clients that left slow gateways would keep them slow.
type failover struct {
	clock        *clock
	handler      linkHandler
	gateways     gatewayOrder
	stallTimeout time.Duration
	usesStandby  bool

	// Either link may be nil.
	primary, standby               *link
	isStandbyScheduled, hadStandby bool
	// isStandbyEvicted is set while a full gateway's retry delay runs.
	isStandbyEvicted bool
	// needsSecondLink keeps a standby for an expiryChecker, even if the client has none otherwise.
	needsSecondLink bool
	// standbyProbeInterval is random, so that clients return to a gateway gradually.
	standbyProbeInterval time.Duration
	backoff              timeoutBackoff
	// failureCount counts the primaries that failed since the last settled batch.
	failureCount int
}

func (f *failover) canSend() bool { return f.primary.canSend() }

func (f *failover) isStalled() bool { return f.primary != nil && f.primary.isStalled }

func (f *failover) sendMessage(message *kiwarav1.ClientMessage) { f.primary.sendMessage(message) }

func (f *failover) start() {
	f.connectPrimary()
}

func (f *failover) closeLinks() {
	f.primary.close()
	f.standby.close()
}

// checkLinks applies the timeouts on silence. elapsed is the nominal time since the previous call.
func (f *failover) checkLinks(elapsed time.Duration) {
	extension := f.backoff.getExtension(f.clock.Now())
	handshakeTimeout := handshakeStallTimeouts*f.stallTimeout + extension
	if f.standby != nil {
		f.standby.addSilence(elapsed, false)
		f.checkStandby(handshakeTimeout)
	}
	if f.primary != nil {
		f.primary.addSilence(elapsed, f.handler.isBusy())
		f.checkPrimary(handshakeTimeout, extension)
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
	if f.primary.isStalled, f.primary.probeSilence = true, 0; f.standby == nil && (!f.isStandbyEvicted || f.clock.drawUint16()%evictedDialDivisor == 0) {
		f.openStandby()
	}
	f.standby.sendProbe()
}

func (f *failover) endStall() {
	f.primary.isStalled = false
	f.closeUnneededStandby()
	f.handler.reportConnection(f.primary.gateway, nil)
}

func (f *failover) closeUnneededStandby() {
	if f.primary != nil && !f.primary.isStalled && !f.needsStandby() && !f.needsSecondLink {
		f.standby.close()
		f.standby = nil
	}
}

func (f *failover) hasSecondGateway() bool { return len(f.gateways.configured) > 1 }

func (f *failover) requireSecondLink(isRequired bool) {
	f.needsSecondLink = isRequired
	if isRequired && f.standby == nil && f.primary.canSend() {
		f.openStandby()
	}
	f.closeUnneededStandby()
}

func (f *failover) openLink(excludedGateway int) *link {
	now := f.clock.Now()
	opened := &link{owner: f, gateway: f.gateways.selectGateway(excludedGateway, now), phase: phaseConnecting, openedAt: now}
	opened.connection = f.clock.Connect(opened.gateway, opened)
	return opened
}

func (f *failover) connectPrimary() { f.primary = f.openLink(noGateway) }

func (f *failover) needsStandby() bool {
	return f.usesStandby && f.hasSecondGateway() && !f.isStandbyEvicted
}

func (f *failover) lacksStandby() bool {
	return f.needsStandby() && (f.standby == nil || f.standby.phase != phaseReady)
}

func (f *failover) connectStandby() {
	if f.needsStandby() && f.standby == nil && f.primary.canSend() {
		f.openStandby()
	}
}

func (f *failover) openStandby() {
	f.standby, f.hadStandby = f.openLink(f.primary.gateway), true
	f.standbyProbeInterval = f.clock.drawDuration(minStandbyProbeInterval, maxStandbyProbeInterval)
}

func (f *failover) scheduleStandby() {
	if !f.needsStandby() || f.standby != nil || f.isStandbyScheduled {
		return
	}
	maxDelay := maxFirstStandbyDelay
	if f.hadStandby {
		maxDelay = maxReplacementStandbyDelay
	}
	f.isStandbyScheduled = true
	f.clock.schedule(f.clock.drawDuration(minStandbyDelay, maxDelay), func() {
		f.isStandbyScheduled = false
		f.connectStandby()
	})
}

// probeStandby connects the first one if that has not happened yet. A lost one keeps its random delay,
// because every client of a failed gateway is overdue at the same time.
func (f *failover) probeStandby() {
	if !f.hadStandby {
		f.connectStandby()
	}
	f.standby.sendProbe()
}

// replaceStandby waits for the retry delay of a gateway that needed the connection for another client.
func (f *failover) replaceStandby(cause error) {
	f.standby = nil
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

// replaceLink takes a link that has failed. Without a standby, the next gateway is tried at once
// until each has failed, and then with a randomized exponential backoff.
func (f *failover) replaceLink(failed *link, err error) {
	f.gateways.recordFailure(failed.gateway, f.clock.Now())
	if failed == f.standby {
		f.replaceStandby(err)
		return
	}
	if !failed.isStalled {
		f.handler.reportConnection(failed.gateway, err)
	}
	f.primary, f.standby = f.standby, nil
	f.failureCount++
	switch roundCount := f.failureCount / len(f.gateways.configured); {
	case f.primary.canSend():
		f.resumeOnPrimary()
	case f.primary != nil: // Its Hello resumes.
	case roundCount == 0:
		f.connectPrimary()
	default:
		delay := minReconnectDelay << min(roundCount-1, maxReconnectShift)
		f.clock.schedule(f.clock.drawDuration(delay/2, delay*3/2), f.connectPrimary)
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
