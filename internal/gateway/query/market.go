package query

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	defaultTradesLimit = 100
	// maxTradesCost ends a page of trades.
	maxTradesCost = 50 * time.Millisecond
)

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
