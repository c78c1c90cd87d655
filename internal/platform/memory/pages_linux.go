package memory

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"

	"kiwara.example/kiwara/internal/platform/parallel"
)

const (
	maxHugePageHeapBytes = 4 << 30
	// blockBytes is small because the runtime clears a whole block if any of its pages was used before.
	blockBytes = 8 << 20
)

// EnableHugePages asks Linux for transparent huge pages under the first 4 GiB of the Go heap, or half of the
// machine's memory if that is less. Call it once, before the heap grows.
func EnableHugePages() {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	adviseBlocks(listHeapBlocks(int64(min(maxHugePageHeapBytes, float64(system.Totalram)*float64(system.Unit)/2))), unix.MADV_HUGEPAGE, 1)
}

// preparePopulation returns a function that faults in the next sizeBytes of the heap. The runtime believes that it has released
// those pages, so it leaves them resident. In a virtual machine whose host must supply the pages,
// one thread takes several seconds per GiB.
func preparePopulation(sizeBytes int64) (populate func(workerCount int)) {
	addresses := listHeapBlocks(sizeBytes)
	return func(workerCount int) { adviseBlocks(addresses, unix.MADV_POPULATE_WRITE, workerCount) }
}

// listHeapBlocks returns the addresses of the blocks that form the next sizeBytes of the heap.
//
// The runtime never unmaps heap addresses and allocates from the lowest free ones. So this function grows the heap
// without touching it, and frees those addresses again.
func listHeapBlocks(sizeBytes int64) []uintptr {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks, addresses := make([][]byte, sizeBytes/blockBytes), make([]uintptr, sizeBytes/blockBytes)
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		addresses[i] = uintptr(unsafe.Pointer(&blocks[i][0]))
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
	return addresses
}

// adviseBlocks gives advice, which must not change any content.
func adviseBlocks(addresses []uintptr, advice uintptr, workerCount int) {
	parallel.Run(len(addresses), workerCount, func(i int) {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, addresses[i], blockBytes, advice) // An older kernel may refuse it.
	})
}
