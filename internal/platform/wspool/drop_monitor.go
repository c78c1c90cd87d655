package wspool

import (
	"time"

	"github.com/prometheus/procfs"
)

const (
	dropSampleInterval = 20 * time.Millisecond
	// A drop halves the share of the write rate, down to minRateShare. Each sample without one adds rateShareStep.
	minRateShare  = 0.3
	rateShareStep = 0.01
	// A host that has dropped a packet counts as limited by its interface for dropMemory.
	dropMemory = 10 * time.Minute
)

// dropMonitor slows a pacer while the host's interfaces drop outgoing packets. TCP cannot: each connection has only one in flight.
type dropMonitor struct {
	countDrops           func() uint64
	sampledAt, droppedAt time.Time
	dropCount            uint64
	share                float64
}

// updateShare returns the part of the configured rate that may be used.
func (m *dropMonitor) updateShare(now time.Time) float64 {
	if now.Sub(m.sampledAt) < dropSampleInterval {
		return m.share
	}
	dropCount := m.countDrops()
	if dropCount > m.dropCount && !m.sampledAt.IsZero() {
		m.droppedAt = now
	}
	switch {
	case now.Sub(m.sampledAt) > time.Second:
		m.share = 1
	case dropCount > m.dropCount:
		m.share = max(m.share/2, minRateShare)
	default:
		m.share = min(m.share+rateShareStep, 1)
	}
	m.sampledAt, m.dropCount = now, dropCount
	return m.share
}

// hasRecentDrop follows updateShare.
func (m *dropMonitor) hasRecentDrop(now time.Time) bool {
	return !m.droppedAt.IsZero() && now.Sub(m.droppedAt) < dropMemory
}

// countInterfaceDrops returns 0 on a system without /proc.
func countInterfaceDrops() uint64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	interfaces, _ := fileSystem.NetDev() // It is empty after an error.
	return interfaces.Total().TxDropped
}
