package clientcore

import (
	"time"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	minReconnectDelay = 25 * time.Millisecond
	maxReconnectShift = 4
	// A standby connects after a random delay. A command that sends one order has ended by then, and
	// the handshakes that follow the loss of a gateway are spread out.
	minStandbyDelay            = 500 * time.Millisecond
	maxFirstStandbyDelay       = 1500 * time.Millisecond
	maxReplacementStandbyDelay = 10 * time.Second
	noGateway                  = -1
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
type failover struct {
	clock        *clock
	handler      linkHandler
	gateways     gatewayOrder
	tickInterval time.Duration
	usesStandby  bool

	// Either link may be nil.
	primary, standby               *link
	isStandbyScheduled, hadStandby bool
	// failureCount counts the primaries that failed since the last settled batch.
	failureCount int
}

func (f *failover) canSend() bool { return f.primary.canSend() }

func (f *failover) sendMessage(message *kiwarav1.ClientMessage) { f.primary.sendMessage(message) }

func (f *failover) start() {
	f.connectPrimary()
	f.scheduleTick()
}

func (f *failover) closeLinks() {
	f.primary.close()
	f.standby.close()
}

func (f *failover) scheduleTick() {
	f.clock.schedule(f.tickInterval, func() {
		f.scheduleTick()
		f.standby.countTick(false, standbyProbeTicks)
		f.primary.countTick(f.handler.isBusy(), idleProbeTicks)
	})
}

func (f *failover) openLink(excludedGateway int) *link {
	now := f.clock.Now()
	opened := &link{owner: f, gateway: f.gateways.selectGateway(excludedGateway, now), phase: phaseConnecting, openedAt: now}
	opened.connection = f.clock.Connect(opened.gateway, opened)
	return opened
}

func (f *failover) connectPrimary() { f.primary = f.openLink(noGateway) }

func (f *failover) needsStandby() bool { return f.usesStandby && len(f.gateways.configured) > 1 }

func (f *failover) lacksStandby() bool {
	return f.needsStandby() && (f.standby == nil || f.standby.phase != phaseReady)
}

func (f *failover) connectStandby() {
	if f.needsStandby() && f.standby == nil && f.primary.canSend() {
		f.standby, f.hadStandby = f.openLink(f.primary.gateway), true
	}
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

// probeStandby connects one if there is none. A standby that does not answer is replaced.
func (f *failover) probeStandby() {
	if f.connectStandby(); f.standby.canSend() {
		f.standby.probeTicks = max(f.standby.probeTicks, 1)
		f.standby.sendProbe()
	}
}

// replaceLink takes a link that has failed. Without a standby, the next gateway is tried at once
// until each has failed, and then with a randomized exponential backoff.
func (f *failover) replaceLink(failed *link, err error) {
	f.gateways.recordFailure(failed.gateway, f.clock.Now())
	if failed == f.standby {
		f.standby = nil
		f.scheduleStandby()
		return
	}
	f.handler.reportConnection(failed.gateway, err)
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
	f.primary.silentTicks = 0
	f.handler.resumeOnPrimary()
}
