package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
)

type showMarketCommand struct{ marketFlags }

func (c *showMarketCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		row, err := s.GetMarketSettings(ctx, c.Symbol)
		if err != nil {
			return err
		}
		reportBatch(row.Batch)
		return printObject(&c.outputFlags, row)
	})
}

type updateMarketCommand struct {
	Symbol        string `arg:"" help:"The market, such as ACME-USD."`
	FeePPM        string `placeholder:"N" help:"The fee of later orders. An increase waits until every order that is already sealed has expired."`
	TickSize      string `placeholder:"PRICE" help:"The step of later limit prices: a multiple of the tick size at listing."`
	MaxOrderValue string `placeholder:"AMOUNT" help:"The largest notional of an order, in the quote asset, or 0 for no limit."`
	BandPPM       string `placeholder:"N" help:"The price band in millionths of its reference, or 0 for none."`
	Pause         string `placeholder:"DURATION" help:"The length of the pause after a move beyond the band."`
	BandReference string `placeholder:"PRICE" help:"Move the band's center."`
	submitFlags
}

func (c *updateMarketCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		catalog, err := s.LoadCatalog(ctx)
		if err != nil {
			return err
		}
		operations, err := c.buildOperations(catalog)
		if err != nil {
			return err
		}
		result, err := c.executeOperations(ctx, s, operations...)
		if result == nil {
			return err
		}
		results := newTable("setting", "result", "batch")
		for i := range operations {
			results.addRow(operations[i].Setting.String(), result.Codes[i], result.Batch)
		}
		return errors.Join(c.printTable(results), err)
	})
}

func (c *updateMarketCommand) buildOperations(catalog *client.Catalog) (operations []client.Operation, err error) {
	instrument, err := catalog.FindInstrument(c.Symbol)
	if err != nil {
		return nil, err
	}
	for _, flag := range []struct {
		name, text string
		kind       client.SettingKind
		parse      func(string) (int64, error)
	}{
		{"fee-ppm", c.FeePPM, client.SettingFeeRatePPM, parseInteger},
		{"tick-size", c.TickSize, client.SettingPriceStep, instrument.ParsePrice},
		{"max-order-value", c.MaxOrderValue, client.SettingMaxOrderValue, catalog.Assets[instrument.Quote].ParseAmount},
		{"band-ppm", c.BandPPM, client.SettingBandPPM, parseInteger},
		{"pause", c.Pause, client.SettingPauseMS, parseMilliseconds},
		{"band-reference", c.BandReference, client.SettingBandReference, instrument.ParsePrice},
	} {
		var value int64
		if flag.text == "" {
			continue
		} else if !zeroPattern.MatchString(flag.text) {
			value, err = flag.parse(flag.text)
		}
		if err := errors.Join(err, flag.kind.CheckValue(value)); err != nil {
			return nil, fmt.Errorf("--%s: %w", flag.name, err)
		}
		operations = append(operations, client.NewSetMarket(instrument.ID, flag.kind, value))
	}
	if len(operations) == 0 {
		return nil, errors.New("expected at least one of --fee-ppm, --tick-size, --max-order-value, --band-ppm, --pause and --band-reference")
	}
	return operations, nil
}

type haltAllCommand struct{ submitFlags }

func (c *haltAllCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runFixedOperation(ctx, client.NewSetHaltAll(parsed.Selected().Name == "halt-all"))
}

type suspendCommand struct {
	Target client.TraderID `arg:"" name:"trader-id" help:"The trader."`
	submitFlags
}

func (c *suspendCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runFixedOperation(ctx, client.NewSetSuspension(c.Target, parsed.Selected().Name == "suspend"))
}

type cancelKeyReplacementCommand struct{ submitFlags }

func (c *cancelKeyReplacementCommand) Run(ctx context.Context) error {
	return c.runFixedOperation(ctx, client.NewCancelKeyReplacement())
}

type traderStatusCommand struct{ traderFlags }

func (c *traderStatusCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		row, err := s.GetTraderStatus(ctx)
		if err != nil {
			return err
		}
		reportBatch(row.Batch)
		return printObject(&c.outputFlags, row)
	})
}

type listTradersCommand struct{ traderFlags }

func (c *listTradersCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.Client.ListTraders(ctx)
		if err != nil {
			return err
		}
		traders := newTable("trader", "first_account", "accounts", "keys", "first_key", "suspended", "replacement_time")
		for _, trader := range list.Traders {
			var replacementTime any
			if timeMS := trader.Status.GetReplacementTimeMs(); timeMS != 0 {
				replacementTime = batchrange.FormatTime(timeMS)
			}
			traders.addRow(trader.Id, trader.FirstAccount, trader.AccountCount, len(trader.Keys), fmt.Sprintf("%x", cmp.Or(trader.Keys...).GetKey()),
				trader.Status.GetSuspended(), replacementTime)
		}
		return c.printState(traders, list.Batch)
	})
}
