package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// boundaryIntervalBytes is the least distance between the boundaries that a recordBuffer remembers.
const boundaryIntervalBytes = 1024

// recordBuffer holds encoded trader records, and enough of their boundaries to find any other quickly.
type recordBuffer struct {
	data []byte
	// boundaries holds ascending offsets in data, of which the next is at least nextBoundary.
	boundaries   []uint32
	nextBoundary int
}

func (b *recordBuffer) reset() {
	b.data, b.boundaries, b.nextBoundary = b.data[:0], b.boundaries[:0], boundaryIntervalBytes
}

// startRecord returns b.data followed by kind. The caller appends the payload and stores the result in b.data.
func (b *recordBuffer) startRecord(kind protocol.RecordKind) []byte {
	return append(b.data, byte(kind))
}

// markBoundary may be called after any record.
func (b *recordBuffer) markBoundary() {
	if len(b.data) >= b.nextBoundary {
		b.boundaries, b.nextBoundary = append(b.boundaries, uint32(len(b.data))), len(b.data)+boundaryIntervalBytes
	}
}

func (b *recordBuffer) addOutcomes(outcomes []protocol.Outcome) span {
	start := len(b.data)
	for i := range outcomes {
		b.data = outcomes[i].Append(b.startRecord(protocol.RecordOutcome))
		b.markBoundary()
	}
	return newSpan(start, len(b.data))
}

// recordSpan is some consecutive records of a buffer.
type recordSpan struct {
	buffer *recordBuffer
	span
}

func (s *recordSpan) getBytes() []byte { return getSpan(s.buffer.data, s.span) }

func countBytes(spans []recordSpan) (count int) {
	for i := range spans {
		count += int(spans[i].end - spans[i].start)
	}
	return count
}

// takePrefix removes and returns the fewest records that have minBytes, or all.
func (s *recordSpan) takePrefix(minBytes int) []byte {
	start, minEnd := s.start, min(s.end, s.start+uint32(max(0, minBytes)))
	if index, _ := slices.BinarySearch(s.buffer.boundaries, minEnd+1); index > 0 {
		s.start = max(start, s.buffer.boundaries[index-1])
	}
	var reader protocol.RecordReader
	reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: s.getBytes()})
	for knownBoundary := s.start; s.start < minEnd && reader.Next(); {
		s.start = knownBoundary + uint32(reader.Offset())
	}
	return s.buffer.data[start:s.start]
}
