package columns

import (
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

type decoder struct {
	*model
	// output holds the slices so far, and records those of the current section.
	output, records []byte
}

func (d *decoder) readSlice() []byte {
	start := len(d.output)
	d.output = append(d.output, d.readBytes(columnStructure)...)
	for kind := d.readValue(columnStructure); kind != listEnd; kind = d.readValue(columnStructure) {
		var id uint64
		d.codeSectionID(&id)
		d.readRecords()
		d.output = protocol.AppendSection(d.output, protocol.SectionKind(kind), uint32(id), d.records)
	}
	d.output = append(d.output, d.readBytes(columnRandom)...)
	return slices.Clip(d.output[start:])
}

func (d *decoder) readRecords() {
	d.records = d.records[:0]
	for tag := d.readRaw(columnRecordKind, 1); d.err == nil && tag[0] != listEnd; tag = d.readRaw(columnRecordKind, 1) {
		kind := protocol.RecordKind(tag[0] &^ rawKindFlag)
		d.records = d.appendPayload(append(d.records, byte(kind)), kind, tag[0]&rawKindFlag != 0)
	}
}

func (d *decoder) appendPayload(buffer []byte, kind protocol.RecordKind, isRaw bool) []byte {
	if isRaw {
		return append(buffer, d.readBytes(columnRaw)...)
	}
	if kind == protocol.RecordOutcome {
		var nonce uint64
		d.codeNonce(&nonce)
		buffer = append(binary.AppendUvarint(buffer, nonce), d.readRaw(columnRandom, uint64(idPrefixBytes))...)
		return append(buffer, d.readBytes(columnOutcome)...)
	}
	if d.fields = slices.Grow(d.fields[:0], int(fieldCounts[kind]))[:fieldCounts[kind]]; kind == protocol.RecordMarketData {
		d.codeMarketData()
	} else {
		d.codeFields(kind)
	}
	for _, field := range d.fields {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return buffer
}
