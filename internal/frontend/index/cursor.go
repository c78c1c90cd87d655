package index

import (
	"context"
	"errors"
	"fmt"

	"kiwara.example/kiwara/client"
)

// errCursorMoved means that another process has written these batches, or that a commit whose reply was lost has.
var errCursorMoved = errors.New("the stored cursor is no longer the one that this process read")

// cursor says how far one follower's tables are complete. It changes only in the transaction that changes their rows.
type cursor struct {
	name  string
	batch uint64
	// timeMS is the time of the last batch that the follower has received, which may precede batch.
	timeMS int64
	// seenCut lets the next process detect that the nodes were restored, and have settled batch again.
	seenCut client.SeenCut
}

// createCursor keeps an existing one.
func (t *transaction) createCursor(ctx context.Context, name string, afterBatch uint64) error {
	return t.insertRows(ctx, rowSet{cursorTable, []any{name, int64(afterBatch), 0, 0, 0}})
}

func (t *transaction) readCursor(ctx context.Context, name string) (cursor, error) {
	stored := cursor{name: name}
	row := t.QueryRowContext(ctx, "SELECT batch, time_ms, seen_batch, seen_time_ms FROM index_cursors WHERE name = $1", name)
	if err := row.Scan(&stored.batch, &stored.timeMS, &stored.seenCut.Batch, &stored.seenCut.TimeMS); err != nil {
		return stored, fmt.Errorf("read the cursor %q: %w", name, err)
	}
	return stored, nil
}

func (d *database) readCursor(ctx context.Context, name string) (stored cursor, err error) {
	err = d.runRead(ctx, func(t *transaction) error {
		stored, err = t.readCursor(ctx, name)
		return err
	})
	return stored, err
}

// replaceCursor is a compare-and-set. It comes first in its transaction, so that a competing one waits before it writes a row.
func (t *transaction) replaceCursor(ctx context.Context, previousBatch uint64, next cursor) error {
	result, err := t.ExecContext(ctx, "UPDATE index_cursors SET batch = $1, time_ms = $2, seen_batch = $3, seen_time_ms = $4 WHERE name = $5 AND batch = $6",
		int64(next.batch), next.timeMS, int64(next.seenCut.Batch), next.seenCut.TimeMS, next.name, int64(previousBatch))
	if err != nil {
		return err
	}
	rowCount, err := result.RowsAffected()
	if err == nil && rowCount == 0 {
		return errCursorMoved
	}
	return err
}

// commitRows stores the rows of the whole batches after previousBatch, up to next, or nothing.
func (d *database) commitRows(ctx context.Context, previousBatch uint64, next cursor, rowSets ...rowSet) error {
	return d.runWrite(ctx, func(t *transaction) error {
		err := t.replaceCursor(ctx, previousBatch, next)
		for i := 0; i < len(rowSets) && err == nil; i++ {
			err = t.insertRows(ctx, rowSets[i])
		}
		return err
	})
}
