package window

import "time"

// A delay does not depend on the load if it keeps minDelayRatio of its value while the load falls to 1/loadDivisor.
const minDelayRatio, loadDivisor = 0.8, 2

// maxBaseDelay bounds what a gateway gains by sending fewer but more expensive envelopes.
const maxBaseDelay = time.Second

// baseDelayMeter finds the part of the batches' delay that no window can remove, such as that of a slow disk.
type baseDelayMeter struct {
	// delay is the lowest since one that the load did not explain, or 0.
	delay time.Duration

	// These describe the consecutive late batches, if peakLoads is not nil. peakDelay is that of the one with peakLoads.
	peakLoads           []work
	peakDelay, minDelay time.Duration
}

func sumLoads(loads []work) (total work) {
	for _, load := range loads {
		total.accepted += load.getSize()
	}
	return total
}

// recordBatch takes a settled batch. If that shows that the windows have fallen without need, it returns the loads before that.
func (m *baseDelayMeter) recordBatch(loads []work, delay, target time.Duration) (previousLoads []work) {
	m.delay = max(0, min(m.delay, delay))
	if delay-m.delay <= target {
		m.peakLoads = nil
		return nil
	}
	if m.peakLoads == nil {
		m.minDelay = delay
	}
	m.minDelay = min(m.minDelay, delay)
	load, peakLoad := sumLoads(loads), sumLoads(m.peakLoads)
	switch {
	case load.isNegligible():
		m.delay, m.peakLoads = min(m.minDelay, maxBaseDelay), nil
	case load.getSize() >= peakLoad.getSize():
		m.peakLoads, m.peakDelay = loads, delay
	case m.delay < maxBaseDelay && load.getSize() <= peakLoad.getSize()/loadDivisor && float64(m.minDelay) >= minDelayRatio*float64(m.peakDelay):
		m.delay, m.peakLoads, previousLoads = min(m.minDelay, maxBaseDelay), nil, m.peakLoads
	}
	return previousLoads
}
