package sizing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPUMeterTakesTheHigherOfMachineAndProcess(t *testing.T) {
	require.Zero(t, new(CPUMeter).MeasureUtilization())
	current, err := readCPUSample()
	require.NoError(t, err)
	for usedSeconds, expected := range map[float64]float64{1000: 0.3, 9000: 0.9} {
		meter := CPUMeter{cpuSample{current.takenAt.Add(-10_000 * time.Second), current.idleSeconds - 7000, current.usedSeconds - usedSeconds}}
		require.InDelta(t, expected, meter.MeasureUtilization(), 0.01)
	}
}
