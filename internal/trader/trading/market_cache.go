package trading

import (
	"context"
	"sync"
	"time"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxMarketAge bounds the age of a cached market while the client sees no settlement. It is the shortest usual batch interval.
const maxMarketAge = 50 * time.Millisecond

// MarketReader is the part of client.Client that a MarketCache uses.
type MarketReader interface {
	SettledBatch() uint64
	GetMarket(ctx context.Context, instrument client.InstrumentID) (*kiwarav1.Market, error)
}

// MarketCache lets a burst of market orders share one query. It is safe for concurrent use, and its zero value is empty.
type MarketCache struct {
	// entries maps a client.InstrumentID to its *cachedMarket.
	entries sync.Map
}

type cachedMarket struct {
	// lock has an element while a caller reads or replaces the other fields.
	lock     chan struct{}
	market   *kiwarav1.Market
	readTime time.Time
}

// GetMarket returns a read-only market that includes every batch that reader had seen at the call.
func (c *MarketCache) GetMarket(ctx context.Context, reader MarketReader, id client.InstrumentID) (*kiwarav1.Market, error) {
	minBatch, minTime := reader.SettledBatch(), time.Now().Add(-maxMarketAge)
	stored, _ := c.entries.LoadOrStore(id, &cachedMarket{lock: make(chan struct{}, 1)})
	entry := stored.(*cachedMarket)
	select {
	case entry.lock <- struct{}{}:
		defer func() { <-entry.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if entry.market.GetBatch() < minBatch || entry.readTime.Before(minTime) {
		market, err := reader.GetMarket(ctx, id)
		if err != nil {
			return nil, err
		}
		entry.market, entry.readTime = market, time.Now()
	}
	return entry.market, nil
}
