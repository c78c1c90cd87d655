// Package trading holds what the command line and the REST bridge share: one trader's requests and replies, with
// symbols and decimal strings, on the Go SDK.
//
// The JSON tags name the fields in both interfaces. A request's field is required unless it may be omitted. 64-bit IDs
// are strings, because a JavaScript number holds only 53 bits. A text table omits the fields with the tag table:"-".
package trading

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// ErrNotCached is the error of a service from WithoutQueries that needs a query.
var ErrNotCached = errors.New("the request names a symbol or needs an account that is not cached")

// Service is safe for concurrent use.
type Service struct {
	Client Exchange
	// Trader is unused by the reads of public data.
	Trader client.TraderID
	// DialGateway is used only to resolve a keyed handle.
	DialGateway GatewayDialer

	*cache
	usesOnlyCache bool
	// keySearches has one element for each search in progress.
	keySearches chan struct{}
}

// cache holds what never changes once it exists.
type cache struct {
	// catalog may be old or empty. Symbols, decimals, lots and ticks never change, so it is loaded again only for an
	// entry that it lacks, or to show settings.
	catalog atomic.Pointer[client.Catalog]
	// firstAccount is nil until a request has needed it.
	firstAccount atomic.Pointer[client.AccountID]
}

// NewService makes no request.
func NewService(exchange Exchange, trader client.TraderID) *Service {
	s := &Service{Client: exchange, Trader: trader, cache: &cache{}, keySearches: make(chan struct{}, maxKeySearches)}
	s.catalog.Store(&client.Catalog{})
	return s
}

// WithoutQueries returns a service that shares the cache of s, and with which Request.BuildOperation never blocks.
func (s *Service) WithoutQueries() *Service {
	return &Service{Client: s.Client, Trader: s.Trader, cache: s.cache, usesOnlyCache: true}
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
	if s.usesOnlyCache {
		return nil, ErrNotCached
	}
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

// FindQuoteAsset returns the asset of the prices and fees of the instrument with symbol.
func (s *Service) FindQuoteAsset(ctx context.Context, symbol string) (*client.Asset, error) {
	instrument, err := s.FindInstrument(ctx, symbol)
	if err != nil {
		return nil, err
	}
	return s.getAsset(ctx, instrument.Quote)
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
	if s.usesOnlyCache {
		return 0, ErrNotCached
	}
	trader, err := s.LoadTrader(ctx)
	if err != nil {
		return 0, err
	}
	if len(trader.Accounts) == 0 {
		return 0, fmt.Errorf("trader %d has no account as of batch %d", s.Trader, trader.Batch)
	}
	return *s.firstAccount.Load(), nil
}

// LoadTrader reads the trader, and keeps its first account for later requests.
func (s *Service) LoadTrader(ctx context.Context) (*kiwarav1.Trader, error) {
	trader, err := s.Client.GetTrader(ctx, s.Trader)
	if err == nil && len(trader.Accounts) > 0 {
		s.firstAccount.Store(new(client.AccountID(trader.Accounts[0].First)))
	}
	return trader, err
}

// formatUnlessZero returns nil for 0.
func formatUnlessZero(value int64, format func(int64) string) *string {
	if value == 0 {
		return nil
	}
	return new(format(value))
}
