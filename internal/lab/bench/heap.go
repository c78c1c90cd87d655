package bench

import (
	"github.com/prometheus/procfs"

	"kiwara.example/kiwara/internal/lab/workload"
)

// heapModel estimates the heap, in bytes, of the checker or of all generators.
// Reserving it before the run keeps page faults out of the first seconds of load.
// An estimate that is too low only brings some of them back.
type heapModel struct {
	perAccount, perConnection, perOperationPerSecond float64
}

var (
	generatorHeapModel = heapModel{perConnection: 250_000, perOperationPerSecond: 5000}
	checkerHeapModel   = heapModel{perAccount: 300, perOperationPerSecond: 4000}
)

// maxReservedMemoryShare bounds one role's part of the available memory.
const maxReservedMemoryShare = 0.12

// maxSpoolMemoryShare bounds the part that holds the history that the checker has not read.
const maxSpoolMemoryShare = 0.25

func (m heapModel) computeTotalBytes(load *workload.Workload) float64 {
	return m.perAccount*float64(load.Accounts) + m.perConnection*float64(load.EstimateConnections()) + m.perOperationPerSecond*load.MaxRate()
}

// computeReservedBytes returns the heap of each of processCount processes.
func (m heapModel) computeReservedBytes(load *workload.Workload, processCount int) int64 {
	return m.computeDedicatedBytes(load) / int64(processCount)
}

// computeDedicatedBytes returns the heap of a process on a machine of its own. It does not
// divide the total, because the generator of the hot trader needs much more than an equal part.
func (m heapModel) computeDedicatedBytes(load *workload.Workload) int64 {
	return int64(min(m.computeTotalBytes(load), maxReservedMemoryShare*readAvailableBytes()))
}

// ComputeCoordinatorHeapBytes returns the heap to reserve in the process that calls Run.
func ComputeCoordinatorHeapBytes(load *workload.Workload) int64 {
	return checkerHeapModel.computeReservedBytes(load, 1)
}

// canSpoolInMemory reports whether the history of load probably fits the memory of the generators' spools.
func canSpoolInMemory(load *workload.Workload) bool {
	// This is twice the mean, since the generator of the hot trader has more than an equal part.
	const historyBytesPerOperation = 250
	// A subscriber records about 250 bytes per batch, and a batch takes at least 50 ms with any preset.
	const historyBytesPerSubscriberSecond = 5000
	subscriberSeconds := float64(load.MarketDataSubscribers) * load.Duration().Seconds()
	return countOperations(load.Phases)*historyBytesPerOperation+subscriberSeconds*historyBytesPerSubscriberSecond <= maxSpoolMemoryShare*readAvailableBytes()
}

// readAvailableBytes returns 0 on a system without /proc.
func readAvailableBytes() float64 {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	info, err := fileSystem.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0
	}
	return float64(*info.MemAvailableBytes)
}
