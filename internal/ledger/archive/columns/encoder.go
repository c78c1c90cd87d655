package columns

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol"
)

const idPrefixBytes = len(protocol.EnvelopeIDPrefix{})

type encoder struct {
	*model
	records protocol.RecordReader
}

func (e *encoder) writeSlice(slice []byte) error {
	sections, offset := protocol.NewSliceReader(slice), min(len(slice), 1)
	e.writeBytes(columnStructure, slice[:offset])
	for sections.Next() {
		id := uint64(sections.ID)
		e.writeValue(columnStructure, uint64(sections.Kind))
		e.codeSectionID(&id)
		if err := e.writeRecords(sections.Section); err != nil {
			return err
		}
		offset += len(sections.Encoded)
	}
	e.writeValue(columnStructure, listEnd)
	e.writeBytes(columnRandom, slice[offset:])
	return sections.Err()
}

func (e *encoder) writeRecords(section protocol.Section) error {
	for len(section.Records) > 0 {
		kind, rest := protocol.RecordKind(section.Records[0]), section.Records[1:]
		length := e.writeFixedRecord(kind, rest)
		if length == 0 {
			if e.records.Reset(&section); !e.records.Next() {
				return e.records.Err()
			}
			length = e.records.Offset() - 1
			e.writeOtherRecord(kind, rest[:length])
		}
		section.Records = rest[length:]
	}
	e.writeRaw(columnRecordKind, listEnd)
	return nil
}

// writeFixedRecord returns the length of the payload at the start of data, or 0 unless it consists of fieldCounts[kind] varints.
func (e *encoder) writeFixedRecord(kind protocol.RecordKind, data []byte) int {
	const timeInForceIndex = 4
	length := e.splitFields(data, int(fieldCounts[kind]))
	if length == 0 || len(e.fields) < int(fieldCounts[kind]) || (kind == protocol.RecordOrderOpened && e.fields[timeInForceIndex] == uint64(protocol.GoodTillTime)) {
		return 0
	}
	e.writeRaw(columnRecordKind, byte(kind))
	e.codeFields(kind)
	return length
}

func (e *encoder) writeOtherRecord(kind protocol.RecordKind, payload []byte) {
	switch kind {
	case protocol.RecordOutcome:
		nonce, length := binary.Uvarint(payload)
		e.writeRaw(columnRecordKind, byte(kind))
		e.codeNonce(&nonce)
		e.writeRaw(columnRandom, payload[length:][:idPrefixBytes]...)
		e.writeBytes(columnOutcome, payload[length+idPrefixBytes:])
	case protocol.RecordMarketData:
		e.splitFields(payload, len(payload))
		e.writeRaw(columnRecordKind, byte(kind))
		e.codeMarketData()
	default:
		e.writeRaw(columnRecordKind, byte(kind)|rawKindFlag)
		e.writeBytes(columnRaw, payload)
	}
}

// splitFields makes the first maxCount varints of data, or all that it has, the fields. It returns their length.
func (e *encoder) splitFields(data []byte, maxCount int) (offset int) {
	fields, field, shift := e.fields[:0], uint64(0), 0
	for ; len(fields) < maxCount && offset < len(data); offset++ {
		if field, shift = field|uint64(data[offset]&0x7F)<<(shift&63), shift+7; data[offset] < 0x80 {
			fields, field, shift = append(fields, field), 0, 0
		}
	}
	e.fields = fields
	return offset
}
