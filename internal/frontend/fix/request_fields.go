package fix

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
)

const dayMS = 24 * 60 * 60 * 1000

var fixSides = []enum.Side{client.Buy: enum.Side_BUY, client.Sell: enum.Side_SELL}

// getField returns "" if the field is absent.
func (t *translator) getField(field quickfix.Tag) string { return t.message.GetValue(field) }

// getRequestID returns the field that an answer repeats, such as ClOrdID.
func (t *translator) getRequestID() string {
	return t.getField(schemas[t.message.GetType()].required[0])
}

// orderScope holds the Account, Symbol and Side of a request. An absent field is nil and matches every order.
type orderScope struct {
	account    *client.AccountID
	instrument *client.Instrument
	side       *client.Side
}

func (s orderScope) matchesOrder(o *order) bool {
	return o.LacksTerms || (s.account == nil || *s.account == o.Account) && (s.instrument == nil || s.instrument.ID == o.Instrument) &&
		(s.side == nil || *s.side == o.Side)
}

// parseAccount returns nil if the field is absent.
func (t *translator) parseAccount() (*client.AccountID, error) {
	text := t.getField(tag.Account)
	if text == "" {
		return nil, nil
	}
	account, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("field Account (1) is %.32q, expected a decimal account ID", text)
	}
	return new(client.AccountID(account)), nil
}

func (t *translator) parseScope() (scope orderScope, err error) {
	scope.account, err = t.parseAccount()
	if err != nil {
		return scope, err
	}
	if text := t.getField(tag.Side); text != "" {
		index := slices.Index(fixSides, enum.Side(text))
		if index < 0 {
			return scope, fmt.Errorf("field Side (54) is %.32q, expected 1 (buy) or 2 (sell)", text)
		}
		scope.side = new(client.Side(index))
	}
	if t.getField(tag.Symbol) != "" {
		scope.instrument, err = t.findInstrument(t.message)
	}
	return scope, err
}

// findInstrument returns the instrument that the Symbol of fields names, and checks any Currency against it.
func (t *translator) findInstrument(fields fixsession.Message) (*client.Instrument, error) {
	instrument, err := t.catalog.FindInstrument(fields.GetValue(tag.Symbol))
	if err != nil {
		return nil, err
	}
	if currency, quote := fields.GetValue(tag.Currency), t.catalog.Assets[instrument.Quote].Symbol; currency != "" && currency != quote {
		return nil, fmt.Errorf("field Currency (15) is %.32q, expected %s, the quote asset of %s", currency, quote, instrument.Symbol)
	}
	return instrument, nil
}

func (t *translator) parseOrder(defaultAccount client.AccountID) (parsed client.Order, err error) {
	scope, err := t.parseScope()
	if err == nil {
		err = t.checkOrderFields()
	}
	if err != nil {
		return parsed, err
	}
	if scope.account == nil {
		scope.account = &defaultAccount
	}
	if needsPricing(t.message) {
		parsed, err = t.priceOrder(scope)
	} else {
		parsed, err = scope.instrument.ParseOrder(*scope.account, *scope.side, t.getField(tag.OrderQty), t.getField(tag.Price))
	}
	if err == nil && isCallOrder(t.message) {
		parsed, err = t.expireAfterCall(parsed)
	} else if err == nil && !isMarketOrder(t.message) {
		parsed.TimeInForce, parsed.ExpiryMS, err = t.parseTimeInForce()
	}
	parsed.PostOnly = t.getField(tag.ExecInst) != ""
	return parsed, err
}

func (t *translator) checkOrderFields() error {
	switch {
	case t.getField(tag.Symbol) == "" || t.getField(tag.Side) == "":
		return errors.New("fields Symbol (55) and Side (54) are required")
	case t.getField(tag.OrdType) != string(enum.OrdType_LIMIT) && !isMarketOrder(t.message):
		return fmt.Errorf("OrdType (40) is %.32q, expected 1 (market) or 2 (limit)", t.getField(tag.OrdType))
	case !slices.Contains([]string{"", "6"}, t.getField(tag.ExecInst)):
		return fmt.Errorf("ExecInst (18) is %.32q, expected 6 (post-only)", t.getField(tag.ExecInst))
	case !slices.Contains([]string{"", "1", "2"}, t.getField(tag.HandlInst)):
		return fmt.Errorf("HandlInst (21) is %.32q, expected 1 or 2 (automated execution)", t.getField(tag.HandlInst))
	case t.getField(tag.ExpireTime) != "" && t.getField(tag.TimeInForce) != string(enum.TimeInForce_GOOD_TILL_DATE):
		return fmt.Errorf("TimeInForce (59) is %.32q, expected 6 with ExpireTime (126)", t.getField(tag.TimeInForce))
	}
	return nil
}

func (t *translator) parseTimeInForce() (timeInForce client.TimeInForce, expiryMS int64, err error) {
	switch value := enum.TimeInForce(t.getField(tag.TimeInForce)); value {
	case "", enum.TimeInForce_DAY:
		return client.GoodTillTime, t.getDayEndMS(), nil
	case enum.TimeInForce_GOOD_TILL_CANCEL:
		return client.GoodTillCancelled, 0, nil
	case enum.TimeInForce_IMMEDIATE_OR_CANCEL:
		return client.OneBatch, 0, nil
	case enum.TimeInForce_GOOD_TILL_DATE:
		expiry, isValid := t.message.GetTime(tag.ExpireTime)
		if !isValid {
			return 0, 0, fmt.Errorf("ExpireTime (126) is %.32q, expected a UTC timestamp", t.getField(tag.ExpireTime))
		}
		return client.GoodTillTime, expiry.UnixMilli(), nil
	default:
		return 0, 0, fmt.Errorf("TimeInForce (59) is %.32q, expected 0, 1, 2, 3, 6 or 7", value)
	}
}

// getDayEndMS returns the midnight UTC after the request's arrival, or after its first transmission if it is resent.
func (t *translator) getDayEndMS() int64 {
	timeMS := cmp.Or(t.arrivalMS, t.entry.TimeMS)
	first, hasFirst := t.message.GetTime(tag.OrigSendingTime)
	// With PossResend, either time may have been renewed, so the earlier one counts.
	created, hasCreated := t.message.GetTime(tag.TransactTime)
	if hasCreated && (!hasFirst || t.message.HasFlag(tag.PossResend) && created.Before(first)) {
		first, hasFirst = created, true
	}
	if hasFirst && t.isResent() {
		// The difference of two of the initiator's times does not depend on the offset of its clock.
		sent, hasSent := t.message.GetTime(tag.SendingTime)
		if !hasSent {
			sent = time.UnixMilli(timeMS)
		}
		timeMS -= max(0, sent.Sub(first).Milliseconds())
	}
	return (timeMS/dayMS + 1) * dayMS
}
