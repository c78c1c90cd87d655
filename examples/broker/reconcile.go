package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/shopspring/decimal"

	"kiwara.example/kiwara/client"
)

const (
	cursorPollInterval = 100 * time.Millisecond
	reconcileTimeout   = time.Minute
)

// books sums what a trader's accounts did in one day.
type books struct {
	// fills describes each fill by its ID.
	fills map[string]string
	// changes has the net change of each balance, by account and asset.
	changes map[string]decimal.Decimal
}

func newBooks() books { return books{map[string]string{}, map[string]decimal.Decimal{}} }

func (b books) addFill(id string, account client.AccountID, symbol, side, quantity, price, fee string) {
	b.fills[id] = fmt.Sprintf("account %d: %s %s %s at %s, fee %s", account, side, quantity, symbol, price, fee)
}

func (b books) addChange(account client.AccountID, asset *client.Asset, change decimal.Decimal) {
	key := fmt.Sprintf("%s of account %d", asset.Symbol, account)
	b.changes[key] = b.changes[key].Add(change.Round(int32(asset.Decimals)))
	if b.changes[key].IsZero() {
		delete(b.changes, key)
	}
}

// reconcileDropCopy fails unless the drop copy has the statement's fills, and its rows sum to the statement's balance changes.
func (d *tradingDay) reconcileDropCopy(ctx context.Context, databaseURL string) error {
	ctx, cancel := context.WithTimeout(ctx, reconcileTimeout)
	defer cancel()
	connection, err := pgx.Connect(ctx, databaseURL)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if err := d.waitForDropCopy(ctx, connection); err != nil {
		return fmt.Errorf("wait until the drop copy has batch %d: %w", d.lastBatch, err)
	}
	d.catalog, err = d.sdk.GetCatalog(ctx) // Another market or asset may have been added during the day.
	if err != nil {
		return err
	}
	copied, statement := newBooks(), newBooks()
	if err := errors.Join(d.readFills(ctx, connection, copied), d.readMovements(ctx, connection, copied), d.readStatement(ctx, statement)); err != nil {
		return err
	}
	if err := errors.Join(compareEntries(copied.fills, statement.fills), compareEntries(copied.changes, statement.changes)); err != nil {
		return err
	}
	log.Printf("batches %d to %d reconcile: %d fills, %d changed balances", d.firstBatch, d.lastBatch, len(copied.fills), len(copied.changes))
	return nil
}

func compareEntries[Value any](copied, statement map[string]Value) (err error) {
	all := maps.Clone(copied)
	maps.Copy(all, statement)
	for key := range all {
		if fmt.Sprint(copied[key]) != fmt.Sprint(statement[key]) {
			err = errors.Join(err, fmt.Errorf("%s is \"%v\" in the drop copy, and \"%v\" in the statement", key, copied[key], statement[key]))
		}
	}
	return err
}

func (d *tradingDay) waitForDropCopy(ctx context.Context, connection *pgx.Conn) error {
	for {
		var batch uint64
		err := connection.QueryRow(ctx, "SELECT batch FROM index_cursors WHERE name = $1", fmt.Sprint("trader ", d.trader)).Scan(&batch)
		if err != nil || batch >= d.lastBatch {
			return err
		}
		time.Sleep(cursorPollInterval)
	}
}

const dayCondition = " WHERE trader = $1 AND batch BETWEEN $2 AND $3"

func (d *tradingDay) readFills(ctx context.Context, connection *pgx.Conn, copied books) error {
	const query = `SELECT id, account, symbol, side, quantity::text, price::text, fee::text,
		quantity * direction, -quantity * price * direction - fee
		FROM fills, LATERAL (SELECT CASE side WHEN 'buy' THEN 1 ELSE -1 END AS direction) AS sides`
	var id, symbol, side, quantity, price, fee string
	var account client.AccountID
	var baseChange, quoteChange decimal.Decimal
	rows, _ := connection.Query(ctx, query+dayCondition, d.trader, d.firstBatch, d.lastBatch) // ForEachRow returns its error.
	_, err := pgx.ForEachRow(rows, []any{&id, &account, &symbol, &side, &quantity, &price, &fee, &baseChange, &quoteChange}, func() error {
		instrument, err := d.catalog.FindInstrument(symbol)
		if err == nil {
			copied.addFill(id, account, symbol, side, quantity, price, fee)
			copied.addChange(account, d.catalog.Assets[instrument.Base], baseChange)
			copied.addChange(account, d.catalog.Assets[instrument.Quote], quoteChange)
		}
		return err
	})
	return err
}

func (d *tradingDay) readMovements(ctx context.Context, connection *pgx.Conn, copied books) error {
	var account client.AccountID
	var symbol string
	var amount decimal.Decimal
	rows, _ := connection.Query(ctx, "SELECT account, asset, amount FROM movements"+dayCondition, d.trader, d.firstBatch, d.lastBatch)
	_, err := pgx.ForEachRow(rows, []any{&account, &symbol, &amount}, func() error {
		asset, err := d.catalog.FindAsset(symbol)
		if err == nil {
			copied.addChange(account, asset, amount)
		}
		return err
	})
	return err
}

// readStatement reads the records that kiwara statement prints.
func (d *tradingDay) readStatement(ctx context.Context, statement books) error {
	query := client.HistoryQuery{Trader: d.trader, FirstBatch: d.firstBatch, LastBatch: d.lastBatch, Kinds: []client.RecordKind{client.RecordFill, client.RecordPosting}}
	for settlement, err := range d.sdk.ReadHistory(ctx, query) {
		if err != nil {
			return err
		}
		for record := range settlement.Traders[0].All() {
			if record.Kind == client.RecordPosting {
				asset := d.catalog.Assets[record.Posting.Asset]
				statement.addChange(record.Posting.Account, asset, decimal.New(record.Posting.Delta, -int32(asset.Decimals)))
				continue
			}
			fill, instrument := &record.Fill, d.catalog.Instruments[record.Fill.Instrument]
			statement.addFill(fill.FormatID(settlement.Batch, d.trader), fill.Account, instrument.Symbol, fill.Side.String(),
				instrument.FormatQuantity(fill.Quantity), instrument.FormatPrice(fill.Price), d.catalog.Assets[instrument.Quote].FormatAmount(fill.Fee))
		}
	}
	return nil
}
