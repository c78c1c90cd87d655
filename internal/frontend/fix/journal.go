package fix

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/storage"
)

const (
	// journalVersion is 2 from the first start with a session at the exchange. Version 1 stays readable.
	journalVersion      = 2
	journalSegmentBytes = 16 << 20
	// positionBytes is the length of an encoded storage.Position.
	positionBytes = 16
)

var errForeignJournal = errors.New("the directory is another session's")

// journalError is a failure to open or to write the journal.
type journalError struct{ error }

func (e journalError) Unwrap() error { return e.error }

// journal makes the state durable. It is safe for concurrent use.
type journal struct {
	// failed is closed once an entry could not be stored. Every later change then fails.
	failed chan struct{}

	// logMutex guards log and messagePositions. It is taken before mutex, and held during each access of log,
	// so that the watchdog detects one that blocks.
	logMutex  sync.Mutex
	log       *storage.Log
	directory storage.FS
	// sessionFileID is the ID that the session file had when the journal was opened, or 0.
	sessionFileID uint64
	watchdog      *diskWatchdog
	// messagePositions locates the entries of the messages since the last reset, from sequence number 1.
	messagePositions scratchLog

	mutex sync.Mutex
	state *state
	// closedSpace is that of state.closed.
	closedSpace *scratchSpace
	staged      []stagedRecord
	// stagedCount and durableCount count the entries since the journal was opened.
	stagedCount, durableCount uint64
	err                       error
}

func newJournal(directory storage.FS, watchdog *diskWatchdog) *journal {
	return &journal{
		failed: make(chan struct{}), directory: directory, watchdog: watchdog, closedSpace: &scratchSpace{directory: directory, fileName: "closed-orders.tmp"},
		messagePositions: scratchLog{space: &scratchSpace{directory: directory, fileName: "positions.tmp"}},
	}
}

// openJournal recovers the state in directory, or starts an empty one. A damaged journal is refused at every start.
func openJournal(directory storage.FS, id identity, watchdog *diskWatchdog) (j *journal, err error) {
	j = newJournal(directory, watchdog)
	j.sessionFileID, err = readSessionID(directory)
	if err != nil {
		return nil, err
	}
	options := storage.LogOptions{SegmentBytes: journalSegmentBytes, FillRandom: func(salt []byte) { rand.Read(salt) }, RefuseDamage: true}
	var firstSegment uint64
	j.log, err = storage.OpenLog(directory, options, func(position storage.Position, record []byte) error {
		watchdog.hasProgress.Store(true)
		firstSegment = cmp.Or(firstSegment, position.Segment)
		err := j.replayRecord(position, record, id)
		return cmp.Or(err, j.closedSpace.err, j.messagePositions.space.err)
	})
	if err != nil {
		return nil, err
	}
	if err := j.checkCompleteness(firstSegment); err != nil {
		return nil, errors.Join(err, j.log.Close())
	}
	if j.state == nil {
		j.setState(newState(id))
		if err := j.resetSession(); err != nil {
			return nil, errors.Join(err, j.log.Close())
		}
	}
	return j, nil
}

// checkCompleteness takes the segment of the first record, or 0.
func (j *journal) checkCompleteness(firstSegment uint64) error {
	const advice = "restore it, or reconcile the session's orders and fills with kiwara statement and use a new directory"
	switch {
	case j.state == nil && firstSegment != 0:
		return fmt.Errorf("the journal starts in segment %d and has no checkpoint, so an earlier *.log file is missing; %s", firstSegment, advice)
	case j.state == nil && j.sessionFileID != 0:
		return fmt.Errorf("the journal of session %016x is missing; %s", j.sessionFileID, advice)
	case j.sessionFileID != 0 && j.state.Session.ID != 0 && j.state.Session.ID != j.sessionFileID:
		return fmt.Errorf("%w: the journal has session %016x, and the session file %016x", errForeignJournal, j.state.Session.ID, j.sessionFileID)
	}
	return nil
}

// flushWithSessionFile creates the session file once its ID is durable in the journal.
func (j *journal) flushWithSessionFile(owned *ownership) error {
	if err := j.flush(); err != nil || j.sessionFileID != 0 {
		return err
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.recordError(owned.writeFiles(j.directory))
}

func (j *journal) replayRecord(position storage.Position, record []byte, id identity) error {
	e, err := decodeEntry(record, id)
	switch {
	case err != nil:
		return err
	case e.Checkpoint != nil:
		j.setState(e.Checkpoint)
		j.state.restoreIndexes()
		j.clearMessagePositions()
	case j.state != nil: // Pruning may leave entries before the first checkpoint.
		j.state.apply(e)
		if e.Message != nil {
			j.indexMessage(position)
		}
	}
	return nil
}

func (j *journal) setState(s *state) {
	j.closedSpace.closeFiles()
	j.state, s.closed = s, newClosedOrders(j.closedSpace)
}

func (j *journal) clearMessagePositions() {
	j.messagePositions.space.closeFiles()
	j.messagePositions = scratchLog{space: j.messagePositions.space}
}

func (j *journal) indexMessage(position storage.Position) {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, positionBytes), position.Segment)
	j.messagePositions.appendBytes(binary.BigEndian.AppendUint64(encoded, uint64(position.Offset)))
}

