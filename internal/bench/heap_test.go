package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/workload"
)

func TestReservedHeapDependsOnLocalProcessesOnly(t *testing.T) {
	availableBytes := readAvailableBytes()
	if availableBytes == 0 {
		t.Skip("the system does not report its available memory")
	}
	const processCount = 100
	model, load := heapModel{perAccount: availableBytes}, &workload.Workload{Accounts: 1, Phases: []workload.Phase{{}}}
	require.Zero(t, model.computeReservedBytes(load, processCount, processCount))
	require.Equal(t, int64(availableBytes/processCount), model.computeReservedBytes(load, processCount, 1))
}
