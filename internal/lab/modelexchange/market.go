package modelexchange

import (
	"context"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/gateway/records"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// listingCollector is a shardstate.Visitor that keeps only the listings, by ID.
type listingCollector struct{ listings []ledgerrpc.Listing }

func (c *listingCollector) VisitListing(row *ledgerrpc.Listing) {
	c.listings = append(c.listings, *row)
}
func (*listingCollector) VisitAccount(*shardstate.Account)                   {}
func (*listingCollector) VisitAssets([]protocol.Asset)                       {}
func (*listingCollector) VisitTerms([]protocol.Terms)                        {}
func (*listingCollector) VisitTrader(protocol.TraderID, *ledgerrpc.Trader)   {}
func (*listingCollector) VisitOrder(protocol.TraderID, *ledgerrpc.OpenOrder) {}

// GetMarket returns an existing instrument's market after the last batch.
func (c *Client) GetMarket(ctx context.Context, instrument client.InstrumentID) (*kiwarav1.Market, error) {
	return runQuery(ctx, c, func() *kiwarav1.Market {
		var collector listingCollector
		snapshot := c.exchange.clearing.Snapshot()
		defer snapshot.Release()
		snapshot.ScanShardState(&collector)
		return records.ConvertMarket(snapshot.Header().Batch, &collector.listings[instrument])
	})
}

// GetMarketPrivately is GetMarket, because the model has no gateway.
func (c *Client) GetMarketPrivately(ctx context.Context, instrument client.InstrumentID) (*kiwarav1.Market, error) {
	return c.GetMarket(ctx, instrument)
}
