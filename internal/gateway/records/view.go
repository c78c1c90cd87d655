// Package records turns settled batches and ledger rows into the messages of the client API.
package records

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// View locates the sections of one settled batch, and encodes its market data once for
// all subscribers. It is safe for concurrent use.
type View struct {
	header            protocol.ResultHeader
	encodeCertificate func() []byte
	// buckets is a hash table of lists in sections, each in the order of traderSection.rank. Trader
	// IDs are dense and sorted within a slice, so their low bits give few collisions.
	buckets []int32
	// sections[0] is unused, so that index 0 ends a list.
	sections []traderSection
	markets  map[protocol.InstrumentID]*market
	// encodeTickers returns the fields of SettledBatch.tickers.
	encodeTickers func() ([]byte, error)
}

type traderSection struct {
	records     []byte
	trader      protocol.TraderID
	next        int32
	rank        int32
	onHomeShard bool
}

type market struct {
	records []byte
	// book is nil unless the batch was read for book streams.
	book *ledgerrpc.LevelChanges
	// once guards field, an element of SettledBatch.markets, and err.
	once  sync.Once
	field []byte
	err   error
}

// NewView indexes batch. Slices are certified, so an error means a bug.
func NewView(batch *ledgerclient.Batch) (*View, error) {
	// typicalSectionBytes only sizes the first allocations.
	const typicalSectionBytes, maxInitialSections = 96, 1 << 17
	capacity := 1 + min(CountSliceBytes(batch)/typicalSectionBytes, maxInitialSections)
	view := &View{
		header: batch.Certificate.Header, markets: map[protocol.InstrumentID]*market{},
		buckets: make([]int32, 1<<bits.Len(uint(capacity))), sections: make([]traderSection, 1, capacity),
	}
	view.encodeCertificate = sync.OnceValue(func() []byte { return batch.Certificate.Append(nil) })
	view.encodeTickers = sync.OnceValues(view.buildTickers)
	for shard, slice := range batch.Slices {
		sections := protocol.NewSliceReader(slice)
		for sections.Next() {
			if sections.Kind == protocol.SectionInstrument {
				view.markets[protocol.InstrumentID(sections.ID)] = &market{records: sections.Records, book: findBookChanges(batch, protocol.InstrumentID(sections.ID))}
			} else if sections.Kind.IsTraderHistory() {
				view.addTraderSection(&sections.Section, shard, len(batch.Slices))
			}
		}
		if err := sections.Err(); err != nil {
			return nil, fmt.Errorf("slice of shard %d in batch %d: %w", shard, batch.Number(), err)
		}
	}
	return view, nil
}

// NewViews indexes each of batches.
func NewViews(batches []*ledgerclient.Batch) (views []*View, err error) {
	views = make([]*View, len(batches))
	for i, batch := range batches {
		if views[i], err = NewView(batch); err != nil {
			return nil, err
		}
	}
	return views, nil
}

// CountSliceBytes returns the length of the slices of batches.
func CountSliceBytes(batches ...*ledgerclient.Batch) (byteCount int) {
	for _, batch := range batches {
		for _, slice := range batch.Slices {
			byteCount += len(slice)
		}
	}
	return byteCount
}

func (v *View) addTraderSection(section *protocol.Section, shard, shardCount int) {
	trader := protocol.TraderID(section.ID)
	added := traderSection{records: section.Records, trader: trader, rank: int32(section.GetRank(shard, shardCount)), onHomeShard: protocol.ShardOf(trader, shardCount) == shard}
	v.sections = append(v.sections, added)
	link, index := v.getBucket(trader), int32(len(v.sections)-1)
	for *link != 0 && v.sections[*link].rank < added.rank {
		link = &v.sections[*link].next
	}
	v.sections[index].next, *link = *link, index
}

func (v *View) getBucket(trader protocol.TraderID) *int32 {
	return &v.buckets[int(trader)&(len(v.buckets)-1)]
}

// GetBatch returns the batch number.
func (v *View) GetBatch() uint64 { return v.header.Batch }

// HasTrader reports whether the batch has a record of trader.
func (v *View) HasTrader(trader protocol.TraderID) (isFound bool) {
	v.visitSections(trader, func(int32) { isFound = true })
	return isFound
}

// visitSections calls visit with the index of each section of trader, in the order of its records.
func (v *View) visitSections(trader protocol.TraderID, visit func(index int32)) {
	for index := *v.getBucket(trader); index != 0; index = v.sections[index].next {
		if v.sections[index].trader == trader {
			visit(index)
		}
	}
}

func (m *market) visitRecords(visit func(*protocol.Record)) error {
	var reader protocol.RecordReader
	for reader.Reset(&protocol.Section{Kind: protocol.SectionInstrument, Records: m.records}); reader.Next(); {
		visit(&reader.Record)
	}
	return reader.Err()
}

func (m *market) encodeUpdate(instrument protocol.InstrumentID) ([]byte, error) {
	m.once.Do(func() {
		update := &kiwarav1.MarketUpdate{Instrument: uint32(instrument), Book: convertBookChanges(m.book)}
		m.err = m.visitRecords(func(record *protocol.Record) {
			switch record.Kind {
			case protocol.RecordMarketData:
				update.Data = ConvertMarketData(&record.MarketData)
			case protocol.RecordHaltChanged:
				update.Halted = new(record.Halted)
			case protocol.RecordBandChanged:
				update.Band = ConvertBand(&record.Band)
			case protocol.RecordSettingsChanged:
				update.SettingsChanged, update.Delisted, update.Phase = true, new(record.Settings.Delisted), convertPhase(&record.Settings.MarketPhase)
			case protocol.RecordCallEnded:
				update.CallEnded = convertCallEnd(&record.CallEnd)
			default:
			}
		})
		m.field = appendMessage(nil, marketsField, update)
	})
	return m.field, m.err
}

func (v *View) buildTickers() (fields []byte, err error) {
	for _, instrument := range slices.Sorted(maps.Keys(v.markets)) {
		err = cmp.Or(err, v.markets[instrument].visitRecords(func(record *protocol.Record) {
			if data := &record.MarketData; record.Kind == protocol.RecordMarketData && data.Volume > 0 {
				fields = appendMessage(fields, tickersField, &kiwarav1.Ticker{
					Instrument: uint32(instrument), Price: data.Price, Volume: data.Volume, Imbalance: data.Imbalance,
				})
			}
		}))
	}
	return fields, err
}
