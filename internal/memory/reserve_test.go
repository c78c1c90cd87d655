package memory

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveHeapKeepsFreePagesResident(t *testing.T) {
	const sizeBytes = 256 << 20
	debug.FreeOSMemory()
	ReserveHeap(sizeBytes)
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	require.Greater(t, statistics.HeapIdle-statistics.HeapReleased, uint64(sizeBytes/2))
	require.Greater(t, statistics.NextGC, uint64(sizeBytes/2))
}
