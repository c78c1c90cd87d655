package promisecheck

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// newRESTRecord has the request 5, which opened with one fill and was repeated, and the refused request 6.
func newRESTRecord() *restRecord {
	opening := protocol.Record{Kind: client.RecordOrderOpened, Order: protocol.Order{ClientOrderID: 7, Quantity: 5}}
	fill := protocol.Record{Kind: client.RecordFill, Fill: protocol.Fill{ClientOrderID: 7, Quantity: 2, Remaining: 3}}
	return &restRecord{
		serverNames: []string{"bridge"},
		history:     []*client.Settlement{{Batch: 4, Traders: []client.TraderRecords{{Trader: 1, Encoded: fill.Append(opening.Append(nil))}}}},
		attempts: []restAttempt{
			{server: "bridge", quantity: 5, isKeyed: true, status: http.StatusOK, reply: restReply{Order: "7", Batch: 4, Filled: "2", Open: "3", State: "open"}},
			{server: "bridge", quantity: 5, isKeyed: true, status: http.StatusGatewayTimeout, resolution: restReply{State: "applied", Batch: 5}},
			{server: "bridge", quantity: 6, status: http.StatusServiceUnavailable},
		},
	}
}

func TestEachRESTCheckFailsOnAMutatedRecord(t *testing.T) {
	t.Parallel()
	listViolations := func(record *restRecord) map[string]*Violation {
		report := &Report{Violations: map[string]*Violation{}}
		checkREST(record, report)
		return report.Violations
	}
	require.Empty(t, listViolations(newRESTRecord()))
	for expectedCheck, mutate := range map[string]func(*restRecord){
		"REST at most once": func(r *restRecord) { r.history = append(r.history, r.history[0]) },
		"REST reply":        func(r *restRecord) { r.attempts[0].reply.Filled = "0" },
		"REST resolution":   func(r *restRecord) { r.attempts[1].resolution.Batch = 3 },
		"REST status":       func(r *restRecord) { r.attempts[2].status = http.StatusBadRequest },
		"REST false refusal": func(r *restRecord) {
			r.attempts[0].status, r.attempts[1].resolution.State = http.StatusServiceUnavailable, "expired"
		},
		"coverage": func(r *restRecord) { r.serverNames = append(r.serverNames, "typescript") },
	} {
		record := newRESTRecord()
		mutate(record)
		require.Contains(t, listViolations(record), expectedCheck)
	}
	record := newRESTRecord()
	record.attempts[1].resolution.State, record.attempts[1].isResolvedLast = "expired", true
	require.Contains(t, listViolations(record), "REST resolution")
}
