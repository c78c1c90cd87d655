package promisecheck

import (
	"fmt"
	"net/http"

	"kiwara.example/kiwara/client"
)

// restRecord is what the REST client received, and its trader's history.
type restRecord struct {
	serverNames []string
	attempts    []restAttempt
	history     []*client.Settlement
}

// restReply has the fields of an order's reply, of an error and of a resolution.
type restReply struct {
	Order  string `json:"order"`
	Batch  uint64 `json:"batch"`
	Filled string `json:"filled"`
	Open   string `json:"open"`
	State  string `json:"state"`

	Code    string `json:"code"`
	Message string `json:"message"`
	Handle  string `json:"handle"`
}

// restAttempt is one placement or replace. The attempts with one key share a quantity.
type restAttempt struct {
	server   string
	quantity int64
	isKeyed  bool
	// isResolvedLast is set if the resolution followed every attempt with the key, and so covers them all.
	isResolvedLast bool
	// status is 0 without a reply.
	status            int
	reply, resolution restReply
}

// readOpenings returns, by quantity, the reply that describes each opening.
func (r *restRecord) readOpenings(report *Report) map[int64]*restReply {
	openings := map[int64]*restReply{}
	for _, settlement := range r.history {
		openingsByID := map[uint64]*restReply{}
		for entry := range settlement.Traders[0].All() {
			switch order := entry.Order; {
			case entry.Kind == client.RecordOrderOpened:
				if openings[order.Quantity] != nil {
					report.addViolation("REST at most once", "request %d opened orders in batches %d and %d", order.Quantity, openings[order.Quantity].Batch, settlement.Batch)
				}
				openings[order.Quantity] = &restReply{Order: fmt.Sprint(order.ClientOrderID), Batch: settlement.Batch, Filled: "0", Open: fmt.Sprint(order.Quantity)}
				openingsByID[order.ClientOrderID] = openings[order.Quantity]
			case entry.Kind == client.RecordOrderClosed && openingsByID[entry.Closure.ClientOrderID] != nil:
				openingsByID[entry.Closure.ClientOrderID].Open = "0"
			case entry.Kind == client.RecordFill && openingsByID[entry.Fill.ClientOrderID] != nil:
				opening := openingsByID[entry.Fill.ClientOrderID]
				opening.Filled, opening.Open = fmt.Sprint(entry.Fill.Quantity), fmt.Sprint(entry.Fill.Remaining)
			}
		}
	}
	return openings
}

// checkReply returns whether the attempt can have opened an order. opening is nil if its request opened none.
func (a *restAttempt) checkReply(opening *restReply, report *Report) (mayHaveOpened bool) {
	switch {
	case a.status == http.StatusOK:
		reply := a.reply
		reply.State = ""
		// The TypeScript SDK tells only the batch of a repeated order.
		if opening != nil && a.isKeyed && reply.Filled == "" {
			reply.Filled, reply.Open = opening.Filled, opening.Open
		}
		if opening == nil || reply != *opening {
			report.addViolation("REST reply", "%s answered request %d with %+v, expected %+v", a.server, a.quantity, reply, opening)
		}
		return true
	case a.resolution.State == string(client.ResolvedApplied):
		// A repetition is applied in a later batch than its order.
		if opening == nil || opening.Batch > a.resolution.Batch || !a.isKeyed && opening.Batch != a.resolution.Batch {
			report.addViolation("REST resolution", "the handle of request %d from %s resolved to %+v, expected %+v", a.quantity, a.server, a.resolution, opening)
		}
		return true
	case a.isResolvedLast && opening != nil:
		report.addViolation("REST resolution", "the keyed handle of request %d from %s resolved to %+v, expected %+v", a.quantity, a.server, a.resolution, opening)
	case a.status == 0, a.status == http.StatusGatewayTimeout:
		return a.resolution.State == ""
	case a.reply.Code == "idempotency_key_conflict", a.status != http.StatusUnprocessableEntity && a.status != http.StatusServiceUnavailable:
		report.addViolation("REST status", "%s answered the valid request %d with %d %+v", a.server, a.quantity, a.status, a.reply)
	}
	return false
}

// checkREST checks the contract of docs/rest.md, and the same promises of the TypeScript SDK.
func checkREST(r *restRecord, report *Report) {
	openings, mayHaveOpened := r.readOpenings(report), map[int64]bool{}
	report.RESTReplyCounts = map[string]int{}
	for _, attempt := range r.attempts {
		if attempt.checkReply(openings[attempt.quantity], report) {
			mayHaveOpened[attempt.quantity] = true
		}
		report.RESTReplyCounts[fmt.Sprint(attempt.server, " ", attempt.status)]++
	}
	for quantity, opening := range openings {
		if !mayHaveOpened[quantity] {
			report.addViolation("REST false refusal", "every attempt of request %d had no effect by its reply or its handle, but it opened %+v", quantity, opening)
		}
	}
	for _, server := range r.serverNames {
		if report.RESTReplyCounts[fmt.Sprint(server, " ", http.StatusOK)] == 0 {
			report.addViolation("coverage", "%s answered no request with 200", server)
		}
	}
}
