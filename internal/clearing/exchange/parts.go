package exchange

import "kiwara.example/kiwara/internal/protocol"

// minPartBytes is the average length below which a trader's events are not divided further.
const minPartBytes = protocol.MaxUnsplitEventBytes / 8

// encodeParts moves all of events to sections of kind SectionTraderPart, of nearly equal length.
// Part 0 is never empty, because readers look for it.
func (c *sectionEncoder) encodeParts(id protocol.TraderID, events []recordSpan) {
	totalBytes, pieces := countBytes(events), make([][]byte, len(events))
	partCount := min(len(c.parts), max(2, totalBytes/minPartBytes))
	// The trader's own shard also has its order changes, so among many parts its own has only one record.
	fullPartCount := partCount - min(1, partCount/8)
	for index := range partCount {
		previousBytes, laterBytes := countBytes(events), min(totalBytes-1, totalBytes*(partCount-1-index)/fullPartCount)
		for i := range events {
			pieces[i] = events[i].takePrefix(countBytes(events) - laterBytes)
		}
		if shard := (int(id) + index) % len(c.parts); countBytes(events) < previousBytes {
			c.parts[shard] = protocol.AppendSection(c.parts[shard], protocol.SectionTraderPart, uint32(id), pieces...)
		}
	}
}

// encodeOrderChanges returns the records that the current trader's SectionOrderChanges repeats. p may be nil.
func (t *traderTask) encodeOrderChanges(p *participant) (records []byte) {
	if p != nil {
		for _, closure := range getSpan(t.closureRecords, p.closureRecords) {
			records = append(records, getSpan(t.records.data, closure)...)
		}
		for index := p.restingOrders.start; index < p.restingOrders.end; index++ {
			if o := &t.restingOrders[index]; o.bookEntry != 0 {
				request := o.getRequest()
				records = request.Append(append(records, byte(protocol.RecordOrderOpened)))
			}
		}
	}
	return append(records, t.lastingFillRecords...)
}

// getRequest returns o as it was placed.
func (o *order) getRequest() protocol.Order {
	request := protocol.Order{
		ClientOrderID: o.clientOrderID, Account: protocol.AccountID(o.account), Instrument: o.instrument, Side: o.side,
		TimeInForce: protocol.GoodTillCancelled, Price: o.price, Quantity: o.quantity,
	}
	if o.expiryMS != noDeadlineMS {
		request.TimeInForce, request.ExpiryMS = protocol.GoodTillTime, o.expiryMS
	}
	return request
}
