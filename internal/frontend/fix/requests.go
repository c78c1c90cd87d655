package fix

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
)

// maxPendingReplacements bounds the versions of one chain that a cancel must name in one envelope.
const maxPendingReplacements = 256

var (
	zeroValue = new(big.Int)

	errStarting     = errors.New("the bridge has not opened its session at the exchange since it started")
	errQuotePending = errors.New("the quote has not superseded the earlier one yet")
	errQuoteIDTaken = errors.New("a later MassQuote cancels the quote")
)

// translator converts one FIX message to a journal entry, without changing the state.
type translator struct {
	state          *state
	catalog        *client.Catalog
	defaultAccount client.AccountID
	message        fixsession.Message
	// arrivalMS is when the session read message. If it is 0, that is entry.TimeMS.
	arrivalMS int64
	// nextID is above every earlier request ID.
	nextID uint64
	// cutTimeMS is the time of the latest certified cut. Only a MassQuote needs it.
	cutTimeMS int64
	// market is read only for a message for which needsMarket holds.
	market marketReply

	entry entry
}

// translate leaves at most Receipts in the entry if it returns a rejection.
func (t *translator) translate() quickfix.MessageRejectError {
	rejection, route := t.addRequestsOrRejection(), t.message.GetReplyRoute()
	for _, r := range t.entry.Reports {
		r.Route = route
	}
	for _, r := range t.entry.Requests {
		if r.Order != nil {
			r.Order.Route = route
		} else {
			r.Route = route
		}
	}
	return rejection
}

func (t *translator) addRequestsOrRejection() quickfix.MessageRejectError {
	messageType := t.message.GetType()
	if schemas[messageType] == nil {
		return quickfix.UnsupportedMessageType()
	}
	if rejection := schemas[messageType].checkSyntax(t.message); rejection != nil {
		if messageType != enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST || slices.Contains(schemas[messageType].required, *rejection.RefTagID()) {
			t.recordInvalidMessage()
			return rejection
		}
		// An OrderCancelReject repeats only the required fields, and links the ClOrdID to its chain.
		t.entry.Reports = append(t.entry.Reports, t.rejectCancelOrReplace(true, fmt.Errorf("tag %d: %w", *rejection.RefTagID(), rejection)))
		t.recordRejection()
		return nil
	}
	err := t.addRequests(messageType)
	if rejection, isRejection := errors.AsType[quickfix.MessageRejectError](err); isRejection {
		t.recordInvalidMessage()
		return rejection
	}
	if err != nil && slices.Contains(queryTypes, messageType) {
		return quickfix.NewBusinessMessageRejectErrorWithRefID(err.Error(), businessReasonOther, t.getRequestID(), nil)
	}
	if err != nil {
		t.entry.Reports = append(t.entry.Reports, t.rejectRequest(messageType, err))
		t.recordRejection()
	}
	return nil
}

// addRequests adds nothing to the entry if it fails.
func (t *translator) addRequests(messageType enum.MsgType) error {
	if err := t.checkUniqueness(messageType); err != nil {
		return err
	}
	if err := schemas[messageType].checkSupport(t.message); err != nil {
		return err
	}
	switch messageType {
	case enum.MsgType_ORDER_SINGLE:
		return t.addOrder(nil)
	case enum.MsgType_ORDER_MASS_CANCEL_REQUEST:
		return t.addMassCancel()
	case enum.MsgType_MASS_QUOTE:
		return t.addMassQuote()
	case enum.MsgType_ORDER_CANCEL_REQUEST, enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST:
		return t.addCancelOrReplace(messageType == enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST)
	default:
		return t.answerQuery(messageType)
	}
}

func (t *translator) checkUniqueness(messageType enum.MsgType) error {
	key := t.getReceiptKey()
	switch {
	case slices.Contains(idempotentTypes, messageType):
		return t.checkResentCancel()
	case t.isResent() && t.state.Session.isStarting():
		return t.rejectPossibleDuplicate(errStarting.Error())
	case t.state.isClOrdIDUsed(key):
		// An old copy of the directory may also lack the sequence reset that freed the ClOrdID.
		return cmp.Or(t.checkLackingRequest(t.state.findLatestReceipt(key)), errDuplicateClOrdID)
	}
	return t.checkResend(key)
}

func (t *translator) addRequest(clOrdID string, r *request) {
	r.ID, r.ClOrdID, r.messageType = t.nextID, clOrdID, t.message.GetType()
	t.entry.Requests = append(t.entry.Requests, r)
	t.nextID = r.getLastOperationID() + 1
}

// addCancels requests the cancel of each chain with a current version in orders, unless that of a later quote covers it.
func (t *translator) addCancels(orders ...*order) {
	for _, o := range orders {
		if r := t.state.newCancel(o); r != nil {
			r.IsRequote = t.message.GetType() == enum.MsgType_MASS_QUOTE
			t.addRequest(t.getRequestID(), r)
		}
	}
}

