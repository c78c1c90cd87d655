package fix

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	journalVersion      = 1
	journalSegmentBytes = 16 << 20
)

// journal makes the state durable. It is safe for concurrent use.
type journal struct {
	// failed is closed once an entry could not be stored. Every later update then fails.
	failed chan struct{}

	mutex sync.Mutex
	log   *storage.Log
	state *state
	err   error
}

// openJournal recovers the state in directory, or starts an empty one. A damaged journal is refused at every start.
func openJournal(directory storage.FS, id identity) (j *journal, err error) {
	j = &journal{failed: make(chan struct{})}
	options := storage.LogOptions{SegmentBytes: journalSegmentBytes, FillRandom: func(salt []byte) { rand.Read(salt) }, RefuseDamage: true}
	j.log, err = storage.OpenLog(directory, options, func(_ storage.Position, record []byte) error { return j.replayRecord(record, id) })
	if err != nil {
		return nil, err
	}
	if j.state == nil {
		j.state = newState(id)
		if err := j.resetSession(); err != nil {
			return nil, errors.Join(err, j.log.Close())
		}
	}
	return j, nil
}

func (j *journal) replayRecord(record []byte, id identity) error {
	var e entry
	if err := json.Unmarshal(record, &e); err != nil {
		return err
	}
	switch {
	case e.Checkpoint != nil && e.Checkpoint.Identity != id:
		return fmt.Errorf("the journal belongs to %+v, expected %+v", e.Checkpoint.Identity, id)
	case e.Checkpoint != nil:
		j.state = e.Checkpoint
		j.state.restoreIndexes()
		j.state.sentMessages = map[int][]byte{}
	case j.state != nil: // Pruning may leave entries before the first checkpoint.
		j.state.apply(&e)
	}
	return nil
}

// readState returns the result of read, which must not retain or modify the state.
func readState[T any](j *journal, read func(*state) T) T {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return read(j.state)
}

// update stores and applies the entry that build derives from the current state. build may return nil.
func (j *journal) update(build func(*state) *entry) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if e := build(j.state); e != nil && j.storeEntry(e) {
		j.state.apply(e)
	}
	return j.err
}

func (j *journal) commit(e *entry) error { return j.update(func(*state) *entry { return e }) }

// storeEntry reports whether e is durable. The caller holds the mutex.
func (j *journal) storeEntry(e *entry) bool {
	if j.err != nil {
		return false
	}
	record, err := json.Marshal(e)
	if err == nil {
		j.log.Append(record)
		err = j.log.Sync()
	}
	if err != nil {
		j.err = fmt.Errorf("write the FIX journal: %w", err)
		close(j.failed)
	}
	return err == nil
}

// resetSession also compacts the journal to one checkpoint.
func (j *journal) resetSession() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.state.resetSession(time.Now())
	if start := j.log.End(); j.storeEntry(&entry{Checkpoint: j.state}) {
		return j.log.Prune(start)
	}
	return j.err
}

// close returns the error that failed the journal, if any.
func (j *journal) close() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	failure := j.err
	j.err = fs.ErrClosed // A retry's timer may still commit.
	return errors.Join(failure, j.log.Close())
}
