package records

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/proof"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The field numbers of SettledBatch.
const (
	batchField protowire.Number = iota + 1
	timeField
	tradersField
	marketsField
	tickersField
	hasMoreField
	certificateField
)

// The field numbers of TraderRecords.
const (
	traderField protowire.Number = iota + 1
	recordsField
	canonicalRecordsField
	provenSectionsField
)

const (
	// fragmentBytes is the length of slice data at which a fragment ends.
	fragmentBytes = 1 << 20
	// maxBodyBytes leaves room in a frame for the enclosing messages.
	maxBodyBytes = kiwarav1.MaxServerFrameBytes - 1<<10
)

var errUnknownKind = errors.New("it is above last_record_kind, and a proof cannot omit it: upgrade the client")

// Fragment is an encoded SettledBatch.
type Fragment struct {
	// Body is valid until the Encoder's next call.
	Body    []byte
	IsEmpty bool
	// NextOffset is where the next fragment starts, and 0 after the last one. An offset counts
	// the bytes of the selected sections, so it is equal on every gateway.
	NextOffset int
	Cost       time.Duration
}

// Encoder encodes the selected parts of batches. Its zero value is ready to use.
type Encoder struct {
	view     *View
	selected *Selection
	// offset is that of the next section. The fragment has the items that begin in [start, end).
	offset, start, end int
	fragment           Fragment
	err                error

	// traderRecords and reader are scratch space.
	traderRecords []byte
	reader        protocol.RecordReader
}

// EncodeFragment returns the fragment at offset, which is the whole batch unless
// selected allows fragments. If that exceeds a frame, the error wraps ledgerclient.ErrTooLarge.
func (e *Encoder) EncodeFragment(view *View, selected *Selection, offset int) (Fragment, error) {
	e.view, e.selected, e.offset, e.start, e.end, e.err = view, selected, 0, offset, math.MaxInt, nil
	if selected.Fragments {
		e.end = offset + fragmentBytes
	}
	header := appendVarint(appendVarint(e.fragment.Body[:0], batchField, view.header.Batch), timeField, uint64(view.header.TimeMS))
	if selected.Proofs || selected.Certificate {
		header = protowire.AppendBytes(protowire.AppendTag(header, certificateField, protowire.BytesType), view.encodeCertificate())
	}
	e.fragment = Fragment{Body: header, Cost: selected.GetLookupCost()}
	for _, trader := range selected.Traders {
		e.appendTrader(trader)
	}
	e.appendMarkets()
	if e.fragment.NextOffset != 0 {
		e.fragment.Body = appendVarint(e.fragment.Body, hasMoreField, 1)
	}
	e.fragment.IsEmpty = offset == 0 && len(e.fragment.Body) == len(header)
	if e.checkLength(); e.err != nil {
		return e.fragment, fmt.Errorf("batch %d: %w", view.header.Batch, e.err)
	}
	return e.fragment, nil
}

func (e *Encoder) checkLength() {
	if e.err == nil && len(e.fragment.Body)+len(e.traderRecords) > maxBodyBytes {
		e.err = fmt.Errorf("the records exceed %d bytes, and fragments is not set: %w", maxBodyBytes, ledgerclient.ErrTooLarge)
	}
}

// includesItem reports whether the item at offset belongs to the fragment.
func (e *Encoder) includesItem(offset int) bool {
	if offset >= e.end && e.fragment.NextOffset == 0 {
		e.fragment.NextOffset = offset
	}
	return offset >= e.start && offset < e.end
}

func (e *Encoder) appendTrader(trader protocol.TraderID) {
	e.view.visitSections(trader, func(index int32) { e.appendSection(&e.view.sections[index]) })
	if len(e.traderRecords) == 0 {
		return
	}
	header := appendVarint(make([]byte, 0, 16), traderField, uint64(trader))
	if e.selected.Proofs {
		header = appendLength(header, provenSectionsField, len(e.traderRecords))
	} else if e.selected.Canonical {
		header = appendLength(header, canonicalRecordsField, len(e.traderRecords))
	}
	body := appendLength(e.fragment.Body, tradersField, len(header)+len(e.traderRecords))
	e.fragment.Body, e.traderRecords = append(append(body, header...), e.traderRecords...), e.traderRecords[:0]
}

func (e *Encoder) appendSection(section *traderSection) {
	sectionStart := e.offset
	e.offset += len(section.records)
	switch {
	case e.err != nil || e.offset <= e.start || !e.includesItem(max(sectionStart, e.start)):
	case e.selected.Proofs || e.selected.copiesSections() && sectionStart >= e.start && e.offset <= e.end:
		if e.selected.RefusesUnknownProofs {
			e.err = e.checkProvenKinds(section)
		}
		e.traderRecords = append(e.traderRecords, section.records...)
		e.fragment.Cost += copiedByteCost * time.Duration(len(section.records))
	default:
		e.appendRecords(section, sectionStart)
	}
}

