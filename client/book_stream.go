package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

var errChangesOmitted = errors.New("the gateway no longer has the changes of a book")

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

func newBookSubscription(instruments []InstrumentID, afterBatch uint64) *kiwarav1.Subscribe {
	return &kiwarav1.Subscribe{Instruments: convertAll[uint32](instruments), Books: true, AfterBatch: &afterBatch}
}

// followBooks yields the events after snapshot, whose books belong to instruments.
func (c *Client) followBooks(ctx context.Context, snapshot *BookEvent, instruments []InstrumentID, yield func(*BookEvent, error) bool) (needsSnapshot bool, err error) {
	books := slices.Clone(snapshot.Books)
	for batch, err := range c.watchStream(ctx, newBookSubscription(instruments, snapshot.Batch), defaultBufferBatches) {
		if IsBatchLost(err) && c.Err() == nil {
			return true, nil
		}
		if err != nil {
			return false, err
		}
		changed, err := applyBatch(books, instruments, batch, (*Book).applyUpdate)
		if errors.Is(err, errChangesOmitted) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
		if len(changed) > 0 && !yield(&BookEvent{Batch: batch.Batch, Books: changed}, nil) {
			break
		}
	}
	return false, nil
}

// applyBatch replaces the elements of books that batch changes with the result of apply. books belong to a prefix of instruments.
func applyBatch(
	books []*Book, instruments []InstrumentID, batch *kiwarav1.SettledBatch, apply func(*Book, uint64, *kiwarav1.MarketUpdate) (*Book, error),
) (changed []*Book, err error) {
	for _, update := range batch.Markets {
		index, isFound := slices.BinarySearch(instruments, InstrumentID(update.Instrument))
		switch {
		case !isFound || update.Book == nil:
			return nil, fmt.Errorf("the gateway sent an update of instrument %d in batch %d, expected the changes of a subscribed book", update.Instrument, batch.Batch)
		case index >= len(books):
			continue
		case update.Book.Omitted:
			return nil, errChangesOmitted
		}
		books[index], err = apply(books[index], batch.Batch, update)
		if err != nil {
			return nil, err
		}
		changed = append(changed, books[index])
	}
	return changed, nil
}
