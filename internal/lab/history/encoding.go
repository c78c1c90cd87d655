package history

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// An encoded segment is any concatenation of the records that the Append
// functions write, each of which starts with one of these tags. Only the build
// that wrote a segment needs to read it; change FileHeader with the encoding.
const (
	tagEnvelope = iota + 1
	tagSettlement
	tagRead
	tagFailedRead
	tagMarketBatch
)

// typicalBytesPerEnvelope is a low estimate that includes the envelope's settlement records.
const typicalBytesPerEnvelope = 180

type integer interface {
	~uint8 | ~uint32 | ~uint64 | ~int64
}

func appendIntegers[T integer](buffer []byte, values ...T) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

func appendList[T integer](buffer []byte, values []T) []byte {
	return appendIntegers(codec.AppendCount(buffer, len(values)), values...)
}

// Append appends e to an encoded segment.
func (e *Envelope) Append(buffer []byte) []byte {
	buffer = appendIntegers(append(buffer, tagEnvelope), e.Connection, uint32(e.Trader), e.ClientID)
	buffer = append(append(buffer, e.Key[:]...), e.ID[:]...)
	buffer = appendIntegers(buffer, e.Nonce, e.ExpiryBatch, e.Verdict.Batch, e.Batch)
	buffer = append(buffer, e.SizeClass, e.SlotBytes, byte(e.Behavior), byte(e.Verdict.Code), byte(e.Disposition), byte(e.Status))
	buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendBool(buffer, e.CancelOnly), e.Body), e.RefusalCode)
	buffer = appendList(appendList(buffer, e.Results), e.IntendedAt)
	return appendIntegers(appendList(buffer, e.RevealRepeatTimes), e.SealedAt, e.AcknowledgedAt, e.RevealedAt, e.FinishedAt)
}

// Append appends s to an encoded segment.
func (s *Settlement) Append(buffer []byte) []byte {
	buffer = appendIntegers(append(buffer, tagSettlement), uint64(s.Connection), s.Batch, uint64(s.TimeMS), uint64(s.ReceivedAt))
	buffer = codec.AppendCount(buffer, len(s.Sections))
	for _, section := range s.Sections {
		buffer = protocol.AppendSection(buffer, section.Kind, section.ID, section.Records)
	}
	return buffer
}

// Append appends r to an encoded segment.
func (r *Read) Append(buffer []byte) []byte {
	buffer = appendIntegers(append(buffer, tagRead), uint64(r.Connection), r.MinBatch, r.Batch)
	buffer = appendList(appendIntegers(buffer, r.SentAt, r.ReceivedAt), r.Accounts)
	buffer = codec.AppendCount(buffer, len(r.Balances))
	for _, balance := range r.Balances {
		buffer = appendIntegers(buffer, uint64(balance.Account), uint64(balance.Asset), uint64(balance.Amount))
	}
	return buffer
}

// AppendFailedRead appends an entry of Segment.FailedReads to an encoded segment.
func AppendFailedRead(buffer []byte, dueAt time.Duration) []byte {
	return appendIntegers(append(buffer, tagFailedRead), dueAt)
}

// DecodeSegment decodes data, which the result aliases. The caller sets CompleteThrough.
func DecodeSegment(data []byte) (*Segment, error) {
	decoder, segment := &segmentDecoder{Decoder: codec.NewDecoder(data)}, &Segment{}
	for decoder.Remaining() > 0 {
		switch tag := decoder.Uint8(); tag {
		case tagEnvelope:
			if segment.Envelopes == nil {
				segment.Envelopes = make([]Envelope, 0, len(data)/typicalBytesPerEnvelope)
			}
			segment.Envelopes = append(segment.Envelopes, decoder.readEnvelope())
		case tagSettlement:
			segment.Settlements = append(segment.Settlements, decoder.readSettlement())
		case tagRead:
			segment.Reads = append(segment.Reads, decoder.readBalanceRead())
		case tagFailedRead:
			segment.FailedReads = append(segment.FailedReads, decoder.readTime())
		case tagMarketBatch:
			segment.MarketBatches = append(segment.MarketBatches, decoder.readMarketBatch())
		default:
			decoder.Failf("record tag is %d, expected %d to %d", tag, tagEnvelope, tagMarketBatch)
		}
	}
	if err := decoder.Err(); err != nil {
		return nil, fmt.Errorf("decode history segment: %w", err)
	}
	return segment, nil
}

