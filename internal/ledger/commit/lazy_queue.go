package commit

import (
	"time"

	"kiwara.example/kiwara/internal/node"
)

// LazyQueue is a node.Queue that can hold work back until later work needs it.
type LazyQueue struct {
	environment node.Environment
	queue       node.Queue
	held        []heldWork
	isHolding   bool
	// cancelTimer is set while held is not empty.
	cancelTimer func()
	releasedAt  time.Duration
}

type heldWork struct{ work, done func() }

// NewLazyQueue returns an empty LazyQueue.
func NewLazyQueue(environment node.Environment) *LazyQueue {
	return &LazyQueue{environment: environment, queue: environment.NewQueue()}
}

// Run implements node.Queue.
func (q *LazyQueue) Run(work, done func()) {
	if q.isHolding {
		q.held = append(q.held, heldWork{work, done})
		return
	}
	q.releaseWork()
	q.queue.Run(work, done)
}

// holdWork holds the work that submit queues for at most maxDelay.
func (q *LazyQueue) holdWork(maxDelay time.Duration, submit func()) {
	q.releaseWork()
	q.isHolding = maxDelay > 0
	submit()
	if q.isHolding = false; len(q.held) > 0 {
		q.cancelTimer = q.environment.After(maxDelay, q.releaseWork)
	}
}

func (q *LazyQueue) releaseWork() {
	if len(q.held) > 0 {
		q.cancelTimer()
		q.releasedAt = q.environment.Now()
	}
	for _, held := range q.held {
		q.queue.Run(held.work, held.done)
	}
	q.held = nil
}
