package workload

import "math"

const (
	// passiveFillsPerAuction is the measured number of resting quotes that trade
	// in an instrument that gets a marketable order.
	passiveFillsPerAuction = 1.0
)

// mix holds one phase's probabilities. An operation is first assigned to the hot
// account or to a trader; the other fields apply to the latter.
type mix struct {
	// hotShare is the fraction of all operations that are the hot account's
	// marketable orders.
	hotShare float64
	// cancelShare is a fraction of the other operations, and marketableShare of
	// the other orders.
	cancelShare, marketableShare float64
	// Fractions of quotes and of marketable orders that are good till cancelled.
	restingQuoteShare, restingMarketableShare float64
}

// computeMix makes quotes rest about as often as they are cancelled, and gives
// the remainder of resting_share to marketable orders, which leave the book by
// trading. The books then reach a steady size whenever the shares permit it.
func (w *Workload) computeMix(rate float64) mix {
	orders := 1 - w.CancelShare
	marketable, resting := orders*w.MarketableShare, orders*w.RestingShare
	quotes := orders - marketable
	restingQuotes := min(max(w.CancelShare, resting-marketable), quotes, resting)
	parameters := w.getParameters()
	ordersPerBatch := marketable * rate * parameters.BatchInterval().Seconds()
	hot := marketable * min(w.HotAccountFillShare*w.estimateFillsPerOrder(ordersPerBatch), 1)
	return mix{
		hotShare:               hot,
		cancelShare:            divideShares(w.CancelShare, 1-hot),
		marketableShare:        divideShares(marketable-hot, orders-hot),
		restingQuoteShare:      divideShares(restingQuotes, quotes),
		restingMarketableShare: divideShares(resting-restingQuotes, marketable),
	}
}

// estimateFillsPerOrder returns the expected fills, on both sides, for each of
// a batch's orderCount marketable orders.
func (w *Workload) estimateFillsPerOrder(orderCount float64) float64 {
	var auctionCount float64
	for _, probability := range ZipfProbabilities(w.Instruments, w.InstrumentZipf) {
		auctionCount -= math.Expm1(-probability * orderCount)
	}
	return 1 + passiveFillsPerAuction*divideShares(auctionCount, orderCount)
}

// computeTraderShares returns each trader's fraction of all operations, without
// the hot account's orders. Those count toward market_maker_share.
func (w *Workload) computeTraderShares(hotShare float64) []float64 {
	makerShare := max(w.MarketMakerShare-hotShare, 0)
	switch w.MarketMakers {
	case 0:
		makerShare = 0
	case w.Traders:
		makerShare = 1 - hotShare
	}
	shares := make([]float64, 0, w.Traders)
	for range w.MarketMakers {
		shares = append(shares, makerShare/float64(w.MarketMakers))
	}
	for _, probability := range ZipfProbabilities(w.Traders-w.MarketMakers, w.TraderZipf) {
		shares = append(shares, probability*max(1-hotShare-makerShare, 0))
	}
	return shares
}

func divideShares(part, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return part / whole
}
