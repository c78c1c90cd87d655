package trading

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

// BoundaryIntervalBytes is the least distance between the boundaries that a RecordBuffer remembers.
const BoundaryIntervalBytes = 1024

// RecordBuffer holds encoded trader records, and enough of their boundaries to find any other quickly.
type RecordBuffer struct {
	Data []byte
	// boundaries holds ascending offsets in Data, of which the next is at least nextBoundary.
	boundaries   []uint32
	nextBoundary int
}

// Reset empties b for the next batch.
func (b *RecordBuffer) Reset() {
	b.Data, b.boundaries, b.nextBoundary = container.Recycle(b.Data), b.boundaries[:0], BoundaryIntervalBytes
}

// Truncate removes the records from the offset length on.
func (b *RecordBuffer) Truncate(length int) {
	for len(b.boundaries) > 0 && int(b.boundaries[len(b.boundaries)-1]) > length {
		b.boundaries = b.boundaries[:len(b.boundaries)-1]
	}
	b.Data, b.nextBoundary = b.Data[:length], length+BoundaryIntervalBytes
}

// StartRecord returns b.Data followed by kind. The caller appends the payload and stores the result in b.Data.
func (b *RecordBuffer) StartRecord(kind protocol.RecordKind) []byte {
	return append(b.Data, byte(kind))
}

// MarkBoundary may be called after any record.
func (b *RecordBuffer) MarkBoundary() {
	if len(b.Data) >= b.nextBoundary {
		b.boundaries, b.nextBoundary = append(b.boundaries, uint32(len(b.Data))), len(b.Data)+BoundaryIntervalBytes
	}
}

// AddOutcomes appends a record for each of outcomes, and returns their span.
func (b *RecordBuffer) AddOutcomes(outcomes []protocol.Outcome) container.Span {
	start := len(b.Data)
	for i := range outcomes {
		b.Data = outcomes[i].Append(b.StartRecord(protocol.RecordOutcome))
		b.MarkBoundary()
	}
	return container.NewSpan(start, len(b.Data))
}

// RecordSpan is some consecutive records of a buffer.
type RecordSpan struct {
	Buffer *RecordBuffer
	container.Span
}

// GetBytes returns the encoded records.
func (s *RecordSpan) GetBytes() []byte { return container.GetSpan(s.Buffer.Data, s.Span) }

// CountBytes returns the total length of spans.
func CountBytes(spans []RecordSpan) (count int) {
	for i := range spans {
		count += int(spans[i].End - spans[i].Start)
	}
	return count
}

// TakePrefix removes and returns the fewest records that have minBytes, or all.
func (s *RecordSpan) TakePrefix(minBytes int) []byte {
	start, minEnd := s.Start, min(s.End, s.Start+uint32(max(0, minBytes)))
	if index, _ := slices.BinarySearch(s.Buffer.boundaries, minEnd+1); index > 0 {
		s.Start = max(start, s.Buffer.boundaries[index-1])
	}
	var reader protocol.RecordReader
	reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: s.GetBytes()})
	for knownBoundary := s.Start; s.Start < minEnd && reader.Next(); {
		s.Start = knownBoundary + uint32(reader.Offset())
	}
	return s.Buffer.Data[start:s.Start]
}
