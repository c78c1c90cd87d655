package columns

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

const idPrefixBytes = len(protocol.EnvelopeIDPrefix{})

type encoder struct{ *model }

func (e *encoder) writeSlice(slice []byte) error {
	sections, offset := protocol.NewSliceReader(slice), min(len(slice), 1)
	e.writeBytes(columnStructure, slice[:offset])
	for sections.Next() {
		id := uint64(sections.ID)
		e.writeValue(columnStructure, uint64(sections.Kind))
		e.codeSectionID(&id)
		if err := e.writeRecords(sections.Records); err != nil {
			return err
		}
		offset += len(sections.Encoded)
	}
	e.writeValue(columnStructure, listEnd)
	e.writeBytes(columnRandom, slice[offset:])
	return sections.Err()
}

func (e *encoder) writeRecords(records []byte) error {
	for len(records) > 0 {
		kind, length := protocol.RecordKind(records[0]), protocol.MeasureRecord(records)
		if length == 0 {
			return fmt.Errorf("a record of kind %s is malformed", kind)
		}
		e.writeRecord(kind, records[1:length])
		records = records[length:]
	}
	e.writeRaw(columnRecordKind, listEnd)
	return nil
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
