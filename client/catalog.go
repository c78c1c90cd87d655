package client

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Catalog lists the assets and instruments as of Batch. Both lists are indexed by ID.
type Catalog struct {
	Batch       uint64
	Assets      []*Asset
	Instruments []*Instrument

	instrumentsBySymbol map[string]*Instrument
}

// Asset converts between decimal strings and the integer units of one asset.
type Asset struct {
	ID AssetID
	AssetDefinition
	unit step
}

// Instrument converts between decimal strings and the ticks and lots of one market. A decimal price
// is an amount of the quote asset for one whole base asset, and a decimal quantity is an amount of
// the base asset.
type Instrument struct {
	ID InstrumentID
	InstrumentDefinition
	Halted, Delisted bool
	// FeeFirstBatch is the first batch whose new orders pay FeeRatePPM.
	FeeFirstBatch uint64
	// PriceStep is the number of ticks that a limit must be a multiple of.
	PriceStep int64
	// MaxOrderValue is in units of Quote. It and BandPPM are 0 for no limit.
	MaxOrderValue int64
	BandPPM       uint32
	// Pause is the time from a move beyond the band to the reopening auction.
	Pause time.Duration
	// Calendar is 0 for none.
	Calendar uint8
	// Phase lasts until the Unix time PhaseEndMS, unless that is 0.
	Phase      Phase
	PhaseEndMS int64
	tick, lot  step
}

// NewCatalog validates and converts a gateway's reply.
func NewCatalog(message *kiwarav1.Catalog) (*Catalog, error) {
	catalog := &Catalog{Batch: message.Batch, instrumentsBySymbol: make(map[string]*Instrument, len(message.Instruments))}
	for id, asset := range message.Assets {
		if err := protocol.CheckRange("decimals", asset.Decimals, 0, protocol.MaxDecimals); err != nil {
			return nil, fmt.Errorf("asset %d: %w", id, err)
		}
		definition := AssetDefinition{Symbol: asset.Symbol, Decimals: uint8(asset.Decimals), IssuerAccount: AccountID(asset.IssuerAccount), Restricted: asset.Restricted}
		scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(asset.Decimals)), nil)
		unit := newStep("amount", "unit of "+asset.Symbol, new(big.Rat).SetFrac(big.NewInt(1), scale))
		catalog.Assets = append(catalog.Assets, &Asset{AssetID(id), definition, unit})
	}
	for id, instrument := range message.Instruments {
		definition := InstrumentDefinition{
			Symbol: instrument.Symbol, Base: AssetID(instrument.Base), Quote: AssetID(instrument.Quote),
			LotUnits: instrument.LotUnits, TickUnits: instrument.TickUnits, FeeRatePPM: instrument.FeeRatePpm,
		}
		listed, err := catalog.NewInstrument(InstrumentID(id), definition)
		if err != nil {
			return nil, fmt.Errorf("instrument %d: %w", id, err)
		}
		listed.Halted, listed.Delisted, listed.FeeFirstBatch = instrument.Halted, instrument.Delisted, instrument.FeeFirstBatch
		listed.PriceStep, listed.MaxOrderValue = max(1, instrument.PriceStep), instrument.MaxOrderValue
		listed.BandPPM, listed.Pause = instrument.BandPpm, time.Duration(instrument.PauseMs)*time.Millisecond
		listed.Calendar = uint8(instrument.Calendar)
		listed.Phase, listed.PhaseEndMS = Phase(instrument.Phase.GetPhase()), instrument.Phase.GetEndMs()
		catalog.Instruments, catalog.instrumentsBySymbol[definition.Symbol] = append(catalog.Instruments, listed), listed
	}
	return catalog, nil
}

