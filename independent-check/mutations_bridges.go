package main

import (
	"net/http"
	"slices"
	"strings"
)

// mutatePlacements changes every successful REST placement that isSelected accepts.
func mutatePlacements(isSelected func(RESTCall) bool, mutate func(*RESTCall)) func(*History) {
	return func(h *History) {
		h.RESTCalls = slices.Clone(h.RESTCalls)
		for index, call := range h.RESTCalls {
			if call.Kind == restPlace && call.Status == http.StatusOK && isSelected(call) {
				mutate(&h.RESTCalls[index])
			}
		}
	}
}

func hasKey(call RESTCall) bool { return call.Key != "" }

// isNewOrderReport reports whether m is the first transmission of the ExecutionReport New of a NewOrderSingle.
func isNewOrderReport(m FIXMessage) bool {
	return m.getField(tagExecType) == "0" && !m.isRepeated() && !strings.Contains(m.getField(tagClOrdID), ":")
}

func replaceInReport(pairs ...string) func(*History) {
	return func(h *History) {
		mutateElement(&h.FIXMessages, isNewOrderReport, func(m *FIXMessage) { m.Text = strings.NewReplacer(pairs...).Replace(m.Text) })
	}
}

// bridgeMutations need a history with bridges.
var bridgeMutations = []mutation{
	{"one key opens several orders", "rest_once", mutatePlacements(hasKey, func(c *RESTCall) { c.Key = "shared" })},
	{"a placement names another batch", "rest_reply", mutatePlacements(hasKey, func(c *RESTCall) { c.Reply.Batch++ })},
	{"a retry gets another reply", "rest_repeated_reply", mutatePlacements(hasKey, func(c *RESTCall) { c.Body += c.StartedAt.String() })},
	{"an opened order gets 503", "rest_no_effect", mutatePlacements(func(RESTCall) bool { return true }, func(c *RESTCall) { c.Status = http.StatusServiceUnavailable })},
	{"an equal request gets a conflict", "rest_conflict", mutatePlacements(hasKey, func(c *RESTCall) {
		c.Status, c.Reply.Code = http.StatusUnprocessableEntity, "idempotency_key_conflict"
	})},
	{"a handle resolves to another batch", "rest_resolution", func(h *History) {
		mutateElement(&h.RESTCalls, func(c RESTCall) bool { return c.Resolution.Result == "ok" }, func(c *RESTCall) { c.Resolution.Batch++ })
	}},
	{"the REST stream lacks a batch", "rest_stream", func(h *History) {
		mutateElement(&h.RESTEvents, func(e RESTEvent) bool { return len(e.Rows) > 0 && e.Rows[0].Order != "" }, func(e *RESTEvent) { e.Rows = nil })
	}},
	{"an opening has no report", "fix_report", replaceInReport("|150=0|", "|150=I|")},
	{"a request has no answer", "fix_answer", func(h *History) {
		h.FIXMessages = slices.Concat(h.FIXMessages, []FIXMessage{{IsSent: true, Text: "35=D|11=req999999|"}})
	}},
	{"an opened order is rejected", "fix_rejection", replaceInReport("|150=0|", "|150=8|", "|39=0|", "|39=8|")},
	{"a report is repeated without a flag", "fix_repeated_report", func(h *History) {
		h.FIXMessages = slices.Concat(h.FIXMessages, h.FIXMessages[slices.IndexFunc(h.FIXMessages, isNewOrderReport):][:1])
	}},
	{"orders open with another price", "fix_once", func(h *History) {
		h.FIXMessages = slices.Clone(h.FIXMessages)
		for index := range h.FIXMessages {
			h.FIXMessages[index].Text = strings.Replace(h.FIXMessages[index].Text, "|44=", "|44=1", 1)
		}
	}},
}
