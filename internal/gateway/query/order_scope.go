package query

import (
	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxOpeningSearchJobs bounds the jobs of one search for an opening. Each has the limits of an orderSearch.
const maxOpeningSearchJobs = 1024

// replyWithinScope takes the result of a search. The end of an order names no account, so for a restricted key it first finds the opening.
func (s *orderSearch) replyWithinScope(status *kiwarav1.OrderStatus) {
	isUnfinished := status.NextBatch != 0 && status.StateBatch == 0
	switch {
	case s.restriction == nil || isUnfinished:
		s.replyStatus(status)
	case status.State == kiwarav1.OrderState_ORDER_STATE_FILLED || status.State == kiwarav1.OrderState_ORDER_STATE_CLOSED:
		s.pageCount = 0
		s.searchOpening(status, status.StateBatch)
	default:
		s.replyIfAllowed(status, !s.restriction.ReadOnly)
	}
}

func (s *orderSearch) replyIfAllowed(status *kiwarav1.OrderStatus, isAllowed bool) {
	if isAllowed {
		s.replyStatus(status)
	} else {
		s.fail(newOrderScopeError(s.id, s.restriction))
	}
}

// searchOpening reads from lastBatch backwards. Only the opening decides whether the key gets end.
func (s *orderSearch) searchOpening(end *kiwarav1.OrderStatus, lastBatch uint64) {
	history := ledgerclient.HistoryQuery{Traders: []protocol.TraderID{s.trader}, LastBatch: lastBatch, NewestFirst: true, OrderID: &s.id}
	s.pageCount++
	s.service.ledger.ReadHistory(history, onRead(s.query, func(page ledgerclient.HistoryPage) {
		s.cost += records.GetPageCost(&page)
		for _, batch := range page.Batches {
			account, err := s.findOpenedAccount(batch, batch.Number() == end.StateBatch)
			if err != nil || account != nil {
				onRead(s.query, func(account *protocol.AccountID) { s.replyIfAllowed(end, s.restriction.Scope.HasAccount(*account)) })(account, err)
				return
			}
		}
		switch nextBatch := getNextBatch(&page, true); {
		case nextBatch == 0 || s.openingJobCount >= maxOpeningSearchJobs:
			s.fail(session.NewError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"the opening of order %d is not in the batches %d to %d, so its account is unknown; use a key without a range of accounts", s.id, nextBatch+1, end.StateBatch))
		case s.pageCount < maxOrderSearchPages && s.cost < maxOrderSearchCost:
			s.searchOpening(end, nextBatch)
		default:
			s.continueInNextJob(end, nextBatch)
		}
	}))
}

// continueInNextJob charges the session for the search so far, and lets other jobs run before searchOpening continues.
func (s *orderSearch) continueInNextJob(end *kiwarav1.OrderStatus, lastBatch uint64) {
	readBatch, cost, finishJob := s.batch, s.cost, s.finishJob
	s.pageCount, s.cost, s.finishJob = 0, 0, nil
	s.openingJobCount++
	finishJob(queryCost + cost)
	s.submitJob(historyEstimate, func() {
		s.batch = readBatch
		s.searchOpening(end, lastBatch)
	})
}

// findOpenedAccount returns the account of the last opening in batch, or nil. If hasEnd, only one before the batch's last end counts.
func (s *orderSearch) findOpenedAccount(batch *ledgerclient.Batch, hasEnd bool) (account *protocol.AccountID, err error) {
	var lastOpened *protocol.AccountID
	visitRecord := func(_ *protocol.Section, record *protocol.Record) {
		if record.Kind == protocol.RecordOrderOpened {
			lastOpened = new(record.Order.Account)
		}
		if !hasEnd || convertOrderEnd(record) != nil {
			account = lastOpened
		}
	}
	err = s.visitRecords(batch, visitRecord)
	return account, err
}
