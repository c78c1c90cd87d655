package memory

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	maxHugePageHeapBytes = 4 << 30
	// blockBytes is small because the runtime clears a whole block if any of its pages was used before.
	blockBytes = 8 << 20
)

// EnableHugePages asks Linux for transparent huge pages under the first 4 GiB of the Go heap, or half of the
// machine's memory if that is less. Call it once, before the heap grows.
//
// The runtime has no such setting, but it never unmaps heap addresses and allocates from the lowest free ones. So
// this function grows the heap without touching it, marks those addresses and frees them again.
func EnableHugePages() {
	var system unix.Sysinfo_t
	if unix.Sysinfo(&system) != nil {
		return
	}
	blocks := make([][]byte, int(min(maxHugePageHeapBytes, float64(system.Totalram)*float64(system.Unit)/2)/blockBytes))
	for i := range blocks {
		if blocks[i] = make([]byte, blockBytes); unix.Madvise(blocks[i], unix.MADV_HUGEPAGE) != nil {
			break
		}
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
