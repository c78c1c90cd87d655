package fix

import (
	"fmt"
	"time"
)

// diskTimeout fails the journal under CancelOnDisconnect. A blocked sync stops the session and the client's callbacks,
// so the bridge could neither detect a disconnect nor follow its cancels.
const diskTimeout = 10 * time.Second

// diskWatchdog turns a disk operation that does not return into an error.
type diskWatchdog struct {
	// timeout is 0 for no limit.
	timeout time.Duration
	// hasExpired is set once an operation has exceeded timeout. That operation may still be running.
	hasExpired bool
}

// runOperation counts ticks instead of elapsed time, so that a pause of the process is no timeout.
func (w *diskWatchdog) runOperation(operation func() error) error {
	if w.timeout == 0 {
		return operation()
	}
	result := make(chan error, 1)
	go func() { result <- operation() }()
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	for range w.timeout / retryInterval {
		select {
		case err := <-result:
			return err
		case <-ticker.C:
		}
	}
	w.hasExpired = true
	return fmt.Errorf("the disk has not responded for %s, which is the limit with --cancel-on-disconnect; check the disk, and restart the bridge", w.timeout)
}
