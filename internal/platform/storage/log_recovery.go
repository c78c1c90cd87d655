package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"
)

// Visitor receives one recovered record, which it may retain unless LogOptions.ReuseRecords is set.
type Visitor func(position Position, record []byte) error

// OpenLog opens or creates the log in directory and passes its records from
// options.Start to visit, in order. It truncates the log at the first invalid
// record; Corruption says whether that lost synced data. With options.SkipDamage or
// OnGap it truncates only after the last visited record. Every visited record is
// durable, even after a failed sync of an earlier process. An error from visit aborts and changes nothing.
func OpenLog(directory FS, options LogOptions, visit Visitor) (*Log, error) {
	log := &Log{directory: directory, options: options}
	if err := log.listSegments(); err != nil {
		return nil, err
	}
	if err := log.reconcileCache(); err != nil {
		return nil, err
	}
	first := max(log.firstSegment, options.Start.Segment, 1)
	end, err := log.scanSegments(first, visit)
	if err != nil {
		return nil, err
	}
	start := options.Start
	if end.IsBefore(start) {
		log.corruption = fmt.Errorf("log ends at %+v, before the start position %+v: %w", end, start, ErrCorrupt)
	}
	if log.corruption != nil && options.RefuseDamage {
		return nil, log.corruption
	}
	if err := RemoveSegmentsBefore(directory, log.firstSegment); err != nil {
		return nil, err
	}
	return log, log.prepareAppend(first, end)
}

// reconcileCache makes every readable record durable. An earlier process may have left
// the last segment with dirty pages, or with clean ones that a failed sync did not write.
func (l *Log) reconcileCache() error {
	if err := l.directory.Sync(); err != nil {
		return err
	}
	file, err := l.directory.Open(formatSegmentName(l.header.number))
	if errors.Is(err, fs.ErrNotExist) || IsUnreadable(err) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.DropCache(), file.Close())
}

// prepareAppend selects the position of the next record after a scan from segment first to end.
func (l *Log) prepareAppend(first uint64, end Position) error {
	if (l.CountReadErrors() > 0 || l.isTailUncertain) && l.options.continuesAfterDamage() {
		// Nothing is truncated, because EIO may be transient, and a write to a part of a bad page fails.
		l.syncedLength = end.Offset
		if l.isTailUncertain {
			l.syncedLength = unknownLength
		}
		return l.startSegment(l.header.number+1, nil)
	}
	if end.Segment != 0 {
		return l.Truncate(end)
	}
	if l.firstSegment == 0 {
		l.firstSegment = first
	}
	if err := l.removeSegmentsFrom(first); err != nil {
		return err
	}
	return l.startSegment(first, nil)
}

// Corruption returns nil unless OpenLog found that synced records were lost.
// Damage to the records of the last Sync looks like a torn write and is not
// reported, so a node must treat even an intact log as possibly out of date, or keep a second copy.
func (l *Log) Corruption() error { return l.corruption }

// listSegments sets firstSegment, header.number and the spares from the directory. It skips the segments that an interrupted Prune has left.
func (l *Log) listSegments() error {
	names, err := l.directory.List()
	isAfterPrunedSegment := false
	for _, name := range names {
		segmentName, isSpare := strings.CutSuffix(name, spareSuffix)
		number, isValid := parseSegmentName(segmentName)
		switch {
		case !isValid:
		case isSpare:
			l.handover.spares = append(l.handover.spares, name)
			isAfterPrunedSegment = isAfterPrunedSegment || number != l.header.number
		default:
			if l.firstSegment == 0 || isAfterPrunedSegment {
				l.firstSegment = number
			}
			l.header.number, isAfterPrunedSegment = number, false
		}
	}
	return err
}

