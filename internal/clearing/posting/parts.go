package posting

import (
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// minPartBytes is the average length below which a trader's events are not divided further.
const minPartBytes = protocol.MaxUnsplitEventBytes / 8

// encodeParts moves all of events to sections of kind SectionTraderPart, of nearly equal length.
// Part 0 is never empty, because readers look for it.
func (c *sectionEncoder) encodeParts(id protocol.TraderID, events []trading.RecordSpan) {
	totalBytes, pieces := trading.CountBytes(events), make([][]byte, len(events))
	partCount := min(len(c.parts), max(2, totalBytes/minPartBytes))
	// The trader's own shard also has its order changes, so among many parts its own has only one record.
	fullPartCount := partCount - min(1, partCount/8)
	for index := range partCount {
		laterBytes := min(totalBytes-1, totalBytes*(partCount-1-index)/fullPartCount)
		for i := range events {
			pieces[i] = events[i].TakePrefix(trading.CountBytes(events) - laterBytes)
		}
		shard := (int(id) + index) % len(c.parts)
		c.parts[shard] = appendPieces(c.parts[shard], protocol.SectionTraderPart, id, pieces)
	}
}

// appendPieces appends the header and the pieces of a section, unless records is empty.
func appendPieces(pieces [][]byte, kind protocol.SectionKind, id protocol.TraderID, records [][]byte) [][]byte {
	length := 0
	for _, piece := range records {
		length += len(piece)
	}
	if length == 0 {
		return pieces
	}
	return append(append(pieces, protocol.AppendSectionHeader(nil, kind, uint32(id), length)), records...)
}

// encodeOrderChanges returns the closures and openings that the SectionOrderChanges of p repeats. p may be nil.
func (t *task) encodeOrderChanges(p *trading.Participant) []byte {
	if p == nil {
		return nil
	}
	records := t.encoder.orderRecords
	start := len(records)
	for _, closure := range container.GetSpan(t.source.ClosureRecords, p.ClosureRecords) {
		records = append(records, container.GetSpan(t.source.Records.Data, closure)...)
	}
	for index := p.RestingOrders.Start; index < p.RestingOrders.End; index++ {
		if o := &t.source.RestingOrders[index]; o.BookEntry != 0 {
			request := o.GetRequest()
			records = request.Append(append(records, byte(protocol.RecordOrderOpened)))
		}
	}
	t.encoder.orderRecords = records
	return records[start:]
}
