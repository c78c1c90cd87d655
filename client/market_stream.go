package client

import (
	"cmp"
	"context"
	"iter"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const defaultBufferBatches = 256

// MarketQuery selects public market data.
type MarketQuery struct {
	// Instruments get their clearing price, volume, imbalance, depth and auction curves.
	Instruments []InstrumentID
	// Tickers adds the price, volume and imbalance of every instrument that trades. Tickers are
	// absent from batches that are replayed after a resume.
	Tickers bool
	// EveryBatch skips no batch once the stream has caught up.
	EveryBatch bool
	// AfterBatch resumes after this batch. The default is the latest settled batch.
	AfterBatch *uint64
	// BufferBatches is how far the loop may fall behind before its stream is suspended. The default is 256.
	BufferBatches uint16
}

// WatchMarkets yields market data in strictly increasing batch order, across failovers, until ctx
// ends or the loop breaks. Batches without a change may be skipped or empty. A slow loop misses no
// change: its stream is suspended and later resumed. An error ends the sequence.
func (c *Client) WatchMarkets(ctx context.Context, query MarketQuery) iter.Seq2[*kiwarav1.SettledBatch, error] {
	return func(yield func(*kiwarav1.SettledBatch, error) bool) {
		request := &kiwarav1.Subscribe{
			Instruments: convertAll[uint32](query.Instruments), Tickers: query.Tickers,
			EveryBatch: query.EveryBatch, AfterBatch: query.AfterBatch,
		}
		c.watchStream(ctx, request, cmp.Or(query.BufferBatches, defaultBufferBatches))(yield)
	}
}

// watchStream returns a sequence for one use. The core advances request.AfterBatch, so the same request resumes a suspended stream.
func (c *Client) watchStream(ctx context.Context, request *kiwarav1.Subscribe, bufferBatches uint16) iter.Seq2[*kiwarav1.SettledBatch, error] {
	return func(yield func(*kiwarav1.SettledBatch, error) bool) {
		for isSuspended := true; isSuspended; {
			var err error
			batches := make(chan *kiwarav1.SettledBatch, bufferBatches)
			if isSuspended, err = c.followStream(ctx, request, batches, yield); err != nil {
				yield(nil, err)
			}
		}
	}
}

// followStream yields through the empty channel batches until the stream ends or that has been full.
func (c *Client) followStream(
	ctx context.Context, request *kiwarav1.Subscribe, batches chan *kiwarav1.SettledBatch, yield func(*kiwarav1.SettledBatch, error) bool,
) (isSuspended bool, err error) {
	ended := make(chan error, 1)
	deliver := func(batch *kiwarav1.SettledBatch) (hasRoom bool) {
		batches <- batch
		if hasRoom = len(batches) < cap(batches); !hasRoom {
			close(batches)
		}
		return hasRoom
	}
	cancel, err := c.connection.Subscribe(request, deliver, func(err error) { ended <- err })
	if err != nil {
		return false, err
	}
	defer cancel()
	for {
		select {
		case batch, isOpen := <-batches:
			if !isOpen || !yield(batch, nil) {
				return !isOpen, nil
			}
		case err := <-ended:
			return false, err
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}
