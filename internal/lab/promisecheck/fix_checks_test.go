package promisecheck

import (
	"slices"
	"testing"
	"time"

	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/protocol"
)

func parseReport(fields ...string) (message fixsession.Message) {
	for _, field := range fields {
		message = append(message, parseField(field))
	}
	return message
}

// newFIXRecord has the order 0 with one fill, and the rejected order 1.
func newFIXRecord() *fixRecord {
	const firstExpiryMS = 1000
	opening := protocol.Record{Kind: client.RecordOrderOpened, Order: protocol.Order{ClientOrderID: 7, TimeInForce: client.GoodTillTime, Quantity: 5, ExpiryMS: firstExpiryMS}}
	fill := protocol.Record{Kind: client.RecordFill, Fill: protocol.Fill{ClientOrderID: 7, Quantity: 2, Remaining: 3}}
	return &fixRecord{
		requests: []fixRequest{{sentTime: time.Now()}, {}}, firstExpiryMS: firstExpiryMS, statusID: "S", restoreCount: 1,
		history: []*client.Settlement{{Batch: 4, Traders: []client.TraderRecords{{Trader: 1, Encoded: fill.Append(opening.Append(nil))}}}},
		reports: []fixsession.Message{
			parseReport("11=0", "150=0", "17=4-1"), parseReport("11=0", "150=F", "17=4-2", "527=4-1-7", "32=2"), parseReport("11=1", "150=8", "17=R8", "103=99"),
			parseReport("11=0", "150=0", "17=4-1", "97=Y"), parseReport("11=0", "150=I", "17=0", "584=S", "911=1", "151=3"),
		},
	}
}

func TestEachFIXCheckFailsOnAMutatedRecord(t *testing.T) {
	t.Parallel()
	listViolations := func(record *fixRecord) map[string]*Violation {
		report := &Report{Violations: map[string]*Violation{}}
		checkFIX(record, report)
		return report.Violations
	}
	require.Empty(t, listViolations(newFIXRecord()))
	for expectedCheck, mutate := range map[string]func(*fixRecord){
		"FIX at most once":    func(r *fixRecord) { r.history = append(r.history, r.history[0]) },
		"FIX answer":          func(r *fixRecord) { r.reports = slices.Delete(r.reports, 2, 3) },
		"FIX false rejection": func(r *fixRecord) { r.reports = append(r.reports, parseReport("11=0", "150=8", "103=99")) },
		"FIX opening":         func(r *fixRecord) { r.reports = append(r.reports, parseReport("11=1", "150=0")) },
		"FIX repetition":      func(r *fixRecord) { r.reports = append(r.reports, r.reports[0]) },
		"FIX fills":           func(r *fixRecord) { r.reports = slices.Delete(r.reports, 1, 2) },
		"FIX orders":          func(r *fixRecord) { r.reports[4][5] = fixsession.Field{Tag: tag.LeavesQty, Value: "5"} },
		"coverage":            func(r *fixRecord) { r.restoreCount = 0 },
	} {
		record := newFIXRecord()
		mutate(record)
		require.Contains(t, listViolations(record), expectedCheck)
	}
}
