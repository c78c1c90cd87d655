package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

type orderKey struct {
	clientOrderID uint64
	trader        protocol.TraderID
}

// orderTerms is what the record of a closure lacks.
type orderTerms struct {
	price      int64
	account    uint32
	instrument protocol.InstrumentID
	side       protocol.Side
}

func newOrderTerms(order *protocol.Order) orderTerms {
	return orderTerms{order.Price, uint32(order.Account), order.Instrument, order.Side}
}

// orderFormatter writes the rows of Orders. It is a shardstate.Visitor for the state from which it starts.
type orderFormatter struct {
	ignoredRows
	// shards is indexed by the traders' own shard.
	shards []shardOrders
}

// shardOrders follows the traders of one shard.
type shardOrders struct {
	open map[orderKey]orderTerms
	// text holds the rows of the last batch, and prefix the columns that those of the current trader share.
	text, prefix []byte
	catalog      *client.Catalog
}

func newOrderFormatter(shardCount int) *orderFormatter {
	formatter := &orderFormatter{shards: make([]shardOrders, shardCount)}
	for shard := range formatter.shards {
		formatter.shards[shard].open = map[orderKey]orderTerms{}
	}
	return formatter
}

func (f *orderFormatter) VisitOrder(trader protocol.TraderID, order *ledgerrpc.OpenOrder) {
	f.shards[protocol.ShardOf(trader, len(f.shards))].open[orderKey{order.ClientOrderID, trader}] = newOrderTerms(&order.Order)
}

// eventSection is a section with order events, and its position among those of its trader.
type eventSection struct {
	protocol.Section
	partIndex int
}

// groupSections returns the sections with order events by their traders' own shard, each trader's in the order of its events.
func groupSections(entry *ledgerrpc.Entry) ([][]eventSection, error) {
	shardCount := len(entry.Slices)
	own, parts, failures := make([][]eventSection, shardCount), make([][]eventSection, shardCount), make([]error, shardCount)
	parallel.ForEach(shardCount, func(shard int) {
		reader := protocol.NewSliceReader(entry.Slices[shard].Data)
		for reader.Next() {
			partIndex := protocol.GetPartIndex(protocol.TraderID(reader.ID), shard, shardCount)
			if reader.Kind == protocol.SectionTraderPart {
				parts[shard] = append(parts[shard], eventSection{reader.Section, partIndex})
			} else if reader.Kind == protocol.SectionTrader && partIndex == 0 {
				own[shard] = append(own[shard], eventSection{Section: reader.Section})
			}
		}
		failures[shard] = reader.Err()
	})
	sorted := slices.Concat(parts...)
	slices.SortFunc(sorted, func(a, b eventSection) int { return cmp.Or(cmp.Compare(a.ID, b.ID), a.partIndex-b.partIndex) })
	for _, part := range sorted {
		shard := protocol.ShardOf(protocol.TraderID(part.ID), shardCount)
		own[shard] = append(own[shard], part)
	}
	return own, errors.Join(failures...)
}

// formatBatch must take every batch after the start state. Its rows are valid until the next call.
func (f *orderFormatter) formatBatch(entry *ledgerrpc.Entry, catalog *client.Catalog) (texts [][]byte, err error) {
	sections, err := groupSections(entry)
	batchColumns := batchrange.FormatTime(entry.Certificate.Header.TimeMS) + "," + formatNumber(entry.Batch()) + ","
	texts, failures := make([][]byte, len(f.shards)), make([]error, len(f.shards))
	parallel.ForEach(len(f.shards), func(shard int) {
		orders := &f.shards[shard]
		orders.text, orders.catalog = orders.text[:0], catalog
		var reader protocol.RecordReader
		for i := range sections[shard] {
			section := &sections[shard][i].Section
			orders.prefix = strconv.AppendUint(append(orders.prefix[:0], batchColumns...), uint64(section.ID), 10)
			for reader.Reset(section); failures[shard] == nil && reader.Next(); {
				failures[shard] = orders.addRecord(protocol.TraderID(section.ID), &reader.Record)
			}
			failures[shard] = cmp.Or(failures[shard], reader.Err())
		}
		texts[shard] = orders.text
	})
	return texts, errors.Join(append(failures, err)...)
}

// addRecord writes no column that needs quoting: a symbol has only letters, digits and "._/-".
func (s *shardOrders) addRecord(trader protocol.TraderID, record *protocol.Record) error {
	switch record.Kind {
	case protocol.RecordOrderOpened:
		order := &record.Order
		terms := newOrderTerms(order)
		s.open[orderKey{order.ClientOrderID, trader}] = terms
		quantity := s.startRow("opening", order.ClientOrderID, &terms).FormatQuantity(order.Quantity)
		expiry := ""
		if order.TimeInForce == protocol.GoodTillTime {
			expiry = batchrange.FormatTime(order.ExpiryMS)
		}
		s.finishRow(quantity, quantity, "", order.TimeInForce.String(), expiry, "", "")
	case protocol.RecordFill:
		fill := &record.Fill
		if fill.Remaining == 0 {
			delete(s.open, orderKey{fill.ClientOrderID, trader})
		}
		instrument := s.startRow("fill", fill.ClientOrderID, &orderTerms{fill.Price, uint32(fill.Account), fill.Instrument, fill.Side})
		s.finishRow(instrument.FormatQuantity(fill.Quantity), instrument.FormatQuantity(fill.Remaining), s.catalog.Assets[instrument.Quote].FormatAmount(fill.Fee), "", "", "", "")
	case protocol.RecordOrderClosed:
		closure := &record.Closure
		key := orderKey{closure.ClientOrderID, trader}
		terms, isOpen := s.open[key]
		if !isOpen {
			return fmt.Errorf("trader %d closes order %d, which is not open", trader, closure.ClientOrderID)
		}
		delete(s.open, key)
		instrument := s.startRow("closure", closure.ClientOrderID, &terms)
		s.finishRow(instrument.FormatQuantity(closure.Remaining), instrument.FormatQuantity(0), "", "", "", "", closure.Reason.String())
	case protocol.RecordOrderRejected:
		rejection := &record.Rejection
		s.startRow("rejection", rejection.ClientOrderID, nil)
		s.finishRow("", "", "", "", "", rejection.Operation.String(), rejection.Code.String())
	}
	return nil
}

// startRow writes the columns up to the price, and returns the instrument of terms, unless that is nil.
func (s *shardOrders) startRow(event string, clientOrderID uint64, terms *orderTerms) *client.Instrument {
	s.text = append(s.text, s.prefix...)
	s.appendColumns(event, "")
	s.text = strconv.AppendUint(s.text, clientOrderID, 10)
	if terms == nil {
		s.appendColumns("", "", "", "")
		return nil
	}
	instrument := s.catalog.Instruments[terms.instrument]
	s.text = strconv.AppendUint(append(s.text, ','), uint64(terms.account), 10)
	s.appendColumns(instrument.Symbol, terms.side.String(), instrument.FormatPrice(terms.price))
	return instrument
}

func (s *shardOrders) finishRow(quantity, remaining, fee, timeInForce, expiry, operation, reason string) {
	s.appendColumns(quantity, remaining, fee, timeInForce, expiry, operation, reason)
	s.text = append(s.text, '\n')
}

func (s *shardOrders) appendColumns(columns ...string) {
	for _, column := range columns {
		s.text = append(append(s.text, ','), column...)
	}
}
