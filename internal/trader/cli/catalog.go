package cli

import (
	"context"
	"fmt"

	"kiwara.example/kiwara/client"
)

// Symbols, decimals, lots and ticks never change, so a catalog of any age converts correctly. A session loads a new
// one only for an entry that it lacks, or to show settings.

// LoadCatalog reads the catalog, and keeps it for later commands.
func (c *Connection) LoadCatalog(ctx context.Context) (*client.Catalog, error) {
	catalog, err := c.Client.GetCatalog(ctx)
	if err == nil {
		c.catalog.Store(catalog)
	}
	return catalog, err
}

func (s *session) loadCatalog(ctx context.Context) error {
	catalog, err := s.connection.LoadCatalog(ctx)
	if err == nil {
		s.catalog = catalog
	}
	return err
}

func findEntry[Entry any](ctx context.Context, s *session, find func(*client.Catalog, string) (*Entry, error), symbol string) (*Entry, error) {
	if entry, err := find(s.catalog, symbol); err == nil {
		return entry, nil
	}
	if err := s.loadCatalog(ctx); err != nil {
		return nil, err
	}
	return find(s.catalog, symbol)
}

func (s *session) findInstrument(ctx context.Context, symbol string) (*client.Instrument, error) {
	return findEntry(ctx, s, (*client.Catalog).FindInstrument, symbol)
}

// requireCatalogSize loads the catalog unless it has at least assetCount assets and instrumentCount instruments.
func (s *session) requireCatalogSize(ctx context.Context, assetCount, instrumentCount int) (err error) {
	isTooSmall := func() bool { return len(s.catalog.Assets) < assetCount || len(s.catalog.Instruments) < instrumentCount }
	if isTooSmall() {
		err = s.loadCatalog(ctx)
	}
	if err == nil && isTooSmall() {
		err = fmt.Errorf("the gateway named an asset or instrument that is not in its catalog of batch %d", s.catalog.Batch)
	}
	return err
}

// requireRecordEntries makes the catalog hold the asset or instrument that record names.
func (s *session) requireRecordEntries(ctx context.Context, record *client.Record) error {
	switch record.Kind {
	case client.RecordOrderOpened:
		return s.requireCatalogSize(ctx, 0, int(record.Order.Instrument)+1)
	case client.RecordFill:
		return s.requireCatalogSize(ctx, 0, int(record.Fill.Instrument)+1)
	case client.RecordMovement:
		return s.requireCatalogSize(ctx, int(record.Movement.Asset)+1, 0)
	case client.RecordPosting:
		return s.requireCatalogSize(ctx, int(record.Posting.Asset)+1, 0)
	default:
		return nil
	}
}
