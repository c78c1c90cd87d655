package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/workload"
)

func TestHeapIsReservedWhenTheTotalDoesNotFit(t *testing.T) {
	availableBytes := readAvailableBytes()
	if availableBytes == 0 {
		t.Skip("the system does not report its available memory")
	}
	const processCount = 100
	model, load := heapModel{perAccount: availableBytes}, &workload.Workload{Accounts: 1, Phases: []workload.Phase{{}}}
	require.Positive(t, model.computeReservedBytes(load, processCount))
	require.Positive(t, model.computeDedicatedBytes(load))
	require.Less(t, model.computeDedicatedBytes(load), int64(availableBytes))
}
