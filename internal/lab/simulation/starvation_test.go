package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
)

// sendCancelsSteadily submits one cancel every few milliseconds, so that each of a gateway's flushes makes a chunk.
func (s *simulation) sendCancelsSteadily(duration time.Duration) {
	const spacing = 5 * time.Millisecond
	for index := range int(duration / spacing) {
		c := s.clients[index%len(s.clients)]
		c.submit(c.traders[0].ID, cancelOperation)
		s.runFor(spacing)
	}
}

func TestMatchersOnOneSlowCPUKeepSettling(t *testing.T) {
	const eventDuration, maxGap = 300 * time.Microsecond, 3 * time.Second
	runScriptInModes(t, escrowOnly, nil, func(s *simulation) {
		cpu := &sharedCPU{eventDuration: eventDuration}
		for index := range s.network.Matchers {
			s.getMachine(node.Matcher(index)).cpu = cpu
		}
		firstBatch := s.monitor.watermark
		s.sendCancelsSteadily(20 * time.Second)
		s.heal()
		s.waitForNextSettlement()
		t.Log(s.monitor.watermark-firstBatch, "batches; longest gap", s.monitor.maxSettlementGap)
		require.Less(t, s.monitor.maxSettlementGap, maxGap)
	})
}
