// Package auction computes the uniform price and the allocation of one instrument's call auction.
//
// Prices are ticks and quantities are lots. D(p) is the buy quantity with a limit >= p, and S(p) is the sell
// quantity with a limit <= p. [FindPrice] keeps the ticks with the largest min(D, S), then those with the smallest
// |D - S|, and breaks the remaining tie by the sign of D - S and the reference price. Each side then fills by
// better price and older batch, and [AllocateProRata] divides the one group that cannot fill completely.
//
// The package is pure and uses integers only. docs/market-rules.md states the rule in full.
package auction

import "kiwara.example/kiwara/internal/protocol"

// NoReferencePrice is the reference price of an instrument that has never traded.
const NoReferencePrice int64 = 0

// Clearing is the outcome of price determination. The zero value means that nothing trades.
type Clearing struct {
	Price  int64
	Volume int64
	// Imbalance is D - S at Price.
	Imbalance int64
}

// FindPrice returns the clearing price and volume. Both sides hold distinct prices, best first. Levels that do not
// cross the other side's best price may be omitted. The cost is linear in the number of crossed levels.
func FindPrice(bids, asks []protocol.Level, referencePrice int64) Clearing {
	if len(bids) == 0 || len(asks) == 0 || bids[0].Price < asks[0].Price {
		return Clearing{}
	}
	var demand, supply int64
	bidCount := 0
	for ; bidCount < len(bids) && bids[bidCount].Price >= asks[0].Price; bidCount++ {
		demand += bids[bidCount].Quantity
	}

	// Each iteration covers one range of ticks [low, high] on which D and S are constant.
	var kept candidates
	for low := asks[0].Price; bidCount > 0; {
		if len(asks) > 0 && asks[0].Price == low {
			supply += asks[0].Quantity
			asks = asks[1:]
		}
		lowestBid := bids[bidCount-1]
		high := lowestBid.Price
		if len(asks) > 0 {
			high = min(high, asks[0].Price-1)
		}
		kept.addRange(low, high, demand, supply)
		if high == lowestBid.Price {
			demand -= lowestBid.Quantity
			bidCount--
		}
		low = high + 1
	}
	return kept.choosePrice(referencePrice)
}

// candidates is the range of ticks with the largest volume and, among those, the smallest surplus. It is contiguous
// because D - S never increases with the price. For the same reason its ticks with D > S precede those with D < S.
type candidates struct {
	volume, surplus int64
	low, high       int64
	// lastExcessDemand is the highest tick with D > S, or low - 1 if there is none.
	lastExcessDemand int64
}

// addRange must be called with ranges in ascending order.
func (c *candidates) addRange(low, high, demand, supply int64) {
	volume := min(demand, supply)
	surplus := max(demand, supply) - volume
	switch {
	case volume > c.volume || (volume == c.volume && surplus < c.surplus):
		*c = candidates{volume: volume, surplus: surplus, low: low, lastExcessDemand: low - 1}
	case volume < c.volume || surplus > c.surplus:
		return
	}
	c.high = high
	if demand > supply {
		c.lastExcessDemand = high
	}
}

func (c *candidates) choosePrice(referencePrice int64) Clearing {
	low, high := c.low, c.high
	if c.surplus > 0 {
		// With one sign only, both bounds collapse to the highest or the lowest tick.
		low, high = max(c.low, c.lastExcessDemand), min(c.high, c.lastExcessDemand+1)
	}
	price := low + (high-low)/2
	if referencePrice != NoReferencePrice {
		price = min(max(referencePrice, low), high)
	}
	if price <= c.lastExcessDemand {
		return Clearing{Price: price, Volume: c.volume, Imbalance: c.surplus}
	}
	return Clearing{Price: price, Volume: c.volume, Imbalance: -c.surplus}
}

// ClearAtPrice returns what trades at a given price. The sides are as for FindPrice.
func ClearAtPrice(bids, asks []protocol.Level, price int64) Clearing {
	var demand, supply int64
	for ; len(bids) > 0 && bids[0].Price >= price; bids = bids[1:] {
		demand += bids[0].Quantity
	}
	for ; len(asks) > 0 && asks[0].Price <= price; asks = asks[1:] {
		supply += asks[0].Quantity
	}
	if min(demand, supply) == 0 {
		return Clearing{}
	}
	return Clearing{Price: price, Volume: min(demand, supply), Imbalance: demand - supply}
}

// FindMarginalPrice returns the worst price among the best volume lots of levels, which must have that many.
func FindMarginalPrice(levels []protocol.Level, volume int64) int64 {
	for ; volume > levels[0].Quantity; levels = levels[1:] {
		volume -= levels[0].Quantity
	}
	return levels[0].Price
}
