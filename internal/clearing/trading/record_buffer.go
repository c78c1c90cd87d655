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

// AppendPieces appends the records of span, divided at the boundaries.
func (b *RecordBuffer) AppendPieces(pieces [][]byte, span container.Span) [][]byte {
	index, _ := slices.BinarySearch(b.boundaries, span.Start+1)
	for ; index < len(b.boundaries) && b.boundaries[index] < span.End; index++ {
		pieces, span.Start = append(pieces, b.Data[span.Start:b.boundaries[index]]), b.boundaries[index]
	}
	return append(pieces, container.GetSpan(b.Data, span))
}
