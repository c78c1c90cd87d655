package rest

import (
	"context"
	"fmt"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
)

// streamBookEvents begins with a snapshot also after a reconnection, because the bridge stores no book.
func streamBookEvents(ctx context.Context, c *call, fields *marketFields) error {
	if _, err := c.readCursor(ctx, &cursorFields{}); err != nil {
		return err
	}
	instrument, release, err := c.reserveMarketStream(ctx, fields.Symbol)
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

func (c *call) reserveMarketStream(ctx context.Context, symbol string) (instrument *client.Instrument, release func(), err error) {
	if instrument, err = c.service.FindInstrument(ctx, symbol); err != nil {
		return nil, nil, err
	}
	select {
	case c.marketStreams <- struct{}{}:
		return instrument, func() { <-c.marketStreams }, nil
	default:
		return nil, nil, unavailable.withMessage(fmt.Sprintf("%d streams of markets are open, which is the limit of one bridge", maxMarketStreams))
	}
}
