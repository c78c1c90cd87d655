package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The collar of a MarketOrder, in millionths of the market's price.
const (
	DefaultCollarPPM = 10_000
	MaxCollarPPM     = 900_000
)

const million = 1_000_000

// ErrNoPrice is the cause of the error for a MarketOrder in a market without an opposite limit, a trade or a band reference.
var ErrNoPrice = errors.New("a market order needs an opposite order, an earlier trade or a band reference")

// ErrNoLot is the cause of the error for a notional that is too small.
var ErrNoLot = errors.New("it buys no lot at the limit with the fee")

// MarketOrder describes an order at the market's price. The exchange has only limit orders, so the client chooses and
// signs the worst price. An order that exceeds the quantity within its collar trades at that worst price.
type MarketOrder struct {
	Account    AccountID
	Instrument InstrumentID
	Side       Side
	// Quantity is in lots. A buy can instead have a Notional: the most units of the quote asset to spend, with the fee.
	Quantity, Notional int64
	// CollarPPM is the distance from the market's price to the limit, and at most the band's width. nil is DefaultCollarPPM.
	CollarPPM *uint32
}

// BuildMarketOrder returns the result of PriceMarketOrder for that of GetMarketPrivately. If that takes as long as the queue
// would hold the order, 5 s, the error is an *EnvelopeError with StatusRefused, so that no order waits out an outage.
func (c *Client) BuildMarketOrder(ctx context.Context, request MarketOrder) (Order, error) {
	return buildMarketOrder(ctx, c.GetMarketPrivately, request)
}

func buildMarketOrder(ctx context.Context, getMarket func(context.Context, InstrumentID) (*kiwarav1.Market, error), request MarketOrder) (Order, error) {
	reading, cancel := context.WithTimeout(ctx, clientcore.DeliveryTimeout)
	defer cancel()
	market, err := getMarket(reading, request.Instrument)
	if errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		message := fmt.Sprintf("no gateway sent the market's price within %s", clientcore.DeliveryTimeout)
		return Order{}, &EnvelopeError{Status: StatusRefused, Cause: &Error{Code: kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, Message: message}}
	}
	if err != nil {
		return Order{}, err
	}
	return PriceMarketOrder(market, request)
}

// PriceMarketOrder returns a OneBatch order without a ClientOrderID. Its limit is the best opposite limit of market, or
// else the last price or the band's reference, plus the collar, rounded inward to the price step.
// In a call, the order is that of ExpireAfterCall, and an indicative price precedes the other prices. The price then counts
// only up to the edge of the band, because one trader can show any price and cancel its orders in the last batch.
func PriceMarketOrder(market *kiwarav1.Market, request MarketOrder) (order Order, err error) {
	order = Order{Account: request.Account, Instrument: request.Instrument, Side: request.Side, TimeInForce: OneBatch, Quantity: request.Quantity}
	if (request.Quantity == 0) == (request.Notional == 0) {
		return Order{}, fmt.Errorf("quantity is %d and notional is %d, expected exactly one of them", request.Quantity, request.Notional)
	}
	order.Price, err = computeCollaredLimit(market, request.Side, *cmp.Or(request.CollarPPM, new(uint32(DefaultCollarPPM))))
	if err == nil && market.Listing.Phase.GetPhase() == kiwarav1.Phase_PHASE_CALL {
		order, err = ExpireAfterCall(market, order)
	}
	switch {
	case err != nil:
		return Order{}, err
	case request.Notional != 0:
		return SizeNotionalBuy(market, order, request.Notional)
	}
	return order, checkOrderSize(market.Listing, &order)
}

