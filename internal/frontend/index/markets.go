package index

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/shopspring/decimal"
	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/client"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	marketCursorName    = "markets"
	marketFlushInterval = time.Second
	// marketBufferBatches bounds the memory of the batches that wait during a flush: about 3 MiB each with 3,000 active markets.
	marketBufferBatches = 64
)

// errNewListing ends a subscription that lacks a market.
var errNewListing = errors.New("a market has been listed")

// marketFollower writes the candles and the official closes of every market.
type marketFollower struct{ database *database }

func (m *marketFollower) getCursorName() string { return marketCursorName }

func (m *marketFollower) followBatches(ctx context.Context, exchange exchange, onCommit func()) error {
	return (&candleBuilder{database: m.database, exchange: exchange, onCommit: onCommit}).followBatches(ctx)
}

func (m *marketFollower) deleteRowsAfter(ctx context.Context, t *transaction, lastBatch uint64) (uint64, error) {
	completeBatch, err := deleteCandlesAfter(ctx, t, lastBatch)
	if err == nil {
		_, err = t.ExecContext(ctx, "DELETE FROM closes WHERE batch > $1", int64(completeBatch))
	}
	return completeBatch, err
}

// deleteCandlesAfter deletes every candle from the first hour that has a later batch, because a candle cannot lose an auction.
func deleteCandlesAfter(ctx context.Context, t *transaction, lastBatch uint64) (uint64, error) {
	var startMS sql.NullInt64
	err := t.QueryRowContext(ctx, "SELECT MIN(start_ms) FROM candles WHERE minutes = $1 AND last_batch > $2", hourMS/minuteMS, int64(lastBatch)).Scan(&startMS)
	if err != nil || !startMS.Valid {
		return lastBatch, err
	}
	var firstBatch uint64
	if err := t.QueryRowContext(ctx, "SELECT MIN(first_batch) FROM candles WHERE minutes = $1 AND start_ms = $2", hourMS/minuteMS, startMS.Int64).Scan(&firstBatch); err != nil {
		return 0, err
	}
	_, err = t.ExecContext(ctx, "DELETE FROM candles WHERE start_ms >= $1", startMS.Int64)
	return min(lastBatch, firstBatch-1), err
}

// candleBuilder holds the candles that can still change, from the stored cursor on.
type candleBuilder struct {
	database *database
	exchange exchange
	onCommit func()
	catalog  *client.Catalog

	// storedBatch is that of the stored cursor, and position the last batch in candles.
	storedBatch uint64
	position    cursor
	candles     map[candleKey]*candle
	// closes has those after storedBatch.
	closes rowSet
}

func (b *candleBuilder) followBatches(ctx context.Context) error {
	if err := b.loadCandles(ctx); err != nil {
		return err
	}
	for {
		if err := b.loadCatalog(ctx); err != nil {
			return err
		}
		if err := b.followCatalog(ctx); !errors.Is(err, errNewListing) {
			return err
		}
	}
}

// loadCandles reads the cursor, and the candles of the latest stored hour and minute.
func (b *candleBuilder) loadCandles(ctx context.Context) error {
	return b.database.runRead(ctx, func(t *transaction) (err error) {
		b.candles, b.closes = map[candleKey]*candle{}, rowSet{table: closeTable}
		b.position, err = t.readCursor(ctx, marketCursorName)
		b.storedBatch = b.position.batch
		for i := 0; i < len(storedLengthsMS) && err == nil; i++ {
			err = t.readCandles(ctx, storedLengthsMS[i], "start_ms = (SELECT MAX(start_ms) FROM candles WHERE minutes = $1)", nil, func(symbol string, stored *candle) {
				b.candles[candleKey{storedLengthsMS[i], stored.startMS, symbol}] = stored
			})
		}
		return err
	})
}

// loadCatalog stores the markets that the previous catalog lacked. The first one replaces them all, because a recovery can undo a listing.
func (b *candleBuilder) loadCatalog(ctx context.Context) error {
	catalog, err := b.exchange.GetCatalog(ctx)
	if err != nil {
		return err
	}
	markets := rowSet{table: marketTable}
	for _, instrument := range catalog.Instruments {
		if b.catalog == nil || int(instrument.ID) >= len(b.catalog.Instruments) {
			markets.addRow(instrument.Symbol, catalog.Assets[instrument.Base].Symbol, catalog.Assets[instrument.Quote].Symbol)
		}
	}
	// A catalog from before the cursor may lack markets that were listed in between.
	deletesUnlisted := b.catalog == nil && catalog.Batch >= b.position.batch
	b.catalog = catalog
	return b.database.runWrite(ctx, func(t *transaction) error {
		if deletesUnlisted {
			if err := t.deleteUnlistedMarkets(ctx, catalog); err != nil {
				return err
			}
		}
		return t.insertRows(ctx, markets)
	})
}

