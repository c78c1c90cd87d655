package wspool

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"kiwara.example/kiwara/internal/platform/memory"
)

// Waking a thread costs both ends of a connection more than the message that causes it. So a busy
// poller does not wait for events, but collects them after a delay.
const (
	// A poller is busy if it has minBusySockets, and minBusyEvents arrive within minPollDelay. A few
	// connections that alternate requests and replies are therefore never delayed.
	minBusySockets = 64
	minBusyEvents  = 2
	// eventsPerPoll is the number of events beside which a wake-up costs little.
	eventsPerPoll = 64
)

// poller turns the readiness of a pool's sockets into events of their connections.
type poller struct {
	// mutex guards all fields.
	mutex sync.Mutex
	// instance and the goroutine that polls it exist while connections is not empty.
	instance *epoll
	// connections is keyed by file descriptor.
	connections map[int32]*Connection
}

func (p *poller) addSocket(descriptor int, connection *Connection) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.instance == nil {
		if p.instance, err = openEpoll(); err != nil {
			return err
		}
		p.connections = map[int32]*Connection{}
		go p.pollSockets(p.instance, connection.pool)
	}
	err = controlEpoll(p.instance.descriptor, unix.EPOLL_CTL_ADD, descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
	if err == nil {
		p.connections[int32(descriptor)] = connection
	}
	p.stopIfEmpty()
	return err
}

// removeSocket precedes the closing of descriptor, which alone would not remove it from the instance
// while a forked child has a copy.
func (p *poller) removeSocket(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = controlEpoll(p.instance.descriptor, unix.EPOLL_CTL_DEL, descriptor, 0) // It is a member, so this succeeds.
	delete(p.connections, int32(descriptor))
	p.stopIfEmpty()
}

// stopIfEmpty needs the mutex.
func (p *poller) stopIfEmpty() {
	if len(p.connections) == 0 {
		p.instance.interruptWait()
		p.instance, p.connections = nil, nil
	}
}

// pollSockets runs until instance is interrupted, and closes it.
func (p *poller) pollSockets(instance *epoll, pool *Pool) {
	defer instance.closeDescriptors()
	var intervalStart time.Time
	var intervalEventCount int
	for events := instance.waitForEvents(); len(events) > 0; events = instance.waitForEvents() {
		if now := time.Now(); now.Sub(intervalStart) > minPollDelay {
			intervalStart, intervalEventCount = now, 0
		}
		intervalEventCount += len(events)
		pool.deferDispatch()
		if p.postEvents(events) >= minBusySockets && intervalEventCount >= minBusyEvents {
			p.pollPeriodically(instance, pool, len(events))
			intervalEventCount = 0
		}
		pool.dispatchQueue(0)
	}
}

// pollPeriodically follows a poll that returned eventCount events, and returns once the poller is no longer busy.
func (p *poller) pollPeriodically(instance *epoll, pool *Pool, eventCount int) {
	instance.setRelayEnabled(false)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for delay, isFull := minPollDelay, eventCount == maxPolledEvents; ; isFull = false {
		if !isFull {
			if variant.Load() == 1 {
				pool.serveQueue(delay)
			} else {
				pool.dispatchQueue(delay)
			}
			delay = sleepBeforePoll(timer, delay, pool.bulkTransfers)
			pool.deferDispatch()
		}
		var socketCount int
		for eventCount, isFull = 0, true; isFull; {
			events := instance.takeEvents()
			socketCount = p.postEvents(events)
			eventCount, isFull = eventCount+len(events), len(events) == maxPolledEvents
		}
		if socketCount < minBusySockets || eventCount < minBusyEvents*int(delay/minPollDelay) {
			return
		}
		delay = computePollDelay(delay, eventCount, pool.config.GetMaxPollDelay)
	}
}

// sleepBeforePoll returns the delay that applied, which is minPollDelay if bulkTransfers ends it.
func sleepBeforePoll(timer *time.Timer, delay time.Duration, bulkTransfers <-chan struct{}) time.Duration {
	if delay > minPollDelay {
		timer.Reset(delay)
		select {
		case <-timer.C:
			return delay
		case <-bulkTransfers:
			timer.Stop()
		}
	}
	time.Sleep(minPollDelay)
	return minPollDelay
}

// computePollDelay returns the time in which eventsPerPoll events arrive, given that eventCount did within previous.
func computePollDelay(previous time.Duration, eventCount int, getMaxDelay func() time.Duration) time.Duration {
	if getMaxDelay == nil || eventCount <= minBusyEvents {
		return minPollDelay
	}
	return max(minPollDelay, min(previous*getEventsPerPoll()/time.Duration(eventCount), 2*previous, getMaxDelay()).Truncate(minPollDelay))
}

// postEvents returns the number of sockets. An event may reach a later connection that has the same
// descriptor, which then only makes reads that would block.
func (p *poller) postEvents(events []unix.EpollEvent) (socketCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var connections [maxPolledEvents]*Connection
	for i := range events {
		connections[i] = p.connections[events[i].Fd]
		memory.Prefetch(connections[i])
	}
	for i, connection := range connections[:len(events)] {
		if connection != nil {
			connection.postEvents(convertEvents(events[i].Events))
		}
	}
	return len(p.connections)
}

func convertEvents(flags uint32) uint32 {
	switch {
	case flags&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0:
		return eventReadable | eventHangup
	case flags&unix.EPOLLIN != 0:
		return eventReadable // Every turn also tries to write.
	}
	return eventOutput
}
