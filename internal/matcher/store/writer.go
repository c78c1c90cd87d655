package store

import (
	"fmt"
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
	name        string
	// log is used only by work on queue, except for its Read method.
	log   *storage.Log
	queue node.Queue
	// marker, if not nil, gets lastPosition after each sync, before the records count as durable. Both are used only on queue.
	marker       *storage.SyncMarker
	lastPosition storage.Position

	// next collects the records of the next sync.
	next           writeGroup
	isSyncing      bool
	isFlushPending bool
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
	directory, err := root.Sub(name)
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
	return &writer{environment: environment, name: name, log: log, queue: environment.NewQueue()}, nil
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
	w.queue.Run(func() {
		for i, record := range group.records {
			positions[i] = w.log.Append(record.parts...)
			w.lastPosition = positions[i]
		}
	}, nil)
	w.syncUntilDurable(func() { w.completeGroup(group, positions) })
}

// syncLog runs on queue.
func (w *writer) syncLog() error {
	if err := w.log.Sync(); err != nil || w.marker == nil || w.lastPosition == (storage.Position{}) {
		return err
	}
	if err := w.marker.Write(w.lastPosition); err != nil {
		return err
	}
	w.lastPosition = storage.Position{}
	return nil
}

func (w *writer) syncUntilDurable(onDurable func()) {
	var err error
	startedAt := w.environment.Now()
	w.queue.Run(func() { err = w.syncLog() }, func() {
		if err != nil && w.err == nil {
			w.environment.Logger().Error("log sync failed; refusing work until a retry succeeds", "log", w.name, "error", err)
		}
		if w.err = err; err != nil {
			w.environment.After(syncRetryDelay, func() { w.syncUntilDurable(onDurable) })
			return
		}
		w.environment.Metrics().ObserveStage("sync_"+w.name, w.environment.Now()-startedAt)
		onDurable()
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

// prune discards the segments before position. After a failure they stay until the next call.
func (w *writer) prune(position storage.Position) {
	w.queue.Run(func() {
		if err := w.log.Prune(position); err != nil {
			w.environment.Logger().Warn("log pruning failed", "log", w.name, "error", err)
		}
	}, nil)
}