// scanSegment visits the valid records of one segment and advances end past them.
func (l *Log) scanSegment(number uint64, end *Position, visit Visitor) error {
	earlierErrorCount := l.CountReadErrors()
	file, header, err := l.openSegment(number)
	defer func() {
		l.isTailUncertain = l.CountReadErrors() > earlierErrorCount || header.isSalvaged && l.options.OnGap != nil
		if err == nil && l.isTailUncertain {
			l.reportGap(cmp.Or(l.corruption, fmt.Errorf("the end of segment %d is unknown: %w", number, ErrCorrupt)))
		}
	}()
	if errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		l.reportGap(errors.Join(ErrCorrupt, err))
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	if end.Segment != 0 && header.previousLength != end.Offset && header.previousLength != unknownLength && !l.options.SkipDamage {
		l.reportGap(fmt.Errorf("segment %d has %d valid bytes, expected %d: %w", end.Segment, end.Offset, header.previousLength, ErrCorrupt))
		if l.options.OnGap == nil {
			return nil
		}
	}
	*end, l.summaryEntries = Position{number, segmentHeaderBytes}, nil
	if entries, length := l.readSummary(&header); length != 0 {
		end.Offset = length
		return l.visitSummary(number, entries, visit)
	}
	return l.scanRecords(file, &header, end, visit)
}

func (l *Log) scanRecords(file File, header *segmentHeader, end *Position, visit Visitor) error {
	var buffer []byte
	for hasNext := true; hasNext; {
		record, storedBytes, err := l.readCorrectedRecord(file, header, end.Offset, buffer)
		if l.options.ReuseRecords {
			buffer = record
		}
		if IsUnreadable(err) {
			l.countReadError(err)
			l.reportGap(err) // Unlike a failed checksum, EIO at the end is no sign of a torn write.
		}
		switch {
		case err == nil:
			err = l.visitRecord(end, record, storedBytes, visit)
		case errors.Is(err, ErrCorrupt) && l.options.SkipDamage:
			return l.salvageRecords(file, header, end, visit)
		case errors.Is(err, ErrCorrupt):
			hasNext, err = l.checkTail(file, header, end)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) reportGap(cause error) {
	if l.corruption = cause; l.options.OnGap != nil {
		l.options.OnGap()
	}
}

// visitRecord visits the record at end unless it precedes the start, and advances end past it.
func (l *Log) visitRecord(end *Position, record []byte, storedBytes int64, visit Visitor) (err error) {
	l.addToSummary(end.Offset, record)
	if end.Segment > l.options.Start.Segment || end.Offset >= l.options.Start.Offset {
		err = visit(*end, record)
	}
	end.Offset += storedBytes
	return err
}

// checkTail reports a gap if a later record proves that the invalid bytes at end
// had been synced. With OnGap it then advances end to that record.
func (l *Log) checkTail(file File, header *segmentHeader, end *Position) (hasAdvanced bool, err error) {
	tail, err := l.salvageFrom(file, end.Offset)
	if err != nil {
		return false, err
	}
	for index := 1; index < len(tail); index++ {
		distance := bytes.Index(tail[index:], header.salt[:])
		if distance < 0 {
			break
		}
		index += distance
		if block, valid := header.parseBlockHeader(tail[index:]); valid && block.syncedLength > end.Offset {
			l.reportGap(fmt.Errorf("synced record at %+v: %w", *end, ErrCorrupt))
			if hasAdvanced = l.options.OnGap != nil; hasAdvanced {
				end.Offset += int64(index)
			}
			break
		}
	}
	return hasAdvanced, nil
}

// ScanLog passes the intact records in directory to visit, in order. It writes
// nothing, so the log may be in use by another process. Only the Read and
// Corruption methods of the result may be called.
func ScanLog(directory FS, options LogOptions, visit Visitor) (*Log, error) {
	log := &Log{directory: directory, options: options}
	if err := log.listSegments(); err != nil {
		return nil, err
	}
	_, err := log.scanSegments(max(log.firstSegment, options.Start.Segment, 1), visit)
	return log, err
}

// scanSegments visits the records from segment first and returns the end of the last.
func (l *Log) scanSegments(first uint64, visit Visitor) (end Position, err error) {
	for number := first; number <= l.header.number && (l.corruption == nil || l.options.continuesAfterDamage()) && err == nil; number++ {
		err = l.scanSegment(number, &end, visit)
	}
	return end, err
}
