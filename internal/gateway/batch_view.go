package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// selection is the part of each batch that a client has requested. It is immutable.
type selection struct {
	// traders and instruments are strictly increasing.
	traders     []protocol.TraderID
	instruments []protocol.InstrumentID
	// excludedKinds has bit k set if the traders' records of kind k are omitted.
	excludedKinds      uint32
	tickers, canonical bool
}

// addToFilter makes filter cover s, and reports whether that changed it.
func (s *selection) addToFilter(filter *ledgerrpc.Filter) (isChanged bool) {
	for _, trader := range s.traders {
		isChanged = filter.Traders.Add(uint32(trader)) || isChanged
	}
	for _, instrument := range s.instruments {
		isChanged = filter.Instruments.Add(uint32(instrument)) || isChanged
	}
	if s.tickers && !filter.AllInstruments {
		filter.AllInstruments, isChanged = true, true
	}
	return isChanged
}

// batchView locates the sections of one settled batch, off the event loop. It is not
// safe for concurrent use, but copies of a new one are independent.
type batchView struct {
	header     protocol.ResultHeader
	shardCount int
	// buckets is a hash table of lists in sections. Trader IDs are dense and sorted
	// within a slice, so their low bits give few collisions and sequential access.
	buckets []int32
	// sections[0] is unused, so that index 0 ends a list.
	sections    []traderSection
	instruments map[protocol.InstrumentID][]byte
	// tickers is built at its first use.
	tickers []*kiwarav1.Ticker

	// Each selectBatch reuses message, the TraderRecords in its capacity, and canonicalRecords.
	message          *kiwarav1.SettledBatch
	canonicalRecords []byte
	records          protocol.RecordReader
	// err is the first decoding error. Slices are certified, so it means a bug.
	err error
}

type traderSection struct {
	records     []byte
	trader      protocol.TraderID
	next        int32
	onHomeShard bool
}

func newBatchView(batch *ledgerclient.Batch) *batchView {
	// typicalSectionBytes only sizes the first allocations.
	const typicalSectionBytes = 48
	capacity := 1
	for _, slice := range batch.Slices {
		capacity += len(slice) / typicalSectionBytes
	}
	view := &batchView{
		header: batch.Certificate.Header, shardCount: len(batch.Slices),
		buckets: make([]int32, 1<<bits.Len(uint(capacity))), sections: make([]traderSection, 1, capacity),
		instruments: map[protocol.InstrumentID][]byte{},
	}
	for shard, slice := range batch.Slices {
		sections := protocol.NewSliceReader(slice)
		for sections.Next() {
			view.addSection(shard, &sections.Section)
		}
		view.err = cmp.Or(view.err, sections.Err())
	}
	return view
}

func (v *batchView) addSection(shard int, section *protocol.Section) {
	if section.Kind == protocol.SectionInstrument {
		v.instruments[protocol.InstrumentID(section.ID)] = section.Records
	}
	if section.Kind != protocol.SectionTrader {
		return
	}
	trader := protocol.TraderID(section.ID)
	bucket := v.getBucket(trader)
	v.sections = append(v.sections, traderSection{section.Records, trader, *bucket, protocol.ShardOf(trader, v.shardCount) == shard})
	*bucket = int32(len(v.sections) - 1)
}

func (v *batchView) getBucket(trader protocol.TraderID) *int32 {
	return &v.buckets[int(trader)&(len(v.buckets)-1)]
}

// appendSections appends the sections of trader, starting with the one on its own shard.
func (v *batchView) appendSections(sections []*traderSection, trader protocol.TraderID) []*traderSection {
	for index := *v.getBucket(trader); index != 0; index = v.sections[index].next {
		switch section := &v.sections[index]; {
		case section.trader != trader:
		case section.onHomeShard:
			sections = slices.Insert(sections, 0, section)
		default:
			sections = append(sections, section)
		}
	}
	return sections
}

// getError returns the first error of the view's construction and use.
func (v *batchView) getError() error {
	if v.err != nil {
		return fmt.Errorf("decode settled batch %d: %w", v.header.Batch, v.err)
	}
	return nil
}

