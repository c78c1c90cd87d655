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

func (b *book) allowsLimit(side protocol.Side, limit int64) bool {
	reference, opposite := b.band.Reference, b.bestLimits[side.Opposite()]
	switch {
	case !b.hasBand() || (reference == 0 && opposite == 0):
		return true
	case opposite == 0:
		return rankPrice(side, limit-reference) <= 5*min(b.computeWidth(reference), math.MaxInt64/5)
	}
	return rankPrice(side, limit-opposite) <= b.computeWidth(opposite) || (reference > 0 && rankPrice(side, limit-reference) <= b.computeWidth(reference))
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

// findBandedPrice is findClearingPrice under the band, and may start a pause.
func (b *book) findBandedPrice(timeMS int64, reopens bool) {
	if b.band.ReopeningTimeMS != 0 && !reopens {
		return
	}
	previousPrice, reference := b.lastPrice, b.band.Reference
	b.band.ReopeningTimeMS = 0
	if b.findClearingPrice(); b.volume == 0 || !b.hasBand() || reference == 0 {
		return
	}
	price := min(max(b.lastPrice, reference-b.computeWidth(reference)), reference+b.computeWidth(reference))
	if reopens {
		kept := slices.DeleteFunc(b.listCandidates(), func(c candidate) bool { return c.volume() < b.volume })
		price = min(max(price, kept[0].price), kept[len(kept)-1].price)
	}
	tick := b.measureTick(price)
	if tick.volume() < b.volume {
		b.band.ReopeningTimeMS = timeMS + cmp.Or(b.settings[protocol.SettingPauseMS], 5000)
	}
	if b.lastPrice, b.volume, b.imbalance = price, tick.volume(), tick.surplus(); b.volume == 0 {
		b.lastPrice, b.imbalance = previousPrice, 0
	}
}

func (b *book) updateReference(reopens bool, owners []protocol.TraderID) {
	totals, lots := map[protocol.TraderID][2]int64{}, b.volume
	for _, f := range b.fills {
		total := totals[owners[f.order.Account]]
		total[f.order.Side] += f.quantity
		totals[owners[f.order.Account]] = total
	}
	widthCount := int64(-1)
	for _, total := range totals {
		if lots -= min(total[0], total[1]); total[0] != total[1] {
			widthCount++
		}
	}
	if lots == 0 {
		return
	}
	band, typical := &b.band, cmp.Or(b.band.TypicalLots, lots)
	distance, direction := max(b.lastPrice-band.Reference, band.Reference-b.lastPrice), int64(cmp.Compare(b.lastPrice, band.Reference))
	switch band.TypicalLots = typical + (min(lots, 32*typical)-typical)/16; {
	case band.Reference == 0:
		band.Reference = b.lastPrice
	case reopens && 2*lots < typical:
		band.TypicalLots = min(band.TypicalLots, typical-1)
	case reopens:
		for width := b.computeWidth(band.Reference); widthCount > 0; widthCount-- {
			band.Reference, band.Drift = min(max(b.lastPrice, band.Reference-width), band.Reference+width), 0
		}
	default:
		band.TypicalLots = max(band.TypicalLots, typical-lots)
		band.Drift += direction * multiplyAddDivide(distance, min(lots, typical), 0, typical)
	}
	band.Reference += band.Drift / 256
	band.Drift %= 256
}

func (b *book) recordBestLimits() {
	for side, levels := range b.sides {
		if b.bestLimits[side] = 0; len(levels) > 0 {
			b.bestLimits[side] = rankPrice(protocol.Side(side), levels[len(levels)-1].rank)
		}
	}
}
