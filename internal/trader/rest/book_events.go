package rest

import (
	"context"
	"fmt"

	"kiwara.example/kiwara/internal/trader/trading"
)

// streamBookEvents begins with a snapshot also after a reconnection, because the bridge stores no book.
func streamBookEvents(ctx context.Context, c *call, fields *marketFields) error {
	if _, err := c.readCursor(ctx, &cursorFields{}); err != nil {
		return err
	}
	instrument, err := c.service.FindInstrument(ctx, fields.Symbol)
	if err != nil {
		return err
	}
	release, err := c.reserveMarketStream()
	if err != nil {
		return err
	}
	defer release()
	c.writeStream(event{batch: c.exchange.SettledBatch()}, func(ctx context.Context, send sendFunc) error {
		return c.service.WatchBook(ctx, instrument, func(change trading.BookChange) bool {
			return send(event{batch: change.Batch, objects: []any{change}})
		})
	})
	return nil
}

func (c *call) reserveMarketStream() (release func(), err error) {
	select {
	case c.marketStreams <- struct{}{}:
		return func() { <-c.marketStreams }, nil
	default:
		return nil, unavailable.withMessage(fmt.Sprintf("%d streams of markets are open, which is the limit of one bridge", maxMarketStreams))
	}
}