// selectBatch returns the selected part of the batch, which is valid until the next call.
func (v *batchView) selectBatch(selected *selection) *kiwarav1.SettledBatch {
	if v.message == nil {
		v.message = &kiwarav1.SettledBatch{Batch: v.header.Batch, TimeMs: v.header.TimeMS}
	}
	message := v.message
	message.Traders, message.Markets, message.Tickers, v.canonicalRecords = message.Traders[:0], nil, nil, v.canonicalRecords[:0]
	for _, trader := range selected.traders {
		v.appendTrader(trader, selected)
	}
	for _, instrument := range selected.instruments {
		if _, found := v.instruments[instrument]; found {
			message.Markets = append(message.Markets, v.selectMarket(instrument))
		}
	}
	if selected.tickers {
		message.Tickers = v.getTickers()
	}
	return message
}

func isEmptyBatch(message *kiwarav1.SettledBatch) bool {
	return len(message.Traders)+len(message.Markets)+len(message.Tickers) == 0
}

// appendTrader adds trader to v.message if it has a selected record.
func (v *batchView) appendTrader(trader protocol.TraderID, selected *selection) {
	sections := v.appendSections(make([]*traderSection, 0, 8), trader)
	if len(sections) == 0 {
		return
	}
	index, start := len(v.message.Traders), len(v.canonicalRecords)
	traders := slices.Grow(v.message.Traders, 1)[:index+1]
	if traders[index] == nil {
		traders[index] = &kiwarav1.TraderRecords{}
	}
	message := traders[index]
	message.Trader, message.Records = uint32(trader), nil
	for _, section := range sections {
		if selected.canonical && selected.excludedKinds == 0 {
			v.canonicalRecords = append(v.canonicalRecords, section.records...)
		} else {
			v.appendRecords(message, section, selected)
		}
	}
	if message.CanonicalRecords = v.canonicalRecords[start:]; len(message.Records)+len(message.CanonicalRecords) > 0 {
		v.message.Traders = traders
	}
}

func (v *batchView) appendRecords(message *kiwarav1.TraderRecords, section *traderSection, selected *selection) {
	v.visitRecords(protocol.SectionTrader, section.records, func(record *protocol.Record) {
		isDuplicate := record.Kind == protocol.RecordAccountCreated && !section.onHomeShard
		switch {
		case isDuplicate || selected.excludedKinds>>record.Kind&1 == 1:
		case selected.canonical:
			v.canonicalRecords = record.Append(v.canonicalRecords)
		default:
			message.Records = append(message.Records, convertRecord(record))
		}
	})
}

func (v *batchView) selectMarket(instrument protocol.InstrumentID) *kiwarav1.MarketUpdate {
	update := &kiwarav1.MarketUpdate{Instrument: uint32(instrument)}
	v.visitRecords(protocol.SectionInstrument, v.instruments[instrument], func(record *protocol.Record) {
		if record.Kind == protocol.RecordMarketData {
			update.Data = convertMarketData(&record.MarketData)
		}
		if record.Kind == protocol.RecordHaltChanged {
			update.Halted = new(record.Halted)
		}
	})
	return update
}

func (v *batchView) getTickers() []*kiwarav1.Ticker {
	if v.tickers != nil {
		return v.tickers
	}
	v.tickers = make([]*kiwarav1.Ticker, 0, len(v.instruments))
	for _, instrument := range slices.Sorted(maps.Keys(v.instruments)) {
		v.visitRecords(protocol.SectionInstrument, v.instruments[instrument], func(record *protocol.Record) {
			if data := &record.MarketData; record.Kind == protocol.RecordMarketData && data.Volume > 0 {
				v.tickers = append(v.tickers, &kiwarav1.Ticker{
					Instrument: uint32(instrument), Price: data.Price, Volume: data.Volume, Imbalance: data.Imbalance,
				})
			}
		})
	}
	return v.tickers
}

func (v *batchView) visitRecords(kind protocol.SectionKind, records []byte, visit func(*protocol.Record)) {
	for v.records.Reset(&protocol.Section{Kind: kind, Records: records}); v.records.Next(); {
		visit(&v.records.Record)
	}
	v.err = cmp.Or(v.err, v.records.Err())
}

// selectBatches returns the selected parts of batches that are not empty.
func selectBatches(batches []*ledgerclient.Batch, selected *selection) (messages []*kiwarav1.SettledBatch, err error) {
	for _, batch := range batches {
		view := newBatchView(batch)
		if message := view.selectBatch(selected); !isEmptyBatch(message) {
			messages = append(messages, message)
		}
		err = errors.Join(err, view.getError())
	}
	return messages, err
}
