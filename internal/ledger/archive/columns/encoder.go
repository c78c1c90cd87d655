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
		if err := e.writeRecords(&sections.Section); err != nil {
			return err
		}
		offset += len(sections.Encoded)
	}
	e.writeValue(columnStructure, listEnd)
	e.writeBytes(columnRandom, slice[offset:])
	return sections.Err()
}

func (e *encoder) writeRecords(section *protocol.Section) error {
	e.records.Reset(section)
	for start := 0; e.records.Next(); start = e.records.Offset() {
		e.writeRecord(e.records.Kind, section.Records[start+1:e.records.Offset()])
	}
	e.writeRaw(columnRecordKind, listEnd)
	return e.records.Err()
}

func (e *encoder) writeRecord(kind protocol.RecordKind, payload []byte) {
	switch {
	case kind == protocol.RecordOutcome:
		nonce, length := binary.Uvarint(payload)
		e.writeRaw(columnRecordKind, byte(kind))
		e.codeNonce(&nonce)
		e.writeRaw(columnRandom, payload[length:][:idPrefixBytes]...)
		e.writeBytes(columnOutcome, payload[length+idPrefixBytes:])
	case kind == protocol.RecordMarketData && e.splitFields(payload):
		e.writeRaw(columnRecordKind, byte(kind))
		e.codeMarketData()
	case fieldCounts[kind] > 0 && e.splitFields(payload) && len(e.fields) == int(fieldCounts[kind]):
		e.writeRaw(columnRecordKind, byte(kind))
		e.codeFields(kind)
	default:
		e.writeRaw(columnRecordKind, byte(kind)|rawKindFlag)
		e.writeBytes(columnRaw, payload)
	}
}

// splitFields reports whether payload consists of varints, which become the fields.
func (e *encoder) splitFields(payload []byte) bool {
	for e.fields = e.fields[:0]; len(payload) > 0; {
		field, length := binary.Uvarint(payload)
		if length <= 0 {
			return false
		}
		e.fields, payload = append(e.fields, field), payload[length:]
	}
	return true
}
