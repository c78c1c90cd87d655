package protocol

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// ScanRecords is VisitRecords for a caller that decodes few of the records. It only finds their boundaries, which
// is several times faster, so it does not detect every malformed payload.
func ScanRecords(slice []byte, visit func(section *Section, kind RecordKind, payload []byte)) error {
	sections := NewSliceReader(slice)
	for sections.Next() {
		for records := sections.Records; len(records) > 0; {
			length := MeasureRecord(records)
			if length == 0 {
				return fmt.Errorf("%s %d has a malformed %s record", sections.Kind, sections.ID, RecordKind(records[0]))
			}
			visit(&sections.Section, RecordKind(records[0]), records[1:length])
			records = records[length:]
		}
	}
	return sections.Err()
}

// CountOutcomeResults returns len(Outcome.Results), given a payload from ScanRecords.
func CountOutcomeResults(payload []byte) int {
	count, _ := scanCount(payload, skipVarints(payload, 0, 1)+outcomeFixedBytes)
	return count
}

// outcomeFixedBytes is the length of an Outcome's IDPrefix and Status.
const outcomeFixedBytes = len(EnvelopeIDPrefix{}) + 1

// MeasureRecord returns the length of the first of records, or 0 if it is malformed. It counts an enumeration as
// a varint, because each has fewer than 128 values.
func MeasureRecord(records []byte) (length int) {
	switch kind := RecordKind(records[0]); kind {
	case RecordOrderOpened:
		// The time in force is the fifth field.
		if length = skipVarints(records, 1, 5); length <= len(records) && TimeInForce(records[length-1]) == GoodTillTime {
			length = skipVarints(records, length, 1)
		}
		length = skipVarints(records, length, 2)
	case RecordFill:
		length = skipVarints(records, 1, 8)
	case RecordOrderClosed, RecordOrderRejected:
		length = skipVarints(records, 1, 3)
	case RecordPosting:
		length = skipVarints(records, 1, 4)
	case RecordOutcome:
		resultCount, offset := scanCount(records, skipVarints(records, 1, 1)+outcomeFixedBytes)
		length = skipList(records, offset+resultCount, 3)
	case RecordMarketData:
		length = skipVarints(records, 1, 3)
		for range 4 {
			length = skipList(records, length, 2)
		}
	default:
		length = measureByDecoding(kind, records)
	}
	if length > len(records) {
		return 0
	}
	return length
}

func measureByDecoding(kind RecordKind, records []byte) int {
	if reader := (RecordReader{sectionKind: kind.sectionKind(), decoder: *codec.NewDecoder(records)}); reader.Next() {
		return reader.Offset()
	}
	return 0
}

// skipVarints returns the offset after count varints. Like the next two functions, it returns an offset above
// len(data) if data is truncated.
func skipVarints(data []byte, offset, count int) int {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	for ; count > 0 && offset+8 <= len(data); offset += 8 {
		// Byte i of endCounts is the number of varints that end in the first i + 1 bytes.
		endCounts := (^binary.LittleEndian.Uint64(data[offset:]) & highBits) >> 7 * lowBits
		if int(endCounts>>56) >= count {
			return offset + bits.TrailingZeros64((endCounts+uint64(0x80-count)*lowBits)&highBits)/8 + 1
		}
		count -= int(endCounts >> 56)
	}
	for ; count > 0 && offset < len(data); offset++ {
		count -= int(^data[offset] >> 7)
	}
	return offset + count
}

func scanCount(data []byte, offset int) (count, end int) {
	value, length := binary.Uvarint(data[min(offset, len(data)):])
	if length <= 0 || value > uint64(len(data)) {
		return 0, len(data) + 1
	}
	return int(value), offset + length
}

func skipList(data []byte, offset, varintsPerElement int) int {
	count, offset := scanCount(data, offset)
	return skipVarints(data, offset, count*varintsPerElement)
}
