package query

import (
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The ledger reads whole batches for an outcome list, and nothing can cache it. So the lists of all traders together get
// outcomeListShare of a core, and a query beyond that is refused instead of holding its job.
const (
	outcomeListShare = 0.4
	outcomeListBurst = time.Second
	// outcomeListAdvance is charged at the start of a query, which bounds those that run. Only an answer refunds it.
	outcomeListAdvance = 100 * time.Millisecond
)

func newOutcomeListBudget() tokenbucket.Bucket {
	return tokenbucket.NewTimeShare(outcomeListShare, outcomeListBurst, outcomeListBurst)
}

func (q *query) readOutcomeLists(history ledgerclient.HistoryQuery) {
	budget, environment := q.service.outcomeListTime, q.service.environment
	if budget.GetDelay(environment.Now()) > 0 {
		q.fail(session.NewOverloadedError(session.RetryDelay, "this gateway's budget for signed_outcomes is used up"))
		return
	}
	budget.Charge(environment.Now(), int(outcomeListAdvance))
	history.OutcomeLists, history.NewestFirst = true, false
	q.service.ledger.ReadHistory(history, onRead(q, func(page ledgerclient.HistoryPage) {
		q.cost += records.GetPageCost(&page)
		budget.Refund(environment.Now(), int(outcomeListAdvance))
		budget.Charge(environment.Now(), int(q.cost))
		reply := &kiwarav1.History{Batch: q.batch, NextBatch: getNextBatch(&page, false), OutcomeLists: page.OutcomeLists}
		q.reply(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_History{History: reply}})
	}))
}
