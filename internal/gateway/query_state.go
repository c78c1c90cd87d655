package gateway

import (
	"cmp"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const defaultOpenOrdersLimit = 1000

func (g *Gateway) readTrader(q *query, request *kiwarav1.GetTrader) *kiwarav1.Error {
	if failure := q.session.checkTrader(request.Trader); failure != nil {
		return failure
	}
	g.ledger.ReadTrader(q.batch, protocol.TraderID(request.Trader), replyOnRead(q, func(trader ledgerrpc.Trader) *kiwarav1.ServerMessage {
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Trader{Trader: &kiwarav1.Trader{
			Batch: q.batch, Keys: convertEach(trader.Keys, convertKey), Accounts: convertEach(trader.Accounts, convertAccountRange),
		}}}
	}))
	return nil
}

func (g *Gateway) readBalances(q *query, request *kiwarav1.GetBalances) *kiwarav1.Error {
	if failure := cmp.Or(
		q.session.checkTrader(request.Trader), checkArgument("the length of accounts", len(request.Accounts), 1, kiwarav1.MaxBalanceAccounts),
	); failure != nil {
		return failure
	}
	trader, accounts := protocol.TraderID(request.Trader), sortIDs[protocol.AccountID](request.Accounts)
	g.ledger.ReadBalances(q.batch, trader, accounts, replyOnRead(q, func(balances []ledgerrpc.Balance) *kiwarav1.ServerMessage {
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Balances{Balances: &kiwarav1.Balances{
			Batch: q.batch, Balances: convertEach(balances, convertBalance),
		}}}
	}))
	return nil
}

func (g *Gateway) readOpenOrders(q *query, request *kiwarav1.GetOpenOrders) *kiwarav1.Error {
	if failure := cmp.Or(
		q.session.checkTrader(request.Trader), checkArgument("limit", request.Limit, 0, kiwarav1.MaxOpenOrdersLimit),
	); failure != nil {
		return failure
	}
	if request.Batch != nil {
		q.batch = *request.Batch
	}
	// One more order than the page holds tells where the next page starts.
	limit := min(int(cmp.Or(request.Limit, defaultOpenOrdersLimit)), ledgerrpc.MaxReplyRows-1)
	buildPage := func(orders []ledgerrpc.OpenOrder) *kiwarav1.ServerMessage {
		page := &kiwarav1.OpenOrders{Batch: q.batch, Orders: convertEach(orders[:min(len(orders), limit)], convertOpenOrder)}
		if len(orders) > limit {
			page.NextOrderId = &orders[limit].ClientOrderID
		}
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_OpenOrders{OpenOrders: page}}
	}
	g.ledger.ReadOpenOrders(q.batch, protocol.TraderID(request.Trader), request.FirstOrderId, limit+1, replyOnRead(q, buildPage))
	return nil
}

func (g *Gateway) readMarket(q *query, request *kiwarav1.GetMarket) {
	g.ledger.ReadMarket(q.batch, protocol.InstrumentID(request.Instrument), replyOnRead(q, func(listing ledgerrpc.Listing) *kiwarav1.ServerMessage {
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Market{Market: &kiwarav1.Market{
			Batch: q.batch, Instrument: request.Instrument, Data: convertMarketData(&listing.Latest.MarketData),
			LastAuction: convertMarketData(&listing.Auction.MarketData), LastAuctionBatch: listing.Auction.Batch,
		}}}
	}))
}

// catalogCache keeps the catalog, which every client loads and which takes a read
// of every shard, until a batch changes it.
type catalogCache struct {
	// message is immutable. It is current if its batch is at least changedBatch.
	message *kiwarav1.Catalog
	// changedBatch is the last published batch that changed the catalog.
	changedBatch uint64
	// waiters is not empty while a read is in progress.
	waiters []*query
}

func (g *Gateway) readCatalog(q *query) {
	cache, batch := &g.catalog, g.publisher.publishedBatch
	if cached := cache.message; cached != nil && cached.Batch >= cache.changedBatch {
		q.replyOffLoop(func() *kiwarav1.ServerMessage {
			catalog := &kiwarav1.Catalog{Batch: batch, Assets: cached.Assets, Instruments: cached.Instruments}
			return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Catalog{Catalog: catalog}}
		})
		return
	}
	if cache.waiters = append(cache.waiters, q); len(cache.waiters) > 1 {
		return
	}
	g.ledger.ReadCatalog(batch, func(catalog ledgerclient.Catalog, err error) {
		waiters := cache.waiters
		if cache.waiters = nil; err == nil {
			cache.message = convertCatalog(batch, catalog)
		}
		for _, waiter := range waiters {
			if err != nil {
				waiter.fail(convertReadError(err))
			} else {
				g.readCatalog(waiter)
			}
		}
	})
}
