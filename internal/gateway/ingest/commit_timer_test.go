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
// Until it has, no envelope may wait long for a flush although it could still make the cut.
func TestLastIncludedFlushFollowsTheCut(t *testing.T) {
	const noticeDelay, jitter, queueBatch, queueBatchCount, checkedBatch, lastBatch = 10 * time.Millisecond, 2 * time.Millisecond, 50, 10, 120, 500
	for _, interval := range []time.Duration{50 * time.Millisecond, 200 * time.Millisecond} {
		var timer commitTimer
		var schedule cutSchedule
		var pending []*pendingChunk
		var now, deadline time.Duration
		random := rand.New(rand.NewPCG(1, uint64(interval)))
		chunkCount := 0
		for batch := range time.Duration(lastBatch) {
			batchTime := (batch + 1) * interval
			for ; now < batchTime+noticeDelay; now = timer.smallAt {
				pending = append(pending, &pendingChunk{sentAt: now})
				timer.recordFlush(now, deadline+interval, interval, true)
			}
			cutAt := batchTime - time.Duration(random.Int64N(int64(jitter)))
			if batch >= queueBatch && batch < queueBatch+queueBatchCount {
				cutAt -= interval / 5
			}
			included, excluded := pending, (*pendingChunk)(nil)
			if index := slices.IndexFunc(pending, func(chunk *pendingChunk) bool { return chunk.sentAt > cutAt }); index >= 0 {
				included, excluded = pending[:index], pending[index]
			}
			pending, chunkCount = pending[len(included):], chunkCount+len(included)
			deadline = schedule.recordCut(batchTime.Milliseconds(), batchTime+noticeDelay, included, excluded, interval)
			timer.recordCut(included, deadline, interval)
			if unflushedTime := cutAt - included[len(included)-1].sentAt; batch >= checkedBatch {
				require.Less(t, unflushedTime, 2*maxStep, "batch %d of %s", batch, interval)
			} else if batch > queueBatch+queueBatchCount {
				require.Less(t, unflushedTime, interval/8, "batch %d of %s", batch, interval)
			}
		}
		t.Log(float64(chunkCount) / lastBatch)
		require.Less(t, chunkCount, 6*lastBatch)
	}
}
