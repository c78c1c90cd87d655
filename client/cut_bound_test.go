package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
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

// simulateCutWait polls a gateway that settles a batch in each interval, until stallTime has elapsed.
func simulateCutWait(clockLead, stallTime time.Duration) (elapsed time.Duration, isKnown bool) {
	const interval, timeout = 200 * time.Millisecond, 8 * time.Second
	networkStart := time.Unix(1_800_000_000, 0)
	bound := newCutBound(networkStart.Add(clockLead))
	for ; ; elapsed += interval {
		now, cutOffset := bound.startTime.Add(elapsed), min(elapsed, stallTime)
		cut := protocol.CutHeader{Batch: 1000 + uint64(cutOffset/interval), TimeMS: networkStart.Add(cutOffset).UnixMilli()}
		if _, isKnown = bound.observeCut(cut, now); isKnown || bound.isOverdue(cut.Batch, now, timeout) {
			return elapsed, isKnown
		}
	}
}

func TestCutWaitOutlastsAClockLeadWhileBatchesSettle(t *testing.T) {
	for _, clockLead := range []time.Duration{15 * time.Second, time.Minute} {
		elapsed, isKnown := simulateCutWait(clockLead, time.Hour)
		require.True(t, isKnown)
		require.Equal(t, clockLead, elapsed)
	}
	elapsed, isKnown := simulateCutWait(15*time.Second, time.Second)
	require.False(t, isKnown)
	require.Equal(t, 9*time.Second, elapsed)
}

func TestOwnCutCountsOnlyIfItsChunkFollowsTheCall(t *testing.T) {
	bound := newCutBound(time.Unix(1_800_000_000, 0))
	queriedAt := bound.startTime.Add(time.Second)
	for _, ownCut := range []*kiwarav1.OwnCut{{}, {Batch: 100, ChunkAgeUs: 1_000_001}} {
		_, isKnown := bound.observeOwnCut(ownCut, queriedAt)
		require.False(t, isKnown, ownCut)
	}
	for _, ownBatch := range []uint64{101, 102} {
		batch, isKnown := bound.observeOwnCut(&kiwarav1.OwnCut{Batch: ownBatch, ChunkAgeUs: 1_000_000}, queriedAt)
		require.True(t, isKnown)
		require.EqualValues(t, 101, batch, "a later chunk must not prolong the wait")
	}
}

func TestProgressIsPolledWithinALongBatchInterval(t *testing.T) {
	require.Equal(t, 200*time.Millisecond, computePollInterval(&protocol.Parameters{BatchIntervalMS: 200}))
	require.Equal(t, time.Second, computePollInterval(&protocol.Parameters{BatchIntervalMS: 15_000}))
}
