package trading

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// maxTradePages keeps the search of a market that rarely trades from reading the whole history.
const maxTradePages = 20

// Asset is an entry of the catalog.
type Asset struct {
	Symbol        string           `json:"symbol"`
	ID            client.AssetID   `json:"id"`
	Decimals      uint8            `json:"decimals"`
	IssuerAccount client.AccountID `json:"issuer_account"`
	Restricted    bool             `json:"restricted"`
	Batch         uint64           `json:"batch" table:"-"`
}

// ListAssets reads the current catalog.
func (s *Service) ListAssets(ctx context.Context) (list List[Asset], err error) {
	catalog, err := s.LoadCatalog(ctx)
	if err != nil {
		return list, err
	}
	list.Batch = catalog.Batch
	for _, asset := range catalog.Assets {
		list.Rows = append(list.Rows, Asset{asset.Symbol, asset.ID, asset.Decimals, asset.IssuerAccount, asset.Restricted, catalog.Batch})
	}
	return list, nil
}

// Market is an entry of the catalog.
type Market struct {
	Symbol   string              `json:"symbol"`
	ID       client.InstrumentID `json:"id"`
	Base     string              `json:"base"`
	Quote    string              `json:"quote"`
	LotSize  string              `json:"lot_size"`
	TickSize string              `json:"tick_size"`
	FeePPM   uint32              `json:"fee_ppm"`
	Halted   bool                `json:"halted"`
	Delisted bool                `json:"delisted"`
	Phase    string              `json:"phase"`
	Batch    uint64              `json:"batch" table:"-"`
}

// ListMarkets reads the current catalog.
func (s *Service) ListMarkets(ctx context.Context) (list List[Market], err error) {
	catalog, err := s.LoadCatalog(ctx)
	if err != nil {
		return list, err
	}
	list.Batch = catalog.Batch
	for _, instrument := range catalog.Instruments {
		list.Rows = append(list.Rows, Market{
			Symbol: instrument.Symbol, ID: instrument.ID, Base: catalog.Assets[instrument.Base].Symbol, Quote: catalog.Assets[instrument.Quote].Symbol,
			LotSize: instrument.FormatQuantity(1), TickSize: instrument.FormatPrice(instrument.PriceStep), FeePPM: instrument.FeeRatePPM,
			Halted: instrument.Halted, Delisted: instrument.Delisted, Phase: instrument.Phase.String(), Batch: catalog.Batch,
		})
	}
	return list, nil
}

// MarketSettings is a market's state, fee, limits, price band and phase.
type MarketSettings struct {
	State         string  `json:"state"`
	FeePPM        uint32  `json:"fee_ppm"`
	FeeFromBatch  uint64  `json:"fee_from_batch"`
	TickSize      string  `json:"tick_size"`
	MaxOrderValue *string `json:"max_order_value"`
	BandPPM       uint32  `json:"band_ppm"`
	BandReference *string `json:"band_reference"`
	Pause         string  `json:"pause"`
	Reopens       *string `json:"reopens"`
	Calendar      *uint32 `json:"calendar,omitempty"`
	PhaseSchedule
	// The indicative values are those of the auction that would end a call now.
	IndicativePrice     *string `json:"indicative_price,omitempty"`
	IndicativeVolume    *string `json:"indicative_volume,omitempty"`
	IndicativeImbalance *string `json:"indicative_imbalance,omitempty"`
	OfficialClose       *string `json:"official_close,omitempty"`
	CloseBatch          *uint64 `json:"close_batch,omitempty"`
	Batch               uint64  `json:"batch" table:"-"`
}

// readAtOneBatch sends both queries together, so that they rarely need a repetition, however long the round trip is.
func (s *Service) readAtOneBatch(ctx context.Context, id client.InstrumentID) (catalog *client.Catalog, market *kiwarav1.Market, err error) {
	for {
		var marketErr error
		var marketRead sync.WaitGroup
		marketRead.Go(func() { market, marketErr = s.Client.GetMarket(ctx, id) })
		catalog, err = s.LoadCatalog(ctx)
		marketRead.Wait()
		if err := cmp.Or(err, marketErr); err != nil || catalog.Batch == market.Batch {
			return catalog, market, err
		}
	}
}

// GetMarketSettings reads the current settings of the market with symbol.
func (s *Service) GetMarketSettings(ctx context.Context, symbol string) (MarketSettings, error) {
	instrument, err := s.FindInstrument(ctx, symbol)
	if err != nil {
		return MarketSettings{}, err
	}
	catalog, market, err := s.readAtOneBatch(ctx, instrument.ID)
	if err != nil {
		return MarketSettings{}, err
	}
	instrument, err = catalog.FindInstrument(symbol)
	if err != nil {
		return MarketSettings{}, err
	}
	status := newMarketStatus(instrument, market)
	settings := MarketSettings{
		State: status.GetState(), FeePPM: instrument.FeeRatePPM, FeeFromBatch: instrument.FeeFirstBatch, TickSize: instrument.FormatPrice(instrument.PriceStep),
		MaxOrderValue: formatUnlessZero(instrument.MaxOrderValue, catalog.Assets[instrument.Quote].FormatAmount),
		BandPPM:       instrument.BandPPM, BandReference: formatUnlessZero(market.Band.GetReference(), instrument.FormatPrice),
		Pause: instrument.Pause.String(), Reopens: status.Reopens, PhaseSchedule: status.PhaseSchedule, Batch: market.Batch,
	}
	settings.describeCalls(instrument, market)
	return settings, nil
}

