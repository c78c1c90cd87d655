package client

import (
	"context"
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxMarketAge bounds the age of a cached reply while the client sees no settlement. It is the shortest usual batch interval.
const maxMarketAge = 50 * time.Millisecond

// marketCache lets a burst of orders share one query.
type marketCache struct {
	// lock has an element while a caller reads or replaces the other fields.
	lock     chan struct{}
	reply    *kiwarav1.Markets
	readTime time.Time
}

// GetMarketPrivately returns what prices an order: a market without its last auction, and with only the best level of each
// side. It reads every market, so the gateway does not learn instrument. The result includes every batch that c had seen
// at the call. Calls within 50 ms share it, so it must not be modified.
func (c *Client) GetMarketPrivately(ctx context.Context, instrument InstrumentID) (*kiwarav1.Market, error) {
	reply, err := c.getAllMarkets(ctx)
	if err != nil {
		return nil, err
	}
	if uint64(instrument) >= uint64(len(reply.Markets)) {
		return nil, fmt.Errorf("instrument %d is not listed as of batch %d", instrument, reply.Batch)
	}
	return reply.Markets[instrument], nil
}

// getAllMarkets takes no instrument, so none can affect what the gateway sees.
func (c *Client) getAllMarkets(ctx context.Context) (*kiwarav1.Markets, error) {
	cache, minBatch, minTime := &c.markets, c.SettledBatch(), time.Now().Add(-maxMarketAge)
	select {
	case cache.lock <- struct{}{}:
		defer func() { <-cache.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if cache.reply.GetBatch() < minBatch || cache.readTime.Before(minTime) {
		request := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetMarkets{GetMarkets: &kiwarav1.GetMarkets{}}}
		reply, err := clientconn.RunQuery(ctx, c.connection, request, (*kiwarav1.ServerMessage).GetMarkets)
		if err != nil {
			return nil, err
		}
		cache.reply, cache.readTime = reply, time.Now()
	}
	return cache.reply, nil
}
