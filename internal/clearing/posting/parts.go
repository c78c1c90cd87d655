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
		previousBytes, laterBytes := trading.CountBytes(events), min(totalBytes-1, totalBytes*(partCount-1-index)/fullPartCount)
		for i := range events {
			pieces[i] = events[i].TakePrefix(trading.CountBytes(events) - laterBytes)
		}
		if shard := (int(id) + index) % len(c.parts); trading.CountBytes(events) < previousBytes {
			c.parts[shard] = protocol.AppendSection(c.parts[shard], protocol.SectionTraderPart, uint32(id), pieces...)
		}
	}
}

// encodeOrderChanges returns the records that the current trader's SectionOrderChanges repeats. p may be nil.
func (t *task) encodeOrderChanges(p *trading.Participant) (records []byte) {
	if p != nil {
		for _, closure := range container.GetSpan(t.source.ClosureRecords, p.ClosureRecords) {
			records = append(records, container.GetSpan(t.source.Records.Data, closure)...)
		}
		for index := p.RestingOrders.Start; index < p.RestingOrders.End; index++ {
			if o := &t.source.RestingOrders[index]; o.BookEntry != 0 {
				request := o.GetRequest()
				records = request.Append(append(records, byte(protocol.RecordOrderOpened)))
			}
		}
	}
	return append(records, t.lastingFillRecords...)
}
