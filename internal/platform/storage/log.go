package storage

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
)

const (
	// maxBlockBytes bounds the payload of one block. A longer record takes several.
	maxBlockBytes = 256 << 20
	// maxRetainedBufferBytes bounds the write buffer that is kept after a sync.
	maxRetainedBufferBytes = 64 << 20
	// rolloverPercent of LogOptions.SegmentBytes is the length from which RollOver starts a new segment.
	rolloverPercent = 75
)

// Position locates a record. Segments are numbered from 1, so the zero value
// precedes every record.
type Position struct {
	Segment uint64
	Offset  int64
}

// LogOptions configures OpenLog.
type LogOptions struct {
	// SegmentBytes is the length, at most 1 GiB, from which Sync starts a new segment.
	SegmentBytes int64
	// BlockBytes is the length above which a record is split. 0 selects the maximum, 256 MiB.
	BlockBytes int
	// FillRandom supplies the segment salts.
	FillRandom func([]byte)
	// Start is the position of the first record to visit. Earlier segments are
	// not read, and remain available to Read.
	Start Position
	// SkipDamage keeps the valid records that follow a damaged record or segment.
	// The owner must be able to tell from the records which ones are missing.
	SkipDamage bool
	// OnSkip, if set with SkipDamage, gets the first damage of a segment for each later record that proves it to have been synced.
	OnSkip func(error)
	// OnGap, if set instead of SkipDamage, keeps the syncs that follow a damaged one.
	// It is called, in order with the visitor, wherever synced records may be missing.
	OnGap func()
	// ReuseRecords lets the scan overwrite each record once the visitor has returned.
	ReuseRecords bool
	// SummaryBytes, if not 0, is the prefix of a record that suffices for the visitor, which may get no more.
	// OpenLog then reads only the segments that Maintain has not summarized, so damage to another shows in Read. It excludes Truncate.
	SummaryBytes int
	// BypassCache suits a log that is rarely read. Its writes then skip the page cache where the system permits.
	BypassCache bool
	// GrowthBytes, a multiple of 4 KiB, suits small records with BypassCache. A file then grows by that many zeros
	// at a time, because a sync that changes its length also commits the file system's journal.
	GrowthBytes int
	// RefuseDamage makes OpenLog fail, and discard nothing, if synced records were lost.
	RefuseDamage bool
	// AcceptCorrection, if set, enables the correction of one flipped bit per header
	// or single-block record. It receives each corrected record, possibly on several
	// goroutines, and must verify it by other means than the log's checksum.
	AcceptCorrection func(record []byte) bool
}

func (o *LogOptions) continuesAfterDamage() bool { return o.SkipDamage || o.OnGap != nil }

// Log is an append-only sequence of checksummed records that owns the files
// named *.log, *.summary and *.spare in one directory. Read is safe for concurrent use. Calls of Prune and Maintain
// must not overlap each other, and may overlap Append, Sync and RollOver, which never wait for them. No other calls may overlap.
type Log struct {
	directory FS
	options   LogOptions
	// firstSegment to header.number are the segments that may exist.
	firstSegment uint64
	// renamedSpares belongs to Prune. They may be overwritten only once the directory is synced.
	renamedSpares []string
	handover      segmentHandover

	header segmentHeader
	file   File
	// direct, unless it is nil, appends to file.
	direct *directWriter
	// syncedLength bytes of file are durable. pending follows them, and is kept
	// until it is durable too, because a failed sync may drop the dirty pages.
	syncedLength int64
	pending      []byte
	// summaryEntries covers the records of file and of pending.
	summaryEntries []byte
	// directoryDirty is set while the name of file is not durable. It must be before a record in file counts as synced.
	directoryDirty bool
	corruption     error
	readErrorCount atomic.Uint64
	// isTailUncertain is set if the segment that was scanned last may hold records that the scan did not find.
	isTailUncertain bool
	// salvagedHeaders caches salvageHeader by segment number.
	salvagedHeaders sync.Map
}

// Append buffers one record of any length, the concatenation of parts, until the next Sync.
func (l *Log) Append(parts ...[]byte) Position {
	position := l.End()
	l.addToSummary(position.Offset, parts...)
	l.pending = l.header.appendRecord(l.pending, l.syncedLength, cmp.Or(l.options.BlockBytes, maxBlockBytes), parts)
	return position
}

// End returns a position after every appended record.
func (l *Log) End() Position {
	return Position{l.header.number, l.syncedLength + int64(len(l.pending))}
}

