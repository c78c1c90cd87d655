// Package trading holds what the command line and the REST bridge share: one trader's requests and replies, with
// symbols and decimal strings, on the Go SDK.
//
// The JSON tags name the fields in both interfaces. A request's field is required unless it may be omitted. 64-bit IDs
// are strings, because a JavaScript number holds only 53 bits. A text table omits the fields with the tag table:"-".
package trading

import (
	"context"
	"fmt"
	"sync/atomic"

	"kiwara.example/kiwara/client"
)

// Service is safe for concurrent use.
type Service struct {
	Client *client.Client
	// Trader is unused by the reads of public data.
	Trader client.TraderID

	// catalog may be old or empty. Symbols, decimals, lots and ticks never change, so it is loaded again only for an
	// entry that it lacks, or to show settings.
	catalog atomic.Pointer[client.Catalog]
	// firstAccount is nil until a request has needed it. It never changes.
	firstAccount atomic.Pointer[client.AccountID]
	// isCaughtUp is set once the reads include every batch that an earlier process can have seen.
	isCaughtUp atomic.Bool
}

// MarkCaughtUp records that client.Client.WaitForEarlierBatches has succeeded.
func (s *Service) MarkCaughtUp() { s.isCaughtUp.Store(true) }

// catchUp precedes a read whose result becomes part of an operation, because the first gateway may lag.
func (s *Service) catchUp(ctx context.Context) error {
	if s.isCaughtUp.Load() {
		return nil
	}
	if err := s.Client.CatchUp(ctx); err != nil {
		return err
	}
	s.MarkCaughtUp()
	return nil
}

// NewService makes no request.
func NewService(sdk *client.Client, trader client.TraderID) *Service {
	s := &Service{Client: sdk, Trader: trader}
	s.catalog.Store(&client.Catalog{})
	return s
}

// FieldError reports an invalid field of a request.
type FieldError struct {
	Field string
	// Problem follows the field's name in the message.
	Problem string
}

func (e *FieldError) Error() string { return e.Field + " " + e.Problem }

func newFieldError(field, format string, arguments ...any) error {
	return &FieldError{field, fmt.Sprintf(format, arguments...)}
}

// List is the result of a read.
type List[Row any] struct {
	Rows  []Row
	Batch uint64
	// NextBatch, unless it is 0, is the batch at which a list that ended early continues.
	NextBatch uint64
}

// LoadCatalog reads the current catalog, and keeps it for later requests.
func (s *Service) LoadCatalog(ctx context.Context) (*client.Catalog, error) {
	catalog, err := s.Client.GetCatalog(ctx)
	if err == nil {
		s.catalog.Store(catalog)
	}
	return catalog, err
}

func findEntry[Entry any](ctx context.Context, s *Service, find func(*client.Catalog) (Entry, error)) (Entry, error) {
	entry, err := find(s.catalog.Load())
	if err == nil {
		return entry, nil
	}
	catalog, err := s.LoadCatalog(ctx)
	if err != nil {
		return entry, err
	}
	return find(catalog)
}

// FindInstrument returns the instrument with symbol. Its settings may be old.
func (s *Service) FindInstrument(ctx context.Context, symbol string) (*client.Instrument, error) {
	return findEntry(ctx, s, func(catalog *client.Catalog) (*client.Instrument, error) { return catalog.FindInstrument(symbol) })
}

// ParseAmount converts a decimal amount of the asset with symbol to units.
func (s *Service) ParseAmount(ctx context.Context, symbol, amount string) (client.AssetID, int64, error) {
	asset, err := findEntry(ctx, s, func(catalog *client.Catalog) (*client.Asset, error) { return catalog.FindAsset(symbol) })
	if err != nil {
		return 0, 0, err
	}
	units, err := asset.ParseAmount(amount)
	return asset.ID, units, err
}

// listing is an instrument with its quote asset.
type listing struct {
	*client.Instrument
	quote *client.Asset
}

func (s *Service) getListing(ctx context.Context, id client.InstrumentID) (listing, error) {
	return findEntry(ctx, s, func(catalog *client.Catalog) (listing, error) {
		if int(id) >= len(catalog.Instruments) {
			return listing{}, fmt.Errorf("the gateway named instrument %d, which is not in its catalog of batch %d", id, catalog.Batch)
		}
		instrument := catalog.Instruments[id]
		return listing{instrument, catalog.Assets[instrument.Quote]}, nil
	})
}

func (s *Service) getAsset(ctx context.Context, id client.AssetID) (*client.Asset, error) {
	return findEntry(ctx, s, func(catalog *client.Catalog) (*client.Asset, error) {
		if int(id) >= len(catalog.Assets) {
			return nil, fmt.Errorf("the gateway named asset %d, which is not in its catalog of batch %d", id, catalog.Batch)
		}
		return catalog.Assets[id], nil
	})
}

// ResolveAccount returns *account, or the trader's first account if account is nil.
func (s *Service) ResolveAccount(ctx context.Context, account *client.AccountID) (client.AccountID, error) {
	if account != nil {
		return *account, nil
	}
	if first := s.firstAccount.Load(); first != nil {
		return *first, nil
	}
	trader, err := s.Client.GetTrader(ctx, s.Trader)
	if err != nil {
		return 0, err
	}
	if len(trader.Accounts) == 0 {
		return 0, fmt.Errorf("trader %d has no account as of batch %d", s.Trader, trader.Batch)
	}
	first := client.AccountID(trader.Accounts[0].First)
	s.firstAccount.Store(&first)
	return first, nil
}

// formatUnlessZero returns nil for 0.
func formatUnlessZero(value int64, format func(int64) string) *string {
	if value == 0 {
		return nil
	}
	return new(format(value))
}