func computeCollaredLimit(market *kiwarav1.Market, side Side, collarPPM uint32) (int64, error) {
	err := cmp.Or(checkListing(market), protocol.CheckRange("collar_ppm", collarPPM, 0, MaxCollarPPM))
	if err != nil {
		return 0, err
	}
	listing, price := market.Listing, getMarketPrice(market, side)
	if price < 1 || price > protocol.MaxOrderUnits {
		return 0, fmt.Errorf("%s has no price as of batch %d: %w", listing.Symbol, market.Batch, ErrNoPrice)
	}
	if reference := market.Band.GetReference(); reference > 0 && listing.BandPpm != 0 && listing.Phase.GetPhase() == kiwarav1.Phase_PHASE_CALL {
		settings := protocol.MarketSettings{BandPPM: int64(min(listing.BandPpm, MaxCollarPPM)), PriceStep: listing.PriceStep}
		if edge := settings.ClampToBand(reference, price); (side == Buy) == (edge < price) {
			price = edge
		}
	}
	collar, step := scaleDown(price, int64(min(collarPPM, cmp.Or(listing.BandPpm, MaxCollarPPM))), million), listing.PriceStep
	if side == Buy {
		return (price + collar) / step * step, nil
	}
	return (price - collar + step - 1) / step * step, nil
}

// getMarketPrice returns 0 if there is none.
func getMarketPrice(market *kiwarav1.Market, side Side) int64 {
	opposite := market.Data.GetAsks()
	if side == Sell {
		opposite = market.Data.GetBids()
	}
	if market.Indicative != nil {
		return market.Indicative.Price
	}
	if len(opposite) > 0 {
		return opposite[0].Price
	}
	return cmp.Or(market.Data.GetPrice(), market.Band.GetReference())
}

// SizeNotionalBuy returns the buy order with the most lots that reserve at most notional units of the quote asset, at its
// limit and the latest fee rate of market.
func SizeNotionalBuy(market *kiwarav1.Market, order Order, notional int64) (Order, error) {
	err := cmp.Or(checkListing(market), protocol.CheckRange("notional", notional, 1, protocol.MaxOrderUnits), protocol.CheckRange("price", order.Price, 1, protocol.MaxOrderUnits))
	switch {
	case err != nil:
		return Order{}, err
	case order.Side != Buy:
		return Order{}, fmt.Errorf("side is %s, but only a buy can have a notional", order.Side)
	}
	listing := market.Listing
	order.Quantity = CountAffordableLots(notional, order.Price, listing.TickUnits, listing.FeeRatePpm)
	if order.Quantity == 0 {
		return Order{}, fmt.Errorf("notional is %d units for %s at %d ticks: %w", notional, listing.Symbol, order.Price, ErrNoLot)
	}
	return order, checkOrderSize(listing, &order)
}

// CountAffordableLots returns the most lots at price ticks whose cost and fee are at most notional units.
func CountAffordableLots(notional, price, tickUnits int64, feeRatePPM uint32) int64 {
	return scaleDown(notional, million, million+int64(feeRatePPM)) / tickUnits / price
}

// scaleDown returns floor(value x numerator / denominator), for a numerator of at most denominator.
func scaleDown(value, numerator, denominator int64) int64 {
	high, low := bits.Mul64(uint64(value), uint64(numerator))
	quotient, _ := bits.Div64(high, low, uint64(denominator))
	return int64(quotient)
}

func checkListing(market *kiwarav1.Market) error {
	if listing := market.GetListing(); listing.GetPriceStep() < 1 || listing.TickUnits < 1 {
		return fmt.Errorf("the gateway sent no valid listing with instrument %d, as those of release 0.5.0 and earlier do not", market.GetInstrument())
	}
	return nil
}

func checkOrderSize(listing *kiwarav1.Instrument, order *Order) error {
	definition := protocol.Instrument{LotUnits: listing.LotUnits, TickUnits: listing.TickUnits}
	if code := definition.CheckOrderSize(order.Price, order.Quantity); code != ResultOK {
		return fmt.Errorf("%d lots at %d ticks are outside the order limits of %s: %s", order.Quantity, order.Price, listing.Symbol, code)
	}
	return nil
}
