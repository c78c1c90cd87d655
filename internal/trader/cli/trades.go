package cli

import (
	"context"

	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxTradePages keeps the search of a market that rarely trades from reading the whole history.
const maxTradePages = 20

type tradesCommand struct {
	Limit     int    `default:"20" help:"The number of auctions to show."`
	LastBatch uint64 `placeholder:"N" help:"Default: the latest settled batch."`
	marketFlags
}

func (c *tradesCommand) Run(ctx context.Context) error {
	if err := protocol.CheckRange("--limit", c.Limit, 1, kiwarav1.MaxPageLimit); err != nil {
		return err
	}
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		instrument, err := s.findInstrument(ctx, c.Symbol)
		if err != nil {
			return err
		}
		trades, page := newTable("time", "batch", "price", "volume"), &kiwarav1.Trades{NextBatch: c.LastBatch}
		for range maxTradePages {
			if page, err = s.GetTrades(ctx, instrument.ID, page.NextBatch, uint32(c.Limit-len(trades.rows))); err != nil {
				return err
			}
			for _, trade := range page.Trades {
				trades.addRow(batchrange.FormatTime(trade.TimeMs), trade.Batch, instrument.FormatPrice(trade.Price), instrument.FormatQuantity(trade.Volume))
			}
			if page.NextBatch == 0 || len(trades.rows) >= c.Limit {
				break
			}
		}
		if s.reportBatch(page.Batch); page.NextBatch != 0 {
			if s.reportProgress("for older trades, add --last-batch %d", page.NextBatch); s.output != nil {
				s.output.ReportNextBatch(page.NextBatch)
			}
		}
		return c.printTable(trades)
	})
}
