package fix

import (
	"cmp"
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
	journalVersion      = 1
	journalSegmentBytes = 16 << 20
	// positionBytes is the length of an encoded storage.Position.
	positionBytes = 16
)

// journal makes the state durable. It is safe for concurrent use.
type journal struct {
	// failed is closed once an entry could not be stored. Every later change then fails.
	failed chan struct{}

	// logMutex guards log and messagePositions. It is taken before mutex, and held during a sync.
	logMutex sync.Mutex
	// log is nil in a result of scanJournal.
	log *storage.Log
	// hasGap is set once scanJournal has reached a damaged entry, or has found no checkpoint.
	hasGap bool
	// watchdog limits every disk access of log and of the scratch files.
	watchdog *diskWatchdog
	// messagePositions locates the entries of the messages since the last reset, from sequence number 1.
	messagePositions scratchLog

	mutex sync.Mutex
	state *state
	// archiveSpace is that of state.archive.
	archiveSpace *scratchSpace
	// staged holds the entries that are applied to state and not yet in log.
	staged []*entry
	// stagedCount and durableCount count the entries since the journal was opened.
	stagedCount, durableCount uint64
	err                       error
}

func newJournal(directory storage.FS, watchdog *diskWatchdog) *journal {
	return &journal{
		failed: make(chan struct{}), watchdog: watchdog, archiveSpace: &scratchSpace{directory: directory, fileName: "archive.tmp"},
		messagePositions: scratchLog{space: &scratchSpace{directory: directory, fileName: "positions.tmp"}},
	}
}

// openJournal recovers the state in directory, or starts an empty one. A damaged journal is refused at every start.
func openJournal(directory storage.FS, id identity, watchdog *diskWatchdog) (j *journal, err error) {
	directory = timeoutFS{directory, watchdog}
	j = newJournal(directory, watchdog)
	options := storage.LogOptions{SegmentBytes: journalSegmentBytes, FillRandom: func(salt []byte) { rand.Read(salt) }, RefuseDamage: true}
	var firstSegment uint64
	j.log, err = storage.OpenLog(directory, options, func(position storage.Position, record []byte) error {
		firstSegment = cmp.Or(firstSegment, position.Segment)
		err := j.replayRecord(position, record, id)
		return cmp.Or(err, j.archiveSpace.err, j.messagePositions.space.err)
	})
	if err != nil {
		return nil, err
	}
	if j.state == nil && firstSegment != 0 {
		return nil, errors.Join(fmt.Errorf("the journal starts in segment %d and has no checkpoint, so an earlier *.log file is missing; "+
			"restore it, or reconcile the session's orders and fills with kiwara statement and use a new directory", firstSegment), j.log.Close())
	}
	if j.state == nil {
		j.setState(newState(id))
		if err := j.resetSession(); err != nil {
			return nil, errors.Join(err, j.log.Close())
		}
	}
	return j, nil
}

// scanJournal recovers the state in directory without a write or a sync, so that its orders can be cancelled.
// The result has failed with cause, the error of openJournal. Of a damaged journal it has the orders of the intact entries.
// It is nil if the journal is unreadable, foreign or empty.
func scanJournal(directory storage.FS, id identity, cause error) *journal {
	j := newJournal(directory, &diskWatchdog{})
	j.archiveSpace.err, j.messagePositions.space.err = cause, cause
	var lastApplied storage.Position
	visit := func(position storage.Position, record []byte) error {
		if !lastApplied.IsBefore(position) {
			return nil
		}
		if j.hasGap && j.state == nil {
			j.setState(newState(id))
		}
		err := j.replayRecord(position, record, id)
		if j.state != nil {
			lastApplied = position
		}
		return err
	}
	// SkipDamage does not report where a gap is, so the first scan finds that.
	log, err := storage.ScanLog(directory, storage.LogOptions{}, visit)
	if j.hasGap = err == nil && (log.Corruption() != nil || j.state == nil); j.hasGap {
		_, err = storage.ScanLog(directory, storage.LogOptions{SkipDamage: true}, visit)
	}
	if err != nil || j.state == nil {
		return nil
	}
	if j.hasGap {
		cause = fmt.Errorf("%w; the orders of the damaged entries are unknown and may be open, so use kiwara order cancel", cause)
	}
	_ = j.recordError(cause)
	return j
}

func (j *journal) replayRecord(position storage.Position, record []byte, id identity) error {
	var e entry
	if err := json.Unmarshal(record, &e); err != nil {
		return err
	}
	switch {
	case e.Checkpoint != nil && e.Checkpoint.Identity != id:
		return fmt.Errorf("the journal belongs to %+v, expected %+v", e.Checkpoint.Identity, id)
	case e.Checkpoint != nil:
		j.setState(e.Checkpoint)
		j.state.restoreIndexes()
		j.clearMessagePositions()
	case j.state != nil && j.hasGap:
		j.state.apply(e.extractOrders())
		j.state.claimReportedOrder(e.Message)
	case j.state != nil: // Pruning may leave entries before the first checkpoint.
		j.state.apply(&e)
		j.indexMessage(&e, position)
	}
	return nil
}

