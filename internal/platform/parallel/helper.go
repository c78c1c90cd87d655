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

// job is one call of Run. It ends with its last iteration, and so never waits for a helper that has not been scheduled.
type job struct {
	run                      func(index int)
	count                    int64
	nextIndex, finishedCount atomic.Int64
	completion               sync.WaitGroup
}

func newJob(count int, run func(index int)) *job {
	j := &job{run: run, count: int64(count)}
	j.completion.Add(1)
	return j
}

// runIterations returns once all iterations have started. The caller must pass runCount to finishIterations.
func (j *job) runIterations() (runCount int64) {
	for index := j.nextIndex.Add(1) - 1; index < j.count; index = j.nextIndex.Add(1) - 1 {
		j.run(int(index))
		runCount++
	}
	return runCount
}

func (j *job) finishIterations(runCount int64) {
	if runCount > 0 && j.finishedCount.Add(runCount) == j.count {
		j.completion.Done()
	}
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
	j.finishIterations(caller.runWork(j))
	caller.spinUntil(func() bool { return j.finishedCount.Load() == j.count })
	j.completion.Wait()
}

func (h *helper) runWork(j *job) (runCount int64) {
	if !isSpinningEnabled.Load() {
		return j.runIterations()
	}
	start := time.Now()
	runCount = j.runIterations()
	h.spinBudget += time.Since(start) / workPerSpin
	return runCount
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
		runCount := h.runWork(j)
		// The caller may start its next job as soon as this one is done.
		willSpin := h.spinBudget > 0
		if willSpin {
			h.startSpinning()
		}
		j.finishIterations(runCount)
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
