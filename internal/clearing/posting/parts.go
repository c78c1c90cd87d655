package posting

import (
	"kiwara.example/kiwara/internal/protocol"
)

// minPartBytes is the average length below which a trader's events are not divided further.
const minPartBytes = protocol.MaxUnsplitEventBytes / 8

// encodeParts consumes events, which have totalBytes, and writes sections of kind SectionTraderPart of nearly equal length.
// Part 0 is never empty, because readers look for it.
func (c *sectionEncoder) encodeParts(id protocol.TraderID, events [][]byte, totalBytes int) {
	partCount, remainingBytes := min(len(c.parts), max(2, totalBytes/minPartBytes)), totalBytes
	// The trader's own shard also has its order changes, so among many parts its own has only one record.
	fullPartCount := partCount - min(1, partCount/8)
	for index := range partCount {
		laterBytes, wholeCount := min(totalBytes-1, totalBytes*(partCount-1-index)/fullPartCount), 0
		for ; remainingBytes > laterBytes && remainingBytes-len(events[wholeCount]) > laterBytes; wholeCount++ {
			remainingBytes -= len(events[wholeCount])
		}
		if remainingBytes <= laterBytes {
			continue
		}
		last := events[wholeCount]
		lastBytes := measureRecords(last, remainingBytes-laterBytes)
		shard := (int(id) + index) % len(c.parts)
		events[wholeCount] = last[:lastBytes]
		c.parts[shard] = appendPieces(c.parts[shard], protocol.SectionTraderPart, id, events[:wholeCount+1])
		events[wholeCount] = last[lastBytes:]
		events, remainingBytes = events[wholeCount:], remainingBytes-lastBytes
	}
}

// measureRecords returns the length of the fewest first records that have minBytes.
func measureRecords(records []byte, minBytes int) (length int) {
	var reader protocol.RecordReader
	for reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: records}); length < minBytes && reader.Next(); {
		length = reader.Offset()
	}
	return length
}

// appendPieces appends the header and the pieces of a section, unless records is empty.
func appendPieces(pieces [][]byte, kind protocol.SectionKind, id protocol.TraderID, records [][]byte) [][]byte {
	length := 0
	for _, piece := range records {
		length += len(piece)
	}
	if length == 0 {
		return pieces
	}
	return append(append(pieces, protocol.AppendSectionHeader(nil, kind, uint32(id), length)), records...)
}