// deleteUnlistedMarkets keeps the rows of the markets in catalog, to which a user's foreign keys may refer.
func (t *transaction) deleteUnlistedMarkets(ctx context.Context, catalog *client.Catalog) error {
	var unlisted []string
	err := t.readRows(ctx, "SELECT symbol FROM markets", nil, func(rows *sql.Rows) error {
		var symbol string
		if err := rows.Scan(&symbol); err != nil {
			return err
		}
		if _, err := catalog.FindInstrument(symbol); err != nil {
			unlisted = append(unlisted, symbol)
		}
		return nil
	})
	for i := 0; i < len(unlisted) && err == nil; i++ {
		_, err = t.ExecContext(ctx, "DELETE FROM markets WHERE symbol = $1", unlisted[i])
	}
	return err
}

// followCatalog adds batches until one lists a market. IDs are consecutive, so a subscription to the next one shows that batch.
func (b *candleBuilder) followCatalog(ctx context.Context) error {
	query := client.MarketQuery{AfterBatch: new(b.position.batch), EveryBatch: true, BufferBatches: marketBufferBatches}
	for id := range len(b.catalog.Instruments) + 1 {
		query.Instruments = append(query.Instruments, client.InstrumentID(id))
	}
	group, groupContext := errgroup.WithContext(ctx)
	batches := make(chan *kiwarav1.SettledBatch)
	group.Go(func() error {
		for batch, err := range b.exchange.WatchMarkets(groupContext, query) {
			if err != nil {
				return err
			}
			select {
			case batches <- batch:
			case <-groupContext.Done():
			}
		}
		return groupContext.Err()
	})
	group.Go(func() (err error) {
		for flushes := time.Tick(marketFlushInterval); err == nil && groupContext.Err() == nil; {
			select {
			case batch := <-batches:
				err = b.addBatch(batch)
			case <-flushes:
				err = b.flushCandles(groupContext)
			case <-groupContext.Done():
			}
		}
		return err
	})
	if err := group.Wait(); !errors.Is(err, errNewListing) {
		return err
	}
	// Listings can follow each other faster than the flushes.
	if err := b.flushCandles(ctx); err != nil {
		return err
	}
	return errNewListing
}

// addBatch changes nothing if it returns errNewListing.
func (b *candleBuilder) addBatch(batch *kiwarav1.SettledBatch) error {
	for _, update := range batch.Markets {
		if int(update.Instrument) >= len(b.catalog.Instruments) {
			return errNewListing
		}
	}
	for _, update := range batch.Markets {
		if update.Data.GetVolume() == 0 {
			continue
		}
		instrument := b.catalog.Instruments[update.Instrument]
		auction, err := b.convertAuction(instrument, batch.Batch, update.Data)
		if err != nil {
			return fmt.Errorf("the auction of %s in batch %d: %w", instrument.Symbol, batch.Batch, err)
		}
		if end := update.CallEnded; end.GetOfficialClose() {
			b.closes.addRow(instrument.Symbol, int64(batch.Batch), batch.TimeMs, instrument.FormatPrice(end.Price), instrument.FormatQuantity(end.Volume))
		}
		for _, lengthMS := range storedLengthsMS {
			key := candleKey{lengthMS, truncateTime(batch.TimeMs, lengthMS), instrument.Symbol}
			if b.candles[key] == nil {
				b.candles[key] = &candle{startMS: key.startMS}
			}
			b.candles[key].addCandle(auction)
		}
	}
	b.position.batch, b.position.timeMS = batch.Batch, batch.TimeMs
	return nil
}

func (b *candleBuilder) convertAuction(instrument *client.Instrument, batch uint64, data *kiwarav1.MarketData) (*candle, error) {
	price, priceErr := decimal.NewFromString(instrument.FormatPrice(data.Price))
	volume, volumeErr := decimal.NewFromString(instrument.FormatQuantity(data.Volume))
	tickValue := decimal.New(instrument.TickUnits, -int32(b.catalog.Assets[instrument.Quote].Decimals))
	return &candle{
		open: amount{price}, high: amount{price}, low: amount{price}, close: amount{price}, volume: amount{volume},
		turnover:     amount{tickValue.Mul(decimal.NewFromInt(data.Price)).Mul(decimal.NewFromInt(data.Volume))},
		auctionCount: 1, firstBatch: batch, lastBatch: batch,
	}, errors.Join(priceErr, volumeErr)
}

// flushCandles stores the changed candles and the closes, and forgets the candles that have ended: a batch's time never decreases.
func (b *candleBuilder) flushCandles(ctx context.Context) error {
	if b.position.batch == b.storedBatch {
		return nil
	}
	changed := rowSet{table: candleTable}
	for key, current := range b.candles {
		if current.lastBatch > b.storedBatch {
			changed.addCandle(key, current)
		}
	}
	b.position.seenCut = b.exchange.GetSeenCut()
	if err := b.database.commitRows(ctx, b.storedBatch, b.position, changed, b.closes); err != nil {
		return err
	}
	b.storedBatch, b.closes.values = b.position.batch, nil
	maps.DeleteFunc(b.candles, func(key candleKey, _ *candle) bool { return key.startMS+key.lengthMS <= b.position.timeMS })
	b.onCommit()
	return nil
}