func (j *journal) hasFailed() bool { return readState(j, func(*state) bool { return j.err != nil }) }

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
	if j.err != nil {
		return j.err
	}
	e := build(j.state)
	if err := j.recordError(j.closedSpace.err); err != nil || e == nil {
		return err
	}
	j.state.apply(e)
	j.staged = append(j.staged, stagedRecord{entry: e})
	j.stagedCount++
	return j.recordError(j.closedSpace.err)
}

// stageMessage is stageEntry for a sent message.
func (j *journal) stageMessage(sequence int, message []byte) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.err != nil {
		return j.err
	}
	e := newMessageEntry(sequence, message)
	j.state.applyDelivery(&e)
	j.staged = append(j.staged, stagedRecord{sequence: sequence, message: message})
	j.stagedCount++
	return nil
}

// flush makes the staged entries durable. Further entries can be staged meanwhile.
func (j *journal) flush() error { return j.prepareFlush()() }

// flushPeriodically runs until ctx ends. It covers the entries that no message follows.
func (j *journal) flushPeriodically(ctx context.Context) {
	for retryPolicy.Wait(ctx, 0) == nil {
		_ = j.flush() // It closes j.failed.
	}
}

// prepareFlush returns a flush of the entries that are staged now. It needs no sync if another has included them.
func (j *journal) prepareFlush() func() error {
	entryCount := readState(j, func(*state) uint64 { return j.stagedCount })
	isDone := func(*state) bool { return j.durableCount >= entryCount || j.err != nil }
	return func() error {
		if !readState(j, isDone) {
			j.logMutex.Lock()
			defer j.logMutex.Unlock()
			if !readState(j, isDone) {
				j.writeStaged()
			}
		}
		return readState(j, func(*state) error { return j.err })
	}
}

// writeStaged requires logMutex.
func (j *journal) writeStaged() {
	j.mutex.Lock()
	staged, entryCount := j.staged, j.stagedCount
	j.staged = nil
	j.mutex.Unlock()
	err := j.writeRecords(staged)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.recordError(err) == nil {
		j.durableCount = entryCount
	}
}

// writeRecords requires logMutex.
func (j *journal) writeRecords(staged []stagedRecord) error {
	encoded, errs := make([][]byte, len(staged)), make([]error, len(staged))
	parallel.ForEach(len(staged), func(index int) {
		if staged[index].entry != nil {
			encoded[index], errs[index] = json.Marshal(staged[index].entry)
		}
	})
	if err := errors.Join(errs...); err != nil {
		return err
	}
	header := make([]byte, 0, messageHeaderBytes)
	for index, record := range staged {
		if record.entry != nil {
			j.log.Append(encoded[index])
		} else {
			j.indexMessage(j.log.Append(appendMessageHeader(header, record.sequence), record.message))
		}
	}
	return cmp.Or(j.log.Sync(), j.messagePositions.space.err)
}

// recordError requires mutex. It returns the error that has failed the journal, if any.
func (j *journal) recordError(err error) error {
	if j.err == nil && err != nil {
		j.err = journalError{fmt.Errorf("write the FIX journal: %w", err)}
		close(j.failed)
	}
	return j.err
}

// readMessage returns a message that was stored since the last reset.
func (j *journal) readMessage(sequence int) ([]byte, error) {
	if err := j.flush(); err != nil {
		return nil, err
	}
	j.logMutex.Lock()
	defer j.logMutex.Unlock()
	var encoded [positionBytes]byte
	_, err := j.messagePositions.ReadAt(encoded[:], int64(sequence-1)*positionBytes)
	if err != nil {
		return nil, err
	}
	record, err := j.log.Read(storage.Position{Segment: binary.BigEndian.Uint64(encoded[:]), Offset: int64(binary.BigEndian.Uint64(encoded[positionBytes/2:]))})
	if err != nil {
		return nil, err
	}
	e, err := decodeEntry(record, identity{})
	if err != nil {
		return nil, err
	}
	return e.Message, nil
}

// resetSession also compacts the journal to one checkpoint, which includes the staged entries.
func (j *journal) resetSession() error {
	j.logMutex.Lock()
	defer j.logMutex.Unlock()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.err != nil {
		return j.err
	}
	j.state.resetSession(time.Now())
	if err := j.recordError(j.closedSpace.err); err != nil {
		return err
	}
	j.staged = nil
	j.clearMessagePositions()
	start := j.log.End()
	if err := j.recordError(j.writeRecords([]stagedRecord{{entry: &entry{Checkpoint: j.state}}})); err != nil {
		return err
	}
	return j.log.Prune(start)
}

// close returns the error that failed the journal, if any.
func (j *journal) close() error {
	_ = j.flush() // It sets j.err.
	j.logMutex.Lock()
	defer j.logMutex.Unlock()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	failure := j.err
	j.err = fs.ErrClosed // The resolution of an envelope may still commit.
	return errors.Join(failure, j.log.Close())
}
