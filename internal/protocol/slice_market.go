package protocol

import (
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Limits on the lists of MarketData.
const (
	MaxDepthLevels = 10
	MaxCurvePoints = 16
)

// Level is a quantity in lots at a price in ticks.
type Level struct {
	Price    int64
	Quantity int64
}

// MarketData describes an instrument after a batch that changed its book. It replaces the previous depth entirely.
type MarketData struct {
	// Price is the latest clearing price: this batch's if Volume is positive, and 0 before the first trade.
	Price  int64
	Volume int64
	// Imbalance is demand minus supply at Price before the allocation, and 0 if Volume is 0.
	Imbalance int64
	// Bids and Asks are the best levels that remain open, best first.
	Bids, Asks []Level
	// Demand and Supply are the auction's cumulative quantities at the limit prices that cross the other side's
	// best price, best first. Longer curves are sampled evenly. Both are empty if Volume is 0.
	Demand, Supply []Level
}

// Append appends the canonical bytes of m.
func (m *MarketData) Append(buffer []byte) []byte {
	const maxFields = 3 + 4 + 4*(MaxDepthLevels+MaxCurvePoints)
	fields := append(make([]uint64, 0, maxFields), uint64(m.Price), uint64(m.Volume), codec.EncodeZigzag(m.Imbalance))
	for _, levels := range [...][]Level{m.Bids, m.Asks, m.Demand, m.Supply} {
		fields = append(fields, uint64(len(levels)))
		previousPrice := m.Price
		for _, level := range levels {
			fields = append(fields, codec.EncodeZigzag(level.Price-previousPrice), uint64(level.Quantity))
			previousPrice = level.Price
		}
	}
	return codec.AppendUvarints(buffer, fields...)
}

// ReadMarketData reads what MarketData.Append wrote.
func ReadMarketData(decoder *codec.Decoder) (data MarketData) {
	data.read(decoder)
	return data
}

// ReadBestPrice returns the best price of side in what MarketData.Append wrote, or 0 if it has none or encoded is empty.
func ReadBestPrice(encoded []byte, side Side) int64 { return ReadPriceAtDepth(encoded, side, 0) }

// ReadPriceAtDepth is ReadBestPrice for the first level that has at least lots together with the better ones.
func ReadPriceAtDepth(encoded []byte, side Side, lots int64) int64 {
	if len(encoded) == 0 {
		return 0
	}
	decoder := codec.NewDecoder(encoded)
	price := int64(decoder.Uvarint())
	if decoder.SkipVarints(2); side == SideSell {
		decoder.SkipVarints(2 * decoder.Int(MaxDepthLevels))
	}
	for range decoder.Int(MaxDepthLevels) {
		price += decoder.Varint()
		lots -= int64(decoder.Uvarint())
		if lots <= 0 {
			return price
		}
	}
	return 0
}

// read reuses the lists of m.
func (m *MarketData) read(decoder *codec.Decoder) {
	m.Price, m.Volume, m.Imbalance = int64(decoder.Uvarint()), int64(decoder.Uvarint()), decoder.Varint()
	m.Bids = readLevels(decoder, m.Bids[:0], m.Price, MaxDepthLevels)
	m.Asks = readLevels(decoder, m.Asks[:0], m.Price, MaxDepthLevels)
	m.Demand = readLevels(decoder, m.Demand[:0], m.Price, MaxCurvePoints)
	m.Supply = readLevels(decoder, m.Supply[:0], m.Price, MaxCurvePoints)
}

func readLevels(decoder *codec.Decoder, levels []Level, price int64, maxCount int) []Level {
	for remainingCount := decoder.Int(maxCount); remainingCount > 0; {
		var fields [10]uint64
		count := min(remainingCount, len(fields)/2)
		decoder.Uvarints(fields[:2*count])
		for i := range count {
			price += codec.DecodeZigzag(fields[2*i])
			levels = append(levels, Level{price, int64(fields[2*i+1])})
		}
		remainingCount -= count
	}
	return levels
}
