package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// snapshotPartBooks are read at one batch, which stays readable for a limited time.
	snapshotPartBooks       = 32
	maxConcurrentDepthReads = 16
	snapshotRetryDelay      = 200 * time.Millisecond
)

// snapshotReader reads books in parts, each at the latest batch. A stream keeps the earlier parts at that batch.
type snapshotReader struct {
	client      *Client
	instruments []InstrumentID
	// books belong to a prefix of instruments, and are exact at batch.
	books []*Book
	batch uint64
	// receiveBatch and stopStream are nil until the second part. received, if set, follows batch.
	receiveBatch func() (*kiwarav1.SettledBatch, error, bool)
	stopStream   func()
	received     *kiwarav1.SettledBatch
}

// waitForSnapshot repeats a part after a transient error, and all parts if their changes are lost.
func (c *Client) waitForSnapshot(ctx context.Context, instruments []InstrumentID) (*BookEvent, error) {
	if len(instruments) == 0 {
		return nil, errors.New("instruments is empty, expected at least one")
	}
	reader := &snapshotReader{client: c, instruments: instruments}
	defer reader.reset()
	for len(reader.books) < len(instruments) {
		err := reader.readPart(ctx)
		failure, _ := errors.AsType[*Error](err)
		switch {
		case err == nil:
			continue
		case c.Err() != nil:
			return nil, err
		case errors.Is(err, errChangesOmitted):
			reader.reset()
		case !failure.IsTransient():
			return nil, err
		}
		select {
		case <-time.After(max(snapshotRetryDelay, time.Duration(failure.GetRetryAfterMs())*time.Millisecond)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	for _, book := range reader.books {
		book.Batch = reader.batch
	}
	return &BookEvent{Batch: reader.batch, IsSnapshot: true, Books: reader.books}, nil
}

func (r *snapshotReader) reset() {
	if r.stopStream != nil {
		r.stopStream()
	}
	*r = snapshotReader{client: r.client, instruments: r.instruments}
}

// readPart reads the next books at the batch of their first.
func (r *snapshotReader) readPart(ctx context.Context) error {
	instruments := r.instruments[len(r.books):]
	part := make([]*Book, min(len(instruments), snapshotPartBooks))
	readBook := func(ctx context.Context, index int, batch *uint64) error {
		depth, err := r.client.readDepth(ctx, instruments[index], batch, true)
		if err == nil {
			part[index], err = newBook(instruments[index], depth)
		}
		return err
	}
	if err := readBook(ctx, 0, nil); err != nil {
		return err
	}
	batch := part[0].Batch
	if err := r.advanceTo(ctx, batch); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDepthReads)
	for index := 1; index < len(part); index++ {
		group.Go(func() error { return readBook(groupContext, index, &batch) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	r.books = append(r.books, part...)
	return nil
}

// advanceTo applies the changes up to batch to the books that have been read.
func (r *snapshotReader) advanceTo(ctx context.Context, batch uint64) error {
	if batch < r.batch {
		return fmt.Errorf("the gateway sent a book of batch %d, expected at least batch %d", batch, r.batch)
	}
	for len(r.books) > 0 && r.batch < batch {
		if err := r.ensureReceived(ctx); err != nil {
			return err
		}
		if r.received.Batch > batch {
			break
		}
		if _, err := applyBatch(r.books, r.instruments, r.received, (*Book).applyToSnapshot); err != nil {
			return err
		}
		r.batch, r.received = r.received.Batch, nil
	}
	r.batch = batch
	return nil
}

func (r *snapshotReader) ensureReceived(ctx context.Context) (err error) {
	if r.receiveBatch == nil {
		request := newBookSubscription(r.instruments, r.batch)
		request.EveryBatch = true
		r.receiveBatch, r.stopStream = iter.Pull2(r.client.watchStream(ctx, request, defaultBufferBatches))
	}
	if r.received == nil {
		r.received, err, _ = r.receiveBatch()
	}
	if failure, _ := errors.AsType[*Error](err); IsBatchLost(err) || failure.IsTransient() {
		return errChangesOmitted // The stream has ended.
	}
	return err
}
