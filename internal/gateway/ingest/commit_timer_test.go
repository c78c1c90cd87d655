package ingest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallChunksAreFewAndMissNoDeadline(t *testing.T) {
	const interval, deadline, batchCount = 200 * time.Millisecond, time.Second, 50
	var timer commitTimer
	flushCount := 0
	for now := time.Duration(0); now < batchCount*interval; now = timer.smallAt {
		timer.recordFlush(now, deadline, interval, true)
		flushCount++
		require.LessOrEqual(t, timer.largeAt-now, interval/minFlushesPerBatch)
		if timer.smallAt/interval > now/interval {
			require.LessOrEqual(t, timer.smallAt-now, interval/maxFlushesPerBatch, "the wait across the deadline after %s", now)
		}
	}
	require.LessOrEqual(t, flushCount, 5*batchCount)

	timer.recordFlush(interval/4, deadline, interval, false)
	require.Equal(t, timer.largeAt, timer.smallAt)
}

// Envelopes are always waiting. For ten batches a queue makes chunks need a longer lead, and the deadline must return afterwards.
func TestLastIncludedFlushFollowsTheCut(t *testing.T) {
	const noticeDelay, jitter, queueBatch, checkedBatch, lastBatch = 10 * time.Millisecond, 2 * time.Millisecond, 50, 300, 500
	for _, interval := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		var timer commitTimer
		var schedule cutSchedule
		var pending []*pendingChunk
		var now, deadline time.Duration
		random := rand.New(rand.NewPCG(1, uint64(interval)))
		for batch := range time.Duration(lastBatch) {
			batchTime := (batch + 1) * interval
			for ; now < batchTime+noticeDelay; now = timer.smallAt {
				pending = append(pending, &pendingChunk{sentAt: now})
				timer.recordFlush(now, deadline, interval, true)
			}
			cutAt := batchTime - time.Duration(random.Int64N(int64(jitter)))
			if batch >= queueBatch && batch < queueBatch+10 {
				cutAt -= interval / 5
			}
			included, excluded := pending, (*pendingChunk)(nil)
			if index := slices.IndexFunc(pending, func(chunk *pendingChunk) bool { return chunk.sentAt > cutAt }); index >= 0 {
				included, excluded = pending[:index], pending[index]
			}
			pending = pending[len(included):]
			deadline = schedule.recordCut(batchTime.Milliseconds(), batchTime+noticeDelay, included, excluded, interval)
			if batch >= checkedBatch {
				require.Less(t, cutAt-included[len(included)-1].sentAt, 2*maxStep, "batch %d of %s", batch, interval)
			}
		}
	}
}
