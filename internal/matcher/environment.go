package matcher

import (
	"time"

	"kiwara.example/kiwara/internal/node"
)

// observedEnvironment calls afterEvent after every callback, so that no component
// has to announce that its state changed.
type observedEnvironment struct {
	node.Environment
	afterEvent func()
}

func (e *observedEnvironment) wrapCallback(callback func()) func() {
	if callback == nil {
		return nil
	}
	return func() {
		callback()
		e.afterEvent()
	}
}

func (e *observedEnvironment) After(delay time.Duration, callback func()) (cancel func()) {
	return e.Environment.After(delay, e.wrapCallback(callback))
}

func (e *observedEnvironment) Run(work, done func()) { e.Environment.Run(work, e.wrapCallback(done)) }

func (e *observedEnvironment) NewQueue() node.Queue {
	return observedQueue{e, e.Environment.NewQueue()}
}

type observedQueue struct {
	environment *observedEnvironment
	queue       node.Queue
}

func (q observedQueue) Run(work, done func()) { q.queue.Run(work, q.environment.wrapCallback(done)) }
