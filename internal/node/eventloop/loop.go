// Package eventloop is the production implementation of node.Environment: an event loop that runs a
// core, the system clock, and goroutines for work off the event loop.
//
// One goroutine at a time owns the event loop. A socket reader, timer or worker that finds it idle
// runs its event itself, because waking another thread costs more than most events do
// (journal/node-runtime.md). If events keep arriving, the goroutine of Serve takes over.
//
// Messages, timer callbacks and completions share one first-in, first-out queue, so a timeout never
// overtakes a message that arrived before it. Package limits bounds each peer's messages in it.
package eventloop

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/mailbox"
	"kiwara.example/kiwara/internal/platform/parallel"
)

const (
	// minPoolWorkers keeps short work moving beside long work on a small machine.
	minPoolWorkers = 3
	// maxInlineRounds bounds how often a goroutine with another job empties the event queue.
	maxInlineRounds = 4
)

// Config connects a Loop to the rest of the process.
type Config struct {
	Send func(to node.ID, message node.Message)
	// Flush, if not nil, is called after each event that called Send.
	Flush      func()
	Logger     *slog.Logger
	Metrics    node.Metrics
	PeerLimits node.PeerLimits
}

// Loop runs one core. Post, Call and the Deliver methods are safe for concurrent use.
type Loop struct {
	config    Config
	startTime time.Time
	pool      executor
	// waitStage and busyCounter name the loop's metrics.
	waitStage, busyCounter string

	// Only the owner uses these fields.
	core         node.Core
	failure      error
	hasUnflushed bool
	spareEvents  []func()

	// handover passes the ownership to Serve, which has it at first and keeps it after returning.
	handover chan struct{}
	// mutex guards the fields below.
	mutex sync.Mutex
	// isIdle is set while there is no owner. events is then empty.
	isIdle        bool
	isStopping    bool
	events        []func()
	firstPostTime time.Duration
}

// New returns a loop that queues events until Serve is called.
func New(config Config) *Loop {
	l := &Loop{config: config, startTime: time.Now(), handover: make(chan struct{}, 1)}
	l.waitStage, l.busyCounter = "event_loop_wait", "event_loop_busy_nanoseconds"
	// One thread is left for the event loop and the network: Go preempts a worker only after 10 ms.
	l.pool = executor{loop: l, maxWorkers: max(parallel.CountWorkers()-1, minPoolWorkers)}
	return l
}

// NewSecondary returns a further loop of l's node, whose metrics start with name and whose work runs
// on up to workerCount goroutines. Its messages are passed to send on l.
func (l *Loop) NewSecondary(name string, send func(node.ID, node.Message), workerCount int) *Loop {
	type addressedMessage struct {
		to      node.ID
		message node.Message
	}
	var outbox mailbox.Mailbox[addressedMessage]
	sendMessages := func() { outbox.HandleItems(func(item addressedMessage) { send(item.to, item.message) }) }
	secondary := New(Config{
		Send:  func(to node.ID, message node.Message) { outbox.AddItem(addressedMessage{to, message}) },
		Flush: func() { l.Post(sendMessages) }, Logger: l.config.Logger, Metrics: l.config.Metrics, PeerLimits: l.config.PeerLimits,
	})
	secondary.startTime, secondary.pool.maxWorkers = l.startTime, workerCount
	secondary.waitStage, secondary.busyCounter = name+"_wait", name+"_busy_nanoseconds"
	return secondary
}

// Serve starts core and runs its events until ctx ends, or until the core calls Fail, whose error
// it returns. It does not wait for work: a core must survive a crash at any point anyway.
func (l *Loop) Serve(ctx context.Context, core node.Core) error {
	l.core = core
	l.runEvent(core.Start)
	return l.ServeEvents(ctx)
}

// ServeEvents is Serve for a loop without a core.
func (l *Loop) ServeEvents(ctx context.Context) error {
	for l.failure == nil && ctx.Err() == nil {
		if l.runRound() {
			continue
		}
		select {
		case <-ctx.Done():
			l.waitForOwner()
		case <-l.handover:
		}
	}
	return l.failure
}

// waitForOwner takes the ownership once the current owner, if any, has finished its round.
func (l *Loop) waitForOwner() {
	l.mutex.Lock()
	wasIdle := l.isIdle
	l.isIdle, l.isStopping = false, true
	l.mutex.Unlock()
	if !wasIdle {
		<-l.handover
	}
}

// runRound runs the queued events, and gives up the ownership if nothing is left to do.
func (l *Loop) runRound() (isOwner bool) {
	l.mutex.Lock()
	events, firstPostTime := l.events, l.firstPostTime
	l.events = l.spareEvents
	l.mutex.Unlock()

	startTime := l.Now()
	for i := 0; i < len(events) && l.failure == nil; i++ {
		l.runEvent(events[i])
		events[i] = nil
	}
	if l.spareEvents = events[:0]; len(events) > 0 {
		l.config.Metrics.ObserveStage(l.waitStage, startTime-firstPostTime)
		l.config.Metrics.AddCounter(l.busyCounter, uint64(l.Now()-startTime))
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isIdle = len(l.events) == 0 && l.failure == nil && !l.isStopping
	return !l.isIdle
}

func (l *Loop) runEvent(event func()) {
	if event(); l.hasUnflushed && l.config.Flush != nil {
		l.hasUnflushed = false
		l.config.Flush()
	}
}

// runInline is called by an owner other than Serve, and ends its ownership.
func (l *Loop) runInline() {
	for range maxInlineRounds {
		if !l.runRound() {
			return
		}
	}
	l.handOver()
}

// handOver never blocks, because there is only one owner.
func (l *Loop) handOver() { l.handover <- struct{}{} }

// enqueue queues event, and makes the caller the owner if there was none.
func (l *Loop) enqueue(event func()) (isOwner bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.events = append(l.events, event); len(l.events) == 1 {
		l.firstPostTime = l.Now()
	}
	isOwner, l.isIdle = l.isIdle, false
	return isOwner
}

// Post queues event for the event loop and never blocks. The caller bounds its queued events.
func (l *Loop) Post(event func()) {
	if l.enqueue(event) {
		l.handOver()
	}
}

// Dispatch is Post, except that it may run events before it returns. The caller must hold no lock
// that an event takes.
func (l *Loop) Dispatch(event func()) {
	if l.enqueue(event) {
		l.runInline()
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

// DeliverMessage dispatches a call of HandleMessage and then of onHandled.
func (l *Loop) DeliverMessage(from node.ID, message node.Message, onHandled func()) {
	l.Dispatch(func() {
		l.core.HandleMessage(from, message)
		onHandled()
	})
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
		l.hasUnflushed = true
	}
}

// After implements node.Environment.
func (l *Loop) After(delay time.Duration, callback func()) (cancel func()) {
	isCancelled := false
	timer := time.AfterFunc(delay, func() {
		l.Dispatch(func() {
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

// PeerLimits implements node.Environment.
func (l *Loop) PeerLimits() node.PeerLimits { return l.config.PeerLimits }
