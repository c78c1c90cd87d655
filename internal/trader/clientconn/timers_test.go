package clientconn

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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
		go runBatch(tasks)
		started.Wait()
		require.Equal(t, 6*maxTaskWait, time.Since(startTime))
	})
}

func TestTimersAreRoundedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timers, fired := newTimerBatches(func(run func()) { run() }), make(chan time.Duration)
		for _, delay := range []time.Duration{timerResolution + 1, timerResolution, 1, 0} {
			timers.scheduleTask(delay, func() { fired <- time.Since(timers.origin) })
		}
		for _, expected := range []time.Duration{0, timerResolution, timerResolution, 2 * timerResolution} {
			require.Equal(t, expected, <-fired)
		}
	})
}
