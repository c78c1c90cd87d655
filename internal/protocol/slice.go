package protocol

import (
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// A slice is one shard's part of a batch's result:
//
//	slice   = SliceVersion section*                        under rules 1
//	        | ProvableSliceVersion [section+ saltKey[16]]  from rules 2 on; see SectionTree
//	section = kind ID:uvarint length:uvarint record*       strictly increasing in (kind, ID)
//	record  = kind payload
//
// Sections are self-contained, so AppendSliceHeader followed by any subsequence of Section.Encoded is a valid slice.

// ProvableSliceVersion starts a slice whose sections can be proved separately.
const ProvableSliceVersion = 2

// MaxUnsplitEventBytes is the length above which rules 2 move a trader's events from its SectionTrader to sections of
// kind SectionTraderPart.
const MaxUnsplitEventBytes = 64 << 10

// SectionKind says what a section's ID identifies.
type SectionKind uint8

// The section kinds, in slice order.
const (
	SectionAsset SectionKind = iota + 1
	SectionInstrument
	SectionTrader
	// SectionTraderPart holds consecutive events of a trader that has many, so that no shard stores them all. The
	// trader's records are its parts in the order of GetPartIndex, and then its sections of kind SectionTrader. A
	// shard's state does not depend on its parts.
	SectionTraderPart
	// SectionOrderChanges is on the shard of a trader that has parts. It repeats the records of the orders that are
	// open before or after the batch: the closures, then the openings, then the fills. From rules 3 on, sweeps replace
	// many fills, and any trader's withdrawals and changes of limits follow. It serves only to update the shard's state.
	SectionOrderChanges
	// SectionTerms has an instrument's new Terms, from rules 3 on. It is in every slice, and serves only to update the shard's state.
	SectionTerms
	// SectionVoters has no records. Its ID is Voters.Current, and during a transition a second one has the ID Voters.Next.
	// It ends every slice from a network's first live amendment on, under any rules.
	SectionVoters
)

var sectionKindNames = []string{
	SectionAsset: "asset", SectionInstrument: "instrument", SectionTrader: "trader",
	SectionTraderPart: "trader_part", SectionOrderChanges: "order_changes", SectionTerms: "terms", SectionVoters: "voters",
}

// IsTraderHistory reports whether a section of kind k has records for the client of the trader that its ID names.
func (k SectionKind) IsTraderHistory() bool { return k == SectionTrader || k == SectionTraderPart }

// IsStateOnly reports whether a section of kind k repeats what other sections say, for the state of its shard.
func (k SectionKind) IsStateOnly() bool { return k >= SectionOrderChanges }

// GetPartIndex returns the index of the SectionTraderPart of trader on shard. Part 0 is on the trader's own shard.
func GetPartIndex(trader TraderID, shard, shardCount int) int {
	return (shard + shardCount - ShardOf(trader, shardCount)) % shardCount
}

func (k SectionKind) String() string { return formatEnum(k, sectionKindNames) }

// Section holds the records of one asset, instrument or trader in one slice. It aliases the slice.
type Section struct {
	Kind SectionKind
	// ID is an AssetID, an InstrumentID, a TraderID or a Configuration.Number.
	ID uint32
	// Records is the input of a RecordReader.
	Records []byte
	// Encoded is the whole section, header included.
	Encoded []byte
}

// GetRank orders the sections of one trader, given the shard of s: its parts, then its own shard, then the other shards.
func (s *Section) GetRank(shard, shardCount int) int {
	switch trader := TraderID(s.ID); {
	case s.Kind == SectionTraderPart:
		return GetPartIndex(trader, shard, shardCount)
	case ShardOf(trader, shardCount) == shard:
		return shardCount
	}
	return 2*shardCount - shard
}

// AppendSliceHeader appends the bytes that precede the sections. On their own they are the empty slice.
func AppendSliceHeader(buffer []byte) []byte { return append(buffer, SliceVersion) }

// AppendSectionHeader appends what precedes a section's records, which have length bytes.
func AppendSectionHeader(buffer []byte, kind SectionKind, id uint32, length int) []byte {
	return codec.AppendCount(appendUvarint(append(buffer, byte(kind)), id), length)
}

// AppendSection appends the section whose records are the concatenation of parts.
func AppendSection(buffer []byte, kind SectionKind, id uint32, parts ...[]byte) []byte {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	buffer = AppendSectionHeader(buffer, kind, id, length)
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
	switch {
	case len(slice) == 0 || slice[0] != ProvableSliceVersion:
		reader.decoder.Version(SliceVersion)
		return reader
	case len(slice) > 1+SaltBytes:
		reader.decoder = *codec.NewDecoder(slice[:len(slice)-SaltBytes])
	case len(slice) > 1:
		reader.decoder.Failf("slice has %d bytes, expected sections and a salt key", len(slice))
	}
	reader.decoder.Version(ProvableSliceVersion)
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

// VisitRecords calls visit for every record of slice, in order, until a decoding error. It skips the repeated records
// of the sections that only update a state. Both arguments of visit are reused by the next call.
func VisitRecords(slice []byte, visit func(*Section, *Record)) error {
	sections := NewSliceReader(slice)
	var records RecordReader
	for sections.Next() {
		if sections.Kind.IsStateOnly() {
			continue
		}
		for records.Reset(&sections.Section); records.Next(); {
			visit(&sections.Section, &records.Record)
		}
		if err := records.Err(); err != nil {
			return err
		}
	}
	return sections.Err()
}
