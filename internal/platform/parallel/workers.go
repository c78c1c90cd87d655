package parallel

import (
	"cmp"
	"runtime"
	"sync/atomic"
)

// fixedWorkerCount is 0 until AddSpareThreads is called.
var fixedWorkerCount atomic.Int64

// CountWorkers returns the number of goroutines that one computation may keep busy.
func CountWorkers() int { return cmp.Or(int(fixedWorkerCount.Load()), runtime.GOMAXPROCS(0)) }

// CountWorkersFor returns the workers for itemCount items. Waking a worker costs CPU time, and the whole loop waits if
// one loses its CPU, so itemsPerWorker should take about half a millisecond.
func CountWorkersFor(itemCount, itemsPerWorker int) int {
	return min(CountWorkers(), 1+itemCount/itemsPerWorker)
}

// AddSpareThreads raises GOMAXPROCS without changing CountWorkers, so that two computations still
// leave threads for the network. Go preempts a busy goroutine only after 10 ms, whereas the
// operating system soon runs a thread that wakes.
func AddSpareThreads() {
	workerCount := CountWorkers()
	fixedWorkerCount.Store(int64(workerCount))
	runtime.GOMAXPROCS(2*workerCount + 2)
}