// Sync makes every appended record durable. After an error, such as a full
// disk, the records stay buffered at their positions and Sync may be retried.
func (l *Log) Sync() error {
	if len(l.pending) == 0 {
		return nil
	}
	if err := l.syncDirectory(); err != nil {
		return err
	}
	if err := l.writePending(); err != nil {
		return err
	}
	l.syncedLength += int64(len(l.pending))
	if l.pending = l.pending[:0]; cap(l.pending) > maxRetainedBufferBytes {
		l.pending = nil
	}
	if l.syncedLength >= l.options.SegmentBytes {
		// If the current segment stays in use, the next Sync retries.
		_ = l.finishSegment()
	}
	return nil
}

func (l *Log) syncDirectory() error {
	if !l.directoryDirty {
		return nil
	}
	err := l.directory.Sync()
	l.directoryDirty = err != nil
	return err
}

// IsRolloverDue reports whether RollOver would start a segment.
func (l *Log) IsRolloverDue() bool {
	return len(l.pending) == 0 && l.syncedLength >= l.options.SegmentBytes*rolloverPercent/100
}

// RollOver starts the next segment if the open one is nearly full. An owner calls it while no record
// is urgent, because a Sync that fills a segment makes itself and the next one wait for up to two more syncs.
func (l *Log) RollOver() error {
	if !l.IsRolloverDue() {
		return nil
	}
	if err := l.syncDirectory(); err != nil {
		return err
	}
	return errors.Join(l.finishSegment(), l.syncDirectory())
}

// writePending repeats a failed direct write through the page cache, which has no alignment to violate.
func (l *Log) writePending() error {
	if l.direct != nil {
		if l.direct.appendAndSync(l.pending, l.syncedLength) == nil {
			return nil
		}
		if err := l.direct.stop(); err != nil {
			return err
		}
		l.direct = nil
	}
	return writeAndSync(l.file, l.pending, l.syncedLength)
}

// selectWriter must follow each change of file.
func (l *Log) selectWriter() {
	if l.options.BypassCache {
		l.direct = newDirectWriter(l.file, l.syncedLength, l.options.GrowthBytes, l.direct)
	}
}

// writeAndSync durably writes data at offset. It may discard the later content of file.
func writeAndSync(file File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	if IsUnreadable(err) && file.Truncate(offset) == nil {
		// A write to a part of a page reads that page first, so a reused file must lose its bad pages.
		_, err = file.WriteAt(data, offset)
	}
	if err != nil {
		return err
	}
	return file.Sync()
}

// Read returns the synced record at position. The error wraps ErrCorrupt if the
// record is damaged, and fs.ErrNotExist or ErrCorrupt if it was pruned.
func (l *Log) Read(position Position) ([]byte, error) { return l.ReadInto(nil, position) }

// ReadInto is Read, and reuses the capacity of buffer.
func (l *Log) ReadInto(buffer []byte, position Position) ([]byte, error) {
	file, header, err := l.openSegment(position.Segment)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	record, _, err := l.readCorrectedRecord(file, &header, position.Offset, buffer)
	l.countReadError(err)
	return record, err
}

func (l *Log) openSegment(number uint64) (File, segmentHeader, error) {
	file, err := l.directory.Open(formatSegmentName(number))
	if err != nil {
		l.countReadError(err)
		return nil, segmentHeader{}, classifyReadError(err)
	}
	header, err := l.readCorrectedHeader(file, number)
	l.countReadError(err)
	if errors.Is(err, ErrCorrupt) && l.options.continuesAfterDamage() {
		header, err = l.salvageHeader(file, number, err)
	}
	if err != nil {
		return nil, header, errors.Join(err, file.Close())
	}
	return file, header, nil
}

// Truncate durably discards the synced record at position and every later
// record. After an error the log must be reopened.
func (l *Log) Truncate(position Position) error {
	if err := l.removeSummary(position.Segment); err != nil {
		return err
	}
	if err := l.removeSegmentsFrom(position.Segment + 1); err != nil {
		return err
	}
	file, header, err := l.openSegment(position.Segment)
	if err != nil {
		return err
	}
	if l.file != nil {
		err = l.file.Close()
	}
	l.header, l.file, l.syncedLength, l.pending = header, file, position.Offset, nil
	l.handover.openNumber = header.number
	err = errors.Join(err, file.Truncate(position.Offset), file.Sync())
	l.selectWriter()
	return err
}

// Close releases the open segment and discards records that are not synced.
func (l *Log) Close() error { return l.file.Close() }
