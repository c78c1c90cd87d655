package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster"
)

func TestCheckerTimeAfterTheLoadCountsInItsPhases(t *testing.T) {
	load := &workload.Workload{Phases: []workload.Phase{{DurationSeconds: 10, Rate: 100}, {DurationSeconds: 10, Rate: 300}}}
	var samples []resourceSample
	for index := range 3 {
		usage := map[string]cluster.Usage{roleChecker: {CPUSeconds: float64(index)}}
		samples = append(samples, resourceSample{at: time.Duration(index) * 10 * time.Second, usage: usage})
	}
	addLateCheckerUsage(samples, load, cluster.Usage{CPUSeconds: 22})
	require.InDelta(t, 0.6, summarizeResources(samples[0], samples[1], 0).CPUCores[roleChecker], 0)
	require.InDelta(t, 1.6, summarizeResources(samples[1], samples[2], 0).CPUCores[roleChecker], 0)
}
