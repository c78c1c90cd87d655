package storage

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
)

// Unsynced changes of a directory may become durable in any order. Each removal of several
// segments therefore orders them with syncs, so that a crash leaves nothing that looks like a lost segment.

// The range of the limit on pruned files that are kept for reuse. Overwriting one syncs faster than growing a new file, which also commits metadata.
const minSpareLimit, maxSpareLimit = 16, 128

// Prune discards the segments that hold only records before position. It first renames the last of them durably,
// because listSegments takes that spare as proof that every earlier segment is obsolete.
//
// It keeps one spare less than it has discarded segments. So a log that grows at a steady rate
// allocates one file until the next call, and a full disk still gains space.
func (l *Log) Prune(position Position) error {
	end := min(position.Segment, l.handover.getOpenNumber())
	if end <= l.firstSegment {
		return nil
	}
	last, discardedCount := end-1, int(end-l.firstSegment)
	if err := l.renameToSpare(last); err != nil {
		return err
	}
	if l.firstSegment < last {
		if err := l.directory.Sync(); err != nil {
			return err
		}
	}
	for ; l.firstSegment < last; l.firstSegment++ {
		if err := l.renameToSpare(l.firstSegment); err != nil {
			return err
		}
	}
	if err := l.directory.Sync(); err != nil {
		return err
	}
	spareLimit := min(max(discardedCount-1, minSpareLimit), maxSpareLimit)
	surplus := l.handover.addSpares(l.renamedSpares, spareLimit)
	l.firstSegment, l.renamedSpares = end, nil
	var err error
	// A file system that discards the blocks of a removed file takes milliseconds for each, in which the disk serves no sync.
	for name := range Pace(slices.Values(surplus)) {
		err = errors.Join(err, ignoreNotExist(l.directory.Remove(name)))
	}
	return err
}

// renameToSpare does nothing if the segment does not exist.
func (l *Log) renameToSpare(number uint64) error {
	if err := l.removeSummary(number); err != nil {
		return err
	}
	name := formatSegmentName(number)
	if err := l.directory.Rename(name, name+spareSuffix); err != nil {
		return ignoreNotExist(err)
	}
	l.renamedSpares = append(l.renamedSpares, name+spareSuffix)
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
