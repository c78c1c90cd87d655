package exchange

import (
	"cmp"
	"math/bits"
	"slices"

	"kiwara.example/kiwara/internal/clearing/auction"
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
// It reads that limit from the committed market data, because speculation may have changed the book.
func (e *Exchange) isOutsideBand(request *protocol.Order) bool {
	settings, reference := e.instruments[request.Instrument].settings, e.bands[request.Instrument].Reference
	isWithin := func(price, bandCount int64) bool {
		return price != 0 && (toRank(request.Side, request.Price-price)+bandCount-1)/bandCount <= settings.ComputeBandWidth(price)
	}
	provisional := cmp.Or(e.bands[request.Instrument].ProvisionalReference, reference)
	if isWithin(reference, 1) && (provisional == reference || isWithin(provisional, 1)) {
		return false
	}
	if opposite := protocol.ReadBestPrice(e.marketData[request.Instrument].latest.payload, request.Side.Opposite()); opposite != 0 {
		return !isWithin(opposite, 1)
	}
	return reference != 0 && !isWithin(reference, emptySideBandCount) && !isWithin(provisional, emptySideBandCount)
}

// isReopening reports whether the running batch ends a pause of id. It must not be called after step 2.
func (e *Exchange) isReopening(id int) bool {
	timeMS := e.bands[id].ReopeningTimeMS
	return timeMS != 0 && timeMS <= e.batch.header.TimeMS && !e.instruments[id].isHalted
}

// restrictToBand returns what the band of id allows of clearing, and starts or ends a pause in the auction's output.
func (t *bookTask) restrictToBand(id protocol.InstrumentID, clearing auction.Clearing) auction.Clearing {
	e, data, maxVolume := t.exchange, &t.marketData, clearing.Volume
	settings, band := e.instruments[id].settings, &e.scratch.auctions[id].band
	switch banded := t.clampClearing(settings, band, clearing); {
	case e.isReopening(int(id)):
		band.ReopeningTimeMS = 0
		if banded.Price != clearing.Price {
			lowest, highest := auction.FindMarginalPrice(data.Supply, maxVolume), auction.FindMarginalPrice(data.Demand, maxVolume)
			clearing = auction.ClearAtPrice(data.Demand, data.Supply, min(max(banded.Price, lowest), highest))
		}
	case e.instruments[id].isHalted, band.ReopeningTimeMS != 0 && e.batch.rules == protocol.Rules2:
		clearing = auction.Clearing{}
	case banded.Volume == maxVolume:
		clearing, band.ReopeningTimeMS = banded, 0
	default:
		clearing = banded
		band.ReopeningTimeMS = cmp.Or(band.ReopeningTimeMS, e.batch.header.TimeMS+cmp.Or(settings.PauseMS, protocol.DefaultPauseMS))
	}
	if clearing.Volume == 0 {
		data.Demand, data.Supply = data.Demand[:0], data.Supply[:0]
		return auction.Clearing{}
	}
	return clearing
}

// clampClearing returns the price that the band gives instead of that of clearing, and what crosses there.
func (t *bookTask) clampClearing(settings *protocol.MarketSettings, band *protocol.BandState, clearing auction.Clearing) auction.Clearing {
	if settings.BandPPM == 0 || band.Reference == 0 || clearing.Volume == 0 || clampToBand(settings, band.Reference, clearing.Price) == clearing.Price {
		return clearing
	}
	clearAround := func(center int64) auction.Clearing {
		price := clampToBand(settings, center, clearing.Price)
		clamped := auction.ClearAtPrice(t.marketData.Demand, t.marketData.Supply, price)
		clamped.Price = price
		return clamped
	}
	provisional := clearAround(cmp.Or(band.ProvisionalReference, band.Reference))
	if t.exchange.batch.rules >= protocol.Rules3 {
		if lasting := clearAround(band.Reference); lasting.Volume > provisional.Volume {
			return lasting
		}
	}
	return provisional
}

// updateReference follows the allocation of clearing, whose fills are t.executedEntries.
func (t *bookTask) updateReference(id protocol.InstrumentID, price int64) {
	e := t.exchange
	settings, band := e.instruments[id].settings, &e.scratch.auctions[id].band
	if settings.BandPPM == 0 {
		return
	}
	lots := t.countLotsBetweenTraders(&e.books[id])
	if lots == 0 {
		return
	}
	typicalLots := cmp.Or(band.TypicalLots, lots)
	addedLots := (min(lots, volumeDivisor*2*typicalLots) - typicalLots) / volumeDivisor
	switch isReopening := e.isReopening(int(id)); {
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

// tradedLots is positive for a purchase.
type tradedLots struct {
	trader protocol.TraderID
	lots   int64
}

// countLotsBetweenTraders returns the sum of the traders' net purchases in t.executedEntries.
func (t *bookTask) countLotsBetweenTraders(b *book) (total int64) {
	t.trades = t.trades[:0]
	for _, executed := range t.executedEntries {
		entry := &b.entries[executed.index]
		// Merging a trader's consecutive fills shortens the sort.
		if len(t.trades) == 0 || t.trades[len(t.trades)-1].trader != entry.trader {
			t.trades = append(t.trades, tradedLots{trader: entry.trader})
		}
		t.trades[len(t.trades)-1].lots += toRank(entry.side, executed.quantity)
	}
	slices.SortFunc(t.trades, func(a, b tradedLots) int { return cmp.Compare(a.trader, b.trader) })
	var netLots int64
	for i, trade := range t.trades {
		if netLots += trade.lots; i+1 == len(t.trades) || t.trades[i+1].trader != trade.trader {
			total, netLots = total+max(0, netLots), 0
		}
	}
	return total
}

// appendBandRecord appends a record if the running batch has changed the band of id.
func (e *Exchange) appendBandRecord(buffer []byte, id int) []byte {
	if band := &e.scratch.auctions[id].band; *band != e.bands[id] {
		return band.Append(append(buffer, byte(protocol.RecordBandChanged)))
	}
	return buffer
}
