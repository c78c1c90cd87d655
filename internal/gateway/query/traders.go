package query

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// traderPageLength is the number of traders in a page, each of which takes one ledger read.
const traderPageLength = 64

func (q *query) planTraderList(request *kiwarav1.ListTraders) plan {
	failure := session.CheckArgument("first_id", request.FirstId, 0, math.MaxUint32-traderPageLength)
	readPage := func(*protocol.RoleTable) {
		q.selectBatch(request.Batch)
		q.cost += traderPageLength * shardCost
		q.readTraders(request.FirstId, replyOnRead(q, func(traders []*kiwarav1.TraderSummary) *kiwarav1.ServerMessage {
			page := &kiwarav1.TraderList{Batch: q.batch, Traders: traders}
			if len(traders) == traderPageLength {
				page.NextId = new(request.FirstId + traderPageLength)
			}
			return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_TraderList{TraderList: page}}
		}))
	}
	return plan{failure, traderPageLength * shardCost, func() { q.requireRole(readPage) }}
}

func (q *query) readTraders(firstID uint32, done func([]*kiwarav1.TraderSummary, error)) {
	traders, runningCount := make([]*kiwarav1.TraderSummary, traderPageLength), traderPageLength
	var failure error
	for index := range uint32(traderPageLength) {
		q.service.ledger.ReadTrader(q.batch, protocol.TraderID(firstID+index), func(trader ledgerrpc.Trader, err error) {
			if err == nil {
				traders[index] = summarizeTrader(firstID+index, &trader)
			} else if !errors.Is(err, ledgerclient.ErrNotFound) {
				failure = cmp.Or(failure, err)
			}
			if runningCount--; runningCount == 0 {
				done(slices.DeleteFunc(traders, func(summary *kiwarav1.TraderSummary) bool { return summary == nil }), failure)
			}
		})
	}
}

func summarizeTrader(id uint32, trader *ledgerrpc.Trader) *kiwarav1.TraderSummary {
	summary := &kiwarav1.TraderSummary{Id: id, Keys: records.ConvertEach(trader.Keys, records.ConvertKey), Status: records.ConvertStatus(&trader.Status)}
	for _, accounts := range slices.Backward(trader.Accounts) {
		summary.FirstAccount, summary.AccountCount = uint64(accounts.First), summary.AccountCount+uint64(accounts.Count)
	}
	return summary
}
