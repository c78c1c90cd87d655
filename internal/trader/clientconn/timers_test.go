package clientconn

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestBlockedTasksDelayTheirBatchLogarithmically(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var tasks []func()
		var started sync.WaitGroup
		for range 127 {
			started.Add(1)
			tasks = append(tasks, func() {
				started.Done()
				started.Wait()
			})
		}
		startTime := time.Now()
		go runBatch(tasks, nil)
		started.Wait()
		require.Equal(t, 6*maxTaskWait, time.Since(startTime))
	})
}

func TestTimersAreRoundedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timers, fired := newTimerBatches(func(run func()) { run() }, nil), make(chan time.Duration)
		for _, delay := range []time.Duration{timerResolution + 1, timerResolution, 1, 0} {
			timers.scheduleTask(delay, func() { fired <- time.Since(timers.origin) })
		}
		for _, expected := range []time.Duration{0, timerResolution, timerResolution, 2 * timerResolution} {
			require.Equal(t, expected, <-fired)
		}
	})
}

func TestBlockedTaskDelaysTheSignaturesOfItsBatchOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue signingQueue
		var finished sync.WaitGroup
		var tasks []func()
		for requestCount := 1; requestCount <= 3; requestCount++ {
			key, digest := protocoltest.DeriveKey("trader", requestCount), [32]byte{byte(requestCount)}
			finished.Add(1)
			tasks = append(tasks, func() {
				queue.addJob(slices.Repeat([]signature.Request{{Key: key, Digest: digest}}, requestCount), func(signatures []signature.Signature) {
					assert.Equal(t, slices.Repeat([]signature.Signature{key.Sign(digest)}, requestCount), signatures)
					finished.Done()
				})
			})
		}
		startTime := time.Now()
		runBatch(append(tasks, finished.Wait), queue.signJobs)
		require.Equal(t, maxTaskWait, time.Since(startTime))
	})
}
