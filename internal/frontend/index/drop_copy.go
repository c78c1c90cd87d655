package index

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const dropCopyPollInterval = 200 * time.Millisecond

// dropCopy writes one trader's fills and movements. It reads pages of the history, so a slow database makes it buffer nothing.
type dropCopy struct {
	database *database
	trader   client.TraderID
	key      client.PublicKey
}

func (d *dropCopy) getCursorName() string { return fmt.Sprint("trader ", d.trader) }

func (d *dropCopy) followBatches(ctx context.Context, exchange exchange, onCommit func()) error {
	position, err := d.database.readCursor(ctx, d.getCursorName())
	if err != nil {
		return err
	}
	service, polls := trading.NewService(exchange, d.trader), time.Tick(dropCopyPollInterval)
	for {
		settledBatch, err := service.ReadSettledBatch(ctx)
		if err != nil {
			return err
		}
		for position.batch < settledBatch {
			position, err = d.copyPage(ctx, exchange, service, position, settledBatch)
			if err != nil {
				return err
			}
			onCommit()
		}
		select {
		case <-polls:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// copyPage stores some of the batches after previous, up to the settled lastBatch, and returns the new cursor.
func (d *dropCopy) copyPage(ctx context.Context, exchange exchange, service *trading.Service, previous cursor, lastBatch uint64) (cursor, error) {
	page, err := exchange.GetHistory(ctx, client.HistoryQuery{Trader: d.trader, FirstBatch: previous.batch + 1, LastBatch: lastBatch, Kinds: trading.TransactionKinds})
	if err != nil {
		return previous, err
	}
	if err := d.checkKeyScope(ctx, exchange); err != nil {
		return previous, err
	}
	next := cursor{name: previous.name, batch: lastBatch, timeMS: previous.timeMS, seenCut: exchange.GetSeenCut()}
	if page.Next != nil {
		next.batch = page.Next.FirstBatch - 1
	}
	fills, movements := rowSet{table: fillTable}, rowSet{table: movementTable}
	for _, settlement := range page.Settlements {
		next.timeMS = settlement.TimeMS
		if err := d.addRows(ctx, service, settlement, &fills, &movements); err != nil {
			return previous, err
		}
	}
	return next, d.database.commitRows(ctx, previous.batch, next, fills, movements)
}

// checkKeyScope fails if the gateway omits accounts from the history, whose rows the cursor would skip for good.
// It follows each page, because a key can be added again with another scope.
func (d *dropCopy) checkKeyScope(ctx context.Context, exchange exchange) error {
	keys, err := exchange.GetKeys(ctx, d.trader)
	for _, key := range keys {
		if scope := key.Scope; bytes.Equal(key.Key, d.key[:]) && !trading.HasAllAccounts(scope) {
			message := fmt.Sprintf("--key reads only the accounts %d to %d, expected a key for all accounts of trader %d", scope.FirstAccount, scope.LastAccount, d.trader)
			return &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, Message: message}
		}
	}
	return err
}

// addRows numbers the rows of one batch in the order of the statement.
func (d *dropCopy) addRows(ctx context.Context, service *trading.Service, settlement *client.Settlement, fills, movements *rowSet) error {
	trader, batch, sequence := int64(d.trader), int64(settlement.Batch), int64(0)
	for _, records := range settlement.Traders {
		for record := range records.All() {
			row, err := service.FormatStatementRow(ctx, settlement, record)
			if err != nil {
				return err
			}
			if record.Kind == client.RecordFill {
				fills.addRow(trader, batch, sequence, settlement.TimeMS, *row.ID, int64(row.Account),
					strconv.FormatUint(*row.Order, 10), *row.Symbol, *row.Side, *row.Quantity, *row.Price, *row.Fee)
			} else {
				movements.addRow(trader, batch, sequence, settlement.TimeMS, row.ID, int64(row.Account),
					row.Type, row.Asset, row.Amount, row.Counterparty, replaceUnstorableBytes(row.Reference))
			}
			sequence++
		}
	}
	return nil
}

// replaceUnstorableBytes keeps another trader's text from stopping the drop copy: PostgreSQL refuses NUL and invalid UTF-8.
func replaceUnstorableBytes(text *string) *string {
	const replacement = "\uFFFD"
	if text == nil {
		return nil
	}
	return new(strings.ReplaceAll(strings.ToValidUTF8(*text, replacement), "\x00", replacement))
}

func (d *dropCopy) deleteRowsAfter(ctx context.Context, t *transaction, lastBatch uint64) (uint64, error) {
	for _, shortened := range []*table{fillTable, movementTable} {
		if _, err := t.ExecContext(ctx, "DELETE FROM "+shortened.name+" WHERE trader = $1 AND batch > $2", int64(d.trader), int64(lastBatch)); err != nil {
			return 0, err
		}
	}
	return lastBatch, nil
}
