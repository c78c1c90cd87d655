package simulation

import (
	"container/heap"
	"time"
)

// scheduler is the virtual clock. Events of equal time run in scheduling order.
type scheduler struct {
	now        time.Duration
	events     eventHeap
	eventCount uint64
}

type event struct {
	at       time.Duration
	sequence uint64
	// owner, if not nil, is the process on whose event loop action runs.
	owner *process
	// action is nil once the event is cancelled.
	action func()
	// hasWaitedForCPU is set once the event has passed the queue of its owner's sharedCPU.
	hasWaitedForCPU bool
}

// sharedCPU runs the events of several processes one at a time, in order, and takes eventDuration for each.
type sharedCPU struct {
	eventDuration, idleAt time.Duration
}

func (c *sharedCPU) enqueueEvent(queued *event) {
	s := queued.owner.simulation
	c.idleAt = max(c.idleAt, s.now) + c.eventDuration
	queued.at, queued.hasWaitedForCPU = c.idleAt, true
	heap.Push(&s.events, queued)
}

func (s *scheduler) schedule(delay time.Duration, action func()) *event {
	s.eventCount++
	scheduled := &event{at: s.now + max(delay, 0), sequence: s.eventCount, action: action}
	heap.Push(&s.events, scheduled)
	return scheduled
}

// runNext runs the next event unless it is after deadline, and reports whether it did.
func (s *scheduler) runNext(deadline time.Duration) bool {
	if len(s.events) == 0 || s.events[0].at > deadline {
		s.now = deadline
		return false
	}
	next := heap.Pop(&s.events).(*event)
	s.now = next.at
	next.run()
	return true
}

func (e *event) run() {
	switch {
	case e.action == nil || e.owner != nil && !e.owner.isRunning():
	case e.owner != nil && e.owner.paused:
		e.owner.deferred = append(e.owner.deferred, e)
	case e.owner != nil && e.owner.machine.cpu != nil && !e.hasWaitedForCPU:
		e.owner.machine.cpu.enqueueEvent(e)
	default:
		e.action()
	}
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
