package clientconn

import (
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/platform/parallel"
)

// A goroutine for each timer costs more than most of them do: it wakes a thread and
// grows a new stack. So the timers that a process's clients have at the same time share one.
const (
	// maxTaskWait is how long a task waits for the earlier ones of its batch, which may block.
	maxTaskWait     = 2 * time.Millisecond
	timerResolution = time.Millisecond
)

// runBatch runs tasks in order. Those that have not started after maxTaskWait become two new batches,
// so a task waits for at most log2(len(tasks)) blocked ones. Each batch is followed by that of listFollowing, if that is not nil.
func runBatch(tasks []func(), listFollowing func() []func()) {
	parallel.GrowStack()
	var startedCount atomic.Int64
	takeTasks := func(count int) []func() {
		end := int(startedCount.Add(int64(count)))
		return tasks[min(end-count, len(tasks)):min(end, len(tasks))]
	}
	var timer *time.Timer
	if len(tasks) > 1 {
		timer = time.AfterFunc(maxTaskWait, func() {
			remaining := takeTasks(len(tasks))
			go runBatch(remaining[len(remaining)/2:], listFollowing)
			runBatch(remaining[:len(remaining)/2], listFollowing)
		})
	}
	for next := takeTasks(1); len(next) > 0; next = takeTasks(1) {
		next[0]()
	}
	if timer != nil {
		timer.Stop()
	}
	if listFollowing != nil {
		runBatch(listFollowing(), nil)
	}
}

// timerBatches rounds deadlines up to timerResolution, and has one runtime timer for each.
// It is safe for concurrent use.
type timerBatches struct {
	origin time.Time
	// wrapBatch is called with each deadline's batch, and runs it.
	wrapBatch func(run func())
	// listFollowing is the argument of runBatch.
	listFollowing func() []func()

	mutex sync.Mutex
	// tasksByDeadline is keyed by the time since origin.
	tasksByDeadline map[time.Duration][]func()
}

func newTimerBatches(wrapBatch func(run func()), listFollowing func() []func()) *timerBatches {
	return &timerBatches{origin: time.Now(), wrapBatch: wrapBatch, listFollowing: listFollowing, tasksByDeadline: map[time.Duration][]func(){}}
}

func (b *timerBatches) scheduleTask(delay time.Duration, task func()) {
	now := time.Since(b.origin)
	deadline := (now + delay + timerResolution - 1).Truncate(timerResolution)
	b.mutex.Lock()
	tasks := b.tasksByDeadline[deadline]
	b.tasksByDeadline[deadline] = append(tasks, task)
	b.mutex.Unlock()
	if len(tasks) == 0 {
		time.AfterFunc(deadline-now, func() {
			b.wrapBatch(func() { runBatch(b.takeTasks(deadline), b.listFollowing) })
		})
	}
}

func (b *timerBatches) takeTasks(deadline time.Duration) []func() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	tasks := b.tasksByDeadline[deadline]
	delete(b.tasksByDeadline, deadline)
	return tasks
}
