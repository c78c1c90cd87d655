package ledgerclient

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// LevelQuery selects up to Limit levels of each side of a book, from FirstRanks, which is indexed by side.
type LevelQuery struct {
	Batch      uint64
	Client     ledgerrpc.ClientID
	Instrument protocol.InstrumentID
	FirstRanks [2]int64
	// Limit is at most ledgerrpc.MaxPageRows.
	Limit int
}

// LevelPage answers a LevelQuery. A side with fewer levels than the limit has no more.
type LevelPage struct {
	Levels ledgerrpc.Depth
	// Cost estimates the time that the ledger nodes spent.
	Cost time.Duration
}

// ReadLevels sums the levels of every shard.
func (r *Reader) ReadLevels(levels LevelQuery, done func(LevelPage, error)) {
	query := ledgerrpc.Query{Batch: levels.Batch, Client: levels.Client, Instruments: []protocol.InstrumentID{levels.Instrument}}
	if r.network.RulesAt(levels.Batch) < protocol.Rules3 {
		r.scanLevels(query, levels, done)
		return
	}
	query.Kind, query.FirstRanks, query.Limit = ledgerrpc.QueryLevels, levels.FirstRanks, levels.Limit
	queries := r.splitQuery(query, r.listHistoryShards(&HistoryQuery{AllInstruments: true}))
	gatherReplies(r, queries, done, func(replies []*ledgerrpc.Reply) LevelPage {
		page := LevelPage{Cost: sumCosts(replies)}
		for _, reply := range replies {
			for side := range page.Levels {
				page.Levels[side] = ledgerrpc.MergeLevels(page.Levels[side], reply.Levels[side], levels.Limit)
			}
		}
		return page
	})
}

// scanLevels sums every open order of the instrument, because a ledger node of release 0.3.0 has no ledgerrpc.QueryLevels.
func (r *Reader) scanLevels(query ledgerrpc.Query, levels LevelQuery, done func(LevelPage, error)) {
	queries := make([]ledgerrpc.Query, r.getShardCount())
	for shard := range queries {
		queries[shard] = query
		queries[shard].Kind, queries[shard].Shard, queries[shard].Trader = ledgerrpc.QueryInstrumentOrders, shard, protocol.TraderID(shard)
	}
	r.scanOrders(queries, levels, &LevelPage{}, done)
}

func (r *Reader) scanOrders(queries []ledgerrpc.Query, levels LevelQuery, page *LevelPage, done func(LevelPage, error)) {
	gatherReplies(r, queries, func(next []ledgerrpc.Query, err error) {
		if len(next) == 0 {
			done(*page, err)
			return
		}
		r.scanOrders(next, levels, page, done)
	}, func(replies []*ledgerrpc.Reply) (next []ledgerrpc.Query) {
		page.Cost += sumCosts(replies)
		for i, reply := range replies {
			for side := range page.Levels {
				page.Levels[side] = ledgerrpc.MergeLevels(page.Levels[side], sumOrders(reply.Orders, protocol.Side(side), levels.FirstRanks[side]), levels.Limit)
			}
			if query := queries[i]; reply.HasMore {
				query.Trader, query.FirstOrderID = reply.NextTrader, reply.NextOrderID
				next = append(next, query)
			}
		}
		return next
	})
}

func sumOrders(orders []ledgerrpc.OpenOrder, side protocol.Side, firstRank int64) (levels []ledgerrpc.RankedLevel) {
	quantities := map[int64]int64{}
	for i := range orders {
		if rank := ledgerrpc.ComputeRank(side, orders[i].Price); orders[i].Side == side && rank >= firstRank {
			quantities[rank] += orders[i].Remaining
		}
	}
	for _, rank := range slices.Sorted(maps.Keys(quantities)) {
		levels = append(levels, ledgerrpc.RankedLevel{Rank: rank, Quantity: quantities[rank]})
	}
	return levels
}
