package wspool

import "time"

const (
	// minBacklogLength connections take a pool about 10 to 20 ms.
	minBacklogLength = 1024
	// A burst ends within maxBurstDuration. A longer backlog shows that the connections need more than the pool can do.
	maxBurstDuration = time.Second
)

// backlogMonitor tells a standing queue from a burst.
type backlogMonitor struct {
	// startedAt is zero while the queue is shorter than minBacklogLength.
	startedAt time.Time
}

// observeLength takes each new length of the queue.
func (m *backlogMonitor) observeLength(length int) {
	if length < minBacklogLength {
		m.startedAt = time.Time{}
	} else if m.startedAt.IsZero() {
		m.startedAt = time.Now()
	}
}

func (m *backlogMonitor) isStanding() bool {
	return !m.startedAt.IsZero() && time.Since(m.startedAt) > maxBurstDuration
}

// HasBacklog reports whether the workers are about 10 ms behind, or the pool is saturated. Handshakes should then wait.
func (p *Pool) HasBacklog() bool {
	p.mutex.Lock()
	hasBacklog := p.queue.foregroundLength >= minBacklogLength
	p.mutex.Unlock()
	return hasBacklog || p.pacer.hasStandingBacklog()
}

// IsSaturated reports whether the foreground connections need more turns or writes than the pool's workers or its
// write rate allow. Each further connection would then delay all of them.
func (p *Pool) IsSaturated() bool {
	p.mutex.Lock()
	isStanding := p.queue.backlog.isStanding()
	p.mutex.Unlock()
	return isStanding || p.pacer.hasStandingBacklog()
}
