package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A summary is a checksummed file beside a full segment, with which OpenLog need not read that
// segment. It is dispensable: without a valid one the segment is scanned. Integers are big-endian.
//
//	summary: the segment's salt u64, its length u32, entries
//	entry:   a record's offset u32, the length of its prefix u32, the prefix
const (
	summarySuffix           = ".summary"
	summaryHeaderBytes      = 12
	summaryEntryHeaderBytes = 8
)

func formatSummaryName(number uint64) string { return formatSegmentName(number) + summarySuffix }

// addToSummary notes the record of the open segment that is the concatenation of parts.
func (l *Log) addToSummary(offset int64, parts ...[]byte) {
	if l.options.SummaryBytes == 0 {
		return
	}
	var prefix []byte
	for _, part := range parts {
		prefix = append(prefix, part[:min(len(part), l.options.SummaryBytes-len(prefix))]...)
	}
	l.summaryEntries = binary.BigEndian.AppendUint32(l.summaryEntries, uint32(offset))
	l.summaryEntries = append(binary.BigEndian.AppendUint32(l.summaryEntries, uint32(len(prefix))), prefix...)
}

// finishSegment starts the next segment and stores the summary of the full one.
func (l *Log) finishSegment() error {
	full, length, entries := l.header, l.syncedLength, l.summaryEntries
	if err := l.startSegment(full.number + 1); err != nil || l.options.SummaryBytes == 0 {
		return err
	}
	header := binary.BigEndian.AppendUint32(full.salt[:], uint32(length))
	err := OverwriteFile(l.directory, formatSummaryName(full.number), slices.Values([][]byte{header, entries}))
	l.directoryDirty = err != nil // OverwriteFile syncs the directory.
	return err
}

func (l *Log) removeSummary(number uint64) error {
	if l.options.SummaryBytes == 0 {
		return nil
	}
	return ignoreNotExist(l.directory.Remove(formatSummaryName(number)))
}

// readSummary returns the entries and the length of a segment, or a length of 0 if the segment must be scanned.
// The last segment always is, because it may have grown since a crash undid the start of its successor.
func (l *Log) readSummary(header *segmentHeader) (entries []byte, length int64) {
	if l.options.SummaryBytes == 0 || header.number == l.header.number {
		return nil, 0
	}
	content, err := ReadFile(l.directory, formatSummaryName(header.number))
	if err != nil || len(content) < summaryHeaderBytes || !bytes.HasPrefix(content, header.salt[:]) {
		return nil, 0
	}
	return content[summaryHeaderBytes:], int64(binary.BigEndian.Uint32(content[len(header.salt):]))
}

// visitSummary visits the prefix of each record in entries.
func (l *Log) visitSummary(segment uint64, entries []byte, visit Visitor) error {
	for len(entries) >= summaryEntryHeaderBytes {
		offset, prefixBytes := binary.BigEndian.Uint32(entries), binary.BigEndian.Uint32(entries[summaryEntryHeaderBytes/2:])
		entries = entries[summaryEntryHeaderBytes:]
		prefix := entries[:min(int(prefixBytes), len(entries))]
		if err := l.visitRecord(&Position{segment, int64(offset)}, prefix, 0, visit); err != nil {
			return err
		}
		entries = entries[len(prefix):]
	}
	return nil
}
