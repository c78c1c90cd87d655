package history

import (
	"hash/crc64"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// MarketBatch is one message of a market-data stream, which also states that no
// instrument of Markets changed in the batches between AfterBatch and Batch.
type MarketBatch struct {
	Connection        uint32
	AfterBatch, Batch uint64
	TimeMS            int64
	ReceivedAt        time.Duration
	// Delay is the time from TimeMS to the receipt, on the wall clock.
	Delay time.Duration
	// IsMeasured is set for the workload's subscribers, and not for the generator's own streams.
	IsMeasured bool
	// Markets has each subscribed instrument, and each other one that the message has.
	Markets []MarketUpdate
}

// MarketUpdate is what the client API shows of one instrument in one batch.
type MarketUpdate struct {
	Instrument protocol.InstrumentID
	// DataDigest is DigestMarketData of the update's data. Data is that data in its canonical
	// encoding, unless the recorder has left it out to save memory.
	DataDigest uint64
	Data       []byte
	// BandReference and ReopeningTimeMS are valid if HasBand is set, and Halted if HasHalted is.
	BandReference, ReopeningTimeMS              int64
	HasBand, HasHalted, Halted, SettingsChanged bool
}

// IsEmpty reports whether u states that nothing changed.
func (u *MarketUpdate) IsEmpty() bool {
	return u.DataDigest == 0 && !u.HasBand && !u.HasHalted && !u.SettingsChanged
}

var digestTable = crc64.MakeTable(crc64.ECMA)

// DigestMarketData returns a checksum of a canonical protocol.MarketData. It is 0 only if encoded is empty.
func DigestMarketData(encoded []byte) uint64 {
	if len(encoded) == 0 {
		return 0
	}
	return max(crc64.Checksum(encoded, digestTable), 1)
}

// ConvertMarketUpdates returns the value of MarketBatch.Markets.
func ConvertMarketUpdates(subscribed []uint32, source []*kiwarav1.MarketUpdate) []MarketUpdate {
	updates := make([]MarketUpdate, 0, len(subscribed))
	isPresent := make(map[uint32]bool, len(source))
	for _, market := range source {
		update := MarketUpdate{
			Instrument: protocol.InstrumentID(market.Instrument), SettingsChanged: market.SettingsChanged,
			HasBand: market.Band != nil, BandReference: market.Band.GetReference(), ReopeningTimeMS: market.Band.GetReopeningTimeMs(),
			HasHalted: market.Halted != nil, Halted: market.GetHalted(), Data: encodeMarketData(market.Data),
		}
		update.DataDigest = DigestMarketData(update.Data)
		updates = append(updates, update)
		isPresent[market.Instrument] = true
	}
	for _, instrument := range subscribed {
		if !isPresent[instrument] {
			updates = append(updates, MarketUpdate{Instrument: protocol.InstrumentID(instrument)})
		}
	}
	return updates
}

func encodeMarketData(data *kiwarav1.MarketData) []byte {
	if data == nil {
		return nil
	}
	converted := protocol.MarketData{
		Price: data.Price, Volume: data.Volume, Imbalance: data.Imbalance, Bids: convertLevels(data.Bids), Asks: convertLevels(data.Asks),
		Demand: convertLevels(data.Demand), Supply: convertLevels(data.Supply),
	}
	const typicalBytes = 256
	return converted.Append(make([]byte, 0, typicalBytes))
}

func convertLevels(source []*kiwarav1.Level) []protocol.Level {
	levels := make([]protocol.Level, len(source))
	for i, level := range source {
		levels[i] = protocol.Level{Price: level.Price, Quantity: level.Quantity}
	}
	return levels
}

// Append appends m to an encoded segment.
func (m *MarketBatch) Append(buffer []byte) []byte {
	buffer = appendIntegers(append(buffer, tagMarketBatch), uint64(m.Connection), m.AfterBatch, m.Batch, uint64(m.TimeMS))
	buffer = codec.AppendBool(appendIntegers(buffer, m.ReceivedAt, m.Delay), m.IsMeasured)
	return codec.AppendList(buffer, m.Markets, (*MarketUpdate).appendTo)
}

func (u *MarketUpdate) appendTo(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(u.Instrument), u.DataDigest, uint64(u.BandReference), uint64(u.ReopeningTimeMS))
	for _, flag := range [...]bool{u.HasBand, u.HasHalted, u.Halted, u.SettingsChanged} {
		buffer = codec.AppendBool(buffer, flag)
	}
	return codec.AppendBytes(buffer, u.Data)
}

func (d *segmentDecoder) readMarketBatch() MarketBatch {
	const minUpdateBytes = 9
	m := MarketBatch{
		Connection: d.Uvarint32(), AfterBatch: d.Uvarint(), Batch: d.Uvarint(), TimeMS: int64(d.Uvarint()),
		ReceivedAt: d.readTime(), Delay: d.readTime(), IsMeasured: d.Bool(),
	}
	m.Markets = d.markets.allocate(d.Count(minUpdateBytes))
	for i := range m.Markets {
		m.Markets[i] = MarketUpdate{
			Instrument: protocol.InstrumentID(d.Uvarint32()), DataDigest: d.Uvarint(), BandReference: int64(d.Uvarint()), ReopeningTimeMS: int64(d.Uvarint()),
			HasBand: d.Bool(), HasHalted: d.Bool(), Halted: d.Bool(), SettingsChanged: d.Bool(), Data: d.Bytes(d.Remaining()),
		}
	}
	return m
}
