package storage

import (
	"errors"
	"io/fs"
	"strings"
)

// Unsynced changes of a directory may become durable in any order. Each removal of several
// segments therefore orders them with syncs, so that a crash leaves nothing that looks like a lost segment.

// Prune discards the segments that hold only records before position. It first renames the last of them durably,
// because listSegments takes that spare as proof that every earlier segment is obsolete.
func (l *Log) Prune(position Position) error {
	end := min(position.Segment, l.header.number)
	if end <= l.firstSegment {
		return nil
	}
	last := end - 1
	if err := l.discardSegment(last, true); err != nil {
		return err
	}
	if l.firstSegment < last {
		if err := l.directory.Sync(); err != nil {
			return err
		}
	}
	for ; l.firstSegment < last; l.firstSegment++ {
		if err := l.discardSegment(l.firstSegment, len(l.spares) < maxSpareSegments); err != nil {
			return err
		}
	}
	l.firstSegment = end
	return nil
}

// discardSegment removes a segment, if it exists, or keeps its file as a spare.
func (l *Log) discardSegment(number uint64, isReused bool) error {
	if err := l.removeSummary(number); err != nil {
		return err
	}
	name := formatSegmentName(number)
	l.directoryDirty = true
	if !isReused {
		return ignoreNotExist(l.directory.Remove(name))
	}
	if err := l.directory.Rename(name, name+spareSuffix); err != nil {
		return ignoreNotExist(err)
	}
	l.spares = append(l.spares, name+spareSuffix)
	return nil
}

// removeSegmentsFrom durably removes the segments from first, the highest first.
func (l *Log) removeSegmentsFrom(first uint64) error {
	for number := l.header.number; number > first; number-- {
		if err := removeDurably(l.directory, formatSegmentName(number)); err != nil {
			return err
		}
	}
	return removeDurably(l.directory, formatSegmentName(first))
}

// RemoveSegmentsBefore durably deletes the log's segments below number, the lowest first, and their summaries.
// Unlike Log.Prune it recycles none, so it may run while the log appends to a later segment.
func RemoveSegmentsBefore(directory FS, number uint64) error {
	names, err := directory.List()
	for _, name := range names {
		segment, isSegment := parseSegmentName(strings.TrimSuffix(name, summarySuffix))
		if err == nil && isSegment && segment < number {
			err = removeDurably(directory, name)
		}
	}
	return err
}

func removeDurably(directory FS, name string) error {
	if err := ignoreNotExist(directory.Remove(name)); err != nil {
		return err
	}
	return directory.Sync()
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
