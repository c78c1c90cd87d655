package client

import (
	"cmp"
	"context"

	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// GetDepth returns every price level of instrument at one batch. GetMarket has the best ten, at a far lower cost.
func (c *Client) GetDepth(ctx context.Context, instrument InstrumentID) (*kiwarav1.Depth, error) {
	return c.readDepth(ctx, instrument, nil, false)
}

// readDepth reads at readBatch, unless that is nil.
func (c *Client) readDepth(ctx context.Context, instrument InstrumentID, readBatch *uint64, needsState bool) (*kiwarav1.Depth, error) {
	return clientconn.Pager[kiwarav1.Depth]{
		BuildRequest: func(previous *kiwarav1.Depth, batch *uint64) *kiwarav1.ClientMessage {
			request := &kiwarav1.GetDepth{
				Instrument: uint32(instrument), Offset: previous.GetNextOffset(), Limit: clientconn.PageLimit, Batch: cmp.Or(batch, readBatch), MarketState: needsState,
			}
			return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetDepth{GetDepth: request}}
		},
		GetPage: (*kiwarav1.ServerMessage).GetDepth,
		AppendPage: func(whole, page *kiwarav1.Depth) (uint64, bool) {
			whole.Batch, whole.Bids, whole.Asks = page.Batch, append(whole.Bids, page.Bids...), append(whole.Asks, page.Asks...)
			whole.Market = cmp.Or(whole.Market, page.Market)
			return page.Batch, page.NextOffset != nil
		},
	}.ReadAll(ctx, c.connection)
}

// GetTrades returns a page of at most limit auctions of instrument that traded, from lastBatch down. A lastBatch
// of 0 means the latest. Any page may be shorter: its NextBatch, unless 0, is the lastBatch of the next.
func (c *Client) GetTrades(ctx context.Context, instrument InstrumentID, lastBatch uint64, limit uint32) (*kiwarav1.Trades, error) {
	body := &kiwarav1.ClientMessage_GetTrades{GetTrades: &kiwarav1.GetTrades{Instrument: uint32(instrument), LastBatch: lastBatch, Limit: limit}}
	trades, err := clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetTrades)
	if err := cmp.Or(c.CheckNotLost(lastBatch), err); err != nil {
		return nil, err
	}
	trades.NextBatch = skipLostBatches(c.Network(), trades.NextBatch, true)
	return trades, nil
}
