package fix

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// diskTimeout applies under CancelOnDisconnect. A blocked disk access stops the session and the client's callbacks, so
// the bridge could neither detect a disconnect nor follow its cancels.
const diskTimeout = 10 * time.Second

// diskWatchdog detects a journal that makes no progress. It is safe for concurrent use.
type diskWatchdog struct {
	// timeout is 0 for no limit.
	timeout     time.Duration
	hasProgress atomic.Bool
}

// run returns the result of operation, or a journalError while operation is still blocked. It counts ticks instead of
// elapsed time, so that a pause of the process is no timeout.
func (w *diskWatchdog) run(operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	ticks := time.Tick(retryInterval)
	for stalled := time.Duration(0); w.timeout == 0 || stalled < w.timeout; stalled += retryInterval {
		select {
		case err := <-result:
			return err
		case <-ticks:
		}
		if w.hasProgress.Swap(false) {
			stalled = 0
		}
	}
	return journalError{fmt.Errorf("the disk has not responded for %s, which is the limit with --cancel-on-disconnect; check the disk", w.timeout)}
}

// reportProgress runs until ctx ends. Every disk access of an open journal holds one of the mutexes that it takes.
func (j *journal) reportProgress(ctx context.Context) {
	for retryPolicy.Wait(ctx, 0) == nil {
		j.logMutex.Lock()
		j.mutex.Lock()
		j.watchdog.hasProgress.Store(true)
		j.mutex.Unlock()
		j.logMutex.Unlock()
	}
}
