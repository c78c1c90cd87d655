// Package parallel runs the iterations of a loop on several goroutines, none of
// which outlives the call.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	maxWorkers        = 4
	minItemsPerWorker = 16
)

// Run calls run for each index below count on at most workerCount goroutines,
// starting the calls in ascending order, and waits for all of them.
func Run(count, workerCount int, run func(index int)) {
	var nextIndex atomic.Int64
	work := func() {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			run(index)
		}
	}
	var workers sync.WaitGroup
	for range min(count, workerCount) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// ForEach is Run for short iterations. A small count runs on the calling goroutine.
func ForEach(count int, run func(index int)) {
	Run(count, min(count/minItemsPerWorker, maxWorkers, runtime.GOMAXPROCS(0)), run)
}
