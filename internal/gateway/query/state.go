package query

import (
	"cmp"
	"math"
	"sort"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	defaultOpenOrdersLimit = 1000
	// estimatedAccountBalances is assumed until the ledger has answered.
	estimatedAccountBalances = 8
)

func checkPageLimit(limit uint32) *kiwarav1.Error {
	return session.CheckArgument("limit", limit, 0, kiwarav1.MaxPageLimit)
}

func (q *query) planTrader(request *kiwarav1.GetTrader) plan {
	restriction, failure := q.session.GetReadAccess(request.Trader)
	buildPage := func(trader ledgerrpc.Trader) *kiwarav1.ServerMessage {
		q.cost += rowCost * time.Duration(len(trader.Keys)+len(trader.Accounts))
		controls := trader.Controls
		trader = restrictTrader(trader, restriction)
		page := &kiwarav1.Trader{Batch: q.batch, Keys: records.ConvertEach(trader.Keys, records.ConvertKey), Status: records.ConvertStatus(&trader.Status)}
		page.Limits = records.ConvertEach(trader.Limits.ListSet(), records.ConvertLimit)
		ranges := trader.Accounts[sort.Search(len(trader.Accounts), func(i int) bool { return uint64(trader.Accounts[i].First) >= request.FirstAccount }):]
		if limit := int(request.Limit); limit > 0 && len(ranges) > limit {
			ranges, page.NextAccount = ranges[:limit], new(uint64(ranges[limit].First))
		}
		page.Accounts = records.ConvertEach(ranges, records.ConvertAccountRange)
		q.addAccountControls(page, controls, request.FirstAccount, restriction)
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Trader{Trader: page}}
	}
	return plan{failure: cmp.Or(failure, checkPageLimit(request.Limit)), run: func() {
		q.selectBatch(request.Batch)
		q.service.ledger.ReadTrader(q.batch, protocol.TraderID(request.Trader), replyOnRead(q, buildPage))
	}}
}

// addAccountControls adds those of the accounts from firstAccount to the end of page that restriction, which may be nil, permits.
func (q *query) addAccountControls(page *kiwarav1.Trader, controls *protocol.AccountControls, firstAccount uint64, restriction *protocol.TraderKey) {
	if controls == nil {
		return
	}
	isOnPage := func(account protocol.AccountID) bool {
		isInScope := restriction == nil || restriction.Scope.HasAccount(account)
		return isInScope && uint64(account) >= firstAccount && (page.NextAccount == nil || uint64(account) < *page.NextAccount)
	}
	q.cost += rowCost * time.Duration(len(controls.Statuses)+len(controls.Holders))
	for _, status := range controls.Statuses {
		if isOnPage(status.Account) {
			page.AccountStatuses = append(page.AccountStatuses, records.ConvertAccountStatus(&status))
		}
	}
	for _, holder := range controls.Holders {
		if isOnPage(holder.Account) {
			page.Holders = append(page.Holders, &kiwarav1.BalanceKey{Account: uint64(holder.Account), Asset: uint32(holder.Asset)})
		}
	}
}

func (q *query) planBalances(request *kiwarav1.GetBalances) plan {
	restriction, failure := q.session.GetReadAccess(request.Trader)
	failure = cmp.Or(
		failure, checkAccounts(request.Accounts, restriction), checkPageLimit(request.Limit),
		session.CheckArgument("the length of accounts", len(request.Accounts), 1, kiwarav1.MaxBalanceAccounts),
	)
	return plan{failure, rowCost * estimatedAccountBalances * time.Duration(len(request.Accounts)), func() { q.readBalances(request) }}
}

func (q *query) readBalances(request *kiwarav1.GetBalances) {
	trader, accounts := protocol.TraderID(request.Trader), records.SortIDs[protocol.AccountID](request.Accounts)
	q.cost += shardCost*time.Duration(min(len(accounts), typicalShardCount)-1) + rowCost*time.Duration(len(accounts))
	replyWithPage := func(page ledgerclient.BalancePage) {
		q.cost += rowCost * time.Duration(len(page.Balances))
		q.readReservations(trader, page.Balances, func(reserved reservations) {
			q.replyWithRows(len(page.Balances), func() *kiwarav1.ServerMessage {
				balances := &kiwarav1.Balances{Batch: q.batch, Balances: records.ConvertEach(page.Balances, reserved.convertBalance)}
				if page.Next != nil {
					balances.Next = &kiwarav1.BalanceKey{Account: uint64(page.Next.Account), Asset: uint32(page.Next.Asset)}
				}
				return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Balances{Balances: balances}}
			})
		})
	}
	if q.selectBatch(request.Batch); request.Limit == 0 && request.First == nil {
		q.service.ledger.ReadBalances(q.batch, trader, accounts, onRead(q, func(balances []ledgerrpc.Balance) {
			replyWithPage(ledgerclient.BalancePage{Balances: balances})
		}))
		return
	}
	first := ledgerrpc.BalanceKey{Account: protocol.AccountID(request.First.GetAccount()), Asset: protocol.AssetID(request.First.GetAsset())}
	q.service.ledger.ReadBalancePage(q.batch, trader, accounts, first, int(cmp.Or(request.Limit, kiwarav1.MaxPageLimit)), onRead(q, replyWithPage))
}

func (q *query) planOpenOrders(request *kiwarav1.GetOpenOrders) plan {
	limit := int(cmp.Or(request.Limit, defaultOpenOrdersLimit))
	restriction, failure := q.session.GetReadAccess(request.Trader)
	buildPage := func(orders []ledgerrpc.OpenOrder) *kiwarav1.ServerMessage {
		page := &kiwarav1.OpenOrders{Batch: q.batch, Orders: records.ConvertEach(orders[:min(len(orders), limit)], records.ConvertOpenOrder)}
		if len(orders) > limit {
			page.NextOrderId = &orders[limit].ClientOrderID
		}
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_OpenOrders{OpenOrders: page}}
	}
	// One more order than the page holds tells where the next page starts. It must be in the key's scope too.
	var selected []ledgerrpc.OpenOrder
	var readOrders func(firstID uint64, count int)
	readOrders = func(firstID uint64, count int) {
		q.service.ledger.ReadOpenOrders(q.batch, protocol.TraderID(request.Trader), firstID, count, onRead(q, func(orders []ledgerrpc.OpenOrder) {
			q.cost += rowCost * time.Duration(len(orders))
			selected = append(selected, restrictOrders(orders, restriction)...)
			if len(selected) > limit || len(orders) < count || orders[count-1].ClientOrderID == math.MaxUint64 {
				replyOnRead(q, buildPage)(selected, nil)
				return
			}
			readOrders(orders[count-1].ClientOrderID+1, max(count, defaultOpenOrdersLimit))
		}))
	}
	return plan{cmp.Or(failure, checkPageLimit(request.Limit)), rowCost * time.Duration(limit) / 2, func() {
		q.selectBatch(request.Batch)
		readOrders(request.FirstOrderId, limit+1)
	}}
}
