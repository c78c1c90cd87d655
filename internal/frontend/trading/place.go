package trading

import (
	"context"
	"errors"
	"time"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// PlaceRequest places a limit order, which is good till cancelled by default, or a market order.
type PlaceRequest struct {
	Side   client.Side `json:"side"`
	Symbol string      `json:"symbol"`
	// Notional replaces the Quantity of a buy. It is the most to spend, with the fee.
	Quantity string `json:"quantity,omitempty"`
	Notional string `json:"notional,omitempty"`
	// Market replaces Price.
	Price     string            `json:"price,omitempty"`
	Market    bool              `json:"market,omitempty"`
	CollarPPM *uint32           `json:"collar_ppm,omitempty"`
	PostOnly  bool              `json:"post_only,omitempty"`
	Account   *client.AccountID `json:"account,omitempty"`
	ID        *uint64           `json:"id,string,omitempty"`
	OneBatch  bool              `json:"one_batch,omitempty"`
	ExpiresIn *time.Duration    `json:"expires_in,omitempty"`
	// CallOnly needs a market in a call, and expires the order after that.
	CallOnly bool `json:"call_only,omitempty"`

	// market is set by ReadMarket.
	market *kiwarav1.Market
}

// PricingError reports a valid request for which the market's current state gives no order.
type PricingError struct{ error }

func (e PricingError) Unwrap() error { return e.error }

// NeedsMarket reports whether the order's price, quantity or expiry depends on the state of its market.
func (r *PlaceRequest) NeedsMarket() bool { return r.Market || r.Notional != "" || r.CallOnly }

// ReadMarket makes the query that BuildOperation needs if NeedsMarket holds.
func (r *PlaceRequest) ReadMarket(ctx context.Context, s *Service) error {
	if err := r.validate(); err != nil {
		return err
	}
	instrument, err := s.FindInstrument(ctx, r.Symbol)
	if err == nil {
		r.market, err = s.Client.GetMarketPrivately(ctx, instrument.ID)
	}
	return err
}

func (r *PlaceRequest) validate() error {
	switch {
	case r.ExpiresIn != nil && *r.ExpiresIn <= 0:
		return newFieldError("expires_in", "is %s, expected a positive duration", r.ExpiresIn)
	case r.ExpiresIn != nil && (r.OneBatch || r.Market):
		return newFieldError("expires_in", "cannot be used for an order of one batch")
	case r.CallOnly && (r.OneBatch || r.ExpiresIn != nil):
		return newFieldError("call_only", "cannot be used with another expiry")
	case r.Quantity == "" && r.Notional == "":
		return newFieldError("quantity", "is required, unless a buy has a notional")
	case r.Notional != "" && (r.Quantity != "" || r.Side != client.Buy):
		return newFieldError("notional", "can be used only for a buy, instead of its quantity")
	case r.Price == "" && !r.Market:
		return newFieldError("price", "is required, except for a market order")
	case r.Market && r.Price != "":
		return newFieldError("market", "cannot be used with the price %.64q", r.Price)
	case r.Market && r.PostOnly:
		return newFieldError("post_only", "cannot be used for a market order")
	case r.CollarPPM != nil && (!r.Market || *r.CollarPPM > client.MaxCollarPPM):
		return newFieldError("collar_ppm", "is %d, expected at most %d, and only for a market order", *r.CollarPPM, client.MaxCollarPPM)
	}
	_, err := parseOptionalID(r.ID)
	return err
}

// BuildOperation implements Request. With a PricingError, the operation has no quantity.
func (r *PlaceRequest) BuildOperation(ctx context.Context, s *Service) (client.Operation, error) {
	err := r.validate()
	if err == nil && r.NeedsMarket() && r.market == nil {
		err = r.ReadMarket(ctx, s)
	}
	if err != nil {
		return client.Operation{}, err
	}
	instrument, err := s.FindInstrument(ctx, r.Symbol)
	if err != nil {
		return client.Operation{}, err
	}
	account, err := s.ResolveAccount(ctx, r.Account)
	if err != nil {
		return client.Operation{}, err
	}
	var order client.Order
	if r.NeedsMarket() {
		order, err = r.priceOrder(ctx, s, client.Order{Account: account, Instrument: instrument.ID, Side: r.Side, TimeInForce: client.GoodTillCancelled})
	} else {
		order, err = instrument.ParseOrder(account, r.Side, r.Quantity, r.Price)
	}
	r.setOptions(s, &order)
	return client.NewPlaceOrder(order), err
}

func (r *PlaceRequest) setOptions(s *Service, order *client.Order) {
	order.PostOnly = r.PostOnly
	if r.ID == nil {
		order.ClientOrderID = s.Client.NewOrderID()
	} else {
		order.ClientOrderID = *r.ID
	}
	if r.OneBatch {
		order.TimeInForce = client.OneBatch
	} else if r.ExpiresIn != nil {
		order.TimeInForce, order.ExpiryMS = client.GoodTillTime, time.Now().Add(*r.ExpiresIn).UnixMilli()
	}
}

// priceOrder completes order from r.market.
func (r *PlaceRequest) priceOrder(ctx context.Context, s *Service, order client.Order) (client.Order, error) {
	instrument, err := s.getListing(ctx, order.Instrument)
	if err != nil {
		return order, err
	}
	var notional int64
	if r.Notional == "" {
		order.Quantity, err = instrument.ParseQuantity(r.Quantity)
	} else {
		notional, err = instrument.parseNotional(r.Notional)
	}
	if err == nil && !r.Market {
		order.Price, err = instrument.ParsePrice(r.Price)
	}
	if err != nil {
		return order, err
	}
	priced := order
	if r.Market {
		priced, err = client.PriceMarketOrder(r.market, client.MarketOrder{
			Account: order.Account, Instrument: order.Instrument, Side: order.Side, Quantity: order.Quantity, Notional: notional, CollarPPM: r.CollarPPM,
		})
	} else if notional != 0 {
		priced, err = client.SizeNotionalBuy(r.market, order, notional)
	}
	if errors.Is(err, client.ErrNoLot) {
		err = newFieldError("notional", "is %s: %v", r.Notional, client.ErrNoLot)
	}
	if err == nil && r.CallOnly {
		priced, err = client.ExpireAfterCall(r.market, priced)
	}
	if err != nil {
		order.Quantity = 0
		return order, PricingError{err}
	}
	return priced, nil
}

func (l listing) parseNotional(text string) (int64, error) {
	units, err := l.quote.ParseAmount(text)
	if err != nil {
		return 0, newFieldError("notional", "is invalid: %v", err)
	}
	return units, nil
}
