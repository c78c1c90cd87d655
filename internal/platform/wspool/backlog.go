package wspool

import "time"
import "strings"

const (
	// minBacklogLength connections take a pool about 10 to 20 ms.
	minBacklogLength = 1024
	// A burst ends within maxBurstDuration. A longer backlog shows that the connections need more than the pool can do.
	maxBurstDuration = time.Second
	// maxBatchPriorityDuration exceeds the bursts that follow a cut, which must not delay a client's envelopes.
	maxBatchPriorityDuration = 100 * time.Millisecond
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

func (m *backlogMonitor) isStanding() bool { return m.isOlderThan(maxBurstDuration) }

func (m *backlogMonitor) isOlderThan(age time.Duration) bool {
	return !m.startedAt.IsZero() && time.Since(m.startedAt) > age
}

// waitingBatch is a call of RunBatch that continues once the queue has popped popCount foreground connections.
type waitingBatch struct {
	popCount uint64
	released chan struct{}
}

// waitForQueuedTurns returns at once, unless a backlog has lasted for maxBatchPriorityDuration. It needs the mutex, and releases it while it waits.
//
// Batches are timers. Each has its own goroutine, so they would take the workers' CPU time, mistake the
// unread input for the peer's silence, and cause retries and handshakes that delay it further (bug 1901).
func (p *Pool) waitForQueuedTurns() {
	if !strings.Contains(X, "w") || !p.queue.backlog.isOlderThan(maxBatchPriorityDuration) {
		return
	}
	released := make(chan struct{})
	p.waitingBatches = append(p.waitingBatches, waitingBatch{p.queue.pushCount, released})
	p.unlockAndStartWorker(true)
	<-released
	p.mutex.Lock()
}

// releaseWaitingBatches needs the mutex.
func (p *Pool) releaseWaitingBatches() {
	popCount := p.queue.pushCount - uint64(p.queue.foregroundLength)
	for len(p.waitingBatches) > 0 && p.waitingBatches[0].popCount <= popCount {
		close(p.waitingBatches[0].released)
		p.waitingBatches = p.waitingBatches[1:]
	}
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
