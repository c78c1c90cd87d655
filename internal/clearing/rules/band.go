package rules

import (
	"cmp"
	"math/bits"

	"kiwara.example/kiwara/internal/clearing/auction"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/protocol"
)

// These constants are part of the market rules.
const (
	// referenceDivisor and volumeDivisor are the lengths, in auctions, of the moving averages of a protocol.BandState.
	referenceDivisor = 256
	volumeDivisor    = 16
	// emptySideBandCount is the number of band widths by which a limit may pass the reference if no order opposes it.
	emptySideBandCount = 5
)

// isOutsideBand reports whether the limit of request is too far beyond both the reference and the best opposite limit.
func (b *Batch) isOutsideBand(request *protocol.Order) bool {
	settings, reference := b.Instruments[request.Instrument].Settings, b.Bands[request.Instrument].Reference
	isWithin := func(price, bandCount int64) bool {
		return price != 0 && (market.ToRank(request.Side, request.Price-price)+bandCount-1)/bandCount <= settings.ComputeBandWidth(price)
	}
	provisional := cmp.Or(b.Bands[request.Instrument].ProvisionalReference, reference)
	if isWithin(reference, 1) && (provisional == reference || isWithin(provisional, 1)) {
		return false
	}
	if opposite := b.getOppositeLimit(request); opposite != 0 {
		return !isWithin(opposite, 1)
	}
	return reference != 0 && !isWithin(reference, emptySideBandCount) && !isWithin(provisional, emptySideBandCount)
}

// isReopening reports whether the running batch ends a pause of id. It must not be called after step 2.
func (b *Batch) isReopening(id int) bool {
	timeMS := b.Bands[id].ReopeningTimeMS
	return timeMS != 0 && timeMS <= b.Header.TimeMS && !b.Instruments[id].IsHalted
}

// IsAuctionDue reports whether id needs an auction even if its book has no change. It must not be called after step 2.
func (b *Batch) IsAuctionDue(id int) bool {
	return b.isReopening(id) || (b.Instruments[id].IsCrossed && b.Bands[id].ReopeningTimeMS == 0 && !b.Instruments[id].IsHalted)
}

// RestrictToBand returns what the band of id allows of clearing, and starts or ends a pause in b.NextBands.
// data has the crossed levels in Demand and Supply, which it empties if nothing trades. It may be repeated.
func (b *Batch) RestrictToBand(id protocol.InstrumentID, clearing auction.Clearing, data *protocol.MarketData) auction.Clearing {
	band, maxVolume := &b.NextBands[id], clearing.Volume
	*band = b.Bands[id]
	settings := b.Instruments[id].Settings
	switch banded := b.clampClearing(id, clearing, data); {
	case b.isReopening(int(id)):
		band.ReopeningTimeMS = 0
		if banded.Price != clearing.Price {
			lowest, highest := auction.FindMarginalPrice(data.Supply, maxVolume), auction.FindMarginalPrice(data.Demand, maxVolume)
			clearing = auction.ClearAtPrice(data.Demand, data.Supply, min(max(banded.Price, lowest), highest))
		}
	case b.Instruments[id].IsHalted, band.ReopeningTimeMS != 0 && b.Version == protocol.Rules2:
		clearing = auction.Clearing{}
	case banded.Volume == maxVolume:
		clearing, band.ReopeningTimeMS = banded, 0
	default:
		clearing = banded
		band.ReopeningTimeMS = cmp.Or(band.ReopeningTimeMS, b.Header.TimeMS+cmp.Or(settings.PauseMS, protocol.DefaultPauseMS))
	}
	if clearing.Volume == 0 {
		data.Demand, data.Supply = data.Demand[:0], data.Supply[:0]
		return auction.Clearing{}
	}
	return clearing
}

// clampClearing returns the price that the band gives instead of that of clearing, and what crosses there.
func (b *Batch) clampClearing(id protocol.InstrumentID, clearing auction.Clearing, data *protocol.MarketData) auction.Clearing {
	settings, band := b.Instruments[id].Settings, &b.Bands[id]
	if settings.BandPPM == 0 || band.Reference == 0 || clearing.Volume == 0 || clampToBand(settings, band.Reference, clearing.Price) == clearing.Price {
		return clearing
	}
	clearAround := func(center int64) auction.Clearing {
		price := clampToBand(settings, center, clearing.Price)
		clamped := auction.ClearAtPrice(data.Demand, data.Supply, price)
		clamped.Price = price
		return clamped
	}
	provisional := clearAround(cmp.Or(band.ProvisionalReference, band.Reference))
	if b.Version >= protocol.Rules3 {
		if lasting := clearAround(band.Reference); lasting.Volume > provisional.Volume {
			return lasting
		}
	}
	return provisional
}

// UpdateReference follows an auction of id, which has a band, in which lots changed hands between traders at price.
func (b *Batch) UpdateReference(id protocol.InstrumentID, price, lots int64) {
	settings, band := b.Instruments[id].Settings, &b.NextBands[id]
	if lots == 0 {
		return
	}
	typicalLots := cmp.Or(band.TypicalLots, lots)
	addedLots := (min(lots, volumeDivisor*2*typicalLots) - typicalLots) / volumeDivisor
	switch isReopening := b.isReopening(int(id)); {
	case band.Reference == 0:
		band.Reference = price
	case isReopening && 2*lots >= typicalLots:
		band.ProvisionalReference = price
	case isReopening:
		addedLots = min(addedLots, -1)
	default:
		distance := clampToBand(settings, band.Reference, price) - band.Reference
		high, low := bits.Mul64(uint64(max(distance, -distance)), uint64(min(lots, typicalLots)))
		weightedDistance, _ := bits.Div64(high, low, uint64(typicalLots))
		drift := band.Drift + int64(cmp.Compare(distance, 0))*int64(weightedDistance)
		band.Reference, band.Drift, addedLots = band.Reference+drift/referenceDivisor, drift%referenceDivisor, max(addedLots, -lots)
	}
	band.TypicalLots = typicalLots + addedLots
	if clampToBand(settings, band.Reference, price) == price && clampToBand(settings, band.ProvisionalReference, price) != price {
		band.ProvisionalReference = 0
	}
}

func clampToBand(settings *protocol.MarketSettings, center, price int64) int64 {
	width := settings.ComputeBandWidth(center)
	return min(max(price, center-width), center+width)
}

// AppendBandRecord appends a record if the running batch has changed the band of id.
func (b *Batch) AppendBandRecord(buffer []byte, id int) []byte {
	if band := &b.NextBands[id]; *band != b.Bands[id] {
		return band.Append(append(buffer, byte(protocol.RecordBandChanged)))
	}
	return buffer
}