// describeMissingOrders returns "" unless the state may lack orders of the session.
func (s *state) describeMissingOrders() string {
	if !s.Session.isStarting() {
		return ""
	}
	return errStarting.Error() + ", so an old copy of its directory may still lack orders"
}

// newOrder returns the first version of the order that the next request places. It does not retain the message.
func (t *translator) newOrder(clOrdID string, parsed client.Order) *order {
	parsed.ClientOrderID = t.nextID
	return &order{Order: parsed, ClOrdID: strings.Clone(clOrdID), OrderID: t.nextID, TotalLots: parsed.Quantity, FilledValue: zeroValue, Status: enum.OrdStatus_PENDING_NEW}
}

// addOrder requests a new order, which replaces target unless that is nil.
func (t *translator) addOrder(target *order) error {
	account := t.defaultAccount
	if target != nil {
		account = target.Account
	}
	parsed, err := t.parseOrder(account)
	if err != nil {
		return err
	}
	if t.state.Session.isStarting() {
		return errStarting
	}
	o := t.newOrder(t.getField(tag.ClOrdID), parsed)
	o.IsMarket = isMarketOrder(t.message)
	o.IsDayOrder = parsed.TimeInForce == client.GoodTillTime && t.getField(tag.ExpireTime) == "" && !o.IsMarket && !isCallOrder(t.message)
	if target == nil {
		t.addRequest(o.ClOrdID, &request{Order: o})
		return nil
	}
	o.continueChain(target)
	o.Quantity -= target.FilledLots
	if o.Quantity <= 0 {
		return fmt.Errorf("OrderQty (38) is %s, expected more than the filled quantity", t.getField(tag.OrderQty))
	}
	t.addRequest(o.ClOrdID, &request{Order: o, TargetID: target.getID()})
	return nil
}

// addCancelOrReplace requests the cancel of a whole chain, or the replacement of the version that OrigClOrdID names.
func (t *translator) addCancelOrReplace(isReplace bool) error {
	origClOrdID := t.getField(tag.OrigClOrdID)
	current := t.findNamedChain(origClOrdID)
	if current == nil && t.state.Session.isStarting() {
		return fmt.Errorf("OrigClOrdID (41) %.64q is unknown; %s", origClOrdID, t.state.describeMissingOrders())
	}
	if current == nil || !current.isActive() {
		return fmt.Errorf("OrigClOrdID (41) %.64q is not an open order", origClOrdID)
	}
	if err := t.checkTarget(current); err != nil {
		return err
	}
	replacementIDs := t.state.replacementIDs[current.OrderID]
	switch target := t.state.Orders[t.state.ClOrdIDs[origClOrdID]]; {
	case t.state.isIDTaken(current):
		return errQuoteIDTaken
	case !isReplace:
		t.addCancels(current)
		t.linkClOrdID(current)
		return nil
	case current.RequestID != 0 && !current.wasOpened(): // The replace would change its predecessor if the quote is lost.
		return errQuotePending
	case target == nil || !target.isActive():
		return fmt.Errorf("OrigClOrdID (41) %.64q was replaced or rejected, expected %.64q", origClOrdID, current.ClOrdID)
	case len(replacementIDs) >= maxPendingReplacements:
		return fmt.Errorf("the order has %d pending replace requests, which is the limit", len(replacementIDs))
	default:
		return t.addOrder(target)
	}
}

// checkTarget fails if the request describes an order other than target.
func (t *translator) checkTarget(target *order) error {
	if orderID := t.getField(tag.OrderID); orderID != "" && orderID != fmt.Sprint(target.OrderID) {
		return fmt.Errorf("OrderID (37) is %.32q, expected %d", orderID, target.OrderID)
	}
	scope, err := t.parseScope()
	if err == nil && !scope.matchesOrder(target) {
		err = fmt.Errorf("the request does not match the order's Account (1) %d, Symbol (55) %s and Side (54) %s",
			target.Account, t.catalog.Instruments[target.Instrument].Symbol, fixSides[target.Side])
	}
	return err
}

// addMassCancel cancels the session's orders one by one, because a cancel-all would also close the orders that the
// trader placed through other clients.
func (t *translator) addMassCancel() error {
	if err := t.checkMassRequestType("MassCancelRequestType", tag.MassCancelRequestType); err != nil {
		return err
	}
	scope, err := t.parseScope()
	if err != nil {
		return err
	}
	t.addCancels(t.state.listActiveOrders(scope)...)
	t.addReceipt(t.getReceiptKey(), receipt{TimeMS: t.entry.TimeMS})
	t.entry.Reports = append(t.entry.Reports, t.buildMassCancelReport(fields{
		tag.MassCancelResponse: t.getField(tag.MassCancelRequestType), tag.TotalAffectedOrders: fmt.Sprint(len(t.entry.Requests)),
		tag.Text: t.state.describeMissingOrders(),
	}))
	return nil
}

