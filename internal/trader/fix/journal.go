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
	// failed is closed once an entry could not be stored. Every later change then fails.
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
	j.log, err = storage.OpenLog(directory, options, func(position storage.Position, record []byte) error { return j.replayRecord(position, record, id) })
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

func (j *journal) replayRecord(position storage.Position, record []byte, id identity) error {
	e := entry{position: position}
	if err := json.Unmarshal(record, &e); err != nil {
		return err
	}
	switch {
	case e.Checkpoint != nil && e.Checkpoint.Identity != id:
		return fmt.Errorf("the journal belongs to %+v, expected %+v", e.Checkpoint.Identity, id)
	case e.Checkpoint != nil:
		j.state = e.Checkpoint
		j.state.restoreIndexes()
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

// stageEntry applies the entry that build derives from the current state. build may return nil. The entry is durable
// only after the next flush or commit, so none of its effects may leave the process before that.
func (j *journal) stageEntry(build func(*state) *entry) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if e := build(j.state); e != nil && j.appendEntry(e) {
		j.state.apply(e)
	}
	return j.err
}

// flush makes the staged entries durable.
func (j *journal) flush() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.syncLog()
	return j.err
}

// readMessage returns a message that was stored since the last reset.
func (j *journal) readMessage(sequence int) ([]byte, error) {
	if err := j.flush(); err != nil {
		return nil, err
	}
	record, err := j.log.Read(readState(j, func(s *state) storage.Position { return s.sentMessages[sequence-1] }))
	if err != nil {
		return nil, err
	}
	var e entry
	err = json.Unmarshal(record, &e)
	return e.Message, err
}

// commit applies e once it is durable.
func (j *journal) commit(e *entry) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.appendEntry(e) && j.syncLog() {
		j.state.apply(e)
	}
	return j.err
}

// appendEntry, syncLog and recordError report whether the journal is intact. Their caller holds the mutex.
func (j *journal) appendEntry(e *entry) bool {
	record, err := json.Marshal(e)
	if j.recordError(err) {
		e.position = j.log.Append(record)
	}
	return j.err == nil
}

func (j *journal) syncLog() bool { return j.err == nil && j.recordError(j.log.Sync()) }

func (j *journal) recordError(err error) bool {
	if j.err == nil && err != nil {
		j.err = fmt.Errorf("write the FIX journal: %w", err)
		close(j.failed)
	}
	return j.err == nil
}

// resetSession also compacts the journal to one checkpoint.
func (j *journal) resetSession() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.state.resetSession(time.Now())
	if start := j.log.End(); j.appendEntry(&entry{Checkpoint: j.state}) && j.syncLog() {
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
