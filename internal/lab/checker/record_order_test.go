package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

// swapAdjacentRecords swaps the first pair of a trader's records that isSelected accepts.
func swapAdjacentRecords(segments []*history.Segment, isSelected func(first, second *protocol.Record) bool) (isFound bool) {
	for _, segment := range segments {
		for _, section := range segment.Settlements[0].Sections {
			var reader protocol.RecordReader
			var previous protocol.Record
			previousStart, start := 0, 0
			for reader.Reset(&section); reader.Next(); previousStart, start = start, reader.Offset() {
				if start > 0 && isSelected(&previous, &reader.Record) {
					copy(section.Records[previousStart:], append(reader.Append(nil), section.Records[previousStart:start]...))
					return true
				}
				previous = reader.Record
			}
		}
	}
	return false
}

func TestRecordsInTheWrongOrderAreReported(t *testing.T) {
	selectKinds := func(firstKind, secondKind protocol.RecordKind) func(first, second *protocol.Record) bool {
		return func(first, second *protocol.Record) bool { return first.Kind == firstKind && second.Kind == secondKind }
	}
	for _, testCase := range []struct {
		detail     string
		isSelected func(first, second *protocol.Record) bool
	}{
		{"its outcomes in the wrong order", selectKinds(protocol.RecordOutcome, protocol.RecordOutcome)},
		{"after its order events", selectKinds(protocol.RecordOutcome, protocol.RecordOrderOpened)},
		{"its order events in the wrong order", selectKinds(protocol.RecordOrderOpened, protocol.RecordOrderOpened)},
		{"its order events in the wrong order", selectKinds(protocol.RecordOrderOpened, protocol.RecordFill)},
		{"its order events in the wrong order", selectKinds(protocol.RecordOrderClosed, protocol.RecordOrderOpened)},
		{"after its postings", selectKinds(protocol.RecordFill, protocol.RecordPosting)},
		{"after the closure of its order", func(first, second *protocol.Record) bool {
			return selectKinds(protocol.RecordFill, protocol.RecordOrderClosed)(first, second) && first.Fill.ClientOrderID == second.Closure.ClientOrderID
		}},
	} {
		recorded := recordRandomHistory(t, 0, 100)
		require.True(t, swapAdjacentRecords(recorded.segments, testCase.isSelected), testCase.detail)
		violations := recorded.check().Violations
		require.Len(t, violations, 1, testCase.detail)
		require.Contains(t, violations[0].Detail, testCase.detail)
	}
}
