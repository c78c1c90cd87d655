package replay

import (
	"cmp"
	"crypto/rand"
	"log/slog"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/parallel"
)

// offlineEnvironment is a node.Environment without peers, in which time does not pass.
// Its work runs only within runRound.
type offlineEnvironment struct {
	// busyQueues holds the queues that have work, and callbacks the completions of that work in submission order.
	busyQueues []*offlineQueue
	callbacks  []func()
	failure    error
}

type offlineQueue struct {
	environment *offlineEnvironment
	work        []func()
}

func (q *offlineQueue) Run(work, done func()) {
	e := q.environment
	if q.work = append(q.work, work); len(q.work) == 1 {
		e.busyQueues = append(e.busyQueues, q)
	}
	if done != nil {
		e.callbacks = append(e.callbacks, done)
	}
}

// runRound runs the submitted work, with the queues in parallel, and then its callbacks. It reports whether there was any.
func (e *offlineEnvironment) runRound() bool {
	queues, callbacks := e.busyQueues, e.callbacks
	e.busyQueues, e.callbacks = nil, nil
	parallel.Run(len(queues), len(queues), func(i int) {
		for _, work := range queues[i].work {
			work()
		}
		queues[i].work = nil
	})
	for _, done := range callbacks {
		done()
	}
	return len(queues) > 0
}

func (e *offlineEnvironment) Run(work, done func())                     { e.NewQueue().Run(work, done) }
func (e *offlineEnvironment) NewQueue() node.Queue                      { return &offlineQueue{environment: e} }
func (e *offlineEnvironment) Fail(err error)                            { e.failure = cmp.Or(e.failure, err) }
func (e *offlineEnvironment) Metrics() node.Metrics                     { return e }
func (*offlineEnvironment) PeerLimits() node.PeerLimits                 { return node.NoPeerLimits{} }
func (*offlineEnvironment) Now() time.Duration                          { return 0 }
func (*offlineEnvironment) WallClock() time.Time                        { return time.Time{} }
func (*offlineEnvironment) Send(node.ID, node.Message)                  {}
func (*offlineEnvironment) After(time.Duration, func()) (cancel func()) { return func() {} }
func (*offlineEnvironment) FillRandom(buffer []byte)                    { rand.Read(buffer) }
func (*offlineEnvironment) Logger() *slog.Logger                        { return slog.New(slog.DiscardHandler) }
func (*offlineEnvironment) ObserveStage(string, time.Duration)          {}
func (*offlineEnvironment) AddCounter(string, uint64)                   {}
func (*offlineEnvironment) SetGauge(string, float64)                    {}
