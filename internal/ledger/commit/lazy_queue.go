package commit

import (
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/stagemeter"
)

// LazyQueue is a node.Queue that can hold work back until later work needs it.
type LazyQueue struct {
	environment node.Environment
	// batchQueue is queue, for the work that holdWork submits.
	queue, batchQueue       node.Queue
	held                    []heldWork
	isSubmitting, isHolding bool
	// cancelTimer is set while held is not empty.
	cancelTimer func()
	releasedAt  time.Duration
}

type heldWork struct{ work, done func() }

// NewLazyQueue returns an empty LazyQueue. meter counts only the work on batches.
func NewLazyQueue(environment node.Environment, meter *stagemeter.Meter) *LazyQueue {
	queue := environment.NewQueue()
	return &LazyQueue{environment: environment, queue: queue, batchQueue: meter.WrapQueue(stagemeter.StageApply, queue)}
}

// Run implements node.Queue.
func (q *LazyQueue) Run(work, done func()) {
	switch {
	case q.isHolding:
		q.held = append(q.held, heldWork{work, done})
	case q.isSubmitting:
		q.batchQueue.Run(work, done)
	default:
		q.releaseWork()
		q.queue.Run(work, done)
	}
}

// holdWork holds the work that submit queues for at most maxDelay.
func (q *LazyQueue) holdWork(maxDelay time.Duration, submit func()) {
	q.releaseWork()
	q.isSubmitting, q.isHolding = true, maxDelay > 0
	submit()
	q.isSubmitting, q.isHolding = false, false
	if len(q.held) > 0 {
		q.cancelTimer = q.environment.After(maxDelay, q.releaseWork)
	}
}

func (q *LazyQueue) releaseWork() {
	if len(q.held) > 0 {
		q.cancelTimer()
		q.releasedAt = q.environment.Now()
	}
	for _, held := range q.held {
		q.batchQueue.Run(held.work, held.done)
	}
	q.held = nil
}
