package fix

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// cancelRepeatBatches is the age at which a cancel without an outcome no longer stands in for a further one. It is the
	// SDK's default expiry. An outcome may wait for a second gateway, and a repeated cancel is safe.
	cancelRepeatBatches = 25
	// shutdownCancelTimeout ends the cancels of a shutdown if no order has closed for this long.
	shutdownCancelTimeout = 30 * time.Second
)

// abandonedOrders are those of the connections that have ended under CancelOnDisconnect.
type abandonedOrders struct {
	// lastID is at least the ID of each request that placed or claimed one, and below that of any later request.
	lastID atomic.Uint64
	cancelRepeater
}

// hasCancelInFlight reports whether this process has requested a cancel of o that may still take effect.
func (s *state) hasCancelInFlight(o *order) bool {
	for _, id := range o.PendingCancels {
		if id > s.BarrierID && (s.Batch == nil || *s.Batch < s.Requests[id].AfterBatch+cancelRepeatBatches) {
			return true
		}
	}
	return false
}

// listOrders returns the current versions of the abandoned chains that are open or pending.
func (a *abandonedOrders) listOrders(s *state) (orders []*order) {
	lastID := a.lastID.Load()
	for _, orderID := range s.activeIDs {
		if orderID > lastID {
			break
		}
		if _, isClaimed := s.ClaimIDs[orderID]; !isClaimed && !s.isChainClosed(orderID) {
			orders = append(orders, s.getUnarchivedChain(orderID))
		}
	}
	for orderID, claimID := range s.ClaimIDs {
		if claimID <= lastID && !s.isChainClosed(orderID) {
			orders = append(orders, s.getUnarchivedChain(orderID))
		}
	}
	return orders
}

// sendCancels is sendDueCancels for the abandoned orders that are open or pending.
func (a *abandonedOrders) sendCancels(j *journal, settledBatch uint64, enqueue enqueueFunc) int {
	return a.sendDueCancels(j, a.listOrders, settledBatch, enqueue)
}

// HandleDisconnect abandons the orders so far, if Options.CancelOnDisconnect is set.
func (a *application) HandleDisconnect() {
	if a.CancelOnDisconnect {
		a.abandoned.lastID.Store(max(a.abandoned.lastID.Load(), a.lastSubmittedID.Load()))
		a.cancelAbandonedOrders()
	}
}

// cancelAbandonedOrders returns the number of abandoned orders that are open or pending.
func (b *bridge) cancelAbandonedOrders() int {
	return b.abandoned.sendCancels(b.journal, b.client.SettledBatch(), b.enqueueOperations)
}

// retryCancels runs until ctx ends.
func (b *bridge) retryCancels(ctx context.Context) {
	for ticks := time.Tick(retryInterval); ctx.Err() == nil; {
		b.cancelAbandonedOrders()
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// waitForCancels returns once no abandoned order is left, the client has stopped, or shutdownCancelTimeout has passed.
func (b *bridge) waitForCancels() {
	lastCount, deadline := 0, time.Time{}
	for orderCount := b.cancelAbandonedOrders(); orderCount > 0 && b.client.Err() == nil; orderCount = b.cancelAbandonedOrders() {
		if orderCount != lastCount {
			lastCount, deadline = orderCount, time.Now().Add(shutdownCancelTimeout)
		} else if time.Now().After(deadline) {
			return
		}
		time.Sleep(retryInterval)
	}
}

// checkOrdersClosed fails if an abandoned order may be open, and logs each.
func (b *bridge) checkOrdersClosed() error {
	const maxNamedOrders = 20
	ids := readState(b.journal, func(s *state) (ids []uint64) {
		for _, o := range b.abandoned.listOrders(s) {
			b.Logger.Error("an order may still be open", "cl_ord_id", o.ClOrdID, "order", o.ClientOrderID)
			ids = append(ids, o.ClientOrderID)
		}
		return ids
	})
	if len(ids) == 0 {
		return nil
	}
	return fmt.Errorf("%d orders may still be open despite --cancel-on-disconnect, among them %v, and the log names each; restart the bridge, or use kiwara order cancel",
		len(ids), ids[:min(len(ids), maxNamedOrders)])
}
