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

// formatUnlessZero returns nil, which is an empty cell, for 0.
func formatUnlessZero(value int64, format func(int64) string) any {
	if value == 0 {
		return nil
	}
	return format(value)
}

type showMarketCommand struct{ marketFlags }

func (c *showMarketCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		if err := s.loadCatalog(ctx); err != nil {
			return err
		}
		instrument, market, err := s.readMarket(ctx, c.Symbol)
		if err != nil {
			return err
		}
		state, reopeningTimeMS := "open", market.Band.GetReopeningTimeMs()
		switch {
		case instrument.Delisted:
			state = "delisted"
		case instrument.Halted:
			state = "halted"
		case reopeningTimeMS != 0:
			state = "paused"
		}
		s.reportBatch(market.Batch)
		return c.printRow([]string{"state", "fee_ppm", "fee_from_batch", "tick_size", "max_order_value", "band_ppm", "band_reference", "pause", "reopens"},
			state, instrument.FeeRatePPM, instrument.FeeFirstBatch, instrument.FormatPrice(instrument.PriceStep),
			formatUnlessZero(instrument.MaxOrderValue, s.catalog.Assets[instrument.Quote].FormatAmount), instrument.BandPPM,
			formatUnlessZero(market.Band.GetReference(), instrument.FormatPrice), instrument.Pause.String(), formatUnlessZero(reopeningTimeMS, batchrange.FormatTime))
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
		if err := s.loadCatalog(ctx); err != nil {
			return err
		}
		operations, err := c.buildOperations(s.catalog)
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
		trader, err := s.GetTrader(ctx, s.trader)
		if err != nil {
			return err
		}
		var key any
		if encoded := trader.Status.GetReplacementKey(); len(encoded) > 0 {
			key = fmt.Sprintf("%x", encoded)
		}
		s.reportBatch(trader.Batch)
		return c.printRow([]string{"suspended", "replacement_key", "replacement_time"},
			trader.Status.GetSuspended(), key, formatUnlessZero(trader.Status.GetReplacementTimeMs(), batchrange.FormatTime))
	})
}

type listTradersCommand struct{ traderFlags }

func (c *listTradersCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListTraders(ctx)
		if err != nil {
			return err
		}
		traders := newTable("trader", "first_account", "accounts", "keys", "first_key", "suspended", "replacement_time")
		for _, trader := range list.Traders {
			traders.addRow(trader.Id, trader.FirstAccount, trader.AccountCount, len(trader.Keys), fmt.Sprintf("%x", cmp.Or(trader.Keys...).GetKey()),
				trader.Status.GetSuspended(), formatUnlessZero(trader.Status.GetReplacementTimeMs(), batchrange.FormatTime))
		}
		return c.printState(traders, list.Batch)
	})
}
