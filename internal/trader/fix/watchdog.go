package fix

import (
	"fmt"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/platform/storage"
)

// diskTimeout fails the journal under CancelOnDisconnect. A blocked disk access stops the session and the client's callbacks,
// so the bridge could neither detect a disconnect nor follow its cancels.
const diskTimeout = 10 * time.Second

// diskWatchdog turns a disk operation that does not return into an error. It is safe for concurrent use.
type diskWatchdog struct {
	// timeout is 0 for no limit.
	timeout time.Duration
	// hasExpired is set once an operation has exceeded timeout. That operation may still be running, and every later one fails at once.
	hasExpired atomic.Bool
}

// runWithTimeout counts ticks instead of elapsed time, so that a pause of the process is no timeout.
func runWithTimeout[T any](w *diskWatchdog, operation func() (T, error)) (T, error) {
	if w.timeout == 0 {
		return operation()
	}
	if !w.hasExpired.Load() {
		var result T
		done := make(chan error, 1)
		go func() {
			var err error
			result, err = operation()
			done <- err
		}()
		ticker := time.NewTicker(retryInterval)
		defer ticker.Stop()
		for range w.timeout / retryInterval {
			select {
			case err := <-done:
				return result, err
			case <-ticker.C:
			}
		}
		w.hasExpired.Store(true)
	}
	var zero T
	return zero, fmt.Errorf("the disk has not responded for %s, which is the limit with --cancel-on-disconnect; check the disk, and restart the bridge", w.timeout)
}

func (w *diskWatchdog) runOperation(operation func() error) error {
	_, err := runWithTimeout(w, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// timeoutFS applies a watchdog to the accesses of a directory and its files. The journal uses no subdirectory.
type timeoutFS struct {
	storage.FS
	watchdog *diskWatchdog
}

func (d timeoutFS) openFile(open func(string) (storage.File, error), name string) (storage.File, error) {
	file, err := runWithTimeout(d.watchdog, func() (storage.File, error) { return open(name) })
	if err != nil {
		return nil, err
	}
	return timeoutFile{file, d.watchdog}, nil
}

func (d timeoutFS) Create(name string) (storage.File, error) { return d.openFile(d.FS.Create, name) }

func (d timeoutFS) Open(name string) (storage.File, error) { return d.openFile(d.FS.Open, name) }

func (d timeoutFS) Remove(name string) error {
	return d.watchdog.runOperation(func() error { return d.FS.Remove(name) })
}

func (d timeoutFS) Rename(oldName, newName string) error {
	return d.watchdog.runOperation(func() error { return d.FS.Rename(oldName, newName) })
}

func (d timeoutFS) List() ([]string, error) { return runWithTimeout(d.watchdog, d.FS.List) }

func (d timeoutFS) Sync() error { return d.watchdog.runOperation(d.FS.Sync) }

type timeoutFile struct {
	file     storage.File
	watchdog *diskWatchdog
}

// ReadAt uses its own buffer, because a read that has timed out may still complete.
func (f timeoutFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.watchdog.timeout == 0 {
		return f.file.ReadAt(destination, offset)
	}
	buffer := make([]byte, len(destination))
	count, err := runWithTimeout(f.watchdog, func() (int, error) { return f.file.ReadAt(buffer, offset) })
	return copy(destination, buffer[:count]), err
}

// WriteAt may still read data after a timeout.
func (f timeoutFile) WriteAt(data []byte, offset int64) (int, error) {
	return runWithTimeout(f.watchdog, func() (int, error) { return f.file.WriteAt(data, offset) })
}

func (f timeoutFile) Truncate(size int64) error {
	return f.watchdog.runOperation(func() error { return f.file.Truncate(size) })
}

func (f timeoutFile) Size() (int64, error) { return runWithTimeout(f.watchdog, f.file.Size) }

func (f timeoutFile) Sync() error { return f.watchdog.runOperation(f.file.Sync) }

func (f timeoutFile) DropCache() error { return f.watchdog.runOperation(f.file.DropCache) }

func (f timeoutFile) Close() error { return f.watchdog.runOperation(f.file.Close) }
