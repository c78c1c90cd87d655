package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// MarketCommand is `kiwara market`.
type MarketCommand struct {
	List      listMarketsCommand  `cmd:"" help:"List the markets with their lot and tick sizes."`
	Depth     depthCommand        `cmd:"" help:"Show a market's best price levels."`
	Trades    tradesCommand       `cmd:"" help:"Show a market's latest auctions that traded."`
	Watch     watchCommand        `cmd:"" help:"Print a market's state, then one line for each batch that changes it."`
	Show      showMarketCommand   `cmd:"" help:"Show a market's state, fee, limits and price band."`
	Create    createMarketCommand `cmd:"" help:"Administrator: list a new instrument, with a price band of 10%."`
	Halt      marketStateCommand  `cmd:"" help:"Administrator: stop accepting orders in a market."`
	Resume    marketStateCommand  `cmd:"" help:"Administrator: end a halt."`
	Update    updateMarketCommand `cmd:"" help:"Administrator: change a market's fee, tick size, limits or price band."`
	Delist    marketStateCommand  `cmd:"" help:"Administrator: close a market and release its orders."`
	Relist    marketStateCommand  `cmd:"" help:"Administrator: reopen a delisted market."`
	HaltAll   haltAllCommand      `cmd:"" help:"Administrator: halt every market in one batch."`
	ResumeAll haltAllCommand      `cmd:"" help:"Administrator: resume the markets that halt-all halted."`
}

type listMarketsCommand struct{ publicFlags }

func (c *listMarketsCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		if err := s.loadCatalog(ctx); err != nil {
			return err
		}
		markets := newTable("symbol", "id", "base", "quote", "lot_size", "tick_size", "fee_ppm", "halted", "delisted")
		for _, instrument := range s.catalog.Instruments {
			markets.addRow(instrument.Symbol, instrument.ID, s.catalog.Assets[instrument.Base].Symbol, s.catalog.Assets[instrument.Quote].Symbol,
				instrument.FormatQuantity(1), instrument.FormatPrice(instrument.PriceStep), instrument.FeeRatePPM, instrument.Halted, instrument.Delisted)
		}
		return c.printState(markets, s.catalog.Batch)
	})
}

// marketFlags serve the commands that read one market.
type marketFlags struct {
	Symbol string `arg:"" help:"The market, such as ACME-USD."`
	publicFlags
}

func (s *session) readMarket(ctx context.Context, symbol string) (*client.Instrument, *kiwarav1.Market, error) {
	instrument, err := s.findInstrument(ctx, symbol)
	if err != nil {
		return nil, nil, err
	}
	market, err := s.GetMarket(ctx, instrument.ID)
	return instrument, market, err
}

type depthCommand struct {
	Full bool `help:"Show every level, instead of the best ten of each side."`
	marketFlags
}

func (c *depthCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(ctx context.Context, s *session) error {
		instrument, market, err := s.readMarket(ctx, c.Symbol)
		if err != nil {
			return err
		}
		depth := &kiwarav1.Depth{Batch: market.Batch, Bids: market.Data.GetBids(), Asks: market.Data.GetAsks()}
		if c.Full {
			if depth, err = s.GetDepth(ctx, instrument.ID); err != nil {
				return err
			}
		}
		levels := newTable("side", "price", "quantity")
		for _, level := range slices.Backward(depth.Asks) {
			levels.addRow(client.Sell, instrument.FormatPrice(level.Price), instrument.FormatQuantity(level.Quantity))
		}
		for _, level := range depth.Bids {
			levels.addRow(client.Buy, instrument.FormatPrice(level.Price), instrument.FormatQuantity(level.Quantity))
		}
		return c.printState(levels, depth.Batch)
	})
}

var watchColumns = []string{"batch", "price", "volume", "imbalance", "bid", "ask"}

type watchCommand struct {
	Count uint `placeholder:"N" help:"Stop after this many lines. Default: run until Ctrl-C."`
	marketFlags
}

