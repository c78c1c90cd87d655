package ingest

import (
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
	require.LessOrEqual(t, flushCount, 9*batchCount)

	timer.recordFlush(interval/4, deadline, interval, false)
	require.Equal(t, timer.largeAt, timer.smallAt)
}