// arena allocates short lists from larger blocks.
type arena[T any] struct{ free []T }

const arenaBlockLength = 1024

func (a *arena[T]) allocate(length int) (list []T) {
	if length == 0 {
		return nil
	}
	if length > len(a.free) {
		a.free = make([]T, max(length, arenaBlockLength))
	}
	list, a.free = a.free[:length:length], a.free[length:]
	return list
}

type segmentDecoder struct {
	*codec.Decoder
	results  arena[protocol.ResultCode]
	times    arena[time.Duration]
	sections arena[protocol.Section]
	accounts arena[protocol.AccountID]
	markets  arena[MarketUpdate]
}

func readList[T integer](decoder *codec.Decoder, memory *arena[T]) []T {
	list := memory.allocate(decoder.Count(1))
	for i := range list {
		list[i] = T(decoder.Uvarint())
	}
	return list
}

func (d *segmentDecoder) readTime() time.Duration { return time.Duration(d.Uvarint()) }

func (d *segmentDecoder) readEnvelope() (e Envelope) {
	e.Connection, e.Trader, e.ClientID = d.Uvarint32(), protocol.TraderID(d.Uvarint32()), d.Uvarint32()
	d.Fill(e.Key[:])
	d.Fill(e.ID[:])
	e.Nonce, e.ExpiryBatch, e.Verdict.Batch, e.Batch = d.Uvarint(), d.Uvarint(), d.Uvarint(), d.Uvarint()
	e.SizeClass, e.SlotBytes, e.Behavior = d.Uint8(), d.Uint8(), Behavior(d.Int(int(behaviorCount)-1))
	e.Verdict.Code, e.Disposition = protocol.VerdictCode(d.Uint8()), Disposition(d.Int(int(dispositionCount)-1))
	e.Status, e.CancelOnly = protocol.OutcomeStatus(d.Uint8()), d.Bool()
	e.Body, e.RefusalCode = d.Bytes(math.MaxInt32), string(d.Bytes(math.MaxInt32))
	e.Results, e.IntendedAt = readList(d.Decoder, &d.results), readList(d.Decoder, &d.times)
	e.RevealRepeatTimes = readList(d.Decoder, &d.times)
	e.SealedAt, e.AcknowledgedAt, e.RevealedAt, e.FinishedAt = d.readTime(), d.readTime(), d.readTime(), d.readTime()
	return e
}

func (d *segmentDecoder) readSettlement() Settlement {
	s := Settlement{Connection: d.Uvarint32(), Batch: d.Uvarint(), TimeMS: int64(d.Uvarint()), ReceivedAt: d.readTime()}
	s.Sections = d.sections.allocate(d.Count(3))
	for i := range s.Sections {
		s.Sections[i] = protocol.Section{Kind: protocol.SectionKind(d.Uint8()), ID: d.Uvarint32(), Records: d.Bytes(math.MaxInt32)}
	}
	return s
}

func (d *segmentDecoder) readBalanceRead() Read {
	r := Read{Connection: d.Uvarint32(), MinBatch: d.Uvarint(), Batch: d.Uvarint(), SentAt: d.readTime(), ReceivedAt: d.readTime()}
	r.Accounts = readList(d.Decoder, &d.accounts)
	for range d.Count(3) {
		r.Balances = append(r.Balances, Balance{protocol.AccountID(d.Uvarint()), protocol.AssetID(d.Uvarint32()), int64(d.Uvarint())})
	}
	return r
}
