package backoff_test

import (
	"bytes"
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/backoff"
)

var policy = backoff.Policy{Initial: 100 * time.Millisecond, Max: time.Second}

// constantRandom fills a buffer with one byte.
type constantRandom byte

func (r constantRandom) FillRandom(buffer []byte) {
	copy(buffer, bytes.Repeat([]byte{byte(r)}, len(buffer)))
}

func TestDelayDoublesUpToMaxAndJitterAddsUpToHalf(t *testing.T) {
	for retryCount, expectedMS := range map[int]time.Duration{-1: 100, 0: 100, 1: 200, 3: 800, 4: 1000, 64: 1000, math.MaxInt: 1000} {
		expected := expectedMS * time.Millisecond
		require.Equal(t, expected, policy.DrawDelay(retryCount, constantRandom(0)), "retryCount %d", retryCount)
		longest := policy.DrawDelay(retryCount, constantRandom(math.MaxUint8))
		require.Less(t, longest, expected*3/2)
		require.Greater(t, longest, expected*149/100)
	}
}

func TestWaitEndsAfterTheDelayOrWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		require.NoError(t, policy.Wait(t.Context(), 1))
		require.WithinRange(t, time.Now(), startedAt.Add(200*time.Millisecond), startedAt.Add(300*time.Millisecond))

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, policy.Wait(ctx, 0), context.DeadlineExceeded)
	})
}
