package query

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// scanEstimate makes a query that reads a whole shard the only running one of its owner.
	scanEstimate       = 10 * time.Millisecond
	defaultDepthLimit  = 1000
	defaultTradesLimit = 100
	// maxTradesCost ends a page of trades.
	maxTradesCost = 50 * time.Millisecond
)

// planDepth sums the open orders of every shard. An index of the books would cost the ledger time in every batch.
func (q *query) planDepth(request *kiwarav1.GetDepth) plan {
	instrument, quantities := protocol.InstrumentID(request.Instrument), [...]map[int64]int64{protocol.SideBuy: {}, protocol.SideSell: {}}
	addOrder := func(order *ledgerrpc.OpenOrder) {
		quantities[order.Side][order.Price] += min(order.Remaining, math.MaxInt64-quantities[order.Side][order.Price])
		q.cost += scannedOrderCost
	}
	var certified ledgerrpc.MarketState
	buildPage := func(ledgerCost time.Duration) *kiwarav1.ServerMessage {
		bids, asks := quantities[protocol.SideBuy], quantities[protocol.SideSell]
		if certified.Batch != 0 {
			replaceBestLevels(bids, -1, certified.Bids)
			replaceBestLevels(asks, 1, certified.Asks)
		}
		start, end := int(request.Offset), int(request.Offset)+int(cmp.Or(request.Limit, defaultDepthLimit))
		page := &kiwarav1.Depth{Batch: q.batch, Bids: listLevels(bids, -1, start, end), Asks: listLevels(asks, 1, start, end)}
		if end < max(len(bids), len(asks)) {
			page.NextOffset = new(uint32(end))
		}
		q.cost += ledgerCost + typicalShardCount*shardCost + rowCost*time.Duration(len(bids)+len(asks))/4
		return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Depth{Depth: page}}
	}
	return plan{checkPageLimit(request.Limit), scanEstimate, func() {
		q.selectBatch(request.Batch)
		q.service.ledger.ReadMarket(q.batch, instrument, onRead(q, func(listing ledgerrpc.Listing) {
			certified = listing.Latest
			q.service.ledger.ScanInstrumentOrders(q.batch, q.getClient(), instrument, addOrder, replyOnRead(q, buildPage))
		}))
	}}
}

// replaceBestLevels makes one side start with the matchers' best levels, which omit the orders that a mass close has
// withdrawn. The ledger lists those as open until their closures are recorded.
func replaceBestLevels(quantities map[int64]int64, direction int, best []protocol.Level) {
	maps.DeleteFunc(quantities, func(price, _ int64) bool {
		return len(best) < protocol.MaxDepthLevels || direction*cmp.Compare(price, best[len(best)-1].Price) < 0
	})
	for _, level := range best {
		quantities[level.Price] = level.Quantity
	}
}

// listLevels returns the levels from index start to end, in increasing order of direction times price.
func listLevels(quantities map[int64]int64, direction, start, end int) []*kiwarav1.Level {
	prices := slices.SortedFunc(maps.Keys(quantities), func(a, b int64) int { return direction * cmp.Compare(a, b) })
	return records.ConvertEach(prices[min(start, len(prices)):min(end, len(prices))], func(price *int64) *kiwarav1.Level {
		return &kiwarav1.Level{Price: *price, Quantity: quantities[*price]}
	})
}

func (q *query) planTrades(request *kiwarav1.GetTrades) plan {
	return plan{checkPageLimit(request.Limit), historyEstimate, func() {
		q.service.ledger.ReadMarket(q.batch, protocol.InstrumentID(request.Instrument), onRead(q, func(listing ledgerrpc.Listing) {
			page := &kiwarav1.Trades{Batch: q.batch, NextBatch: min(cmp.Or(request.LastBatch, q.batch), listing.Auction.Batch)}
			q.extendTrades(page, listing.ID, int(cmp.Or(request.Limit, defaultTradesLimit)))
		}))
	}}
}

// extendTrades reads the history from page.NextBatch down until page is full, and replies with it.
func (q *query) extendTrades(page *kiwarav1.Trades, instrument protocol.InstrumentID, limit int) {
	if len(page.Trades) > limit {
		page.Trades, page.NextBatch = page.Trades[:limit], page.Trades[limit].Batch
	}
	// A next_batch that a recovery skipped would be refused as lost.
	for _, recovery := range slices.Backward(q.service.Network.ListRecoveries()) {
		if recovery.LastBatch < page.NextBatch && page.NextBatch < recovery.ResumeBatch {
			page.NextBatch = recovery.LastBatch
		}
	}
	if page.NextBatch == 0 || len(page.Trades) == limit || q.cost >= maxTradesCost {
		q.replyOffLoop(func() *kiwarav1.ServerMessage {
			return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Trades{Trades: page}}
		})
		return
	}
	history := ledgerclient.HistoryQuery{Instruments: []protocol.InstrumentID{instrument}, LastBatch: page.NextBatch, NewestFirst: true, Client: q.getClient()}
	q.service.ledger.ReadHistory(history, onRead(q, func(read ledgerclient.HistoryPage) {
		q.cost, page.NextBatch = q.cost+records.GetPageCost(&read), getNextBatch(&read, true)
		onRead(q, func(trades []*kiwarav1.Trade) {
			page.Trades = append(page.Trades, trades...)
			q.extendTrades(page, instrument, limit)
		})(listTrades(read.Batches, instrument))
	}))
}

func listTrades(batches []*ledgerclient.Batch, instrument protocol.InstrumentID) (trades []*kiwarav1.Trade, err error) {
	for _, batch := range batches {
		err = cmp.Or(err, protocol.VisitRecords(batch.Slices[protocol.ShardOf(instrument, len(batch.Slices))], func(_ *protocol.Section, record *protocol.Record) {
			if data := &record.MarketData; record.Kind == protocol.RecordMarketData && data.Volume > 0 {
				trades = append(trades, &kiwarav1.Trade{Batch: batch.Number(), TimeMs: batch.Certificate.Header.TimeMS, Price: data.Price, Volume: data.Volume})
			}
		}))
	}
	return trades, err
}
