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

// segmentSummary is the content of a summary that is not stored yet.
type segmentSummary struct {
	number uint64
	parts  [][]byte
}

// finishSegment starts the next segment, and leaves the summary of the full one to Maintain.
func (l *Log) finishSegment() error {
	var summary *segmentSummary
	if l.options.SummaryBytes != 0 {
		salt := l.header.salt
		summary = &segmentSummary{l.header.number, [][]byte{binary.BigEndian.AppendUint32(salt[:], uint32(l.syncedLength)), l.summaryEntries}}
	}
	return l.startSegment(l.header.number+1, summary)
}

func (l *Log) writeSummary(summary *segmentSummary) error {
	if summary.number < l.firstSegment {
		return nil
	}
	return OverwriteFile(l.directory, formatSummaryName(summary.number), slices.Values(summary.parts))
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
