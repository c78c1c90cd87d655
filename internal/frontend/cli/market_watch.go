package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
)

type watchCommand struct {
	Count uint `placeholder:"N" help:"Stop after this many lines. Default: run until Ctrl-C."`
	marketFlags
}

// watchRow is a market after one batch.
type watchRow struct {
	trading.MarketUpdate
	State   string  `json:"state"`
	Reopens *string `json:"reopens"`
}

func (r *watchRow) applyEvent(instrument *client.Instrument, event trading.MarketEvent) {
	r.Batch, r.Volume, r.Imbalance = event.Batch, instrument.FormatQuantity(0), instrument.FormatQuantity(0)
	if event.Book != nil {
		r.MarketUpdate = event.Book.MarketUpdate
	}
	if event.Status != nil {
		r.State, r.Reopens = event.Status.GetState(), event.Status.Reopens
		if r.State == client.PhaseCall.String() || r.State == client.PhaseClosed.String() {
			r.Reopens = event.Status.PhaseEnds
		}
	}
}

func (c *watchCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(queryContext context.Context, s *session) error {
		instrument, err := s.FindInstrument(queryContext, c.Symbol)
		if err != nil {
			return err
		}
		book, status, err := s.GetMarketSnapshot(queryContext, instrument)
		if err != nil {
			return err
		}
		var row watchRow
		if !c.JSON {
			fmt.Fprintln(&c.outputFlags, alignCells(convertRows(&c.outputFlags, row).formatHeadings()))
		}
		var lineCount uint
		var printErr error
		printLine := func(event trading.MarketEvent) (needsMore bool) {
			lineCount++
			row.applyEvent(instrument, event)
			printErr = c.printRow(row)
			return printErr == nil && lineCount != c.Count
		}
		if printLine(trading.MarketEvent{Batch: book.Batch, Book: &book, Status: &status}) {
			err = s.WatchMarket(ctx, instrument, status, printLine)
		}
		if ctx.Err() != nil {
			return nil
		}
		return errors.Join(err, printErr)
	})
}

func (c *watchCommand) printRow(row watchRow) error {
	if c.JSON {
		return printObject(&c.outputFlags, row)
	}
	_, err := fmt.Fprintln(&c.outputFlags, alignCells(formatCells(convertRows(&c.outputFlags, row).rows[0], "-")))
	return err
}

// alignCells uses a fixed width, because a stream's later rows are not known.
func alignCells(cells []string) string {
	for i, cell := range cells {
		cells[i] = fmt.Sprintf("%11s", cell)
	}
	return strings.Join(cells, " ")
}
