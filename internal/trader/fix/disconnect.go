package fix

import (
	"context"
	"time"

	"github.com/quickfixgo/enum"
)

const cancelRetryInterval = time.Second

// HandleDisconnect marks the orders so far for cancellation, if Options.CancelOnDisconnect is set.
func (a *application) HandleDisconnect() {
	if a.CancelOnDisconnect {
		a.lastAbandonedID.Store(readState(a.journal, func(s *state) uint64 { return s.LastID }))
		a.cancelAbandonedOrders(true)
	}
}

// retryCancels repeats failed cancels until ctx ends. It also cancels the orders of an earlier process.
func (b *bridge) retryCancels(ctx context.Context) {
	for ticks := time.Tick(cancelRetryInterval); ctx.Err() == nil; {
		b.cancelAbandonedOrders(false)
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// cancelAbandonedOrders cancels the orders up to lastAbandonedID that have no pending cancel. Without includePending,
// it leaves those that the exchange has not opened to a later call.
func (b *bridge) cancelAbandonedOrders(includePending bool) {
	t := translator{nextID: b.client.NewOrderID(), entry: entry{TimeMS: time.Now().UnixMilli()}}
	if b.journal.stageEntry(func(s *state) *entry {
		t.state, t.nextID = s, max(t.nextID, s.LastID+1)
		for _, o := range s.listActiveOrders(orderScope{}) {
			if o.OrderID <= b.lastAbandonedID.Load() && len(o.PendingCancels) == 0 && (includePending || o.Status != enum.OrdStatus_PENDING_NEW) {
				t.addCancel(o.ClOrdID, o).Route = o.Route
			}
		}
		if len(t.entry.Requests) == 0 {
			return nil
		}
		return &t.entry
	}) == nil && b.journal.flush() == nil {
		b.submitBundles(t.listBundles())
	}
}
