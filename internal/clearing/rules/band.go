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
	// boundingDepthDivisor is the most lots of an order for each opposite lot that bounds its limit, while there is no reference.
	boundingDepthDivisor = 2
	// minReferenceValue is the least value, in lots x ticks, at which a market's first auction sets its reference.
	// Its nth auction needs an nth of that, so a market with only small trades also gets a reference.
	minReferenceValue = 1000
	// maxValuedLots is the most lots that count toward minReferenceValue, because a lot can be a tiny fraction of a share.
	maxValuedLots = 100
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
	// In a call, one order far from the reference would otherwise refuse every opposite one.
	if opposite := b.getBoundingLimit(request, reference); opposite != 0 && settings.Phase != protocol.PhaseCall {
		return !isWithin(opposite, 1)
	}
	return reference != 0 && !isWithin(reference, emptySideBandCount) && !isWithin(provisional, emptySideBandCount)
}

// getBoundingLimit returns the opposite limit that bounds request, or 0. Without a reference, nothing has bounded the best
// one, so a few lots at any price would otherwise refuse every opposite order.
func (b *Batch) getBoundingLimit(request *protocol.Order, reference int64) int64 {
	if reference != 0 || b.Version < protocol.Rules5 {
		return b.getOppositeLimit(request)
	}
	lots := (request.Quantity + boundingDepthDivisor - 1) / boundingDepthDivisor
	return protocol.ReadPriceAtDepth(b.MarketData[request.Instrument].Latest.Payload, request.Side.Opposite(), lots)
}

// IsInBand reports whether price is in the band of either reference that id had at the batch's start, or id had no band.
func (b *Batch) IsInBand(id protocol.InstrumentID, price int64) bool {
	settings, band := b.Instruments[id].Settings, &b.Bands[id]
	return settings.BandPPM == 0 || band.Reference == 0 || settings.ClampToBand(band.Reference, price) == price ||
		settings.ClampToBand(cmp.Or(band.ProvisionalReference, band.Reference), price) == price
}

// isReopening reports whether the running batch ends a pause or a call of id. It must not be called after step 2.
func (b *Batch) isReopening(id int) bool {
	if b.Instruments[id].Settings.Phase != protocol.PhaseContinuous {
		return b.CallEnds[protocol.InstrumentID(id)] != nil
	}
	timeMS := b.Bands[id].ReopeningTimeMS
	return timeMS != 0 && timeMS <= b.Header.TimeMS && !b.Instruments[id].IsHalted
}

// IsAuctionDue reports whether id needs an auction even if its book has no change. It must not be called after step 2.
func (b *Batch) IsAuctionDue(id int) bool {
	i := &b.Instruments[id]
	return b.isReopening(id) || (i.IsCrossed && b.Bands[id].ReopeningTimeMS == 0 && !i.IsHalted && i.Settings.Phase == protocol.PhaseContinuous)
}

// RestrictToBand returns what the band of id allows of clearing, and starts or ends a pause in b.NextBands.
// data has the crossed levels in Demand and Supply, which it empties if nothing trades. It may be repeated.
func (b *Batch) RestrictToBand(id protocol.InstrumentID, clearing auction.Clearing, data *protocol.MarketData) auction.Clearing {
	band, maxVolume := &b.NextBands[id], clearing.Volume
	*band = b.Bands[id]
	settings := b.Instruments[id].Settings
	crossed := auction.BandedBook{Bids: data.Demand, Asks: data.Supply, Settings: settings, Band: &b.Bands[id], Rules: b.Version}
	switch banded := crossed.ClampClearing(clearing); {
	case b.isReopening(int(id)):
		clearing, band.ReopeningTimeMS = crossed.FindReopening(clearing), 0
	case b.Instruments[id].IsStopped(), band.ReopeningTimeMS != 0 && b.Version == protocol.Rules2:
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

// UpdateReference follows an auction of id, which has a band, in which lots changed hands between traders at price.
func (b *Batch) UpdateReference(id protocol.InstrumentID, price, lots int64) {
	settings, band := b.Instruments[id].Settings, &b.NextBands[id]
	if lots == 0 {
		return
	}
	if band.Reference == 0 && b.Version >= protocol.Rules5 {
		band.SmallAuctionCount++
		value := min(lots, maxValuedLots) * min(price, minReferenceValue) // The cap on price prevents an overflow.
		if value*band.SmallAuctionCount < minReferenceValue {
			return
		}
		band.SmallAuctionCount = 0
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
		distance := settings.ClampToBand(band.Reference, price) - band.Reference
		high, low := bits.Mul64(uint64(max(distance, -distance)), uint64(min(lots, typicalLots)))
		weightedDistance, _ := bits.Div64(high, low, uint64(typicalLots))
		drift := band.Drift + int64(cmp.Compare(distance, 0))*int64(weightedDistance)
		band.Reference, band.Drift, addedLots = band.Reference+drift/referenceDivisor, drift%referenceDivisor, max(addedLots, -lots)
	}
	band.TypicalLots = typicalLots + addedLots
	if settings.ClampToBand(band.Reference, price) == price && settings.ClampToBand(band.ProvisionalReference, price) != price {
		band.ProvisionalReference = 0
	}
}

// AppendBandRecord appends a record if the running batch has changed the band of id.
func (b *Batch) AppendBandRecord(buffer []byte, id int) []byte {
	if band := &b.NextBands[id]; *band != b.Bands[id] {
		return band.Append(append(buffer, byte(protocol.RecordBandChanged)))
	}
	return buffer
}
