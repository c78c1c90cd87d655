package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	maxConcurrentDepthReads = 16
	snapshotRetryDelay      = 200 * time.Millisecond
)

// BookEvent holds the books that one batch has changed, by increasing instrument.
type BookEvent struct {
	Batch uint64
	// IsSnapshot is set if Books has every book, and batches since the previous event may have been skipped.
	IsSnapshot bool
	Books      []*Book
}

// WatchBooks yields a snapshot of the books of instruments, and then an event for each batch that changes a book or its state,
// until ctx ends or the loop breaks. The books are exact at every depth, across failovers. If the loop or the connection falls
// further behind than the ledger keeps changes, another snapshot follows. An error ends the sequence.
func (c *Client) WatchBooks(ctx context.Context, instruments ...InstrumentID) iter.Seq2[*BookEvent, error] {
	sorted := slices.Compact(slices.Sorted(slices.Values(instruments)))
	return func(yield func(*BookEvent, error) bool) {
		for {
			snapshot, err := c.waitForSnapshot(ctx, sorted)
			needsSnapshot := false
			if err == nil && yield(snapshot, nil) {
				needsSnapshot, err = c.followBooks(ctx, snapshot, sorted, yield)
			}
			if err != nil {
				yield(nil, err)
			}
			if !needsSnapshot {
				return
			}
		}
	}
}

// waitForSnapshot repeats readSnapshot after each transient error.
func (c *Client) waitForSnapshot(ctx context.Context, instruments []InstrumentID) (*BookEvent, error) {
	for {
		snapshot, err := c.readSnapshot(ctx, instruments)
		failure, _ := errors.AsType[*Error](err)
		if !failure.IsTransient() || c.Err() != nil {
			return snapshot, err
		}
		select {
		case <-time.After(max(snapshotRetryDelay, time.Duration(failure.RetryAfterMs)*time.Millisecond)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// readSnapshot reads every book at the batch of the first.
func (c *Client) readSnapshot(ctx context.Context, instruments []InstrumentID) (*BookEvent, error) {
	if len(instruments) == 0 {
		return nil, errors.New("instruments is empty, expected at least one")
	}
	snapshot := &BookEvent{IsSnapshot: true, Books: make([]*Book, len(instruments))}
	readBook := func(ctx context.Context, index int, batch *uint64) error {
		depth, err := c.readDepth(ctx, instruments[index], batch, true)
		if err == nil {
			snapshot.Books[index], err = newBook(instruments[index], depth)
		}
		return err
	}
	if err := readBook(ctx, 0, nil); err != nil {
		return nil, err
	}
	snapshot.Batch = snapshot.Books[0].Batch
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDepthReads)
	for index := 1; index < len(instruments); index++ {
		group.Go(func() error { return readBook(groupContext, index, &snapshot.Batch) })
	}
	return snapshot, group.Wait()
}

// followBooks yields the events after snapshot, whose books belong to instruments.
func (c *Client) followBooks(ctx context.Context, snapshot *BookEvent, instruments []InstrumentID, yield func(*BookEvent, error) bool) (needsSnapshot bool, err error) {
	books := slices.Clone(snapshot.Books)
	for batch, err := range c.watchStream(ctx, &kiwarav1.Subscribe{Instruments: convertAll[uint32](instruments), Books: true, AfterBatch: new(snapshot.Batch)}, defaultBufferBatches) {
		if IsBatchLost(err) && c.Err() == nil {
			return true, nil
		}
		if err != nil {
			return false, err
		}
		event := &BookEvent{Batch: batch.Batch}
		for _, update := range batch.Markets {
			index, isFound := slices.BinarySearch(instruments, InstrumentID(update.Instrument))
			if !isFound || update.Book == nil {
				return false, fmt.Errorf("the gateway sent an update of instrument %d in batch %d, expected the changes of a subscribed book", update.Instrument, batch.Batch)
			}
			if update.Book.Omitted {
				return true, nil
			}
			books[index], err = books[index].applyUpdate(batch.Batch, update)
			if err != nil {
				return false, err
			}
			event.Books = append(event.Books, books[index])
		}
		if len(event.Books) > 0 && !yield(event, nil) {
			break
		}
	}
	return false, nil
}
