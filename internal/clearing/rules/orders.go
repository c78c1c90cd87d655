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
	case i.IsHalted:
		return protocol.ResultInstrumentHalted
	case code != protocol.ResultOK:
		return code
	case settings.PriceStep > 1 && request.Price%settings.PriceStep != 0:
		return protocol.ResultInvalidPrice
	case settings.MaxOrderValue != 0 && request.Quantity*request.Price*i.TickUnits > settings.MaxOrderValue:
		return protocol.ResultNotionalTooLarge
	case settings.BandPPM != 0 && b.isOutsideBand(request):
		return protocol.ResultPriceOutsideBand
	case request.TimeInForce == protocol.GoodTillTime && request.ExpiryMS <= b.Header.TimeMS:
		return protocol.ResultInvalidTime
	}
	return protocol.ResultOK
}
