package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
)

type bookCommand struct {
	Count uint `placeholder:"N" help:"Stop after this many batches, the first snapshot included. Default: run until Ctrl-C."`
	marketFlags
}

func (c *bookCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(queryContext context.Context, s *session) error {
		instrument, err := s.FindInstrument(queryContext, c.Symbol)
		if err != nil {
			return err
		}
		if !c.JSON {
			fmt.Fprintln(&c.outputFlags, alignCells([]string{"BATCH", "STATE", "SIDE", "PRICE", "QUANTITY"}))
		}
		var batchCount uint
		var printErr error
		err = s.WatchBook(ctx, instrument, func(change trading.BookChange) (needsMore bool) {
			batchCount++
			printErr = c.printChange(&change)
			return printErr == nil && batchCount != c.Count
		})
		if ctx.Err() != nil {
			return nil
		}
		return errors.Join(err, printErr)
	})
}

// printChange prints a table's levels by decreasing price, after a line of its own for a snapshot or a change of state alone.
func (c *bookCommand) printChange(change *trading.BookChange) error {
	if c.JSON {
		return printObject(&c.outputFlags, *change)
	}
	var err error
	printLine := func(side string, level trading.Level) {
		if err == nil {
			_, err = fmt.Fprintln(&c.outputFlags, alignCells([]string{strconv.FormatUint(change.Batch, 10), change.GetState(), side, level.Price, level.Quantity}))
		}
	}
	if change.IsSnapshot {
		printLine("snapshot", trading.Level{Price: "-", Quantity: "-"})
	} else if len(change.Bids)+len(change.Asks) == 0 {
		printLine("-", trading.Level{Price: "-", Quantity: "-"})
	}
	for _, level := range slices.Backward(change.Asks) {
		printLine(client.Sell.String(), level)
	}
	for _, level := range change.Bids {
		printLine(client.Buy.String(), level)
	}
	return err
}
