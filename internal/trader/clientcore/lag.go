package clientcore

import (
	"fmt"
	"time"
)

const (
	// maxIdleBatches exceeds the ten batches after which an idle stream has a message.
	maxIdleBatches = 12
	// The idle timeout doubles up to maxIdleShift times, because a stop of the network makes every client probe.
	maxIdleShift = 2
)

// lagMonitor leaves a primary that answers, but lacks batches that another gateway has settled, as at a partitioned site.
// While the settlement stream is idle for too long, it compares the two. If the whole network has stopped, neither is ahead.
type lagMonitor struct {
	view     *chainView
	failover *failover
	stream   *stream

	// primary's stream has been at receivedBatch for idleTime, or since the last probe of the standby.
	primary       *link
	receivedBatch uint64
	idleTime      time.Duration
	timeoutCount  int
	// aheadBatch is 0, or a batch that the standby had settled before the primary's latest probe.
	aheadBatch uint64
}

// checkProgress takes the nominal time since the previous call.
func (m *lagMonitor) checkProgress(elapsed time.Duration) {
	f := m.failover
	if f.primary != m.primary || m.stream.receivedBatch != m.receivedBatch || m.stream.isPaused {
		m.primary, m.receivedBatch, m.aheadBatch = f.primary, m.stream.receivedBatch, 0
		m.idleTime, m.timeoutCount, f.isLagSuspected = 0, 0, false
	}
	if !f.canSend() || f.primary.isStalled || !f.hasSecondGateway() {
		return
	}
	if f.isLagSuspected && f.standby.canSend() {
		m.compareLinks(f.primary, f.standby)
	}
	m.idleTime += elapsed
	timeout := max(maxIdleBatches*m.view.getBatchInterval(), f.stallTimeout) << min(m.timeoutCount, maxIdleShift)
	if m.idleTime > timeout && f.primary == m.primary {
		m.timeoutCount++
		m.idleTime, f.isLagSuspected = 0, true
		m.probeStandby()
	}
}

func (m *lagMonitor) probeStandby() {
	if standby := m.failover.standby; standby.canSend() {
		standby.needsCertificate = true
		standby.sendProbe()
	} else if !m.failover.isStandbyEvicted {
		m.failover.dialSecondLink()
	}
}

func (m *lagMonitor) compareLinks(primary, standby *link) {
	switch standbyBatch := min(standby.settledBatch, m.view.certifiedBatch); {
	case !primary.probedAt.IsZero():
	case primary.settledBatch < m.aheadBatch:
		primary.HandleDisconnect(fmt.Errorf("gateway is at batch %d, but gateway %d has settled batch %d", primary.settledBatch, standby.gateway, m.aheadBatch))
	case primary.settledBatch < standbyBatch:
		m.aheadBatch = standbyBatch
		primary.sendProbe()
	}
}
