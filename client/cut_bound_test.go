package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// The network cuts batch 1,000 at the start. The gateway is at batch 100, passes 200 and 300 while it catches up, and then follows.
func TestCutBoundIgnoresOldCutsWhateverTheClock(t *testing.T) {
	const interval, startBatch = 200 * time.Millisecond, 1000
	networkStart := time.Unix(1_800_000_000, 0)
	for _, clockLead := range []time.Duration{0, -time.Hour, time.Second} {
		bound := newCutBound(networkStart.Add(clockLead))
		var boundBatch uint64
		for pollIndex, batch := range []int64{100, 100, 200, 300, 1004, 1005, 1006} {
			cut := protocol.CutHeader{Batch: uint64(batch), TimeMS: networkStart.Add(time.Duration(batch-startBatch) * interval).UnixMilli()}
			var isKnown bool
			boundBatch, isKnown = bound.observeCut(cut, bound.startTime.Add(time.Duration(pollIndex)*interval))
			require.False(t, isKnown && (batch == 100 || batch < startBatch && clockLead >= 0), "clockLead %s, batch %d", clockLead, batch)
		}
		require.InDelta(t, 1004, boundBatch, 1, "clockLead %s", clockLead)
	}
}