// checkMassRequestType checks the type of a mass cancel or a mass status request, which use the same values.
func (t *translator) checkMassRequestType(name string, field quickfix.Tag) error {
	expectedType := enum.MassCancelRequestType_CANCEL_ALL_ORDERS
	if t.getField(tag.Symbol) != "" {
		expectedType = enum.MassCancelRequestType_CANCEL_ORDERS_FOR_A_SECURITY
	}
	if t.getField(field) != string(expectedType) {
		return fmt.Errorf("%s (%d) is %.32s, expected 1 with Symbol (55) or 7 without it", name, field, t.getField(field))
	}
	return nil
}

func (t *translator) buildMassCancelReport(response fields) *report {
	maps.Copy(response, fields{
		tag.OrderID: fmt.Sprint(t.nextID), tag.ClOrdID: t.getField(tag.ClOrdID), tag.MassCancelRequestType: t.getField(tag.MassCancelRequestType),
	})
	return &report{Type: enum.MsgType_ORDER_MASS_CANCEL_REPORT, TimeMS: t.entry.TimeMS, Fields: response}
}

func (t *translator) rejectRequest(messageType enum.MsgType, cause error) *report {
	switch messageType {
	case enum.MsgType_ORDER_SINGLE:
		return t.buildOrderRejection(cause)
	case enum.MsgType_MASS_QUOTE:
		return t.buildQuoteRejection(cause)
	case enum.MsgType_ORDER_MASS_CANCEL_REQUEST:
		// The reason 99 (other) is unusable: the dictionary lists it, but declares the field as one character.
		return t.buildMassCancelReport(fields{
			tag.MassCancelResponse:     string(enum.MassCancelResponse_CANCEL_REQUEST_REJECTED),
			tag.MassCancelRejectReason: string(enum.MassCancelRejectReason_MASS_CANCEL_NOT_SUPPORTED), tag.Text: cause.Error(),
		})
	default:
		return t.rejectCancelOrReplace(messageType == enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST, cause)
	}
}

func (t *translator) rejectCancelOrReplace(isReplace bool, cause error) *report {
	clOrdID, origClOrdID := t.getField(tag.ClOrdID), t.getField(tag.OrigClOrdID)
	current := t.findNamedChain(origClOrdID)
	r := newCancelRejection(clOrdID, origClOrdID, current, isReplace, cause.Error(), t.entry.TimeMS)
	if errors.Is(cause, errDuplicateClOrdID) {
		r.Fields[tag.CxlRejReason] = string(enum.CxlRejReason_DUPLICATE_CLORDID)
	}
	if errors.Is(cause, errQuoteIDTaken) || errors.Is(cause, errQuotePending) {
		r.Fields[tag.CxlRejReason] = string(enum.CxlRejReason_ORDER_ALREADY_IN_PENDING_CANCEL_OR_PENDING_REPLACE_STATUS)
	}
	t.linkClOrdID(current)
	return r
}

func (t *translator) buildOrderRejection(cause error) *report {
	clOrdID, execID := t.getField(tag.ClOrdID), fmt.Sprintf("R%d-%d-%d", t.entry.TimeMS, t.nextID, t.state.NextTargetSequence)
	isReused := errors.Is(cause, errReusedClOrdID)
	if errors.Is(cause, errDuplicateClOrdID) && !isReused {
		// The report describes the existing chain, which stays as it is.
		earlier, _ := t.state.findReceipt(clOrdID)
		existing := cmp.Or(t.state.findChain(clOrdID), t.state.getChain(earlier.OrderID))
		t.linkClOrdID(existing)
		r := newOrderRejection(existing, execID, cause.Error(), t.entry.TimeMS)
		r.Fields[tag.ClOrdID], r.Fields[tag.OrdRejReason] = clOrdID, string(enum.OrdRejReason_DUPLICATE_ORDER)
		return r
	}
	r := newOrderRejection(nil, execID, cause.Error(), t.entry.TimeMS)
	maps.Copy(r.Fields, t.describeUnknownOrder())
	if isReused {
		r.Fields[tag.OrdRejReason] = string(enum.OrdRejReason_DUPLICATE_ORDER)
	}
	t.linkClOrdID(nil)
	if value := t.getField(tag.TimeInForce); len(value) == 1 && strings.Contains(timeInForceValues, value) {
		r.Fields[tag.TimeInForce] = value
	}
	return r
}

// describeUnknownOrder returns the fields that an ExecutionReport requires, for a request that matches no order.
func (t *translator) describeUnknownOrder() fields {
	described := newUnknownOrderFields(t.getField(tag.ClOrdID))
	described[tag.Symbol], described[tag.Side] = cmp.Or(t.getField(tag.Symbol), described[tag.Symbol]), cmp.Or(t.getField(tag.Side), described[tag.Side])
	return described
}