func (c *watchCommand) Run(ctx context.Context) error {
	return c.runSession(ctx, func(queryContext context.Context, s *session) error {
		instrument, market, err := s.readMarket(queryContext, c.Symbol)
		if err != nil {
			return err
		}
		if !c.JSON {
			fmt.Println(alignCells(newTable(watchColumns...).formatHeadings()))
		}
		// The volume of the latest market data may belong to an earlier batch.
		state := &kiwarav1.MarketData{Price: market.Data.GetPrice(), Bids: market.Data.GetBids(), Asks: market.Data.GetAsks()}
		if err := c.printUpdate(instrument, market.Batch, state); err != nil || c.Count == 1 {
			return err
		}
		if err := c.printChanges(ctx, s, instrument, market.Batch); ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func (c *watchCommand) printChanges(ctx context.Context, s *session, instrument *client.Instrument, afterBatch uint64) error {
	lineCount := uint(1)
	for batch, err := range s.WatchMarkets(ctx, client.MarketQuery{Instruments: []client.InstrumentID{instrument.ID}, AfterBatch: &afterBatch}) {
		if err != nil {
			return err
		}
		if len(batch.Markets) == 0 || batch.Markets[0].Data == nil {
			continue
		}
		lineCount++
		if err := c.printUpdate(instrument, batch.Batch, batch.Markets[0].Data); err != nil || lineCount == c.Count {
			return err
		}
	}
	return nil
}

func (c *watchCommand) printUpdate(instrument *client.Instrument, batch uint64, data *kiwarav1.MarketData) error {
	var price, bid, ask any
	if data.Price > 0 {
		price = instrument.FormatPrice(data.Price)
	}
	if len(data.Bids) > 0 {
		bid = instrument.FormatPrice(data.Bids[0].Price)
	}
	if len(data.Asks) > 0 {
		ask = instrument.FormatPrice(data.Asks[0].Price)
	}
	row := []any{batch, price, instrument.FormatQuantity(data.Volume), instrument.FormatQuantity(data.Imbalance), bid, ask}
	if c.JSON {
		return c.printRow(watchColumns, row...)
	}
	_, err := fmt.Println(alignCells(formatCells(row, "-")))
	return err
}

// alignCells uses a fixed width, because a stream's later rows are not known.
func alignCells(cells []string) string {
	for i, cell := range cells {
		cells[i] = fmt.Sprintf("%11s", cell)
	}
	return strings.Join(cells, " ")
}

type createMarketCommand struct {
	Symbol    string `arg:"" help:"The new market's symbol."`
	Base      string `required:"" placeholder:"ASSET" help:"The asset that is traded."`
	Quote     string `required:"" placeholder:"ASSET" help:"The asset that prices are in."`
	LotSize   string `required:"" placeholder:"AMOUNT" help:"The amount of the base asset in one lot."`
	TickValue string `required:"" placeholder:"AMOUNT" help:"The amount of the quote asset that one lot costs at one tick: the tick size times the lot size."`
	FeePPM    uint32 `placeholder:"N" help:"Each side's fee in millionths of the notional. Default: 0."`
	submitFlags
}

func (c *createMarketCommand) Run(ctx context.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, s *session) (client.Operation, error) {
		base, lotUnits, err := (&amountArguments{c.Base, c.LotSize}).parseAmount(ctx, s)
		if err != nil {
			return client.Operation{}, fmt.Errorf("--base or --lot-size: %w", err)
		}
		quote, tickUnits, err := (&amountArguments{c.Quote, c.TickValue}).parseAmount(ctx, s)
		if err != nil {
			return client.Operation{}, fmt.Errorf("--quote or --tick-value: %w", err)
		}
		definition := client.InstrumentDefinition{Symbol: c.Symbol, Base: base, Quote: quote, LotUnits: lotUnits, TickUnits: tickUnits, FeeRatePPM: c.FeePPM}
		return client.NewListInstrument(definition), (*protocol.Instrument)(&definition).Validate(len(s.catalog.Assets))
	})
}

type marketStateCommand struct {
	Symbol string `arg:"" help:"The market, such as ACME-USD."`
	submitFlags
}

func (c *marketStateCommand) Run(ctx context.Context, parsed *kong.Context) error {
	return c.runOperation(ctx, func(ctx context.Context, s *session) (client.Operation, error) {
		instrument, err := s.findInstrument(ctx, c.Symbol)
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
