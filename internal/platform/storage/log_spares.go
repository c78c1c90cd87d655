package storage

import (
	"errors"
	"slices"
	"sync"
)

const (
	spareSuffix = ".spare"
	// Without a spare, Sync creates the file newSegmentName, and Maintain preparedSegmentName.
	newSegmentName      = "new" + spareSuffix
	preparedSegmentName = "next" + spareSuffix
)

// segmentFile is a file with a durable header, which does not have the name of its segment yet.
type segmentFile struct {
	name   string
	header segmentHeader
}

// segmentHandover is what the appender of a Log shares with Prune and Maintain. No I/O runs under its mutex.
type segmentHandover struct {
	mutex      sync.Mutex
	openNumber uint64
	// spares holds the files that may be overwritten, oldest first.
	spares []string
	// prepared is nil, or the file that the next segment will use. It stays set until that file is renamed.
	prepared  *segmentFile
	summaries []*segmentSummary
}

func (h *segmentHandover) getOpenNumber() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.openNumber
}

// addSpares returns the oldest spares beyond limit, which the caller must remove.
func (h *segmentHandover) addSpares(names []string, limit int) (surplus []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	spares := slices.Concat(h.spares, names)
	surplusCount := max(0, len(spares)-limit)
	h.spares = spares[surplusCount:]
	return spares[:surplusCount]
}

// takeSpare returns "" if there is none.
func (h *segmentHandover) takeSpare() (name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.spares) > 0 {
		name, h.spares = h.spares[0], h.spares[1:]
	}
	return name
}

func (h *segmentHandover) getPrepared() *segmentFile {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.prepared
}

func (h *segmentHandover) setPrepared(prepared *segmentFile) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.prepared = prepared
}

// recordStart follows the rename of started. summary may be nil.
func (h *segmentHandover) recordStart(started *segmentFile, summary *segmentSummary) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.openNumber = started.header.number
	if h.prepared == started {
		h.prepared = nil
	}
	if summary != nil {
		h.summaries = append(h.summaries, summary)
	}
}

// takeWork returns the oldest summary. Without one, it returns the number of the segment to prepare, or 0.
func (h *segmentHandover) takeWork() (summary *segmentSummary, nextNumber uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch {
	case len(h.summaries) > 0:
		summary, h.summaries = h.summaries[0], h.summaries[1:]
	case h.prepared == nil:
		nextNumber = h.openNumber + 1
	}
	return summary, nextNumber
}

// preparesSegments is false for a log that checks the length of a segment against its successor's header.
func (l *Log) preparesSegments() bool { return l.options.SummaryBytes != 0 && l.options.SkipDamage }

// IsMaintenanceDue reports whether Maintain has work. It is safe for concurrent use.
func (l *Log) IsMaintenanceDue() bool {
	l.handover.mutex.Lock()
	defer l.handover.mutex.Unlock()
	return len(l.handover.summaries) > 0 || l.handover.prepared == nil && l.preparesSegments()
}

// Maintain does the work of a log with LogOptions.SummaryBytes that no record needs. It stores the summaries of the full
// segments. With SkipDamage it also syncs the header of the next segment, whose start then takes one sync. An error costs only time.
func (l *Log) Maintain() error {
	summary, nextNumber := l.handover.takeWork()
	for ; summary != nil; summary, nextNumber = l.handover.takeWork() {
		if err := l.writeSummary(summary); err != nil {
			return err
		}
	}
	if nextNumber == 0 || !l.preparesSegments() {
		return nil
	}
	prepared, err := l.prepareFile(preparedSegmentName, segmentHeader{number: nextNumber, previousLength: unknownLength})
	l.handover.setPrepared(prepared)
	return err
}

// prepareFile syncs header, with a new salt, to a spare or else to a new file.
func (l *Log) prepareFile(newName string, header segmentHeader) (*segmentFile, error) {
	prepared, open := &segmentFile{l.handover.takeSpare(), header}, l.directory.Open
	if prepared.name == "" {
		prepared.name, open = newName, l.directory.Create
	}
	if err := l.writeHeader(prepared, open); err != nil {
		return nil, err
	}
	return prepared, nil
}

func (l *Log) writeHeader(prepared *segmentFile, open func(name string) (File, error)) error {
	file, err := open(prepared.name)
	if err != nil {
		return err
	}
	l.options.FillRandom(prepared.header.salt[:])
	return errors.Join(writeAndSync(file, prepared.header.encode(), 0), file.Close())
}

// startSegment switches to an empty segment. Its header is durable before it gets its name,
// so a segment with an invalid header is always corrupt. summary is nil, or that of the open segment.
func (l *Log) startSegment(number uint64, summary *segmentSummary) (err error) {
	header := segmentHeader{number: number, previousLength: l.syncedLength}
	next := l.handover.getPrepared()
	switch {
	case next == nil:
		next, err = l.prepareFile(newSegmentName, header)
	case next.header.number != number:
		// A segment has started during its preparation.
		next.header = header
		err = l.writeHeader(next, l.directory.Open)
	}
	var file File
	if err == nil {
		file, err = l.openAsSegment(next)
	}
	if err != nil {
		if next != nil && next == l.handover.getPrepared() {
			l.handover.setPrepared(nil)
		}
		return err
	}
	l.handover.recordStart(next, summary)
	if l.file != nil {
		err = l.file.Close()
	}
	l.header, l.file, l.syncedLength, l.directoryDirty = next.header, file, segmentHeaderBytes, true
	l.summaryEntries = nil
	l.selectWriter()
	return err
}

func (l *Log) openAsSegment(next *segmentFile) (File, error) {
	file, err := l.directory.Open(next.name)
	if err != nil {
		return nil, err
	}
	if err := l.directory.Rename(next.name, formatSegmentName(next.header.number)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
