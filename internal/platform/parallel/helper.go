package parallel

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Waking a thread takes about 50 microseconds, and the runtime wakes one after another. So that a computation of several
// phases pays this once, a helper may spin until the next Run: for at most maxSpin, and in all for at most
// 1/workPerSpin of the time that it has worked. journal/parallel-clearing.md has the measurements.
const (
	maxSpin     = 600 * time.Microsecond
	workPerSpin = 6
)

var isSpinningEnabled atomic.Bool

// EnableSpinning trades CPU time for latency. It is off by default, because it slows the other processes of a busy host.
// Call it in a process that has its cores to itself.
func EnableSpinning() { isSpinningEnabled.Store(true) }

// job is one call of Run.
type job struct {
	work    func()
	helpers sync.WaitGroup
	// runningCount equals the counter of helpers, which cannot be read.
	runningCount atomic.Int32
}

// helper is a goroutine that serves jobs.
type helper struct {
	nextJob    atomic.Pointer[job]
	spinBudget time.Duration
}

// spinning lists the helpers that wait for a job.
var spinning struct {
	sync.Mutex
	helpers []*helper
}

func (j *job) startHelpers(count int) {
	j.helpers.Add(count)
	j.runningCount.Store(int32(count))
	if isSpinningEnabled.Load() {
		count -= j.assignSpinningHelpers(count)
	}
	for range count {
		go new(helper).serveJobs(j)
	}
}

func (j *job) assignSpinningHelpers(maxCount int) (count int) {
	spinning.Lock()
	defer spinning.Unlock()
	count = min(maxCount, len(spinning.helpers))
	for _, h := range spinning.helpers[:count] {
		h.nextJob.Store(j)
	}
	spinning.helpers = slices.Delete(spinning.helpers, 0, count)
	return count
}

func (j *job) workAndWait() {
	var caller helper
	caller.runWork(j)
	caller.spinUntil(func() bool { return j.runningCount.Load() == 0 })
	j.helpers.Wait()
}

func (h *helper) runWork(j *job) {
	if !isSpinningEnabled.Load() {
		j.work()
		return
	}
	start := time.Now()
	j.work()
	h.spinBudget += time.Since(start) / workPerSpin
}

func (h *helper) spinUntil(isDone func() bool) {
	if h.spinBudget <= 0 {
		return
	}
	start, elapsed := time.Now(), time.Duration(0)
	for !isDone() && elapsed < min(maxSpin, h.spinBudget) {
		elapsed = time.Since(start)
	}
	h.spinBudget -= elapsed
}

func (h *helper) serveJobs(j *job) {
	GrowStack()
	for j != nil {
		h.runWork(j)
		// The caller may start its next job as soon as this one is done.
		willSpin := h.spinBudget > 0
		if willSpin {
			h.startSpinning()
		}
		j.helpers.Done()
		j.runningCount.Add(-1)
		if !willSpin {
			return
		}
		j = h.waitForJob()
	}
}

func (h *helper) startSpinning() {
	spinning.Lock()
	defer spinning.Unlock()
	spinning.helpers = append(spinning.helpers, h)
}

// waitForJob returns nil if no job came in time.
func (h *helper) waitForJob() *job {
	h.spinUntil(func() bool { return h.nextJob.Load() != nil })
	if h.nextJob.Load() == nil {
		spinning.Lock()
		spinning.helpers = slices.DeleteFunc(spinning.helpers, func(other *helper) bool { return other == h })
		spinning.Unlock()
	}
	return h.nextJob.Swap(nil)
}
