package auction

import (
	"cmp"

	"kiwara.example/kiwara/internal/protocol"
)

// BandedBook is an instrument's crossed levels, as for FindPrice, with its price band.
type BandedBook struct {
	Bids, Asks []protocol.Level
	Settings   *protocol.MarketSettings
	Band       *protocol.BandState
	Rules      protocol.RulesVersion
}

// ClampClearing returns the price that the band gives instead of that of clearing, and what crosses there.
func (b *BandedBook) ClampClearing(clearing Clearing) Clearing {
	settings, band := b.Settings, b.Band
	if settings.BandPPM == 0 || band.Reference == 0 || clearing.Volume == 0 || settings.ClampToBand(band.Reference, clearing.Price) == clearing.Price {
		return clearing
	}
	clearAround := func(center int64) Clearing {
		price := settings.ClampToBand(center, clearing.Price)
		clamped := ClearAtPrice(b.Bids, b.Asks, price)
		clamped.Price = price
		return clamped
	}
	provisional := clearAround(cmp.Or(band.ProvisionalReference, band.Reference))
	if b.Rules >= protocol.Rules3 {
		if lasting := clearAround(band.Reference); lasting.Volume > provisional.Volume {
			return lasting
		}
	}
	return provisional
}

// FindReopening returns the auction that ends a pause or a call: the whole volume of clearing, as close to the clamped price as possible.
func (b *BandedBook) FindReopening(clearing Clearing) Clearing {
	clampedPrice := b.ClampClearing(clearing).Price
	if clampedPrice == clearing.Price {
		return clearing
	}
	lowest, highest := FindMarginalPrice(b.Asks, clearing.Volume), FindMarginalPrice(b.Bids, clearing.Volume)
	return ClearAtPrice(b.Bids, b.Asks, min(max(clampedPrice, lowest), highest))
}
