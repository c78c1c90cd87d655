package memory

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"kiwara.example/kiwara/internal/platform/parallel"
)

const (
	// A heap beyond its reservation grows by its share that has pointers, but at least by minGCPercent. Collecting
	// lists without pointers costs much less than page faults.
	minGCPercent = 25
	// A large heap is mostly idle state, whose size does not raise the rate of allocation. So it grows
	// by at most maxGrowthBytes, or by largeHeapGCPercent if that is more.
	maxGrowthBytes     = 512 << 20
	largeHeapGCPercent = 12
	// Each collection stops every thread twice, which takes up to 300 ms on a saturated CPU. So a small heap
	// grows by at least minGrowthBytes (journal/bug-2062-paused-matchers.md).
	minGrowthBytes = 64 << 20
	// minScannedBytes is the heap size below which the runtime applies its own minimum goal.
	minScannedBytes      = 4 << 20
	runtimeOverheadBytes = 64 << 20
)

// ReserveHeap gives the process a heap of at least sizeBytes: on Linux it faults the pages in now,
// and it collects garbage only when they are used up. A later rise in load then causes no page fault.
// Once the live heap approaches sizeBytes, the heap grows with it. Call it at most once.
func ReserveHeap(sizeBytes int64) { prepareHeap(sizeBytes)(parallel.CountWorkers()) }

// ReserveHeapLazily is ReserveHeap, but leaves it to populate to fault in the pages, on few threads.
// While populate runs, the process's own page faults are several times slower (journal/sites.md).
func ReserveHeapLazily(sizeBytes int64) (populate func()) {
	populateOnWorkers := prepareHeap(sizeBytes)
	return func() { populateOnWorkers(1 + parallel.CountWorkers()/16) }
}

func prepareHeap(sizeBytes int64) (populate func(workerCount int)) {
	// Fragmentation spreads a full heap over about a tenth more pages.
	populate = preparePopulation(sizeBytes + sizeBytes/10)
	keepHeapGoal(heapRange{sizeBytes, debug.SetMemoryLimit(-1)})
	return populate
}

// heapRange is the reserved size of the heap, and the memory limit that was set before.
type heapRange struct{ sizeBytes, maxBytes int64 }

// keepHeapGoal keeps the next collection's goal within bounds, now and after every collection.
func keepHeapGoal(bounds heapRange) {
	sizeBytes := bounds.sizeBytes
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(samples)
	liveBytes := int64(samples[0].Value.Uint64())
	scannedBytes := max(liveBytes+int64(samples[1].Value.Uint64()+samples[2].Value.Uint64()), minScannedBytes)
	percent, limitBytes := 100*(sizeBytes-liveBytes)/scannedBytes, int64(math.MaxInt64)
	growthPercent := computeGrowthPercent(scannedBytes, int64(samples[3].Value.Uint64()))
	if percent > growthPercent {
		// If the live heap jumps, the percentage is too high until the next call.
		limitBytes = sizeBytes + sizeBytes/4 + runtimeOverheadBytes
	}
	debug.SetGCPercent(int(max(percent, growthPercent)))
	debug.SetMemoryLimit(min(limitBytes, bounds.maxBytes))
	// An unreachable object's cleanup runs after the next collection.
	runtime.AddCleanup(new(*byte), keepHeapGoal, bounds)
}

// computeGrowthPercent returns the GC percentage of a heap beyond its reservation, of which pointerBytes may hold pointers.
func computeGrowthPercent(heapBytes, pointerBytes int64) int64 {
	percent := min(100, max(minGCPercent, 100*pointerBytes/heapBytes))
	percent = min(percent, max(100*maxGrowthBytes/heapBytes, largeHeapGCPercent))
	return max(percent, 100*minGrowthBytes/heapBytes)
}
