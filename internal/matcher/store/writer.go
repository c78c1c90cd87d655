package store

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	syncRetryDelay = 100 * time.Millisecond
	// hungSyncDuration is the duration of a sync from which the disk counts as unresponsive.
	hungSyncDuration = 3 * time.Second
)

// writer appends to a log off the event loop. Records that arrive during one
// sync share the next.
type writer struct {
	environment node.Environment
	// name is the log's path, and stage the metric of its syncs.
	name, stage string
	// log is used only by work on queue, except for its Read method, and for Prune and Maintain, which run on maintenanceQueue.
	log                     *storage.Log
	queue, maintenanceQueue node.Queue
	isMaintaining           bool

	// next collects the records of the next sync.
	next           writeGroup
	isSyncing      bool
	isFlushPending bool
	// startedSyncCount numbers the syncs, without their retries.
	startedSyncCount uint64
	// isRolloverDue is that of log after the last sync.
	isRolloverDue bool
	// flushedAt is the start of the running sync, with its retries.
	flushedAt time.Duration
	// err is the result of the last sync.
	err error
}

type writeGroup struct {
	records   []record
	byteCount int
	callbacks []func()
}

type record struct {
	parts [][]byte
	// onDurable may be nil.
	onDurable func(storage.Position)
}

func openWriter(environment node.Environment, root storage.FS, name string, options storage.LogOptions, visit storage.Visitor) (*writer, error) {
	directory, err := openPath(root, name, storage.FS.Sub)
	if err != nil {
		return nil, err
	}
	options.FillRandom = environment.FillRandom
	isValid := options.AcceptCorrection
	options.AcceptCorrection = func(record []byte) bool {
		isCorrected := isValid(record)
		environment.Logger().Warn("a log record has a flipped bit", "log", name, "corrected", isCorrected)
		return isCorrected
	}
	log, err := storage.OpenLog(directory, options, visit)
	if err != nil {
		return nil, err
	}
	if err := log.Corruption(); err != nil {
		environment.Logger().Warn("skipped corrupt log records; peers will supply them", "log", name, "error", err)
	}
	stage := "sync_" + strings.ReplaceAll(name, "/", "_")
	return &writer{environment: environment, name: name, stage: stage, log: log, queue: environment.NewQueue(), maintenanceQueue: environment.NewQueue()}, nil
}

// appendRecord buffers the concatenation of parts until the next flush.
func (w *writer) appendRecord(onDurable func(storage.Position), parts ...[]byte) {
	w.next.records = append(w.next.records, record{parts, onDurable})
	for _, part := range parts {
		w.next.byteCount += len(part)
	}
}

// flush makes every appended record durable and then calls onDurable, if not nil.
func (w *writer) flush(onDurable func()) {
	if onDurable != nil {
		w.next.callbacks = append(w.next.callbacks, onDurable)
	}
	if len(w.next.records) == 0 && len(w.next.callbacks) == 0 {
		return
	}
	if w.isFlushPending = w.isSyncing; w.isSyncing {
		return
	}
	group, positions := w.next, make([]storage.Position, len(w.next.records))
	w.next, w.isSyncing, w.flushedAt = writeGroup{}, true, w.environment.Now()
	w.startedSyncCount++
	appendGroup := sync.OnceFunc(func() {
		for i, record := range group.records {
			positions[i] = w.log.Append(record.parts...)
		}
	})
	w.syncUntilDurable(appendGroup, func() { w.completeGroup(group, positions) })
}

// syncUntilDurable runs appendGroup on queue before each attempt.
func (w *writer) syncUntilDurable(appendGroup, onDurable func()) {
	var err error
	var isRolloverDue bool
	startedAt := w.environment.Now()
	w.queue.Run(func() {
		appendGroup()
		err = w.log.Sync()
		isRolloverDue = w.log.IsRolloverDue()
	}, func() {
		w.isRolloverDue = isRolloverDue
		if err != nil && w.err == nil {
			w.environment.Logger().Error("log sync failed; refusing work until a retry succeeds", "log", w.name, "error", err)
		}
		if w.err = err; err != nil {
			w.environment.After(syncRetryDelay, func() { w.syncUntilDurable(appendGroup, onDurable) })
			return
		}
		w.environment.Metrics().ObserveStage(w.stage, w.environment.Now()-startedAt)
		onDurable()
		w.maintainIfDue()
	})
}

func (w *writer) checkResponsive() error {
	if duration := w.environment.Now() - w.flushedAt; w.isSyncing && duration >= hungSyncDuration {
		return fmt.Errorf("a sync of the log in %s/ has been running for %s", w.name, duration.Truncate(time.Second))
	}
	return nil
}

func (w *writer) completeGroup(group writeGroup, positions []storage.Position) {
	for i, record := range group.records {
		if record.onDurable != nil {
			record.onDurable(positions[i])
		}
	}
	if w.isSyncing = false; w.isFlushPending {
		w.flush(nil)
	}
	for _, callback := range group.callbacks {
		callback()
	}
}

// rollOver starts a new segment if one is due soon. After a failure, a later call or sync retries.
func (w *writer) rollOver() {
	if !w.isRolloverDue {
		return
	}
	w.isRolloverDue = false
	w.queue.Run(func() { _ = w.log.RollOver() }, nil)
}

// maintainIfDue follows a successful sync, so a failure is retried after the next one.
func (w *writer) maintainIfDue() {
	if w.isMaintaining || !w.log.IsMaintenanceDue() {
		return
	}
	w.isMaintaining = true
	w.maintenanceQueue.Run(func() { _ = w.log.Maintain() }, func() { w.isMaintaining = false })
}

func countReadErrors(writers []*writer) (count uint64) {
	for _, w := range writers {
		count += w.log.CountReadErrors()
	}
	return count
}

// prune discards the segments before position. After a failure they stay until the next call.
func (w *writer) prune(position storage.Position) {
	w.maintenanceQueue.Run(func() {
		if err := w.log.Prune(position); err != nil {
			w.environment.Logger().Warn("log pruning failed", "log", w.name, "error", err)
		}
	}, nil)
}
