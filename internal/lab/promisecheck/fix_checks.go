package promisecheck

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
)

// fixRecord is what the FIX client sent and received, and its trader's history.
type fixRecord struct {
	// requests[i] has the ClOrdID or QuoteID i, and its order the expiry firstExpiryMS + i.
	requests      []fixRequest
	firstExpiryMS int64
	reports       []fixsession.Message
	// statusID is the MassStatusReqID of the final orders.
	statusID     string
	restoreCount int
	history      []*client.Settlement
}

type fixRequest struct {
	messageType, body string
	side              int
	sentTime          time.Time
}

type fixAnswer struct{ isRejected, isOpened bool }

// findRequestIndex returns -1 if report names no request.
func findRequestIndex(report fixsession.Message) int {
	id, _, _ := strings.Cut(cmp.Or(report.GetValue(tag.ClOrdID), report.GetValue(tag.QuoteID), report.GetValue(tag.BusinessRejectRefID)), ":")
	index, err := strconv.Atoi(id)
	if err != nil {
		return -1
	}
	return index
}

// isRejection reports whether report says that the order of its request had no effect. The answer to a duplicate does not.
func isRejection(report fixsession.Message) bool {
	isOrder := report.GetValue(tag.ExecType) == string(enum.ExecType_REJECTED) && report.GetValue(tag.OrdRejReason) != string(enum.OrdRejReason_DUPLICATE_ORDER)
	isReplace := report.GetValue(tag.CxlRejResponseTo) == string(enum.CxlRejResponseTo_ORDER_CANCEL_REPLACE_REQUEST) &&
		report.GetValue(tag.CxlRejReason) != string(enum.CxlRejReason_DUPLICATE_CLORDID)
	return isOrder || isReplace || report.GetValue(tag.QuoteRejectReason) == string(enum.QuoteRejectReason_OTHER)
}

// indexAnswers has an entry for each request with an answer.
func (r *fixRecord) indexAnswers() map[int]*fixAnswer {
	answers := map[int]*fixAnswer{}
	for _, report := range r.reports {
		index, execType := findRequestIndex(report), enum.ExecType(report.GetValue(tag.ExecType))
		answer := cmp.Or(answers[index], &fixAnswer{})
		answer.isRejected = answer.isRejected || isRejection(report)
		answer.isOpened = answer.isOpened || execType == enum.ExecType_NEW || execType == enum.ExecType_REPLACED
		answers[index] = answer
	}
	return answers
}

func (r *fixRecord) listFinalStatuses() []fixsession.Message {
	return slices.DeleteFunc(slices.Clone(r.reports), func(report fixsession.Message) bool { return report.GetValue(tag.MassStatusReqID) != r.statusID })
}

func (r *fixRecord) hasFinalStatus() bool {
	return slices.ContainsFunc(r.listFinalStatuses(), func(report fixsession.Message) bool { return report.HasFlag(tag.LastRptRequested) })
}

func (r *fixRecord) hasPendingOrder() bool {
	isPending := func(report fixsession.Message) bool {
		return report.GetValue(tag.OrdStatus) == string(enum.OrdStatus_PENDING_NEW)
	}
	answers := r.indexAnswers()
	delete(answers, -1)
	return len(answers) < len(r.requests) || slices.ContainsFunc(r.listFinalStatuses(), isPending)
}

// fixHistory is the exchange's account of the FIX client's requests, which it identifies by their indexes.
type fixHistory struct {
	openingCounts map[int]int
	// fills has the request and the lots of each fill ID, and openLots the lots of each open order.
	fills    map[string]string
	openLots map[int]string
}

func (r *fixRecord) readHistory() fixHistory {
	history, indexes := fixHistory{map[int]int{}, map[string]string{}, map[int]string{}}, map[uint64]int{}
	for _, settlement := range r.history {
		records := settlement.Traders[0]
		for entry := range records.All() {
			switch entry.Kind {
			case client.RecordOrderOpened:
				index := int(entry.Order.ExpiryMS - r.firstExpiryMS)
				indexes[entry.Order.ClientOrderID], history.openLots[index] = index, fmt.Sprint(entry.Order.Quantity)
				history.openingCounts[index]++
			case client.RecordOrderClosed:
				delete(history.openLots, indexes[entry.Closure.ClientOrderID])
			case client.RecordFill:
				index := indexes[entry.Fill.ClientOrderID]
				history.fills[entry.Fill.FormatID(settlement.Batch, records.Trader)] = fmt.Sprint(index, " ", entry.Fill.Quantity)
				history.openLots[index] = fmt.Sprint(entry.Fill.Remaining)
			}
		}
	}
	maps.DeleteFunc(history.openLots, func(_ int, lots string) bool { return lots == "0" })
	return history
}

// checkFIX checks the contract of docs/fix.md.
func checkFIX(r *fixRecord, report *Report) {
	history, answers := r.readHistory(), r.indexAnswers()
	for index, request := range r.requests {
		switch answer, openingCount := answers[index], history.openingCounts[index]; {
		case openingCount > 1:
			report.addViolation("FIX at most once", "%q opened %d orders", request.body, openingCount)
		case answer == nil:
			report.addViolation("FIX answer", "%q has no answer", request.body)
		case answer.isRejected && openingCount > 0:
			report.addViolation("FIX false rejection", "%q was rejected, and opened an order", request.body)
		case answer.isOpened != (openingCount > 0):
			report.addViolation("FIX opening", "%q opened %d orders, and an opening was reported: %t", request.body, openingCount, answer.isOpened)
		}
	}
	fills, openLots, isReceived := map[string]string{}, map[int]string{}, map[string]bool{}
	for _, message := range r.reports {
		execID := message.GetValue(tag.ExecID)
		if isReceived[execID] && !message.HasFlag(tag.PossResend) && !message.HasFlag(tag.PossDupFlag) {
			report.addViolation("FIX repetition", "ExecID %s is repeated without a flag", execID)
		}
		isReceived[execID] = execID != "" && message.GetValue(tag.ExecType) != string(enum.ExecType_ORDER_STATUS)
		if fillID := message.GetValue(tag.SecondaryExecID); fillID != "" {
			fills[fillID] = fmt.Sprint(findRequestIndex(message), " ", message.GetValue(tag.LastQty))
		}
	}
	for _, status := range r.listFinalStatuses() {
		if status.GetValue(tag.TotNumReports) != "0" {
			openLots[findRequestIndex(status)] = status.GetValue(tag.LeavesQty)
		}
	}
	if !maps.Equal(fills, history.fills) {
		report.addViolation("FIX fills", "the %d reported fills differ from the exchange's %d", len(fills), len(history.fills))
	}
	if !maps.Equal(openLots, history.openLots) {
		report.addViolation("FIX orders", "the bridge has the open lots %v by request, expected %v",
			selectDifferences(openLots, history.openLots), selectDifferences(history.openLots, openLots))
	}
	report.FIXRequestCount, report.FIXFillCount, report.FIXRestoreCount = len(r.requests), len(fills), r.restoreCount
	if len(fills) == 0 || r.restoreCount == 0 {
		report.addViolation("coverage", "the FIX client has %d fills and %d restores, expected at least 1 of each", len(fills), r.restoreCount)
	}
}

// selectDifferences returns the entries of lots that other does not have.
func selectDifferences(lots, other map[int]string) map[int]string {
	lots = maps.Clone(lots)
	maps.DeleteFunc(lots, func(index int, value string) bool { return other[index] == value })
	return lots
}
