package memory

import (
	"os"
	"runtime"
	"runtime/debug"
)

// ReserveHeap gives the process a heap of a fixed size: it faults the pages in now, keeps them, and
// collects garbage only when they are used up. A later rise in load then causes no page fault.
// The live heap must stay well below sizeBytes, or the collector runs continuously.
func ReserveHeap(sizeBytes int64) {
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(sizeBytes)
	// The runtime keeps the heap a little below the limit, which also covers stacks and metadata.
	block := make([]byte, sizeBytes/10*9)
	for offset := 0; offset < len(block); offset += os.Getpagesize() {
		block[offset] = 1
	}
	runtime.KeepAlive(block)
	runtime.GC()
}
