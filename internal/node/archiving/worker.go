// Package archiving runs the object store tasks of a node, and reports their failures to its operator.
package archiving

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/platform/storage"
)

// slowTaskDuration bounds the time for which a store that neither answers nor fails goes unreported.
const slowTaskDuration = 30 * time.Second

// Worker accesses stores off the event loop, one task at a time, and pauses after a failure.
// Call its methods on the event loop.
type Worker struct {
	environment node.Environment
	queue       node.Queue
	retryPolicy backoff.Policy

	isBusy             bool
	startedAt, retryAt time.Duration
	err                error
	// failureCount counts the consecutive tasks that have failed.
	failureCount int
}

// NewWorker returns an idle Worker. Its pauses rise to retryDelay.
func NewWorker(environment node.Environment, retryDelay time.Duration) *Worker {
	const initialDivisor = 4
	return &Worker{environment: environment, queue: environment.NewQueue(), retryPolicy: backoff.Policy{Initial: retryDelay / initialDivisor, Max: retryDelay}}
}

// IsAvailable reports whether Run may be called.
func (w *Worker) IsAvailable() bool { return !w.isBusy && w.environment.Now() >= w.retryAt }

// Err returns the result of the last task.
func (w *Worker) Err() error { return w.err }

// GetStoreError is Err for a worker whose tasks access only store. A task that has run for slowTaskDuration is an error too.
func (w *Worker) GetStoreError(store fmt.Stringer) error {
	if elapsed := w.environment.Now() - w.startedAt; w.isBusy && w.err == nil && elapsed >= slowTaskDuration {
		return fmt.Errorf("an upload to %s has not finished after %v", store, elapsed.Truncate(time.Second))
	}
	return w.err
}

// Run calls task off the event loop, and then done with its result.
func (w *Worker) Run(task func() error, done func(error)) {
	var err error
	w.isBusy, w.startedAt = true, w.environment.Now()
	w.queue.Run(func() { err = task() }, func() {
		w.isBusy = false
		w.RecordResult(err)
		done(err)
	})
}

// RecordResult treats err as the result of a task. It logs only the first of consecutive failures.
func (w *Worker) RecordResult(err error) {
	if err == nil {
		w.failureCount = 0
	} else {
		w.retryAt = w.environment.Now() + w.retryPolicy.DrawDelay(w.failureCount, w.environment)
		w.failureCount++
		if w.err == nil {
			w.environment.Logger().Warn("archiving failed; retrying", "error", err)
		}
		w.environment.Metrics().AddCounter("archive_errors", 1)
	}
	w.err = err
}

// NewFaultReporter returns a function that logs and counts an unusable copy of an object, on any goroutine.
// It only counts a store that did not answer, which the uploads report.
func NewFaultReporter(environment node.Environment) func(error) {
	return func(err error) {
		if storage.IsUnavailable(err) {
			environment.Metrics().AddCounter("archive_errors", 1)
			return
		}
		environment.Logger().Error("a copy of an archived object is unusable", "error", err)
		environment.Metrics().AddCounter("archive_unusable_copies", 1)
	}
}

// Status describes a node's archiving to operators.
type Status struct {
	// ArchivedBatch is the batch up to which the node has nothing left to upload to any store.
	ArchivedBatch uint64 `json:"archived_batch"`
	// Error is that of the work that is being retried.
	Error string `json:"error,omitempty"`
	// UnstoredCount is the number of a matcher's objects that it has seen in no store.
	UnstoredCount int `json:"unstored_count,omitempty"`
}

// NewStatus returns a Status. err may be nil.
func NewStatus(archivedBatch uint64, err error) *Status {
	if err != nil {
		return &Status{ArchivedBatch: archivedBatch, Error: err.Error()}
	}
	return &Status{ArchivedBatch: archivedBatch}
}
