package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/node"
)

// Batches should keep settling, however slowly, while the matchers together handle 1,000 events a second.
func TestMatchersOnOneVerySlowCPUKeepSettling(t *testing.T) {
	const eventDuration, loadDuration = time.Millisecond, 12 * time.Second
	var settledCount uint64
	runScriptInModes(t, escrowOnly, nil, func(s *simulation) {
		cpu := &sharedCPU{eventDuration: eventDuration}
		for index := range s.network.Matchers {
			s.getMachine(node.Matcher(index)).cpu = cpu
		}
		// A batch that was cut before the slowdown does not count.
		s.sendCancelsSteadily(2 * time.Second)
		firstBatch := s.monitor.watermark
		s.sendCancelsSteadily(loadDuration)
		settledCount = s.monitor.watermark - firstBatch
		s.heal()
		s.waitForNextSettlement()
	})
	knownissue.ExpectFailure(t, 1160, func(t testing.TB) { require.Positive(t, settledCount, "batches that settled in %s", loadDuration) })
}