func (s *MarketSettings) describeCalls(instrument *client.Instrument, market *kiwarav1.Market) {
	if listing := market.Listing; listing.GetCalendar() != 0 {
		s.Calendar = &listing.Calendar
	}
	if listing := market.Listing; listing.GetCloseBatch() != 0 {
		s.OfficialClose, s.CloseBatch = new(instrument.FormatPrice(listing.ClosePrice)), &listing.CloseBatch
	}
	if indicative := market.Indicative; indicative != nil {
		s.IndicativePrice = new(instrument.FormatPrice(indicative.Price))
		s.IndicativeVolume, s.IndicativeImbalance = new(instrument.FormatQuantity(indicative.Volume)), new(instrument.FormatQuantity(indicative.Imbalance))
	}
}

// Level is the open quantity at one price.
type Level struct {
	Price    string `json:"price"`
	Quantity string `json:"quantity"`
}

func formatLevels(instrument *client.Instrument, levels []*kiwarav1.Level) []Level {
	formatted := make([]Level, len(levels))
	for i, level := range levels {
		formatted[i] = Level{instrument.FormatPrice(level.Price), instrument.FormatQuantity(level.Quantity)}
	}
	return formatted
}

// DepthLevel is a Level of either side.
type DepthLevel struct {
	Side string `json:"side"`
	Level
	Batch uint64 `json:"batch" table:"-"`
}

// ListDepth lists the best ten levels of each side, or all if isFull, by decreasing price.
func (s *Service) ListDepth(ctx context.Context, symbol string, isFull bool) (list List[DepthLevel], err error) {
	instrument, err := s.FindInstrument(ctx, symbol)
	if err != nil {
		return list, err
	}
	depth, err := s.readDepth(ctx, instrument.ID, isFull)
	if err != nil {
		return list, err
	}
	list.Batch = depth.Batch
	for _, level := range slices.Backward(formatLevels(instrument, depth.Asks)) {
		list.Rows = append(list.Rows, DepthLevel{client.Sell.String(), level, depth.Batch})
	}
	for _, level := range formatLevels(instrument, depth.Bids) {
		list.Rows = append(list.Rows, DepthLevel{client.Buy.String(), level, depth.Batch})
	}
	return list, nil
}

func (s *Service) readDepth(ctx context.Context, instrument client.InstrumentID, isFull bool) (*kiwarav1.Depth, error) {
	if isFull {
		return s.Client.GetDepth(ctx, instrument)
	}
	market, err := s.Client.GetMarket(ctx, instrument)
	return &kiwarav1.Depth{Batch: market.GetBatch(), Bids: market.GetData().GetBids(), Asks: market.GetData().GetAsks()}, err
}

// Trade is an auction that traded.
type Trade struct {
	Time   string `json:"time"`
	Batch  uint64 `json:"batch"`
	Price  string `json:"price"`
	Volume string `json:"volume"`
}

// ListTrades lists up to limit auctions from lastBatch down. A lastBatch of 0 means the latest.
func (s *Service) ListTrades(ctx context.Context, symbol string, limit int, lastBatch uint64) (list List[Trade], err error) {
	if err := checkLimit(limit, kiwarav1.MaxPageLimit); err != nil {
		return list, err
	}
	instrument, err := s.FindInstrument(ctx, symbol)
	if err != nil {
		return list, err
	}
	list.NextBatch = lastBatch
	for range maxTradePages {
		page, err := s.Client.GetTrades(ctx, instrument.ID, list.NextBatch, uint32(limit-len(list.Rows)))
		if err != nil {
			return list, err
		}
		list.Batch, list.NextBatch = cmp.Or(list.Batch, page.Batch), page.NextBatch // The later pages have only older trades.
		for _, trade := range page.Trades {
			list.Rows = append(list.Rows, Trade{batchrange.FormatTime(trade.TimeMs), trade.Batch, instrument.FormatPrice(trade.Price), instrument.FormatQuantity(trade.Volume)})
		}
		if list.NextBatch == 0 || len(list.Rows) >= limit {
			break
		}
	}
	return list, nil
}

func checkLimit(limit, maxLimit int) error {
	if limit < 1 || limit > maxLimit {
		return newFieldError("limit", "is %d, expected 1 to %d", limit, maxLimit)
	}
	return nil
}
