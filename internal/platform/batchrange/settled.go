package batchrange

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

const (
	// maxLeadBatches is how far a batch number may exceed the settled batch, as one from another gateway can.
	maxLeadBatches = 25
	// maxLeadTime is how far in the future a range may end for SelectSettled to wait for its end.
	maxLeadTime  = 2 * time.Second
	pollInterval = 100 * time.Millisecond
)

// Network is a running network.
type Network struct {
	GetSettledBatch func() (uint64, error)
	// FindBatch returns the first settled batch at or after instant, or else the next batch.
	FindBatch func(instant time.Time) (uint64, error)
}

// Selection is the settled part of a range. It is empty if FirstBatch exceeds LastBatch.
type Selection struct {
	FirstBatch, LastBatch uint64
	// IsPartial is set if the range ends at a future time, so that later batches will belong to it.
	IsPartial bool
}

// SelectSettled resolves a range. It waits for an end that is about to settle, and
// refuses a batch number that is far above the settled batch, such as a date without hyphens. It also refuses
// a partial range that starts in the future, because no batch number can continue that.
func SelectSettled(ctx context.Context, from, to Bound, network Network) (Selection, error) {
	for {
		selection, err := selectOnce(from, to, network)
		if err != nil || !selection.IsPartial {
			return selection, err
		}
		maxAwaitedMS := time.Now().Add(maxLeadTime).UnixMilli()
		isStartPending := from.Text != "" && selection.FirstBatch > selection.LastBatch
		if isStartPending && from.firstMS > maxAwaitedMS {
			return selection, fmt.Errorf("from is %s, expected a time that is not in the future", from.Text)
		}
		if !isStartPending && to.Text != "" && to.lastMS > maxAwaitedMS {
			return selection, nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return selection, fmt.Errorf("the end of the range has not settled after batch %d: %w", selection.LastBatch, ctx.Err())
		}
	}
}

func selectOnce(from, to Bound, network Network) (selection Selection, err error) {
	settledBatch, err := network.GetSettledBatch()
	if err != nil {
		return selection, err
	}
	if err := cmp.Or(from.checkBatch("from", settledBatch), to.checkBatch("to", settledBatch)); err != nil {
		return selection, err
	}
	selection.FirstBatch, selection.LastBatch = ResolveBounds(from, to, settledBatch, func(timeMS int64) uint64 {
		batch, findErr := network.FindBatch(time.UnixMilli(timeMS))
		err = cmp.Or(err, findErr)
		return batch
	})
	selection.IsPartial = !to.IsCovered(selection.LastBatch, settledBatch)
	selection.LastBatch = min(selection.LastBatch, settledBatch)
	return selection, err
}

func (b Bound) checkBatch(name string, settledBatch uint64) error {
	if b.Batch > settledBatch+maxLeadBatches {
		return fmt.Errorf("%s is batch %d, expected at most the settled batch %d, or a date such as 2030-01-31", name, b.Batch, settledBatch)
	}
	return nil
}

// GetNextBatch returns the batch at which a partial selection continues, and otherwise 0.
func (s Selection) GetNextBatch() uint64 {
	if !s.IsPartial {
		return 0
	}
	return max(s.FirstBatch, s.LastBatch+1)
}
