package memory

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestReserveHeapKeepsFreePagesResident(t *testing.T) {
	const sizeBytes = 256 << 20
	debug.FreeOSMemory()
	ReserveHeap(sizeBytes)
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	process, err := procfs.Self()
	require.NoError(t, err)
	status, err := process.Stat()
	require.NoError(t, err)
	require.Greater(t, status.ResidentMemory(), sizeBytes)
	require.Greater(t, statistics.NextGC, uint64(sizeBytes/2))
}
