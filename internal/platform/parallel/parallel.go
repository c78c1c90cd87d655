// Package parallel runs the iterations of a loop on several goroutines, and waits for all of them.
package parallel

import (
	"math"
	"sync"
	"sync/atomic"
)

const (
	maxWorkers        = 8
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
	workerCount = min(count, workerCount)
	if workerCount <= 1 {
		work()
		return
	}
	var helpers sync.WaitGroup
	for range workerCount - 1 {
		helpers.Go(func() {
			GrowStack()
			work()
		})
	}
	work()
	helpers.Wait()
}

// ForEach is Run for short iterations, which it divides as ForEachRange does.
func ForEach(count int, run func(index int)) {
	ForEachRange(count, func(start, end int) {
		for index := start; index < end; index++ {
			run(index)
		}
	})
}

// ForEachRange divides the indexes below count into contiguous ranges, so that
// workers rarely share a cache line. The ranges grow with the index, which spreads
// expensive first items. A small count runs on the calling goroutine.
func ForEachRange(count int, run func(start, end int)) {
	rangeCount := int(math.Sqrt(float64(count))) + 1
	Run(rangeCount, min(count/minItemsPerWorker, maxWorkers, CountWorkers()), func(n int) { run(n*n, min((n+1)*(n+1), count)) })
}
