package posting

import (
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// listOrderChanges returns the pieces of the current trader's SectionOrderChanges. p is its participant, or nil.
func (t *task) listOrderChanges(p *trading.Participant) [][]byte {
	pieces := [][]byte{t.encodeOrderChanges(p)}
	if len(t.executionRecords) == 0 {
		return pieces
	}
	keys := t.executions.Keys[t.executions.TakenCount-len(t.executionRecords) : t.executions.TakenCount]
	_, lastingBytes := t.measureFirstTrader(keys)
	// A ledger node reads all of the trader's orders for a sweep, and may not know which of them are withdrawn.
	if orders := &t.trader.Orders; t.step.Version >= protocol.Rules3 && len(orders.Withdrawn) == 0 && lastingBytes > max(minSweptBytes, orders.CountOrders()) {
		return append(pieces, t.encodeSweeps(keys))
	}
	for i, key := range keys {
		if t.executions.GetMessage(key).IsLasting {
			pieces = append(pieces, t.executionRecords[i])
		}
	}
	return pieces
}

// minSweptBytes is part of the result format. It is the length of a trader's lasting fills above which sweeps replace them.
const minSweptBytes = 1 << 18

// encodeSweeps returns a sweep for each side of a book in which the executions under keys have a lasting fill, and
// those fills that no sweep implies.
func (t *task) encodeSweeps(keys []uint64) (records []byte) {
	var sweep protocol.Sweep
	var reader protocol.RecordReader
	orders, fill := &t.trader.Orders, &reader.Fill
	for i, key := range keys {
		if !t.executions.GetMessage(key).IsLasting {
			continue
		}
		reader.Reset(&protocol.Section{Kind: protocol.SectionTrader, Records: t.executionRecords[i]})
		for reader.Next() {
			if reader.Kind != protocol.RecordFill {
				continue
			}
			if records == nil || fill.Instrument != sweep.Instrument || fill.Side != sweep.Side {
				sweep = t.step.describeSweep(fill.Instrument, fill.Side)
				records = sweep.Append(append(records, byte(protocol.RecordOrdersSwept)))
			}
			// An execution's fills rise in priority, so the sweep also selects the remaining ones.
			if slot := orders.Find(fill.ClientOrderID); slot != 0 && sweep.SelectsOrder(orders.Slots.At(slot).Price, orders.Slots.At(slot).Batch) {
				break
			}
			records = reader.Append(records)
		}
	}
	return records
}

func (s *Step) describeSweep(id protocol.InstrumentID, side protocol.Side) protocol.Sweep {
	sweep := protocol.Sweep{Instrument: id, Side: side}
	if best := s.Books[id].GetBestEntry(side); best != nil {
		sweep.Price, sweep.Batch = market.ToRank(side, best.Rank), best.Batch
	}
	return sweep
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
