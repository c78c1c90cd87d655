package cli

import (
	"context"
	"fmt"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// MarketCommand is `kiwara market`.
type MarketCommand struct {
	List      listMarketsCommand   `cmd:"" help:"List the markets with their lot and tick sizes."`
	Depth     depthCommand         `cmd:"" help:"Show a market's best price levels."`
	Trades    tradesCommand        `cmd:"" help:"Show a market's latest auctions that traded."`
	Watch     watchCommand         `cmd:"" help:"Print a market's state, then one line for each batch that changes it."`
	Book      bookCommand          `cmd:"" help:"Print every price level of a market, then the levels that each batch changes."`
	Show      showMarketCommand    `cmd:"" help:"Show a market's state, fee, limits and price band."`
	Create    createMarketCommand  `cmd:"" help:"Listing: list a new instrument, with a price band of 10%."`
	Import    importMarketsCommand `cmd:"" help:"Listing: list the markets of a CSV file."`
	Halt      marketStateCommand   `cmd:"" help:"Operations: stop accepting orders in a market."`
	Resume    marketStateCommand   `cmd:"" help:"Operations: end a halt."`
	Update    updateMarketCommand  `cmd:"" help:"Listing: change a market's fee, tick size, limits, price band or phase."`
	Schedule  scheduleCommand      `cmd:"" help:"Operations: schedule the phases of a calendar."`
	Delist    marketStateCommand   `cmd:"" help:"Listing: close a market and release its orders."`
	Relist    marketStateCommand   `cmd:"" help:"Listing: reopen a delisted market."`
	HaltAll   haltAllCommand       `cmd:"" help:"Operations: halt every market in one batch."`
	ResumeAll haltAllCommand       `cmd:"" help:"Operations: resume the markets that halt-all halted."`
}

type listMarketsCommand struct{ publicFlags }

func (c *listMarketsCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListMarkets(ctx)
		return printList(&c.outputFlags, list, err)
	})
}

// marketFlags serve the commands that read one market.
type marketFlags struct {
	Symbol string `arg:"" help:"The market, such as ACME-USD."`
	publicFlags
}

type depthCommand struct {
	Full bool `help:"Show every level, instead of the best ten of each side."`
	marketFlags
}

func (c *depthCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListDepth(ctx, c.Symbol, c.Full)
		return printList(&c.outputFlags, list, err)
	})
}

type tradesCommand struct {
	Limit     int    `default:"20" help:"The number of auctions to show."`
	LastBatch uint64 `placeholder:"N" help:"Default: the latest settled batch."`
	marketFlags
}

func (c *tradesCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		list, err := s.ListTrades(ctx, c.Symbol, c.Limit, c.LastBatch)
		if err == nil && list.NextBatch != 0 {
			defer reportProgress("for older trades, add --last-batch %d", list.NextBatch)
		}
		return printList(&c.outputFlags, list, err)
	})
}

// marketDefinition is the arguments of one listing.
type marketDefinition struct {
	Symbol    string `arg:"" help:"The new market's symbol."`
	Base      string `required:"" placeholder:"ASSET" help:"The asset that is traded."`
	Quote     string `required:"" placeholder:"ASSET" help:"The asset that prices are in."`
	LotSize   string `required:"" placeholder:"AMOUNT" help:"The amount of the base asset in one lot."`
	TickValue string `required:"" placeholder:"AMOUNT" help:"The amount of the quote asset that one lot costs at one tick: the tick size times the lot size."`
	FeePPM    uint32 `placeholder:"N" help:"Each side's fee in millionths of the notional. Default: 0."`
	openingSettings
}

type createMarketCommand struct {
	marketDefinition
	adminFlags
}

func (c *createMarketCommand) Run(ctx context.Context) error {
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		catalog, err := s.LoadCatalog(ctx)
		if err != nil {
			return err
		}
		_, operations, err := c.buildOperations(ctx, s, catalog)
		if err != nil {
			return err
		}
		result, err := c.executeOperations(ctx, s, operations...)
		if err != nil {
			return err
		}
		if c.CallFor == "" && c.BandReference == "" {
			reportProgress("without --call-for or --band-reference, the market's first trades decide its price band")
		}
		return printObject(&c.outputFlags, trading.DescribeOperation(operations[0].Kind, result))
	})
}

// buildOperations returns the listing and its settings, which apply before the market accepts any order.
func (c *marketDefinition) buildOperations(ctx context.Context, s *session, catalog *client.Catalog) (definition client.InstrumentDefinition, operations []client.Operation, err error) {
	base, lotUnits, err := s.ParseAmount(ctx, c.Base, c.LotSize)
	if err != nil {
		return definition, nil, fmt.Errorf("--base or --lot-size: %w", err)
	}
	quote, tickUnits, err := s.ParseAmount(ctx, c.Quote, c.TickValue)
	if err != nil {
		return definition, nil, fmt.Errorf("--quote or --tick-value: %w", err)
	}
	definition = client.InstrumentDefinition{Symbol: c.Symbol, Base: base, Quote: quote, LotUnits: lotUnits, TickUnits: tickUnits, FeeRatePPM: c.FeePPM}
	instrument, err := catalog.NewInstrument(client.NewestInstrument, definition)
	if err != nil {
		return definition, nil, err
	}
	settings, err := buildSettings(instrument.ID, c.listFlags(instrument))
	if rules := s.Client.Network().RulesAt(catalog.Batch + 1); err == nil && len(settings) > 0 && rules < protocol.Rules5 {
		err = fmt.Errorf("--band-reference, --calendar and --call-for need rules version %d here, but the network has version %d", protocol.Rules5, rules)
	}
	return definition, append([]client.Operation{client.NewListInstrument(definition)}, settings...), err
}

type marketStateCommand struct {
	Symbol string `arg:"" help:"The market, such as ACME-USD."`
	adminFlags
}

func (c *marketStateCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, s *trading.Service) (client.Operation, error) {
		instrument, err := s.FindInstrument(ctx, c.Symbol)
		if err != nil {
			return client.Operation{}, err
		}
		return map[string]client.Operation{
			"halt":   client.NewSetHalt(instrument.ID, true),
			"resume": client.NewSetHalt(instrument.ID, false),
			"delist": client.NewSetMarket(instrument.ID, client.SettingDelisted, 1),
			"relist": client.NewSetMarket(instrument.ID, client.SettingDelisted, 0),
		}[parsed.Selected().Name], nil
	})
}
