package model

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

func (b *book) hasBand() bool { return b.settings[protocol.SettingBandPPM] > 0 }

func (b *book) computeWidth(price int64) int64 {
	return max(1, b.settings[protocol.SettingPriceStep], multiplyAddDivide(price, b.settings[protocol.SettingBandPPM], 0, 1_000_000))
}

func (b *book) isInBand(center, price int64) bool {
	return center != 0 && max(price-center, center-price) <= b.computeWidth(center)
}

func (b *book) allowsLimit(request *protocol.Order, hasRules5 bool) bool {
	side, limit := request.Side, request.Price
	reference, provisional, opposite := b.band.Reference, cmp.Or(b.band.ProvisionalReference, b.band.Reference), b.bestLimits[side.Opposite()]
	if reference == 0 && hasRules5 {
		opposite = b.findHalfFillingLimit(request)
	}
	isNear := func(price, widthCount int64) bool {
		return price != 0 && rankPrice(side, limit-price) <= widthCount*min(b.computeWidth(price), math.MaxInt64/widthCount)
	}
	switch {
	case !b.hasBand() || (reference == 0 && (opposite == 0 || b.isInCall())):
		return true
	case opposite == 0 || b.isInCall():
		return isNear(reference, 5) || isNear(provisional, 5)
	}
	return isNear(opposite, 1) || (isNear(reference, 1) && isNear(provisional, 1))
}

// findHalfFillingLimit returns the best published limit up to which half of request could trade, or 0.
func (b *book) findHalfFillingLimit(request *protocol.Order) int64 {
	var total int64
	for _, published := range b.publishedLevels[request.Side.Opposite()] {
		total += published.Quantity
		if 2*total >= request.Quantity {
			return published.Price
		}
	}
	return 0
}

func (b *book) crossesPublishedLimit(side protocol.Side, limit int64) bool {
	if side == protocol.SideSell {
		return limit <= b.bestLimits[protocol.SideBuy]
	}
	return b.bestLimits[protocol.SideSell] != 0 && limit >= b.bestLimits[protocol.SideSell]
}

// measureTick returns the demand and the supply at price.
func (b *book) measureTick(price int64) candidate {
	var totals [2]int64
	for side, levels := range b.sides {
		for index := len(levels) - 1; index >= 0 && levels[index].rank >= rankPrice(protocol.Side(side), price); index-- {
			totals[side] += levels[index].quantity
		}
	}
	return candidate{price, totals[protocol.SideBuy], totals[protocol.SideSell]}
}

func (b *book) clampToBand(center, price int64) int64 {
	return min(max(price, center-b.computeWidth(center)), center+b.computeWidth(center))
}

// findBandedPrice is findClearingPrice under the band, and may start or end a pause.
func (b *book) findBandedPrice(m *Model) {
	previousPrice, reference, reopeningTimeMS := b.lastPrice, b.band.Reference, b.band.ReopeningTimeMS
	if reopeningTimeMS != 0 && !b.reopens && !m.hasRules3() {
		return
	}
	b.band.ReopeningTimeMS = 0
	b.findClearingPrice()
	if b.volume == 0 || !b.hasBand() || reference == 0 || b.isInBand(reference, b.lastPrice) {
		return
	}
	price, otherPrice := b.clampToBand(cmp.Or(b.band.ProvisionalReference, reference), b.lastPrice), b.clampToBand(reference, b.lastPrice)
	if m.hasRules3() && b.measureTick(otherPrice).volume() > b.measureTick(price).volume() {
		price = otherPrice
	}
	if b.reopens {
		kept := slices.DeleteFunc(b.listCandidates(), func(c candidate) bool { return c.volume() < b.volume })
		price = min(max(price, kept[0].price), kept[len(kept)-1].price)
	}
	tick := b.measureTick(price)
	if tick.volume() < b.volume {
		b.band.ReopeningTimeMS = cmp.Or(reopeningTimeMS, m.timeMS+cmp.Or(b.settings[protocol.SettingPauseMS], 5000))
	}
	b.lastPrice, b.volume, b.imbalance = price, tick.volume(), tick.surplus()
	if b.volume == 0 {
		b.lastPrice, b.imbalance = previousPrice, 0
	}
}

func (b *book) countLotsBetweenTraders(owners []protocol.TraderID) int64 {
	totals, lots := map[protocol.TraderID][2]int64{}, b.volume
	for _, f := range b.fills {
		total := totals[owners[f.order.Account]]
		total[f.order.Side] += f.quantity
		totals[owners[f.order.Account]] = total
	}
	for _, total := range totals {
		lots -= min(total[0], total[1])
	}
	return lots
}

func (b *book) resetReference(price int64) {
	b.band = protocol.BandState{Reference: price, TypicalLots: b.band.TypicalLots, ReopeningTimeMS: b.band.ReopeningTimeMS}
}

// isTooSmallForReference reports whether lots at the last price are worth too little to set the first reference.
func (b *book) isTooSmallForReference(lots int64) bool {
	const maxSmallValue, maxCountedLots = 999, 100
	return min(lots, maxCountedLots) <= maxSmallValue/(b.band.SmallAuctionCount+1)/b.lastPrice
}

func (b *book) updateReference(reopens, hasRules5 bool, owners []protocol.TraderID) {
	lots := b.countLotsBetweenTraders(owners)
	if lots == 0 {
		return
	}
	if hasRules5 && b.band.Reference == 0 && b.isTooSmallForReference(lots) {
		b.band.SmallAuctionCount++
		return
	}
	band, typical := &b.band, cmp.Or(b.band.TypicalLots, lots)
	switch band.TypicalLots = typical + (min(lots, 32*typical)-typical)/16; {
	case band.Reference == 0:
		band.Reference, band.SmallAuctionCount = b.lastPrice, 0
	case reopens && 2*lots < typical:
		band.TypicalLots = min(band.TypicalLots, typical-1)
	case reopens:
		band.ProvisionalReference = b.lastPrice
	default:
		distance := min(b.computeWidth(band.Reference), max(b.lastPrice-band.Reference, band.Reference-b.lastPrice))
		band.Drift += int64(cmp.Compare(b.lastPrice, band.Reference)) * multiplyAddDivide(distance, min(lots, typical), 0, typical)
		band.Reference, band.Drift, band.TypicalLots = band.Reference+band.Drift/256, band.Drift%256, max(band.TypicalLots, typical-lots)
	}
	if b.isInBand(band.Reference, b.lastPrice) && !b.isInBand(band.ProvisionalReference, b.lastPrice) {
		band.ProvisionalReference = 0
	}
}

func (b *book) recordBestLimits() {
	for side, levels := range b.sides {
		if b.bestLimits[side] = 0; len(levels) > 0 {
			b.bestLimits[side] = rankPrice(protocol.Side(side), levels[len(levels)-1].rank)
		}
		b.publishedLevels[side] = b.publishedLevels[side][:0]
		for _, l := range slices.Backward(levels[max(0, len(levels)-protocol.MaxDepthLevels):]) {
			b.publishedLevels[side] = append(b.publishedLevels[side], protocol.Level{Price: rankPrice(protocol.Side(side), l.rank), Quantity: l.quantity})
		}
	}
}
