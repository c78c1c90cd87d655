package sizing

import (
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/priority"
)

// minReservedBytes is the heap size below which a reservation gains nothing.
const minReservedBytes = 16 << 20

// ReadMachine returns the limits of this process's container, or else of its machine.
func ReadMachine() Machine {
	// An unknown size is 0, which reserves nothing.
	memoryBytes, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	containerBytes, err := memlimit.FromCgroup()
	if err != nil || os.Getenv("GOMEMLIMIT") != "" {
		containerBytes = 0
	}
	return Machine{
		ContainerBytes: int64(containerBytes),
		CPUCount:       runtime.GOMAXPROCS(0), MemoryBytes: int64(memoryBytes),
		HasFixedThreads: os.Getenv("GOMAXPROCS") != "", HasFixedHeap: os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "",
	}
}

// Apply configures this process. Call it at most once.
// It returns the function that faults in the reserved heap.
func (p Plan) Apply() (populateHeap func()) {
	runtime.GOMAXPROCS(p.WorkerCount)
	if slice, err := time.ParseDuration(os.Getenv("NODE_SLICE")); err == nil {
		priority.SetTimeSlice(slice)
	}
	if p.HasSpareThreads {
		parallel.AddSpareThreads()
	}
	if p.MemoryLimitBytes > 0 {
		debug.SetMemoryLimit(p.MemoryLimitBytes)
	}
	if p.HeapBytes >= minReservedBytes {
		return memory.ReserveHeapLazily(p.HeapBytes)
	}
	return func() {}
}
