package eventloop

import (
	"sync"

	"kiwara.example/kiwara/internal/platform/parallel"
)

type task struct{ work, done func() }

// executor starts tasks in submission order on at most maxWorkers goroutines, which exist only
// while there are tasks.
type executor struct {
	loop       *Loop
	maxWorkers int

	mutex       sync.Mutex
	tasks       []task
	workerCount int
}

// Run implements node.Queue.
func (e *executor) Run(work, done func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.workerCount == e.maxWorkers {
		e.tasks = append(e.tasks, task{work, done})
		return
	}
	e.workerCount++
	go e.runWorker(task{work, done})
}

// runWorker queues each callback before it takes the next task, which keeps them in order. It
// runs the event loop only after its last task.
func (e *executor) runWorker(current task) {
	parallel.GrowStack()
	for hasTask := true; hasTask; {
		current.work()
		isOwner := current.done != nil && e.loop.enqueue(current.done)
		if current, hasTask = e.takeTask(); isOwner && hasTask {
			e.loop.handOver()
		} else if isOwner {
			e.loop.runInline()
		}
	}
}

// takeTask returns the oldest waiting task. If there is none, the calling worker must exit.
func (e *executor) takeTask() (next task, hasTask bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(e.tasks) == 0 {
		e.workerCount--
		return task{}, false
	}
	next, e.tasks[0] = e.tasks[0], task{}
	e.tasks = e.tasks[1:]
	return next, true
}
