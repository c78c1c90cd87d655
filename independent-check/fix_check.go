package main

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
)

// requestIDPattern finds a request's ID in the reference of its session_request record.
var requestIDPattern = regexp.MustCompile(`req\d{6}`)

type fixRequestState struct {
	first FIXMessage
	// lastMessage is the latest one with the request's ID, and rejection the first that denies any effect.
	lastMessage, rejection FIXMessage
	isResent, isAnswered   bool
	// acceptedAt is when the client received the first OrderMassCancelReport that accepts the request.
	acceptedAt time.Duration
	// recordBatch is that of the request's session_request record, and effectBatch that of its opening or cancel.
	recordBatch, effectBatch uint64
}

// isRejection reports whether m says that its request has had no effect. The answer to a known duplicate does not.
func (m FIXMessage) isRejection() bool {
	switch m.getField(tagMsgType) {
	case "8":
		return m.getField(tagExecType) == "8" && m.getField(tagOrdStatus) == "8" && m.getField(tagOrdRejReason) != "6" && !strings.Contains(m.getField(tagClOrdID), ":")
	case "9":
		return m.getField(tagCxlRejReason) != "6"
	}
	return false
}

// describeReport returns the event that an ExecutionReport claims, in the form of describeRecord, or "".
func describeReport(m FIXMessage) string {
	orderID, filled, open := m.getField(tagSecondaryOrderID), m.getField(tagCumQty), m.getField(tagLeavesQty)
	id, _, _ := strings.Cut(m.getField(tagClOrdID), ":")
	switch m.getField(tagExecType) {
	case "0", "5":
		return fmt.Sprintf("opening of %s by %s, with %s filled and %s open", orderID, id, filled, open)
	case "F":
		return fmt.Sprintf("fill %s of %s, of %s units with the fee %d, with %s filled and %s open",
			m.getField(tagSecondaryExecID), id, m.getField(tagLastQty), parseUnits(m.getField(tagMiscFeeAmt), 2), filled, open)
	case "4", "C":
		return fmt.Sprintf("closure of %s, with %s filled", orderID, filled)
	}
	return ""
}

// fixOrder is an order of the FIX session. filledUnits includes the orders that it has replaced.
type fixOrder struct {
	requestID   string
	filledUnits int64
}

// describeRecord returns the event of record that needs a report, or "". order is the state after record.
func describeRecord(record batchRecord, order fixOrder) string {
	switch lotUnits := getLotUnits(record.Instrument); {
	case record.Kind == client.RecordOrderOpened:
		return fmt.Sprintf("opening of %d by %s, with %d filled and %d open", record.OrderID, order.requestID, order.filledUnits, record.Quantity*lotUnits)
	case record.Kind == client.RecordFill:
		return fmt.Sprintf("fill %d-%d-%d of %s, of %d units with the fee %d, with %d filled and %d open",
			record.batch, fixTrader, record.OrderID, order.requestID, record.Quantity*lotUnits, record.Fee, order.filledUnits, record.Remaining*lotUnits)
	case record.Kind == client.RecordOrderClosed && record.Code != closeReplaced:
		return fmt.Sprintf("closure of %d, with %d filled", record.OrderID, order.filledUnits)
	}
	return ""
}

