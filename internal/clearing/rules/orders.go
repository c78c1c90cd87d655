package rules

import (
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/protocol"
)

// ValidateOrder makes the checks that do not depend on the trader.
func (b *Batch) ValidateOrder(request *protocol.Order, i *market.Instrument) protocol.ResultCode {
	switch settings, code := i.Settings, i.CheckOrderSize(request.Price, request.Quantity); {
	case settings.Delisted:
		return protocol.ResultInstrumentDelisted
	case i.IsStopped():
		return protocol.ResultInstrumentHalted
	case code != protocol.ResultOK:
		return code
	case settings.PriceStep > 1 && request.Price%settings.PriceStep != 0:
		return protocol.ResultInvalidPrice
	case settings.MaxOrderValue != 0 && request.Quantity*request.Price*i.TickUnits > settings.MaxOrderValue:
		return protocol.ResultNotionalTooLarge
	case settings.BandPPM != 0 && b.isOutsideBand(request):
		return protocol.ResultPriceOutsideBand
	case request.PostOnly && b.reachesOppositeLimit(request):
		return protocol.ResultWouldCross
	case request.TimeInForce == protocol.GoodTillTime && request.ExpiryMS <= b.Header.TimeMS:
		return protocol.ResultInvalidTime
	}
	return protocol.ResultOK
}

// reachesOppositeLimit reads only published data, so a refusal says nothing about the sealed orders of the batch.
func (b *Batch) reachesOppositeLimit(request *protocol.Order) bool {
	opposite := b.getOppositeLimit(request)
	return opposite != 0 && market.ToRank(request.Side, request.Price-opposite) >= 0
}

// getOppositeLimit returns the best limit that opposes request, or 0. It reads the committed market data, because
// speculation may have changed the book.
func (b *Batch) getOppositeLimit(request *protocol.Order) int64 {
	return protocol.ReadBestPrice(b.MarketData[request.Instrument].Latest.Payload, request.Side.Opposite())
}
