package storage

import (
	"bytes"
	"fmt"
)

// salvageRecords continues scanSegment after an invalid record at end. It visits
// every later valid record, and advances end past the last.
func (l *Log) salvageRecords(file File, header *segmentHeader, end *Position, visit Visitor) error {
	tailOffset := end.Offset
	tail, err := l.salvageFrom(file, tailOffset)
	if err != nil {
		return err
	}
	for index := 0; ; index++ {
		distance := bytes.Index(tail[min(index, len(tail)):], header.salt[:])
		if distance < 0 {
			return nil
		}
		index += distance
		record, storedBytes, err := header.readRecord(bytes.NewReader(tail), int64(index), nil)
		if err != nil {
			continue
		}
		if block, _ := header.parseBlockHeader(tail[index:]); l.options.OnSkip != nil && block.syncedLength > tailOffset && index > 0 {
			l.options.OnSkip(fmt.Errorf("synced record at %+v: %w", Position{end.Segment, tailOffset}, ErrCorrupt))
		}
		end.Offset = tailOffset + int64(index)
		if err := l.visitRecord(end, record, storedBytes, visit); err != nil {
			return err
		}
		index = int(end.Offset-tailOffset) - 1
	}
}

// salvageHeader takes the salt of a segment with a damaged header from the first
// block header that passes its checksum. If there is none, the error wraps cause.
func (l *Log) salvageHeader(file File, number uint64, cause error) (segmentHeader, error) {
	if header, found := l.salvagedHeaders.Load(number); found {
		return header.(segmentHeader), nil
	}
	content, err := l.salvageFrom(file, 0)
	if err != nil {
		return segmentHeader{}, err
	}
	for offset := segmentHeaderBytes; offset+blockHeaderBytes <= len(content); offset++ {
		if hasValidCRC(content[offset : offset+blockHeaderBytes]) {
			header := segmentHeader{number: number, salt: [8]byte(content[offset:]), isSalvaged: true}
			l.salvagedHeaders.Store(number, header)
			return header, nil
		}
	}
	return segmentHeader{}, fmt.Errorf("%s has no valid header or record: %w", formatSegmentName(number), cause)
}