// checkProvenKinds returns an error if proven, which holds a proof.Section.Proven, has an excluded kind.
func (e *Encoder) checkProvenKinds(proven *traderSection) error {
	section, err := proof.DecodeSection(proven.records)
	if err != nil {
		return err
	}
	e.fragment.Cost += filteredByteCost * time.Duration(len(section.Records))
	for e.reader.Reset(&section); e.reader.Next(); {
		if kind := max(e.reader.Kind, e.reader.ExtensionKind); e.selected.ExcludedKinds>>kind&1 == 1 {
			return fmt.Errorf("trader %d has a record of kind %d: %w", proven.trader, kind, errUnknownKind)
		}
	}
	return e.reader.Err()
}

// appendRecords reads section from its beginning, so that any offset gives whole records.
func (e *Encoder) appendRecords(section *traderSection, sectionStart int) {
	reader, restriction := &e.reader, e.selected.Restrictions[section.trader]
	reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: section.records})
	for offset := 0; e.err == nil && e.fragment.NextOffset == 0 && reader.Next(); offset = reader.Offset() {
		if reader.Kind != protocol.RecordOutcome && e.selected.HasOnlyOutcomes() {
			break // Outcomes precede the other records of a section.
		}
		byteCost := filteredByteCost
		if e.includesItem(sectionStart+offset) && e.isSelected(reader.Kind, section) && e.selectsAccount(section, restriction) {
			if e.selected.Canonical {
				e.traderRecords = append(e.traderRecords, section.records[offset:e.getSelectedEnd()]...)
			} else {
				message := convertRecord(&reader.Record)
				if fill := message.GetFill(); fill != nil {
					fill.Id = protocol.FormatFillID(e.view.header.Batch, section.trader, fill.ClientOrderId)
				}
				e.traderRecords, byteCost = appendMessage(e.traderRecords, recordsField, message), convertedByteCost
			}
			e.checkLength()
		}
		e.fragment.Cost += byteCost * time.Duration(reader.Offset()-offset)
	}
	e.err = cmp.Or(e.err, reader.Err())
}

// selectsAccount takes the section of the current record. A replacement keeps the account, so the opening that follows
// decides for its closure. Without that closure, a read-only key could not tell a replacement from a new order with the ID.
func (e *Encoder) selectsAccount(section *traderSection, restriction *protocol.TraderKey) bool {
	record := &e.reader.Record
	if e.selected.selectsAccount(record, restriction) {
		return true
	}
	if e.selected.Account != nil || record.Kind != protocol.RecordOrderClosed || record.Closure.Reason != protocol.CloseReplaced {
		return false
	}
	var next protocol.RecordReader
	next.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: section.records[e.reader.Offset():]})
	return next.Next() && next.Kind == protocol.RecordOrderOpened && e.selected.selectsAccount(&next.Record, restriction)
}

// getSelectedEnd returns the offset after the current record, or that of its extension if that is excluded.
func (e *Encoder) getSelectedEnd() int {
	if e.reader.ExtensionKind != 0 && e.selected.ExcludedKinds>>e.reader.ExtensionKind&1 == 1 {
		return e.reader.ExtensionOffset
	}
	return e.reader.Offset()
}

func (e *Encoder) isSelected(kind protocol.RecordKind, section *traderSection) bool {
	isDuplicate := kind == protocol.RecordAccountCreated && !section.onHomeShard
	return e.selected.copiesSections() || !isDuplicate && e.selected.ExcludedKinds>>kind&1 == 0
}

func (e *Encoder) appendMarkets() {
	appendFields := func(fields []byte, err error) {
		e.fragment.Body, e.err = append(e.fragment.Body, fields...), cmp.Or(e.err, err)
	}
	for _, instrument := range e.selected.Instruments {
		if changed := e.view.markets[instrument]; changed != nil {
			if e.includesItem(e.offset) {
				appendFields(changed.encodeUpdate(instrument))
				e.fragment.Cost += convertedByteCost * time.Duration(changed.countBytes())
			}
			e.offset += len(changed.records)
		}
	}
	if e.selected.Tickers && e.fragment.NextOffset == 0 {
		appendFields(e.view.encodeTickers())
		e.fragment.Cost += convertedByteCost * tickerBytes * time.Duration(len(e.view.markets))
	}
}

func appendVarint(buffer []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), value)
}

// appendLength appends the beginning of a length-delimited field.
func appendLength(buffer []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(length))
}

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func appendMessage(buffer []byte, field protowire.Number, message generatedMessage) []byte {
	length := message.SizeVT()
	buffer = slices.Grow(appendLength(buffer, field, length), length)
	if _, err := message.MarshalToSizedBufferVT(buffer[len(buffer) : len(buffer)+length]); err != nil {
		panic(fmt.Errorf("encode %T: %w", message, err))
	}
	return buffer[:len(buffer)+length]
}
