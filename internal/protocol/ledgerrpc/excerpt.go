package ledgerrpc

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// Summary is what every gateway needs to know about a slice, whichever traders it serves.
type Summary struct {
	OperationCount, FillCount uint32
	// ChangesCatalog is set if an asset or an instrument was added, changed, halted or resumed, or a trader's quota was reset to the default.
	ChangesCatalog bool
	Revocations    []Revocation
}

// Revocation names a key that a batch revoked.
type Revocation struct {
	Trader protocol.TraderID
	Key    protocol.PublicKey
}

// Add makes s the summary of both slices.
func (s *Summary) Add(other *Summary) {
	s.OperationCount += other.OperationCount
	s.FillCount += other.FillCount
	s.ChangesCatalog = s.ChangesCatalog || other.ChangesCatalog
	s.Revocations = append(s.Revocations, other.Revocations...)
}

func (s *Summary) addRecord(section *protocol.Section, record *protocol.Record) {
	switch record.Kind {
	case protocol.RecordOutcome:
		s.OperationCount += uint32(len(record.Outcome.Results))
	case protocol.RecordFill:
		s.FillCount++
	case protocol.RecordKeyRevoked:
		s.Revocations = append(s.Revocations, Revocation{protocol.TraderID(section.ID), record.Key.Key})
	case protocol.RecordAssetRegistered, protocol.RecordInstrumentListed, protocol.RecordHaltChanged, protocol.RecordSettingsChanged:
		s.ChangesCatalog = true
	case protocol.RecordLimitChanged:
		s.ChangesCatalog = s.ChangesCatalog || record.Limit == protocol.Limit{Kind: protocol.LimitQuotaSlots}
	}
}

// Excerpt is one gateway's part of some slices of a batch.
type Excerpt struct {
	Certificate   protocol.ResultCertificate
	FilterVersion uint64
	Slices        []SummarizedSlice
}

// SummarizedSlice holds some sections of a slice, and the Summary of all.
type SummarizedSlice struct {
	Shard int
	Summary
	Data []byte
}

// NewExcerpt returns the Excerpt with every section of entry. In the same pass it
// calls check, unless that is nil, for each record.
func NewExcerpt(entry *Entry, check func(*protocol.Section, *protocol.Record) error) (*Excerpt, error) {
	excerpt := &Excerpt{Certificate: entry.Certificate}
	for _, slice := range entry.Slices {
		var summary Summary
		var checkErr error
		scanErr := protocol.VisitRecords(slice.Data, func(section *protocol.Section, record *protocol.Record) {
			if summary.addRecord(section, record); check != nil && checkErr == nil {
				checkErr = check(section, record)
			}
		})
		if err := cmp.Or(checkErr, scanErr); err != nil {
			return nil, fmt.Errorf("slice of shard %d in batch %d: %w", slice.Shard, entry.Batch(), err)
		}
		excerpt.Slices = append(excerpt.Slices, SummarizedSlice{slice.Shard, summary, slice.Data})
	}
	return excerpt, nil
}

// Selector divides an Excerpt among subscriptions. It parses each slice once, however many gateways there are.
type Selector struct {
	excerpt *Excerpt
	// sections is indexed like Excerpt.Slices. An element is nil until it is needed.
	sections [][]sectionBounds
	selected []sectionBounds
}

type sectionBounds struct {
	kind       protocol.SectionKind
	id         uint32
	start, end int
}

// NewSelector takes the excerpt of NewExcerpt.
func NewSelector(excerpt *Excerpt) *Selector {
	return &Selector{excerpt: excerpt, sections: make([][]sectionBounds, len(excerpt.Slices))}
}

// Select returns the part of the excerpt that subscription asks for.
func (s *Selector) Select(subscription *Subscription) *Excerpt {
	selected := &Excerpt{Certificate: s.excerpt.Certificate, FilterVersion: subscription.FilterVersion}
	for index, slice := range s.excerpt.Slices {
		if slices.Contains(subscription.Shards, slice.Shard) {
			slice.Data = s.selectSections(index, &subscription.Filter)
			selected.Slices = append(selected.Slices, slice)
		}
	}
	return selected
}

func (s *Selector) selectSections(sliceIndex int, filter *Filter) []byte {
	data, header := s.excerpt.Slices[sliceIndex].Data, protocol.AppendSliceHeader(nil)
	if s.sections[sliceIndex] == nil {
		s.sections[sliceIndex] = listSections(data, len(header))
	}
	length := len(header)
	s.selected = s.selected[:0]
	for _, section := range s.sections[sliceIndex] {
		if filter.selectsSection(section.kind, section.id) {
			s.selected = append(s.selected, section)
			length += section.end - section.start
		}
	}
	result := append(make([]byte, 0, length), header...)
	for _, section := range s.selected {
		result = append(result, data[section.start:section.end]...)
	}
	return result
}

func listSections(slice []byte, start int) []sectionBounds {
	// These only size the first allocation.
	const typicalSectionBytes, maxInitialSections = 48, 1 << 12
	list := make([]sectionBounds, 0, min(len(slice)/typicalSectionBytes, maxInitialSections))
	for sections := protocol.NewSliceReader(slice); sections.Next(); start += len(sections.Encoded) {
		list = append(list, sectionBounds{sections.Kind, sections.ID, start, start + len(sections.Encoded)})
	}
	return list
}

// Message returns e as a message.
func (e *Excerpt) Message() internode.Message {
	capacity := overheadBytes
	for _, slice := range e.Slices {
		capacity += overheadBytes + len(slice.Data)
	}
	payload := appendUvarints(e.Certificate.Append(append(make([]byte, 0, capacity), FormatVersion)), e.FilterVersion)
	return internode.Message{Kind: KindExcerpt, Payload: codec.AppendList(payload, e.Slices, appendSummarizedSlice)}
}

func appendSummarizedSlice(slice *SummarizedSlice, buffer []byte) []byte {
	buffer = appendUvarints(buffer, uint64(slice.Shard), uint64(slice.OperationCount), uint64(slice.FillCount))
	buffer = codec.AppendList(codec.AppendBool(buffer, slice.ChangesCatalog), slice.Revocations, func(revoked *Revocation, buffer []byte) []byte {
		return append(appendUvarints(buffer, uint64(revoked.Trader)), revoked.Key[:]...)
	})
	return codec.AppendBytes(buffer, slice.Data)
}

// DecodeExcerpt decodes the payload of a KindExcerpt message.
func DecodeExcerpt(payload []byte) (*Excerpt, error) {
	decoder := newDecoder(payload)
	return &Excerpt{protocol.ReadResultCertificate(decoder), decoder.Uvarint(), codec.ReadList(decoder, readSummarizedSlice)}, decoder.Finish()
}

func readSummarizedSlice(decoder *codec.Decoder) SummarizedSlice {
	return SummarizedSlice{
		Shard:   decoder.Int(math.MaxUint16),
		Summary: Summary{decoder.Uvarint32(), decoder.Uvarint32(), decoder.Bool(), codec.ReadList(decoder, readRevocation)},
		Data:    decoder.Bytes(math.MaxInt),
	}
}

func readRevocation(decoder *codec.Decoder) Revocation {
	revoked := Revocation{Trader: protocol.TraderID(decoder.Uvarint32())}
	decoder.Fill(revoked.Key[:])
	return revoked
}
