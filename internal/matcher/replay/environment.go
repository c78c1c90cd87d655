package replay

import (
	"cmp"
	"crypto/rand"
	"log/slog"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
)

// offlineEnvironment is a node.Environment without peers, in which time does not pass.
// Its work runs in submission order on the goroutine that calls runNextTask.
type offlineEnvironment struct {
	tasks   []func()
	failure error
}

// runNextTask reports whether there was a task.
func (e *offlineEnvironment) runNextTask() bool {
	if len(e.tasks) == 0 {
		return false
	}
	task := e.tasks[0]
	e.tasks = slices.Delete(e.tasks, 0, 1)
	task()
	return true
}

func (e *offlineEnvironment) Run(work, done func()) {
	if e.tasks = append(e.tasks, work); done != nil {
		e.tasks = append(e.tasks, done)
	}
}

func (e *offlineEnvironment) NewQueue() node.Queue                      { return e }
func (e *offlineEnvironment) Fail(err error)                            { e.failure = cmp.Or(e.failure, err) }
func (e *offlineEnvironment) Metrics() node.Metrics                     { return e }
func (*offlineEnvironment) Now() time.Duration                          { return 0 }
func (*offlineEnvironment) WallClock() time.Time                        { return time.Time{} }
func (*offlineEnvironment) Send(node.ID, node.Message)                  {}
func (*offlineEnvironment) After(time.Duration, func()) (cancel func()) { return func() {} }
func (*offlineEnvironment) FillRandom(buffer []byte)                    { rand.Read(buffer) }
func (*offlineEnvironment) Logger() *slog.Logger                        { return slog.New(slog.DiscardHandler) }
func (*offlineEnvironment) ObserveStage(string, time.Duration)          {}
func (*offlineEnvironment) AddCounter(string, uint64)                   {}
func (*offlineEnvironment) SetGauge(string, float64)                    {}
