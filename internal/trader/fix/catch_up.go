package fix

import (
	"context"
	"time"

	"kiwara.example/kiwara/client"
)

// findStartBatch returns a batch that is not before the network's last settled batch at the start, or the highest
// known one if the network has stopped. The batch of the first gateway is no such bound, because that gateway may lag.
func (b *bridge) findStartBatch(ctx context.Context) uint64 {
	if b.isCurrent.Load() {
		return 0
	}
	if err := b.client.CatchUp(ctx); err != nil && ctx.Err() == nil {
		b.Logger.Warn("no batch that was cut after the start has settled, so an order's status may be old", "batch", b.client.SettledBatch(), "error", err)
	}
	return b.client.SettledBatch()
}

// waitUntilCurrent returns once the state has the trader's records up to settledBatch, and the catalog has the
// instruments of the journal's orders. Before that, an order's status may be old, and its report impossible to build.
func (b *bridge) waitUntilCurrent(ctx context.Context, settledBatch uint64) {
	const warningInterval = 10 * time.Second
	warningTime, lastBatch := time.Now().Add(warningInterval), settledBatch
	for isSearched := false; ctx.Err() == nil; {
		var err error
		appliedBatch := readState(b.journal, func(s *state) uint64 { return *s.Batch })
		if appliedBatch < lastBatch && !isSearched {
			lastBatch, err = b.findLastRecords(ctx, appliedBatch, lastBatch)
			isSearched = err == nil
		}
		instrumentCount := readState(b.journal, func(s *state) int { return s.instrumentCount })
		if len(b.catalog.Load().Instruments) < instrumentCount {
			err = b.refreshCatalog(ctx)
		} else if appliedBatch >= lastBatch {
			return
		}
		if time.Now().After(warningTime) {
			warningTime = time.Now().Add(warningInterval)
			b.Logger.Warn("no FIX connection is accepted until the bridge has caught up", "batch", appliedBatch, "expected_batch", lastBatch,
				"instruments", len(b.catalog.Load().Instruments), "expected_instruments", instrumentCount, "error", err)
		}
		time.Sleep(retryInterval)
	}
}

// findLastRecords returns the last batch up to lastBatch with a record of the trader, or afterBatch if no later one
// has any. The settlement stream may skip the batches after it. After an error, it returns lastBatch.
func (b *bridge) findLastRecords(ctx context.Context, afterBatch, lastBatch uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for settlement, err := range b.client.ReadHistory(ctx, client.HistoryQuery{Trader: b.Trader.ID, FirstBatch: afterBatch + 1, LastBatch: lastBatch, NewestFirst: true}) {
		if err != nil {
			return lastBatch, err
		}
		return settlement.Batch, nil
	}
	return afterBatch, nil
}