// NewInstrument validates a definition on the assets of c, and returns its conversions. It does not add it to c.
func (c *Catalog) NewInstrument(id InstrumentID, definition InstrumentDefinition) (*Instrument, error) {
	if err := (*protocol.Instrument)(&definition).Validate(len(c.Assets)); err != nil {
		return nil, err
	}
	lotSize := c.Assets[definition.Base].unit.multiply(definition.LotUnits)
	tickValue := c.Assets[definition.Quote].unit.multiply(definition.TickUnits)
	return &Instrument{
		ID: id, InstrumentDefinition: definition, PriceStep: 1,
		tick: newStep("price", "tick size of "+definition.Symbol, new(big.Rat).Quo(tickValue, lotSize)),
		lot:  newStep("quantity", "lot size of "+definition.Symbol, lotSize),
	}, nil
}

// FindAsset returns the asset with symbol.
func (c *Catalog) FindAsset(symbol string) (*Asset, error) {
	if index := slices.IndexFunc(c.Assets, func(asset *Asset) bool { return asset.Symbol == symbol }); index >= 0 {
		return c.Assets[index], nil
	}
	return nil, fmt.Errorf("asset %.64q is not registered as of batch %d%s", symbol, c.Batch,
		suggestSymbol(symbol, mapSlice(c.Assets, func(asset *Asset) string { return asset.Symbol })))
}

// FindInstrument returns the instrument with symbol.
func (c *Catalog) FindInstrument(symbol string) (*Instrument, error) {
	if instrument := c.instrumentsBySymbol[symbol]; instrument != nil {
		return instrument, nil
	}
	return nil, fmt.Errorf("instrument %.64q is not listed as of batch %d%s", symbol, c.Batch,
		suggestSymbol(symbol, mapSlice(c.Instruments, func(instrument *Instrument) string { return instrument.Symbol })))
}

// suggestSymbol names the first of symbols that differs from typed only in case and separators, or returns "".
func suggestSymbol(typed string, symbols []string) string {
	removeSeparators := strings.NewReplacer("-", "", "/", "", "_", "", ".", "", " ", "").Replace
	typed = removeSeparators(typed)
	for _, symbol := range symbols {
		if strings.EqualFold(removeSeparators(symbol), typed) {
			return fmt.Sprintf("; did you mean %q?", symbol)
		}
	}
	return ""
}

// ParseAmount converts a positive decimal amount to units.
func (a *Asset) ParseAmount(text string) (int64, error) { return a.unit.parse(text) }

// FormatAmount converts units to a decimal amount with Decimals fractional digits.
func (a *Asset) FormatAmount(units int64) string { return a.unit.format(units) }

// ParsePrice converts a decimal price to ticks. It never rounds.
func (i *Instrument) ParsePrice(text string) (int64, error) { return i.tick.parse(text) }

// FormatPrice converts ticks to a decimal price.
func (i *Instrument) FormatPrice(ticks int64) string { return i.tick.format(ticks) }

// ParseQuantity converts a decimal quantity to lots. It never rounds.
func (i *Instrument) ParseQuantity(text string) (int64, error) { return i.lot.parse(text) }

// FormatQuantity converts lots to a decimal quantity.
func (i *Instrument) FormatQuantity(lots int64) string { return i.lot.format(lots) }

// ParseOrder returns a good-till-cancelled order without a ClientOrderID.
func (i *Instrument) ParseOrder(account AccountID, side Side, quantity, price string) (order Order, err error) {
	order = Order{Account: account, Instrument: i.ID, Side: side, TimeInForce: GoodTillCancelled}
	if order.Quantity, err = i.ParseQuantity(quantity); err != nil {
		return Order{}, err
	}
	if order.Price, err = i.ParsePrice(price); err != nil {
		return Order{}, err
	}
	if code := (*protocol.Instrument)(&i.InstrumentDefinition).CheckOrderSize(order.Price, order.Quantity); code != ResultOK {
		return Order{}, fmt.Errorf("quantity %s at price %s exceeds the order limits of %s: %s", quantity, price, i.Symbol, code)
	}
	return order, nil
}
