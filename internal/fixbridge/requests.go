package fixbridge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
)

var (
	fixSides = []enum.Side{client.Buy: enum.Side_BUY, client.Sell: enum.Side_SELL}

	// requiredTags lists the supported messages, and the fields without which no report can be addressed.
	requiredTags = map[enum.MsgType][]quickfix.Tag{
		enum.MsgType_ORDER_SINGLE:                 {tag.ClOrdID, tag.Symbol, tag.Side},
		enum.MsgType_ORDER_CANCEL_REQUEST:         {tag.ClOrdID, tag.OrigClOrdID},
		enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST: {tag.ClOrdID, tag.OrigClOrdID},
		enum.MsgType_ORDER_MASS_CANCEL_REQUEST:    {tag.ClOrdID, tag.MassCancelRequestType},
	}

	errDuplicateClOrdID = errors.New("ClOrdID (11) is already in use")
)

// translator converts one FIX message to a journal entry, without changing the state.
type translator struct {
	state          *state
	catalog        *client.Catalog
	defaultAccount client.AccountID
	message        *quickfix.Message
	// nextID is above every earlier request ID.
	nextID uint64

	entry entry
	// operations has one element for each of entry.Requests.
	operations []client.Operation
}

func (t *translator) translate() quickfix.MessageRejectError {
	value, _ := t.message.MsgType()
	messageType := enum.MsgType(value)
	if requiredTags[messageType] == nil {
		return quickfix.UnsupportedMessageType()
	}
	for _, field := range requiredTags[messageType] {
		if value := t.getField(field); value == "" {
			return quickfix.RequiredTagMissing(field)
		} else if !utf8.ValidString(value) {
			return quickfix.IncorrectDataFormatForValue(field) // The journal's JSON would alter it.
		}
	}
	switch messageType {
	case enum.MsgType_ORDER_SINGLE:
		if err := t.addOrder(nil); err != nil {
			t.rejectNewOrder(err)
		}
	case enum.MsgType_ORDER_MASS_CANCEL_REQUEST:
		t.translateMassCancel()
	default:
		t.translateAmendment(messageType == enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST)
	}
	return nil
}

// getField returns "" if the field is absent.
func (t *translator) getField(field quickfix.Tag) string {
	value, _ := t.message.Body.GetString(field)
	return value
}

func (t *translator) addRequest(o *order, targetID uint64, operation client.Operation) {
	t.entry.Requests = append(t.entry.Requests, &request{t.nextID, t.getField(tag.ClOrdID), o, targetID})
	t.operations = append(t.operations, operation)
	t.nextID++
}

func (t *translator) addCancel(targetID uint64) {
	t.addRequest(nil, targetID, client.NewCancelOrder(targetID))
}

// addOrder requests a new order, which replaces target unless that is nil.
func (t *translator) addOrder(target *order) error {
	clOrdID, account := t.getField(tag.ClOrdID), t.defaultAccount
	if _, isUsed := t.state.ClOrdIDs[clOrdID]; isUsed {
		return errDuplicateClOrdID
	}
	if target != nil {
		account = target.Account
	}
	parsed, err := t.parseOrder(account)
	if err != nil {
		return err
	}
	parsed.ClientOrderID = t.nextID
	o := &order{Order: parsed, ClOrdID: clOrdID, OrderID: t.nextID, TotalLots: parsed.Quantity, FilledValue: new(big.Int), Status: enum.OrdStatus_PENDING_NEW}
	if target == nil {
		t.addRequest(o, 0, client.NewPlaceOrder(o.Order))
		return nil
	}

	o.OrderID, o.FilledLots, o.FilledValue = target.OrderID, target.FilledLots, target.FilledValue
	if o.Quantity -= target.FilledLots; o.Quantity <= 0 {
		return fmt.Errorf("OrderQty (38) is %s, expected more than the filled quantity", t.getField(tag.OrderQty))
	}
	operation := client.NewReplaceOrder(target.ClientOrderID, o.Order)
	// A fill that the bridge has not seen yet then fails the replace, instead of letting the order exceed OrderQty.
	operation.TargetQuantity = target.TotalLots - target.FilledLots
	t.addRequest(o, target.ClientOrderID, operation)
	return nil
}

func (t *translator) parseSide() (client.Side, error) {
	index := slices.Index(fixSides, enum.Side(t.getField(tag.Side)))
	if index < 0 {
		return 0, fmt.Errorf("field Side (54) is %.32q, expected 1 (buy) or 2 (sell)", t.getField(tag.Side))
	}
	return client.Side(index), nil
}

func (t *translator) parseOrder(defaultAccount client.AccountID) (parsed client.Order, err error) {
	if orderType := t.getField(tag.OrdType); orderType != string(enum.OrdType_LIMIT) {
		return parsed, fmt.Errorf("OrdType (40) is %.32q, expected 2 (limit)", orderType)
	}
	account, err := strconv.ParseUint(cmp.Or(t.getField(tag.Account), fmt.Sprint(defaultAccount)), 10, 64)
	if err != nil {
		return parsed, fmt.Errorf("field Account (1) is %.32q, expected an account ID", t.getField(tag.Account))
	}
	side, err := t.parseSide()
	if err != nil {
		return parsed, err
	}
	instrument, err := t.catalog.FindInstrument(t.getField(tag.Symbol))
	if err != nil {
		return parsed, err
	}
	if parsed, err = instrument.ParseOrder(client.AccountID(account), side, t.getField(tag.OrderQty), t.getField(tag.Price)); err == nil {
		parsed.TimeInForce, parsed.ExpiryMS, err = t.parseTimeInForce()
	}
	return parsed, err
}

