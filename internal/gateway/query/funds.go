package query

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// proofEstimate makes a query that reads a whole shard the only running one of its owner.
const proofEstimate = 10 * time.Millisecond

// reservations holds the units that open orders reserve.
type reservations map[ledgerrpc.BalanceKey]int64

// readReservations passes done the reservations of the accounts of balances, or fails q.
func (q *query) readReservations(trader protocol.TraderID, balances []ledgerrpc.Balance, done func(reservations)) {
	var accounts []protocol.AccountID
	for _, balance := range balances {
		accounts = append(accounts, balance.Account)
	}
	accounts, reserved := slices.Compact(accounts), reservations{}
	var readPage func(firstOrderID uint64)
	readPage = func(firstOrderID uint64) {
		q.service.ledger.ReadAccountOrders(q.batch, trader, accounts, firstOrderID, onRead(q, func(page *ledgerrpc.Reply) {
			q.cost += shardCost + page.Cost + scannedOrderCost*time.Duration(len(page.Orders)+len(page.Balances))
			for _, sum := range page.Balances {
				reserved[sum.Key()] = sum.Amount
			}
			q.service.catalog.readListings(q, page.Orders, func(listings map[protocol.InstrumentID]*ledgerrpc.Listing) {
				for i := range page.Orders {
					reserved.addOrder(&page.Orders[i], listings[page.Orders[i].Instrument])
				}
				if page.HasMore {
					readPage(page.NextOrderID)
				} else {
					done(reserved)
				}
			})
		}))
	}
	readPage(0)
}

func (r reservations) addOrder(order *ledgerrpc.OpenOrder, listing *ledgerrpc.Listing) {
	terms := protocol.Terms{Instrument: listing.Instrument, FeeChanges: listing.Settings.FeeChanges}
	asset, units := terms.ComputeReservation(&order.Order, order.Remaining, order.Batch)
	r[ledgerrpc.BalanceKey{Account: order.Account, Asset: asset}] += units
}

func (r reservations) convertBalance(balance *ledgerrpc.Balance) *kiwarav1.Balance {
	reserved := min(r[balance.Key()], max(balance.Amount, 0))
	return &kiwarav1.Balance{
		Account: uint64(balance.Account), Asset: uint32(balance.Asset), Amount: balance.Amount, Reserved: reserved, Available: balance.Amount - reserved,
	}
}

func (q *query) planBalanceProof(request *kiwarav1.GetBalanceProof) plan {
	ledger, trader, account := q.service.ledger, protocol.TraderID(request.Trader), protocol.AccountID(request.Account)
	buildReply := func(reply *ledgerrpc.Reply) *kiwarav1.ServerMessage {
		q.cost += shardCost + reply.Cost
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_BalanceProof{BalanceProof: &kiwarav1.BalanceProof{Proof: reply.Proof}}}
	}
	return plan{q.session.CheckTrader(request.Trader), proofEstimate, func() {
		// The first read checks the account's owner.
		ledger.ReadBalancePage(q.batch, trader, []protocol.AccountID{account}, ledgerrpc.BalanceKey{}, 1, onRead(q, func(ledgerclient.BalancePage) {
			ledger.ReadBalanceProof(request.FirstBatch, q.batch, trader, account, replyOnRead(q, buildReply))
		}))
	}}
}