// extractOrders returns the orders and outcomes of e, without a reference to an entry that may be lost. Each version starts its own chain.
func (e *entry) extractOrders() *entry {
	extracted := &entry{Claimed: e.Claimed, FailedIDs: e.FailedIDs, Batch: e.Batch, Records: e.Records, MayLackOrdersBeforeMS: e.MayLackOrdersBeforeMS, followsGap: true}
	for _, r := range e.Requests {
		if r.Order != nil {
			r.Order.OrderID, r.TargetID = r.ID, 0
			extracted.Requests = append(extracted.Requests, r)
		}
	}
	return extracted
}

func (j *journal) setState(s *state) {
	j.archiveSpace.closeFiles()
	j.state, s.archive = s, newArchive(j.archiveSpace)
}

func (j *journal) clearMessagePositions() {
	j.messagePositions.space.closeFiles()
	j.messagePositions = scratchLog{space: j.messagePositions.space}
}

func (j *journal) indexMessage(e *entry, position storage.Position) {
	if e.Message != nil {
		j.messagePositions.appendBytes(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, position.Segment), uint64(position.Offset)))
	}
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
	if j.err != nil {
		return j.err
	}
	e := build(j.state)
	if err := j.recordError(j.archiveSpace.err); err != nil || e == nil {
		return err
	}
	j.state.apply(e)
	j.staged = append(j.staged, e)
	j.stagedCount++
	return j.recordError(j.archiveSpace.err)
}

// stageOutcome is stageEntry for what the exchange has decided. A failed journal still applies e in memory, so that the
// bridge can follow its last cancels. No report leaves the process then, because every flush fails.
func (j *journal) stageOutcome(e *entry) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.state.apply(e)
	if j.recordError(j.archiveSpace.err) == nil {
		j.staged = append(j.staged, e)
		j.stagedCount++
	}
}

// flush makes the staged entries durable. Further entries can be staged meanwhile.
func (j *journal) flush() error { return j.prepareFlush()() }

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
	entries, entryCount := j.staged, j.stagedCount
	j.staged = nil
	j.mutex.Unlock()
	err := j.writeEntries(entries)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.recordError(err) == nil {
		j.durableCount = entryCount
	}
}

// commit applies e and makes it durable.
func (j *journal) commit(e *entry) error {
	return cmp.Or(j.stageEntry(func(*state) *entry { return e }), j.flush())
}

// writeEntries requires logMutex.
func (j *journal) writeEntries(entries []*entry) error {
	records, errs := make([][]byte, len(entries)), make([]error, len(entries))
	parallel.ForEach(len(entries), func(index int) { records[index], errs[index] = json.Marshal(entries[index]) })
	if err := errors.Join(errs...); err != nil {
		return err
	}
	for index, e := range entries {
		j.indexMessage(e, j.log.Append(records[index]))
	}
	return cmp.Or(j.log.Sync(), j.messagePositions.space.err)
}

// recordError requires mutex. It returns the error that has failed the journal, if any.
func (j *journal) recordError(err error) error {
	if j.err == nil && err != nil {
		j.err = fmt.Errorf("write the FIX journal: %w", err)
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
	var encoded [positionBytes]byte
	_, err := j.messagePositions.ReadAt(encoded[:], int64(sequence-1)*positionBytes)
	j.logMutex.Unlock()
	if err != nil {
		return nil, err
	}
	record, err := j.log.Read(storage.Position{Segment: binary.BigEndian.Uint64(encoded[:]), Offset: int64(binary.BigEndian.Uint64(encoded[positionBytes/2:]))})
	if err != nil {
		return nil, err
	}
	var e entry
	err = json.Unmarshal(record, &e)
	return e.Message, err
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
	if err := j.recordError(j.archiveSpace.err); err != nil {
		return err
	}
	j.staged = nil
	j.clearMessagePositions()
	start := j.log.End()
	if err := j.recordError(j.writeEntries([]*entry{{Checkpoint: j.state}})); err != nil {
		return err
	}
	err := j.log.Prune(start)
	if j.watchdog.hasExpired.Load() {
		return j.recordError(err)
	}
	return err
}

// close returns the error that failed the journal, if any.
func (j *journal) close() error {
	j.logMutex.Lock()
	defer j.logMutex.Unlock()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	failure := j.err
	j.err = fs.ErrClosed // A retry's timer may still commit.
	if j.log == nil || j.watchdog.hasExpired.Load() {
		return failure
	}
	return errors.Join(failure, j.log.Close())
}
