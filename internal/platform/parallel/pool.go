package parallel

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// RunPooled is Run for iterations that only compute. All such loops of a process share CountWorkers goroutines, so that
// a loop does not wait for an iteration that the kernel has preempted for another loop (journal/worker-pool.md).
// The caller always runs its own loop, and free workers join the oldest one. No iteration may wait for another.
func RunPooled(count, workerCount int, run func(index int)) {
	if isPlain {
		Run(count, workerCount, run)
		return
	}
	sharedPool.runLoop(count, workerCount, CountWorkers(), run)
}

var sharedPool workerPool

var isPlain = os.Getenv("PLAIN") != ""

// workerPool starts a worker for each free slot that a loop can use. A worker exits when it finds no iteration.
type workerPool struct {
	// freeSlotCount is slotCount minus the workers and the callers that claim iterations. It changes only under mutex.
	// Callers make it negative until as many workers have finished their iterations.
	freeSlotCount atomic.Int64

	mutex     sync.Mutex
	slotCount int
	// loops is in the order of their start.
	loops []*pooledLoop
	// startingCount counts the workers that have not yet selected a loop.
	startingCount int
}

type pooledLoop struct {
	run   func(index int)
	count int
	// nextIndex may exceed count.
	nextIndex  atomic.Int64
	unfinished sync.WaitGroup
	// vacancyCount is the number of further workers that may join. workerPool.mutex guards it.
	vacancyCount int
}

// countUsefulWorkers returns the number of further workers that may join and would find an iteration.
func (l *pooledLoop) countUsefulWorkers() int {
	return max(0, min(l.vacancyCount, l.count-int(l.nextIndex.Load())))
}

// runNext runs the first unclaimed iteration, and reports whether there was one.
func (l *pooledLoop) runNext() bool {
	index := int(l.nextIndex.Add(1)) - 1
	if index >= l.count {
		return false
	}
	l.run(index)
	l.unfinished.Done()
	return true
}

func (p *workerPool) runLoop(count, workerCount, slotCount int, run func(index int)) {
	if count == 0 {
		return
	}
	l := &pooledLoop{run: run, count: count, vacancyCount: min(count, workerCount) - 1}
	l.unfinished.Add(count)
	p.claimIterations(l, slotCount)
	// A worker that has not started holds no iteration, so its delay costs nothing.
	l.unfinished.Wait()
}

// claimIterations returns once every iteration of l has started.
func (p *workerPool) claimIterations(l *pooledLoop, slotCount int) {
	p.addLoop(l, slotCount)
	defer p.removeLoop(l)
	for hasRun := true; hasRun; {
		hasRun = l.runNext()
	}
}

func (p *workerPool) addLoop(l *pooledLoop, slotCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeSlotCount.Add(int64(slotCount - p.slotCount - 1))
	p.slotCount, p.loops = slotCount, append(p.loops, l)
	p.startWorkers()
}

func (p *workerPool) removeLoop(l *pooledLoop) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.freeSlotCount.Add(1)
	p.loops = slices.DeleteFunc(p.loops, func(other *pooledLoop) bool { return other == l })
	p.startWorkers()
}

// startWorkers requires p.mutex.
func (p *workerPool) startWorkers() {
	usefulCount := 0
	for _, l := range p.loops {
		usefulCount += l.countUsefulWorkers()
	}
	for p.startingCount < usefulCount && p.freeSlotCount.Load() > 0 {
		p.startingCount++
		p.freeSlotCount.Add(-1)
		go p.runWorker()
	}
}

func (p *workerPool) runWorker() {
	GrowStack()
	for l := p.selectLoop(nil); l != nil; l = p.selectLoop(l) {
		for l.runNext() {
			if p.freeSlotCount.Load() < 0 {
				break
			}
		}
	}
}

// selectLoop moves a worker from previous, which is nil at its start, to its next loop. If that is nil, the worker must exit.
func (p *workerPool) selectLoop(previous *pooledLoop) *pooledLoop {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous == nil {
		p.startingCount--
	} else {
		previous.vacancyCount++
	}
	index := slices.IndexFunc(p.loops, func(l *pooledLoop) bool { return l.countUsefulWorkers() > 0 })
	if index < 0 || p.freeSlotCount.Load() < 0 {
		p.freeSlotCount.Add(1)
		return nil
	}
	p.loops[index].vacancyCount--
	return p.loops[index]
}
