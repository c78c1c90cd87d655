package ledgerclient

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The error of a read wraps one of these.
var (
	ErrUnavailable = ledgerrpc.ErrUnavailable
	ErrNotFound    = ledgerrpc.ErrNotFound
	ErrNotOwner    = ledgerrpc.ErrNotOwner
	ErrTooLarge    = ledgerrpc.ErrTooLarge
)

// Reader turns each read into queries to the shards, and merges their replies. It keeps no state between reads.
type Reader struct {
	network   *protocol.Network
	replicas  *Replicas
	requester *requester
}

// Watermark returns the last settled batch, which is the highest that can be read. It never decreases.
func (r *Reader) Watermark() uint64 { return r.replicas.watermark.Batch() }

// Catalog holds every asset and every listing, each indexed by its ID.
type Catalog struct {
	Assets   []protocol.Asset
	Listings []ledgerrpc.Listing
}

// ReadTrader reads the keys and accounts of trader.
//
// Like the other reads of state, it reflects exactly the batches up to batch,
// which must be settled and recent: replicas keep a few seconds of versions, and
// a batch that is being paged for up to a minute.
func (r *Reader) ReadTrader(batch uint64, trader protocol.TraderID, done func(ledgerrpc.Trader, error)) {
	query := ledgerrpc.Query{Kind: ledgerrpc.QueryTrader, Shard: protocol.ShardOf(trader, r.getShardCount()), Batch: batch, Trader: trader}
	// Anyone can cause this read by trying to authenticate, so it is not charged to the trader.
	query.Client = ^ledgerrpc.GetTraderClient(trader)
	gatherReplies(r.requester, []ledgerrpc.Query{query}, done, func(replies []*ledgerrpc.Reply) ledgerrpc.Trader { return replies[0].Trader })
}

// ReadOpenOrders reads trader's open orders with a client order ID of at least
// firstOrderID: the first limit of them in ID order, and at most ledgerrpc.MaxReplyRows.
func (r *Reader) ReadOpenOrders(batch uint64, trader protocol.TraderID, firstOrderID uint64, limit int, done func([]ledgerrpc.OpenOrder, error)) {
	r.appendOrders(nil, ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrders, Batch: batch, Trader: trader, FirstOrderID: firstOrderID, Limit: min(limit, ledgerrpc.MaxReplyRows)}, done)
}

// ReadOpenOrder is ReadOpenOrders for the one order clientOrderID.
func (r *Reader) ReadOpenOrder(batch uint64, trader protocol.TraderID, clientOrderID uint64, done func([]ledgerrpc.OpenOrder, error)) {
	r.appendOrders(nil, ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrder, Batch: batch, Trader: trader, FirstOrderID: clientOrderID}, done)
}

// appendOrders appends pages to orders until query.Limit is used up.
func (r *Reader) appendOrders(orders []ledgerrpc.OpenOrder, query ledgerrpc.Query, done func([]ledgerrpc.OpenOrder, error)) {
	query.Shard, query.Client = protocol.ShardOf(query.Trader, r.getShardCount()), ledgerrpc.GetTraderClient(query.Trader)
	r.requester.sendQuery(query, func(reply *ledgerrpc.Reply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if orders, query.Limit = append(orders, reply.Orders...), query.Limit-len(reply.Orders); !reply.HasMore || query.Limit <= 0 {
			done(orders, nil)
			return
		}
		query.FirstOrderID = orders[len(orders)-1].ClientOrderID + 1
		r.appendOrders(orders, query, done)
	})
}

// ReadMarket reads the listing of instrument.
func (r *Reader) ReadMarket(batch uint64, instrument protocol.InstrumentID, done func(ledgerrpc.Listing, error)) {
	query := ledgerrpc.Query{
		Kind: ledgerrpc.QueryListings, Shard: protocol.ShardOf(instrument, r.getShardCount()), Batch: batch,
		Instruments: []protocol.InstrumentID{instrument},
	}
	gatherReplies(r.requester, []ledgerrpc.Query{query}, done, func(replies []*ledgerrpc.Reply) (listing ledgerrpc.Listing) {
		if listings := replies[0].Listings; len(listings) > 0 {
			listing = listings[0]
		}
		return listing
	})
}

// ReadListings reads the listings of instruments, in no particular order.
func (r *Reader) ReadListings(batch uint64, client ledgerrpc.ClientID, instruments []protocol.InstrumentID, done func([]ledgerrpc.Listing, error)) {
	var queries []ledgerrpc.Query
	queryIndexes := map[int]int{}
	for _, id := range sortDistinct(instruments) {
		shard := protocol.ShardOf(id, r.getShardCount())
		if _, exists := queryIndexes[shard]; !exists {
			queryIndexes[shard] = len(queries)
			queries = append(queries, ledgerrpc.Query{Kind: ledgerrpc.QueryListings, Shard: shard, Batch: batch, Client: client})
		}
		query := &queries[queryIndexes[shard]]
		query.Instruments = append(query.Instruments, id)
	}
	gatherReplies(r.requester, queries, done, func(replies []*ledgerrpc.Reply) (listings []ledgerrpc.Listing) {
		for _, reply := range replies {
			listings = append(listings, reply.Listings...)
		}
		return listings
	})
}

// ReadCatalog reads every asset and listing. It queries every shard.
func (r *Reader) ReadCatalog(batch uint64, done func(Catalog, error)) {
	queries := make([]ledgerrpc.Query, r.getShardCount())
	for shard := range queries {
		queries[shard] = ledgerrpc.Query{Kind: ledgerrpc.QueryListings, Shard: shard, Batch: batch, Client: ledgerrpc.GatewayClient}
	}
	gatherReplies(r.requester, queries, done, func(replies []*ledgerrpc.Reply) Catalog {
		catalog := Catalog{Assets: replies[0].Assets}
		for _, reply := range replies {
			catalog.Listings = append(catalog.Listings, reply.Listings...)
		}
		slices.SortFunc(catalog.Listings, func(a, b ledgerrpc.Listing) int { return cmp.Compare(a.ID, b.ID) })
		return catalog
	})
}

func (r *Reader) getShardCount() int { return r.network.Parameters.ShardCount }

// sortDistinct returns a strictly increasing copy of values.
func sortDistinct[T cmp.Ordered](values []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}
