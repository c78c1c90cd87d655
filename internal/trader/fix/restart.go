package fix

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/witness"
)

const (
	reasonRestarted = "the bridge restarted before the request reached a batch"
	// historyRetryInterval follows a failure of resolveRequests.
	historyRetryInterval = time.Second
)

// earlierRequests are those that were pending when the bridge started.
type earlierRequests struct {
	ids []uint64
	// afterBatch precedes every batch in which one can take effect.
	afterBatch uint64
}

func listEarlierRequests(s *state) earlierRequests {
	if len(s.Requests) == 0 || s.Batch == nil { // A damaged journal may have lost every batch.
		return earlierRequests{}
	}
	earlier := earlierRequests{slices.Sorted(maps.Keys(s.Requests)), *s.Batch}
	for _, r := range s.Requests {
		earlier.afterBatch = min(earlier.afterBatch, cmp.Or(r.AfterBatch, earlier.afterBatch))
	}
	return earlier
}

func (b *bridge) retryUntilResolved(ctx context.Context, earlier earlierRequests) {
	for {
		err := b.resolveRequests(ctx, earlier)
		if err == nil || ctx.Err() != nil {
			return
		}
		b.Logger.Warn("the requests from before the restart are still unresolved", "error", err)
		select {
		case <-time.After(historyRetryInterval):
		case <-ctx.Done():
		}
	}
}

// resolveRequests rejects the requests that have expired without an effect. An escrowed one can take effect without
// the process that sent it. The broker may repeat a rejected order, so two gateways must lack its opening.
func (b *bridge) resolveRequests(ctx context.Context, earlier earlierRequests) error {
	lastBatch, err := witness.FindExpiryBatch(ctx, b.Network)
	if err != nil {
		return err
	}
	for ctx.Err() == nil && readState(b.journal, func(s *state) bool { return *s.Batch < lastBatch }) {
		time.Sleep(retryInterval)
	}
	pendingIDs := readState(b.journal, func(s *state) []uint64 {
		return slices.DeleteFunc(slices.Clone(earlier.ids), func(id uint64) bool { return s.Requests[id] == nil })
	})
	if len(pendingIDs) == 0 {
		return nil
	}
	witnesses := witness.NewPool(ctx, b.Network, b.Trader)
	defer witnesses.Close()
	query := client.HistoryQuery{Trader: b.Trader.ID, FirstBatch: earlier.afterBatch + 1, LastBatch: lastBatch, Kinds: []client.RecordKind{client.RecordOrderOpened}}
	answers, err := witness.ReadTwice(ctx, witnesses, func(ctx context.Context, sdk *client.Client) ([]uint64, error) {
		return listOpenedIDs(ctx, sdk, query, pendingIDs)
	})
	if err != nil {
		return err
	}
	openedIDs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(answers...))))
	if len(openedIDs) > 0 {
		b.Logger.Error("a gateway omitted the opening of orders, which stay Pending New; reconcile them with kiwara statement", "order_ids", openedIDs)
	}
	failedIDs := slices.DeleteFunc(slices.Clone(pendingIDs), func(id uint64) bool { return slices.Contains(openedIDs, id) })
	b.commitReports(&entry{FailedIDs: failedIDs, Reason: reasonRestarted, TimeMS: time.Now().UnixMilli()})
	return nil
}

// listOpenedIDs returns the elements of sortedIDs that have an opening in the history that query selects.
func listOpenedIDs(ctx context.Context, sdk *client.Client, query client.HistoryQuery, sortedIDs []uint64) (openedIDs []uint64, err error) {
	if err := witness.WaitForBatch(ctx, sdk, query.LastBatch); err != nil {
		return nil, err
	}
	for settlement, err := range sdk.ReadHistory(ctx, query) {
		if err != nil {
			return nil, err
		}
		for _, records := range settlement.Traders {
			for record := range records.All() {
				if _, isPending := slices.BinarySearch(sortedIDs, record.Order.ClientOrderID); isPending && record.Kind == client.RecordOrderOpened {
					openedIDs = append(openedIDs, record.Order.ClientOrderID)
				}
			}
		}
	}
	return openedIDs, nil
}