// checkFIXMessages checks contracts 1 to 4 and 6 of docs/fix.md against the trader's records.
func (c *checker) checkFIXMessages() {
	requests, reports, reportCounts := map[string]*fixRequestState{}, map[string]FIXMessage{}, map[string]int{}
	for _, message := range c.history.FIXMessages {
		id := message.getRequestID()
		request := requests[id]
		switch {
		case id == "":
			continue
		case message.IsSent && request == nil:
			c.Figures["fix_requests"]++
			requests[id] = &fixRequestState{first: message}
			continue
		case message.IsSent:
			c.Figures["fix_resent_requests"]++
			request.isResent = true
			continue
		case request == nil:
			c.addViolation("fix_report", "%s answers no request", message.Text)
			continue
		}
		if message.getField(tagMsgType) == "r" && message.getField(tagMassCancelResponse) != "0" {
			request.acceptedAt = cmp.Or(request.acceptedAt, message.At)
		}
		if message.isRejection() && !request.isAnswered && request.first.getField(tagMsgType) != "q" {
			c.Figures["fix_rejections"]++
			request.rejection = message
		}
		request.lastMessage, request.isAnswered = message, request.isAnswered || message.isAnswer()
		event, execID := describeReport(message), message.getField(tagExecID)
		if event == "" {
			continue
		}
		if earlier, isRepeated := reports[execID]; !isRepeated {
			reports[execID] = message
			reportCounts[event]++
		} else if c.Figures["fix_repeated_reports"]++; !message.isRepeated() || describeReport(earlier) != event {
			c.addViolation("fix_repeated_report", "%s repeats the ExecID of %s", message.Text, earlier.Text)
		}
	}
	recordCounts := c.checkFIXRecords(requests)
	for event := range reportCounts {
		recordCounts[event] += 0
	}
	for _, event := range slices.Sorted(maps.Keys(recordCounts)) {
		if reportCounts[event] != recordCounts[event] {
			c.addViolation("fix_report", "the %s has %d reports with distinct ExecIDs, expected %d", event, reportCounts[event], recordCounts[event])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(requests)) {
		if request := requests[id]; !request.isAnswered {
			c.addViolation("fix_answer", "%+v has no answer", *request)
		} else if request.isResent && request.first.getField(tagMsgType) == "F" {
			// docs/fix.md, "Resent requests": a cancel may be repeated, so a copy can succeed after the rejection of another.
			c.Figures["fix_resent_cancels"]++
		} else if request.rejection.Text != "" && request.effectBatch != 0 {
			c.addViolation("fix_rejection", "%+v was rejected and took effect", *request)
		}
	}
}

// checkFIXRecords completes requests, and returns the number of records of each event.
func (c *checker) checkFIXRecords(requests map[string]*fixRequestState) map[string]int {
	type quoteKey struct {
		instrument uint32
		side       client.Side
	}
	recordCounts, requestCounts, openQuotes := map[string]int{}, map[uint64]uint64{}, map[quoteKey]uint64{}
	var id, highestID string
	orders, replacedUnits := map[uint64]fixOrder{}, int64(0)
	request := &fixRequestState{}
	for _, record := range c.bridgeRecords[fixTrader] {
		isGuarded := request.recordBatch == record.batch
		switch record.Kind {
		case client.RecordSessionOpened:
			if c.Figures["fix_session_openings"]++; record.RequestCount != requestCounts[record.OrderID] {
				c.addViolation("fix_session", "%+v follows %d requests", record, requestCounts[record.OrderID])
			}
		case client.RecordSessionRequest:
			if requestCounts[record.OrderID]++; record.RequestCount != requestCounts[record.OrderID] {
				c.addViolation("fix_session", "%+v is request %d", record, requestCounts[record.OrderID])
			}
			id = requestIDPattern.FindString(record.Reference)
			if request = requests[id]; request == nil {
				c.addViolation("fix_once", "%+v belongs to no request", record)
				request = &fixRequestState{}
			} else if request.recordBatch != 0 && !slices.Contains([]string{"F", "q"}, request.first.getField(tagMsgType)) {
				c.addViolation("fix_once", "%s has session_request records in batches %d and %d", id, request.recordBatch, record.batch)
			}
			// A resent request may arrive for the first time after later ones.
			if id < highestID && !request.isResent {
				c.addViolation("fix_order", "batch %d has %s after %s", record.batch, id, highestID)
			}
			request.recordBatch, highestID = record.batch, max(highestID, id)
		case client.RecordOrderOpened:
			c.Figures["fix_openings"]++
			sent, order := request.first, fixOrder{id, replacedUnits}
			orders[record.OrderID], replacedUnits = order, 0
			hasQuantity := sent.getField(tagMsgType) == "i" || parseUnits(sent.getField(tagOrderQty), 0) == order.filledUnits+record.Quantity*getLotUnits(record.Instrument)
			hasTerms := parseInstrument(sent.getField(tagSymbol)) == record.Instrument && (sent.getField(tagMsgType) == "i" || sent.getField(tagPrice) == formatPrice(record.Instrument, record.Price))
			if !isGuarded || !hasTerms || !hasQuantity {
				c.addViolation("fix_once", "%+v does not belong to the preceding request %s", record, sent.Text)
			}
			request.effectBatch = record.batch
			if key := (quoteKey{record.Instrument, record.Side}); record.Account == quoteAccount {
				if c.Figures["fix_quotes"]++; openQuotes[key] != 0 {
					c.addViolation("fix_quote", "%+v opened while the quote %d was open", record, openQuotes[key])
				}
				openQuotes[key] = record.OrderID
			}
		case client.RecordOrderClosed, client.RecordFill:
			order := orders[record.OrderID]
			if record.Kind == client.RecordFill {
				c.Figures["fix_fills"]++
				order.filledUnits += record.Quantity * getLotUnits(record.Instrument)
				orders[record.OrderID] = order
			} else if c.Figures["fix_closures"]++; record.Code == closeReplaced {
				replacedUnits = order.filledUnits
			} else if record.Code == closeCancelled && isGuarded {
				request.effectBatch = record.batch
				if opener := requests[order.requestID]; opener != nil && request.acceptedAt != 0 && opener.first.At > request.acceptedAt {
					c.addViolation("fix_once", "the mass cancel %s closed the later order %s in batch %d", id, order.requestID, record.batch)
				}
			}
			if record.Kind == client.RecordOrderClosed || record.Remaining == 0 {
				maps.DeleteFunc(openQuotes, func(_ quoteKey, orderID uint64) bool { return orderID == record.OrderID })
			}
		}
		if event := describeRecord(record, orders[record.OrderID]); event != "" {
			recordCounts[event]++
		}
	}
	return recordCounts
}
