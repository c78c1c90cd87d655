package fix

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// marketReply is the result of the query that prices or sizes an order.
type marketReply struct {
	market *kiwarav1.Market
	err    error
}

func isMarketOrder(message fixsession.Message) bool {
	return message.GetValue(tag.OrdType) == string(enum.OrdType_MARKET)
}

// needsPricing reports whether the price or the quantity of a message's order depends on the state of its market.
func needsPricing(message fixsession.Message) bool {
	return isMarketOrder(message) || message.GetValue(tag.CashOrderQty) != ""
}

// phasesAfterCall has the phase that follows the call of an order with each TimeInForce that needs one.
var phasesAfterCall = map[enum.TimeInForce]client.Phase{enum.TimeInForce_AT_THE_OPENING: client.PhaseContinuous, enum.TimeInForce_AT_THE_CLOSE: client.PhaseClosed}

func isCallOrder(message fixsession.Message) bool {
	_, needsCall := phasesAfterCall[enum.TimeInForce(message.GetValue(tag.TimeInForce))]
	return needsCall
}

// needsMarket reports whether any term of a message's order depends on the state of its market.
func needsMarket(message fixsession.Message) bool {
	return needsPricing(message) || isCallOrder(message)
}

// expireAfterCall completes the order of a message for which isCallOrder holds.
func (t *translator) expireAfterCall(parsed client.Order) (client.Order, error) {
	value, phase := t.getField(tag.TimeInForce), t.market.market.GetListing().GetPhase()
	if expected := phasesAfterCall[enum.TimeInForce(value)]; t.market.err == nil && client.Phase(phase.GetNext()) != expected {
		return parsed, fmt.Errorf("TimeInForce (59) %s needs a call that the phase %s follows", value, expected)
	}
	parsed, err := client.ExpireAfterCall(t.market.market, parsed)
	return parsed, cmp.Or(t.market.err, err)
}

func (t *translator) checkPricedOrderFields() error {
	isMarket := isMarketOrder(t.message)
	switch {
	case t.message.GetType() != enum.MsgType_ORDER_SINGLE:
		return errors.New("a replace must have OrdType (40) 2 and OrderQty (38)")
	case t.getField(tag.CashOrderQty) != "" && t.getField(tag.OrderQty) != "":
		return errors.New("the order has both OrderQty (38) and CashOrderQty (152), expected one of them")
	case isMarket && (t.getField(tag.Price) != "" || t.getField(tag.ExecInst) != ""):
		return errors.New("a market order cannot have Price (44) or ExecInst (18)")
	case isMarket && !slices.Contains([]string{"", "0", "2", "3", "7"}, t.getField(tag.TimeInForce)):
		return fmt.Errorf("TimeInForce (59) is %.32q, expected 0, 2, 3 or 7 for a market order", t.getField(tag.TimeInForce))
	}
	return t.market.err
}

// priceOrder returns the order of a message for which needsPricing holds.
func (t *translator) priceOrder(scope orderScope) (parsed client.Order, err error) {
	request := client.MarketOrder{Account: *scope.account, Instrument: scope.instrument.ID, Side: *scope.side}
	if err := t.checkPricedOrderFields(); err != nil {
		return parsed, err
	}
	if text := t.getField(tag.CashOrderQty); text == "" {
		request.Quantity, err = scope.instrument.ParseQuantity(t.getField(tag.OrderQty))
	} else {
		defer func() {
			if errors.Is(err, client.ErrNoLot) {
				err = fmt.Errorf("CashOrderQty (152) is %s: %w", text, client.ErrNoLot)
			}
		}()
		request.Notional, err = t.catalog.Assets[scope.instrument.Quote].ParseAmount(text)
	}
	switch {
	case err != nil:
		return parsed, fmt.Errorf("OrderQty (38) or CashOrderQty (152): %w", err)
	case isMarketOrder(t.message):
		parsed, err = client.PriceMarketOrder(t.market.market, request)
		if t.getField(tag.TimeInForce) == string(enum.TimeInForce_IMMEDIATE_OR_CANCEL) { // It must not rest in a call.
			parsed.TimeInForce, parsed.ExpiryMS = client.OneBatch, 0
		}
		return parsed, err
	}
	parsed = client.Order{Account: request.Account, Instrument: request.Instrument, Side: request.Side}
	parsed.Price, err = scope.instrument.ParsePrice(t.getField(tag.Price))
	if err != nil {
		return parsed, err
	}
	return client.SizeNotionalBuy(t.market.market, parsed, request.Notional)
}

// comparePricedTerms is compareTerms for a message for which needsMarket holds. The market may have changed since the
// request of chain, so only the fields of the message, which may be invalid, count. No amount is stored, and no record shows a market order.
func (t *translator) comparePricedTerms(chain *order) termsComparison {
	scope, err := t.parseScope()
	switch {
	case chain == nil || chain.LacksTerms:
		return termsUnknown
	case err != nil || scope.instrument == nil || !scope.matchesOrder(chain):
		return termsDifferent
	case !chain.IsMarket || !isMarketOrder(t.message) || t.getField(tag.CashOrderQty) != "":
		return termsUnknown
	}
	lots, err := scope.instrument.ParseQuantity(t.getField(tag.OrderQty))
	if err != nil || lots != chain.TotalLots {
		return termsDifferent
	}
	return termsEqual
}
