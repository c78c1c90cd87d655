package fix

import (
	"slices"
	"strconv"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// The exchange records each request of the session before the outcomes of its operations. So every outcome has an exact
// cause, and a request that an old copy of the directory lacks is rebuilt, and then reported like any other.

// recordedMessage follows the records of the operations that one session request guards.
type recordedMessage struct {
	reference
	// isLacking is set if the journal does not have the message.
	isLacking bool
	// operationID is that of the next operation, and endID follows the last.
	operationID, endID uint64
	// requestID is that of the current operation's request, and requestEndID follows its last operation.
	requestID, requestEndID uint64
}

// startMessage returns nil if recorded is another session's.
func (s *state) startMessage(recorded protocol.SessionRequest) *recordedMessage {
	if recorded.SessionID != s.Session.ID {
		return nil
	}
	s.checkRequestCount(recorded.RequestCount - 1)
	s.Session.RequestCount = recorded.RequestCount
	decoded, isValid := decodeReference(recorded.Reference)
	if !isValid {
		return nil
	}
	m := &recordedMessage{reference: decoded, operationID: decoded.firstID, endID: decoded.firstID + uint64(recorded.OperationCount)}
	m.isLacking = m.firstID <= s.Session.AfterID || m.firstID > s.Session.LastID
	if m.isLacking {
		s.markOldCopy()
		s.LastID = max(s.LastID, m.endID-1)
	}
	return m
}

func (m *recordedMessage) hasOperation() bool { return m != nil && m.operationID < m.endID }

// applyOperation applies the next record of m.
func (e orderEvent) applyOperation(m *recordedMessage, record *protocol.Record) {
	if record.Kind == client.RecordOrderClosed && record.Closure.Reason == client.CloseReplaced {
		return // The opening follows, which closes the target.
	}
	if m.operationID >= m.requestEndID {
		m.requestID, m.requestEndID = m.operationID, m.operationID+1
		if r := e.Requests[m.requestID]; r != nil {
			m.requestEndID = r.getLastOperationID() + 1
		}
	}
	code := client.ResultUnknownOrder
	switch record.Kind {
	case client.RecordOrderOpened:
		if e.Requests[m.requestID] == nil {
			e.rebuildRequest(m, new(client.Order(record.Order)))
		}
		if o := e.Orders[m.requestID]; o != nil && client.IsCallExpiry(o.ExpiryMS) {
			o.ExpiryMS = record.Order.ExpiryMS // Under rules 5, the SDK has sent a time instead.
		}
		e.applyOpening(m.requestID)
	case client.RecordOrderClosed:
		e.applyRecordedCancel(m, e.findOpenVersion(record.Closure.ClientOrderID))
	case client.RecordOrderRejected:
		code = record.Rejection.Code
		if m.isLacking && record.Rejection.Operation != protocol.OperationCancelOrder {
			e.rebuildRequest(m, nil)
		}
	}
	m.operationID++
	switch r := e.Requests[m.requestID]; {
	case r == nil || m.operationID < m.requestEndID:
	case r.IsRequote: // No quote had the ID.
		e.takeRequest(r.ID)
	default:
		e.failRequest(r.ID, code.String(), e.timeMS)
	}
}

// applyRecordedCancel closes o, which may be nil. That is an earlier quote than the cancel's target if the target was lost.
func (e orderEvent) applyRecordedCancel(m *recordedMessage, o *order) {
	switch r := e.Requests[m.requestID]; {
	case o == nil:
	case m.isLacking && m.clOrdID != "":
		if m.messageType == enum.MsgType_ORDER_CANCEL_REQUEST && !e.isClOrdIDUsed(m.clOrdID) {
			e.addReceipts(map[string]receipt{m.clOrdID: {TimeMS: e.timeMS, OrderID: o.OrderID, Terms: cancelOrReplaceTerms}})
		}
		e.closeOrder(o, client.CloseCancelled, &request{ClOrdID: m.clOrdID, Route: o.Route})
	case r != nil && (r.IsRequote || slices.Contains(o.PendingCancels, r.ID)):
		e.closeOrder(o, client.CloseCancelled, e.takeRequest(r.ID))
	default:
		e.closeOrder(o, client.CloseCancelled, nil)
	}
}

// rebuildRequest adds the pending request of the current operation of m. opened is nil if the exchange rejected that.
// The record of a rejection has no terms, so it names no quote, and no order that never had a record.
func (e orderEvent) rebuildRequest(m *recordedMessage, opened *client.Order) {
	o := &order{OrderID: m.requestID, ClOrdID: m.clOrdID, FilledValue: zeroValue, Status: enum.OrdStatus_PENDING_NEW}
	r, target := &request{ID: m.requestID, Order: o}, e.getChain(m.orderID)
	if opened == nil {
		if target == nil && m.messageType != enum.MsgType_ORDER_SINGLE {
			return
		}
		o.ClientOrderID, o.LacksTerms = r.ID, true
	} else {
		o.Order, o.TotalLots = *opened, opened.Quantity
		o.IsDayOrder = m.hasDayOrder && opened.TimeInForce == client.GoodTillTime && opened.ExpiryMS%dayMS == 0
		o.setRequestID(r.ID)
	}
	if target != nil {
		e.loadChain(target)
		o.continueChain(target)
		o.TotalLots += o.FilledLots
		r.TargetID = target.getID()
	}
	if m.messageType == enum.MsgType_MASS_QUOTE {
		o.IsRebuiltQuote, o.ClOrdID = true, formatQuoteClOrdID(m.clOrdID, e.symbols[o.Instrument], o.Side)
	}
	if m.clOrdID == "" {
		o.ClOrdID = strconv.FormatUint(o.OrderID, 10)
	}
	r.ClOrdID = o.ClOrdID
	e.addRequest(r, e.timeMS)
}

// findNamedChain is findChain, except that OrderID (37) names a chain whose ClOrdID the bridge could not rebuild.
func (t *translator) findNamedChain(clOrdID string) *order {
	if current := t.state.findChain(clOrdID); current != nil {
		return current
	}
	orderID, _ := strconv.ParseUint(t.getField(tag.OrderID), 10, 64) // No chain has the result of a failure.
	named := t.state.getChain(orderID)
	if named == nil || named.AdoptedDepth == 0 && named.ClOrdID != t.getField(tag.OrderID) {
		return nil
	}
	return named
}
