// Package eventloop is the production implementation of node.Environment: one goroutine that runs a
// core, the system clock, and goroutines for work off the event loop.
//
// Messages, timer callbacks and completions share one first-in, first-out queue, so a timeout never
// overtakes a message that arrived before it. Each peer has a byte budget in that queue, and each
// matcher also a share of the loop's time. A peer that exceeds either is not read until it is within
// them again, which delays no other peer.
package eventloop

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/node"
)

const (
	// minPoolWorkers keeps short work moving beside long work on a small machine.
	minPoolWorkers = 3
)

// Config connects a Loop to the rest of the process.
type Config struct {
	// Peers lists every node that DeliverMessage may name.
	Peers   []node.ID
	Send    func(to node.ID, message node.Message)
	Logger  *slog.Logger
	Metrics node.Metrics
}

// Loop runs one core. Post, Call and the Deliver methods are safe for concurrent use.
type Loop struct {
	config      Config
	startTime   time.Time
	pool        executor
	peerBudgets map[node.ID]*peerBudget // read-only after New

	// Only the event loop uses core and failure.
	core    node.Core
	failure error

	// wake has an element if events may be non-empty.
	wake chan struct{}
	// mutex guards the fields below.
	mutex         sync.Mutex
	events        []func()
	firstPostTime time.Duration
}

// New returns a loop that queues events until Serve is called.
func New(config Config) *Loop {
	l := &Loop{config: config, startTime: time.Now(), wake: make(chan struct{}, 1), peerBudgets: map[node.ID]*peerBudget{}}
	// One thread is left for the event loop and the network: Go preempts a worker only after 10 ms.
	l.pool = executor{loop: l, maxWorkers: max(runtime.GOMAXPROCS(0)-1, minPoolWorkers)}
	for _, peer := range config.Peers {
		l.peerBudgets[peer] = newPeerBudget(peer)
	}
	return l
}

// Serve starts core and runs its events until ctx ends, or until the core calls Fail, whose error
// it returns. It does not wait for work: a core must survive a crash at any point anyway.
func (l *Loop) Serve(ctx context.Context, core node.Core) error {
	l.core = core
	core.Start()
	var spare []func()
	for l.failure == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-l.wake:
			spare = l.runEvents(spare)
		}
	}
	return l.failure
}

// runEvents runs the queued events, gives spare to the queue, and returns the storage it freed.
func (l *Loop) runEvents(spare []func()) []func() {
	l.mutex.Lock()
	events, firstPostTime := l.events, l.firstPostTime
	l.events = spare
	l.mutex.Unlock()

	startTime := l.Now()
	for i := 0; i < len(events) && l.failure == nil; i++ {
		events[i]()
		events[i] = nil
	}
	l.config.Metrics.ObserveStage("event_loop_wait", startTime-firstPostTime)
	l.config.Metrics.AddCounter("event_loop_busy_nanoseconds", uint64(l.Now()-startTime))
	return events[:0]
}

// Post queues event for the event loop and never blocks. The caller bounds its queued events.
func (l *Loop) Post(event func()) {
	l.mutex.Lock()
	l.events = append(l.events, event)
	isFirst := len(l.events) == 1
	if isFirst {
		l.firstPostTime = l.Now()
	}
	l.mutex.Unlock()
	if isFirst {
		// This never blocks: the queue became empty only after the previous element was received.
		l.wake <- struct{}{}
	}
}

// Call runs function on loop and returns its result. If ctx ends first, function may still run.
func Call[T any](ctx context.Context, loop *Loop, function func() T) (result T, err error) {
	results := make(chan T, 1)
	loop.Post(func() { results <- function() })
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, fmt.Errorf("the event loop did not respond: %w", ctx.Err())
	}
}

// DeliverConnection queues a call of HandleConnection.
func (l *Loop) DeliverConnection(peer node.ID, connected bool) {
	l.Post(func() { l.core.HandleConnection(peer, connected) })
}

// Now implements node.Environment.
func (l *Loop) Now() time.Duration { return time.Since(l.startTime) }

// WallClock implements node.Environment.
func (l *Loop) WallClock() time.Time { return time.Now() }

// Send implements node.Environment.
func (l *Loop) Send(to node.ID, message node.Message) {
	if l.failure == nil {
		l.config.Send(to, message)
		l.peerBudgets[to].chargeMessage(l.Now(), message, 0)
	}
}

// After implements node.Environment.
func (l *Loop) After(delay time.Duration, callback func()) (cancel func()) {
	isCancelled := false
	timer := time.AfterFunc(delay, func() {
		l.Post(func() {
			if !isCancelled {
				callback()
			}
		})
	})
	return func() {
		isCancelled = true
		timer.Stop()
	}
}

// Run implements node.Environment.
func (l *Loop) Run(work, done func()) { l.pool.Run(work, done) }

// NewQueue implements node.Environment.
func (l *Loop) NewQueue() node.Queue { return &executor{loop: l, maxWorkers: 1} }

// FillRandom implements node.Environment.
func (l *Loop) FillRandom(buffer []byte) { rand.Read(buffer) }

// Fail implements node.Environment. Nothing is sent afterwards, and no further event runs.
func (l *Loop) Fail(err error) {
	if l.failure == nil {
		l.failure = err
	}
}

// Logger implements node.Environment.
func (l *Loop) Logger() *slog.Logger { return l.config.Logger }

// Metrics implements node.Environment.
func (l *Loop) Metrics() node.Metrics { return l.config.Metrics }
