package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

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
	openingSettings
	adminFlags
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
	operations, err = buildSettings(instrument.ID, append([]settingFlag{
		{"fee-ppm", c.FeePPM, client.SettingFeeRatePPM, parseInteger},
		{"tick-size", c.TickSize, client.SettingPriceStep, instrument.ParsePrice},
		{"max-order-value", c.MaxOrderValue, client.SettingMaxOrderValue, catalog.Assets[instrument.Quote].ParseAmount},
		{"band-ppm", c.BandPPM, client.SettingBandPPM, parseInteger},
		{"pause", c.Pause, client.SettingPauseMS, parseMilliseconds},
	}, c.listFlags(instrument)...))
	if err == nil && len(operations) == 0 {
		err = errors.New("expected at least one of --fee-ppm, --tick-size, --max-order-value, --band-ppm, --pause, --band-reference, --calendar and --call-for")
	}
	return operations, err
}

// openingSettings serve both a new and an existing market.
type openingSettings struct {
	BandReference string `placeholder:"PRICE" help:"The center of the price band."`
	Calendar      string `placeholder:"N" help:"The calendar whose phases the market follows, from 1 to 255, or 0 for none."`
	CallFor       string `placeholder:"DURATION" help:"Collect orders from now on, and trade them in one auction after this long. 0 ends such a call."`
}

func (s *openingSettings) listFlags(instrument *client.Instrument) []settingFlag {
	return []settingFlag{
		{"band-reference", s.BandReference, client.SettingBandReference, instrument.ParsePrice},
		{"calendar", s.Calendar, client.SettingCalendar, parseInteger},
		{"call-for", s.CallFor, client.SettingCallUntilMS, parseCallEnd},
	}
}

func parseCallEnd(text string) (int64, error) {
	durationMS, err := parseMilliseconds(text)
	if err == nil && durationMS < 0 {
		err = fmt.Errorf("got %q, expected a duration that is not negative", text)
	}
	return time.Now().UnixMilli() + durationMS, err
}

// settingFlag is absent if text is empty.
type settingFlag struct {
	name, text string
	kind       client.SettingKind
	parse      func(string) (int64, error)
}

func buildSettings(instrument client.InstrumentID, flags []settingFlag) (operations []client.Operation, err error) {
	for _, flag := range flags {
		var value int64
		if flag.text == "" {
			continue
		} else if !zeroPattern.MatchString(flag.text) {
			value, err = flag.parse(flag.text)
		}
		if err := errors.Join(err, flag.kind.CheckValue(value)); err != nil {
			return nil, fmt.Errorf("--%s: %w", flag.name, err)
		}
		operations = append(operations, client.NewSetMarket(instrument, flag.kind, value))
	}
	return operations, nil
}

type haltAllCommand struct{ adminFlags }

func (c *haltAllCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runFixedOperation(ctx, client.NewSetHaltAll(parsed.Selected().Name == "halt-all"))
}

type suspendCommand struct {
	Target client.TraderID `arg:"" name:"trader-id" help:"The trader."`
	adminFlags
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
