package protocol

import (
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// A slice is one shard's part of a batch's result:
//
//	slice   = SliceVersion section*          strictly increasing in (kind, ID)
//	section = kind ID:uvarint length:uvarint record*
//	record  = kind payload
//
// Sections are self-contained, so AppendSliceHeader followed by any subsequence of Section.Encoded is a valid slice.

// SectionKind says what a section's ID identifies.
type SectionKind uint8

// The section kinds, in slice order.
const (
	SectionAsset SectionKind = iota + 1
	SectionInstrument
	SectionTrader
)

var sectionKindNames = []string{SectionAsset: "asset", SectionInstrument: "instrument", SectionTrader: "trader"}

func (k SectionKind) String() string { return formatEnum(k, sectionKindNames) }

// Section holds the records of one asset, instrument or trader in one slice. It aliases the slice.
type Section struct {
	Kind SectionKind
	// ID is an AssetID, an InstrumentID or a TraderID.
	ID uint32
	// Records is the input of a RecordReader.
	Records []byte
	// Encoded is the whole section, header included.
	Encoded []byte
}

// AppendSliceHeader appends the bytes that precede the sections. On their own they are the empty slice.
func AppendSliceHeader(buffer []byte) []byte { return append(buffer, SliceVersion) }

// AppendSection appends the section whose records are the concatenation of parts.
func AppendSection(buffer []byte, kind SectionKind, id uint32, parts ...[]byte) []byte {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	buffer = codec.AppendCount(appendUvarint(append(buffer, byte(kind)), id), length)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

// SliceReader iterates over the sections of a slice without decoding their records.
type SliceReader struct {
	// Section is the section that the last Next read.
	Section
	slice   []byte
	decoder codec.Decoder
}

// NewSliceReader returns a reader that is positioned before the first section.
func NewSliceReader(slice []byte) *SliceReader {
	reader := &SliceReader{slice: slice, decoder: *codec.NewDecoder(slice)}
	reader.decoder.Version(SliceVersion)
	return reader
}

// Next reads the next section. It returns false at the end of the slice and on error.
func (r *SliceReader) Next() bool {
	decoder := &r.decoder
	if decoder.Remaining() == 0 {
		return false
	}
	start := decoder.Offset()
	kind, id := readEnum[SectionKind](decoder, "section kind", sectionKindNames), decoder.Uvarint32()
	if kind < r.Kind || (kind == r.Kind && id <= r.ID) {
		decoder.Failf("section %s %d follows %s %d, expected increasing order", kind, id, r.Kind, r.ID)
	}
	records := decoder.Bytes(math.MaxInt)
	r.Section = Section{Kind: kind, ID: id, Records: records, Encoded: r.slice[start:decoder.Offset()]}
	return decoder.Err() == nil
}

// Err returns the error that ended the iteration, if any.
func (r *SliceReader) Err() error { return r.decoder.Err() }

// VisitRecords calls visit for every record of slice, in order, until a decoding error. Both arguments of visit are
// reused by the next call.
func VisitRecords(slice []byte, visit func(*Section, *Record)) error {
	sections := NewSliceReader(slice)
	var records RecordReader
	for sections.Next() {
		for records.Reset(&sections.Section); records.Next(); {
			visit(&sections.Section, &records.Record)
		}
		if err := records.Err(); err != nil {
			return err
		}
	}
	return sections.Err()
}
