package reader

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/protocol"
)

// The error of a read wraps one of these.
var (
	ErrUnavailable = wire.ErrUnavailable
	ErrNotFound    = wire.ErrNotFound
	ErrNotOwner    = wire.ErrNotOwner
	ErrTooLarge    = wire.ErrTooLarge
)

// Catalog holds every asset and every listing, each indexed by its ID.
type Catalog struct {
	Assets   []protocol.Asset
	Listings []wire.Listing
}

// ReadTrader reads the keys and accounts of trader.
//
// Like the other reads of state, it reflects exactly the batches up to batch,
// which must be settled and recent: replicas keep a few seconds of versions.
func (r *Reader) ReadTrader(batch uint64, trader protocol.TraderID, done func(wire.Trader, error)) {
	query := wire.Query{Kind: wire.QueryTrader, Shard: protocol.ShardOf(trader, r.getShardCount()), Batch: batch, Trader: trader}
	gatherReplies(r, []wire.Query{query}, done, func(replies []*wire.Reply) wire.Trader { return replies[0].Trader })
}

// ReadBalances reads the non-zero balances of accounts, in (account, asset)
// order. It fails with ErrNotOwner unless trader owns every one of them.
func (r *Reader) ReadBalances(batch uint64, trader protocol.TraderID, accounts []protocol.AccountID, done func([]wire.Balance, error)) {
	accountsByShard := make([][]protocol.AccountID, r.getShardCount())
	for _, account := range sortDistinct(accounts) {
		shard := protocol.ShardOf(account, r.getShardCount())
		accountsByShard[shard] = append(accountsByShard[shard], account)
	}
	var queries []wire.Query
	for shard, accounts := range accountsByShard {
		if len(accounts) > 0 {
			queries = append(queries, wire.Query{Kind: wire.QueryBalances, Shard: shard, Batch: batch, Trader: trader, Accounts: accounts})
		}
	}
	gatherReplies(r, queries, done, func(replies []*wire.Reply) (balances []wire.Balance) {
		for _, reply := range replies {
			balances = append(balances, reply.Balances...)
		}
		slices.SortFunc(balances, wire.CompareBalanceKeys)
		return balances
	})
}

// ReadOpenOrders reads trader's open orders with a client order ID of at least
// firstOrderID: the first limit of them in ID order, and at most wire.MaxReplyRows.
func (r *Reader) ReadOpenOrders(batch uint64, trader protocol.TraderID, firstOrderID uint64, limit int, done func([]wire.OpenOrder, error)) {
	r.readOrders(wire.Query{Kind: wire.QueryOpenOrders, Batch: batch, Trader: trader, FirstOrderID: firstOrderID, Limit: min(limit, wire.MaxReplyRows)}, done)
}

// ReadOpenOrder is ReadOpenOrders for the one order clientOrderID.
func (r *Reader) ReadOpenOrder(batch uint64, trader protocol.TraderID, clientOrderID uint64, done func([]wire.OpenOrder, error)) {
	r.readOrders(wire.Query{Kind: wire.QueryOpenOrder, Batch: batch, Trader: trader, FirstOrderID: clientOrderID}, done)
}

func (r *Reader) readOrders(query wire.Query, done func([]wire.OpenOrder, error)) {
	query.Shard = protocol.ShardOf(query.Trader, r.getShardCount())
	gatherReplies(r, []wire.Query{query}, done, func(replies []*wire.Reply) []wire.OpenOrder { return replies[0].Orders })
}

// ReadMarket reads the listing of instrument.
func (r *Reader) ReadMarket(batch uint64, instrument protocol.InstrumentID, done func(wire.Listing, error)) {
	query := wire.Query{
		Kind: wire.QueryListings, Shard: protocol.ShardOf(instrument, r.getShardCount()), Batch: batch,
		Instruments: []protocol.InstrumentID{instrument},
	}
	gatherReplies(r, []wire.Query{query}, done, func(replies []*wire.Reply) (listing wire.Listing) {
		if listings := replies[0].Listings; len(listings) > 0 {
			listing = listings[0]
		}
		return listing
	})
}

// ReadCatalog reads every asset and listing. It queries every shard.
func (r *Reader) ReadCatalog(batch uint64, done func(Catalog, error)) {
	queries := make([]wire.Query, r.getShardCount())
	for shard := range queries {
		queries[shard] = wire.Query{Kind: wire.QueryListings, Shard: shard, Batch: batch}
	}
	gatherReplies(r, queries, done, func(replies []*wire.Reply) Catalog {
		catalog := Catalog{Assets: replies[0].Assets}
		for _, reply := range replies {
			catalog.Listings = append(catalog.Listings, reply.Listings...)
		}
		slices.SortFunc(catalog.Listings, func(a, b wire.Listing) int { return cmp.Compare(a.ID, b.ID) })
		return catalog
	})
}

func (r *Reader) getShardCount() int { return r.network.Parameters.ShardCount }

// sortDistinct returns a strictly increasing copy of values.
func sortDistinct[T cmp.Ordered](values []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}
