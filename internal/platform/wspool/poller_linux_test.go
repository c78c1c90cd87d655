package wspool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollDelayFollowsTheEventRateWithinItsLimit(t *testing.T) {
	getMaxDelay := func() time.Duration { return 5 * time.Millisecond }
	require.Equal(t, 2*time.Millisecond, computePollDelay(time.Millisecond, 8, getMaxDelay))
	require.Equal(t, 5*time.Millisecond, computePollDelay(4*time.Millisecond, 32, getMaxDelay))
	require.Equal(t, 2*time.Millisecond, computePollDelay(4*time.Millisecond, 2*eventsPerPoll, getMaxDelay))
	require.Equal(t, minPollDelay, computePollDelay(time.Millisecond, 8, nil))
	require.Equal(t, minPollDelay, computePollDelay(4*time.Millisecond, 32, func() time.Duration { return 0 }))
}

func TestBulkTransferShortensThePollDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, timer, start := New(Config{}), time.NewTimer(0), time.Now()
		pool.shortenPollDelay()
		require.Equal(t, minPollDelay, sleepBeforePoll(timer, time.Second, pool.bulkTransfers))
		require.Equal(t, time.Second, sleepBeforePoll(timer, time.Second, pool.bulkTransfers))
		require.Equal(t, time.Second+minPollDelay, time.Since(start))
	})
}