func (t *translator) parseTimeInForce() (timeInForce client.TimeInForce, expiryMS int64, err error) {
	const dayMS = 24 * 60 * 60 * 1000
	switch value := enum.TimeInForce(t.getField(tag.TimeInForce)); value {
	case "", enum.TimeInForce_DAY:
		return client.GoodTillTime, (t.entry.TimeMS/dayMS + 1) * dayMS, nil
	case enum.TimeInForce_GOOD_TILL_CANCEL:
		return client.GoodTillCancelled, 0, nil
	case enum.TimeInForce_IMMEDIATE_OR_CANCEL:
		return client.OneBatch, 0, nil
	case enum.TimeInForce_GOOD_TILL_DATE:
		expiry, rejection := t.message.Body.GetTime(tag.ExpireTime)
		if rejection != nil {
			return 0, 0, fmt.Errorf("ExpireTime (126) is %.32q, expected a UTC timestamp", t.getField(tag.ExpireTime))
		}
		return client.GoodTillTime, expiry.UnixMilli(), nil
	default:
		return 0, 0, fmt.Errorf("TimeInForce (59) is %.32q, expected 0, 1, 3 or 6", value)
	}
}

func (t *translator) rejectNewOrder(err error) {
	r := newOrderRejection(nil, fmt.Sprintf("R%d-%d", t.nextID, t.state.NextTargetSequence), err.Error(), t.entry.TimeMS)
	maps.Copy(r.Fields, fields{
		tag.OrderID: noOrderID, tag.ClOrdID: t.getField(tag.ClOrdID), tag.OrdStatus: string(enum.OrdStatus_REJECTED),
		tag.Symbol: t.getField(tag.Symbol), tag.Side: t.getField(tag.Side), tag.LeavesQty: "0", tag.CumQty: "0", tag.AvgPx: "0",
	})
	if errors.Is(err, errDuplicateClOrdID) {
		// The report describes the existing order, which stays as it is.
		r = newOrderRejection(t.state.Orders[t.state.ClOrdIDs[t.getField(tag.ClOrdID)]], r.Fields[tag.ExecID], err.Error(), r.TimeMS)
		r.Fields[tag.OrdRejReason] = string(enum.OrdRejReason_DUPLICATE_ORDER)
	}
	t.entry.Reports = append(t.entry.Reports, r)
}

func (t *translator) translateAmendment(isReplace bool) {
	origClOrdID := t.getField(tag.OrigClOrdID)
	target := t.state.Orders[t.state.ClOrdIDs[origClOrdID]]
	var err error
	switch {
	case target == nil || !target.isActive():
		err = fmt.Errorf("OrigClOrdID (41) %.64q is not an open order", origClOrdID)
	case isReplace:
		err = t.addOrder(target)
	default:
		t.addCancel(target.ClientOrderID)
	}
	if err != nil {
		t.entry.Reports = append(t.entry.Reports, newCancelRejection(t.getField(tag.ClOrdID), origClOrdID, target, isReplace, err.Error(), t.entry.TimeMS))
	}
}

// translateMassCancel cancels the session's orders one by one, because a cancel-all would also close the orders that
// the trader placed through other clients.
func (t *translator) translateMassCancel() {
	scope := t.getField(tag.MassCancelRequestType)
	response := fields{tag.OrderID: fmt.Sprint(t.nextID), tag.ClOrdID: t.getField(tag.ClOrdID), tag.MassCancelRequestType: scope}
	if isMatch, err := t.parseMassCancelFilter(enum.MassCancelRequestType(scope)); err != nil {
		response[tag.MassCancelResponse], response[tag.Text] = string(enum.MassCancelResponse_CANCEL_REQUEST_REJECTED), err.Error()
		response[tag.MassCancelRejectReason] = string(enum.MassCancelRejectReason_OTHER)
	} else {
		for _, id := range slices.Sorted(maps.Keys(t.state.Orders)) {
			if o := t.state.Orders[id]; o.isActive() && isMatch(o) {
				t.addCancel(id)
			}
		}
		response[tag.MassCancelResponse], response[tag.TotalAffectedOrders] = scope, fmt.Sprint(len(t.operations))
	}
	t.entry.Reports = append(t.entry.Reports, report{Type: enum.MsgType_ORDER_MASS_CANCEL_REPORT, TimeMS: t.entry.TimeMS, Fields: response})
}

func (t *translator) parseMassCancelFilter(scope enum.MassCancelRequestType) (isMatch func(*order) bool, err error) {
	var instrument *client.Instrument
	if scope == enum.MassCancelRequestType_CANCEL_ORDERS_FOR_A_SECURITY {
		instrument, err = t.catalog.FindInstrument(t.getField(tag.Symbol))
	} else if scope != enum.MassCancelRequestType_CANCEL_ALL_ORDERS {
		err = fmt.Errorf("MassCancelRequestType (530) is %.32q, expected 1 (one symbol) or 7 (all orders)", scope)
	}
	var side client.Side
	hasSide := t.message.Body.Has(tag.Side)
	if hasSide && err == nil {
		side, err = t.parseSide()
	}
	return func(o *order) bool {
		return (instrument == nil || o.Instrument == instrument.ID) && (!hasSide || o.Side == side)
	}, err
}
