package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

func TestLowLatencyPresetKeepsTheDurations(t *testing.T) {
	t.Parallel()
	listDurations := func(p protocol.Parameters) (durations []time.Duration) {
		for _, batchCount := range []uint64{p.MaxExpiryBatches, p.MaxUnsettledBatches, p.SnapshotIntervalBatches, p.WithholdingWindowBatches} {
			durations = append(durations, time.Duration(batchCount)*p.BatchInterval())
		}
		return durations
	}
	parameters, err := protocol.PresetLowLatency.BuildParameters()
	require.NoError(t, err)
	require.NoError(t, parameters.Validate())
	require.Equal(t, 50*time.Millisecond, parameters.BatchInterval())
	require.Equal(t, listDurations(protocol.DefaultParameters()), listDurations(parameters))

	_, err = protocol.Preset("fast").BuildParameters()
	require.ErrorContains(t, err, `preset is "fast", expected single-site, multi-site or low-latency`)
}
