package fix

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/quickfixgo/enum"

	"kiwara.example/kiwara/client"
)

const (
	// cancelRepeatBatches is the age at which a cancel without an outcome no longer stands in for a further one. It is the
	// SDK's default expiry. An outcome may wait for a second gateway, and a repeated cancel is safe.
	cancelRepeatBatches = 25
	// firstRepeatBatches replaces it for the first repetition. The SDK does not resend a refused cancel that a later envelope
	// has overtaken, and reports that only at its expiry. Further early repetitions would add to an overload.
	firstRepeatBatches = 5
	// shutdownCancelTimeout ends the cancels of a shutdown if no order has closed for this long.
	shutdownCancelTimeout = 30 * time.Second
	maxNamedOrders        = 20
)

var errDisconnected = errors.New("the FIX connection ended before the request was sent")

// abandonedOrders are those of the connections and processes that have ended under CancelOnDisconnect. Their cancels are
// not requests: they have no answer, need no journal entry and no generation, and are repeated until the order closes.
type abandonedOrders struct {
	// lastID is at least the OrderID of each, and below that of any later order. The journal's mutex guards it.
	lastID uint64
	// openedBatches has the OpenedBatch of the trader's open orders at the start, by client order ID. It is nil once the
	// session has opened. The journal's mutex guards it.
	openedBatches map[uint64]uint64
	// mutex is also held while a request is enqueued, so that no cancel follows the quote that takes its ID.
	mutex sync.Mutex
	// cancels has, by OrderID, the last cancel that is not known to have failed.
	cancels map[uint64]sentCancel
	// appliedBatch is the last that has applied one. While the quota spreads them over batches, the others are not repeated.
	appliedBatch uint64
	// isClosing is set from the end of a connection until its last requests have been flushed.
	isClosing bool
}

type sentCancel struct {
	// afterBatch had settled when it was sent.
	afterBatch uint64
	// targetID was its first target, and isPendingNew the chain's status.
	targetID     uint64
	isPendingNew bool
	// isRepetition is set if an equal cancel had no outcome.
	isRepetition bool
}

func (c sentCancel) getRepeatBatches() uint64 {
	if c.isRepetition {
		return cancelRepeatBatches
	}
	return firstRepeatBatches
}

// listOrders returns the current versions of the abandoned chains that are open or pending. Those of a fenced process
// belong to its successor.
func (a *abandonedOrders) listOrders(s *state) (orders []*order) {
	if s.Session.isFenced() {
		return nil
	}
	for _, orderID := range s.activeIDs {
		if orderID > a.lastID && len(s.SupersededIDs) == 0 {
			break
		}
		if (orderID <= a.lastID || s.SupersededIDs[orderID]) && !s.isChainClosed(orderID) {
			orders = append(orders, s.getResidentChain(orderID))
		}
	}
	return orders
}

// hasUnappliedOpening reports whether cancel would close an order whose opening s lacks. That may be another client's
// replacement, which keeps the client order ID.
func (a *abandonedOrders) hasUnappliedOpening(s *state, cancel *request) bool {
	return a.openedBatches != nil && slices.ContainsFunc(cancel.listTargetIDs(), func(targetID uint64) bool {
		return a.openedBatches[s.Orders[targetID].ClientOrderID] > *s.Batch
	})
}

// loadOpenedBatches precedes the first cancel of a start. If the read fails, no cancel waits for the replay.
func (b *bridge) loadOpenedBatches(ctx context.Context) {
	if !b.CancelOnDisconnect || b.isFirstStart {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	open, err := b.client.GetOpenOrders(ctx, b.Trader.ID)
	if err != nil {
		b.Logger.Warn("cannot list the open orders, so the start may cancel one that another client has replaced", "error", err)
		return
	}
	b.journal.mutex.Lock()
	defer b.journal.mutex.Unlock()
	b.abandoned.openedBatches = map[uint64]uint64{}
	for _, listed := range open.Orders {
		b.abandoned.openedBatches[listed.Order.ClientOrderId] = listed.OpenedBatch
	}
}

// sendCancels passes enqueue the cancels that are due, until it fails. A tag is the negated OrderID. It returns the
// number of abandoned orders that are open or pending.
func (a *abandonedOrders) sendCancels(j *journal, settledBatch uint64, enqueue func(tag int64, operations []client.Operation) error) int {
	type dueCancel struct {
		orderID    uint64
		sent       sentCancel
		operations []client.Operation
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var due []dueCancel
	orderCount := readState(j, func(s *state) int {
		orders := a.listOrders(s)
		for _, o := range orders {
			cancel := s.newCancel(o)
			if cancel == nil || a.hasUnappliedOpening(s, cancel) {
				continue
			}
			// A cancel may have overtaken the version that has opened since.
			last, next := a.cancels[o.OrderID], sentCancel{afterBatch: settledBatch, targetID: cancel.TargetID, isPendingNew: o.Status == enum.OrdStatus_PENDING_NEW}
			next.isRepetition = last.targetID == next.targetID && last.isPendingNew == next.isPendingNew
			if !next.isRepetition || settledBatch >= max(last.afterBatch, a.appliedBatch)+last.getRepeatBatches() {
				due = append(due, dueCancel{o.OrderID, next, s.appendOperations(nil, cancel)})
			}
		}
		return len(orders)
	})
	if orderCount == 0 || a.cancels == nil {
		a.cancels = map[uint64]sentCancel{}
	}
	for _, cancel := range due {
		if enqueue(-int64(cancel.orderID), cancel.operations) != nil {
			break
		}
		a.cancels[cancel.orderID] = cancel.sent
	}
	return orderCount
}

// handleEnvelope makes the cancels of an envelope that was not applied due again.
func (a *abandonedOrders) handleEnvelope(envelope *client.Envelope) {
	if !slices.ContainsFunc(envelope.Tags, func(operationTag int64) bool { return operationTag < 0 }) {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if envelope.Status == client.StatusApplied {
		a.appliedBatch = envelope.Batch
		return
	}
	for _, operationTag := range envelope.Tags {
		if operationTag < 0 {
			delete(a.cancels, uint64(-operationTag))
		}
	}
}

// handleClosing keeps every order that has not left the process from doing so, if Options.CancelOnDisconnect is set.
func (b *bridge) handleClosing() {
	if b.CancelOnDisconnect {
		b.abandoned.mutex.Lock()
		defer b.abandoned.mutex.Unlock()
		b.abandoned.isClosing = true
		b.client.WithdrawOrders(b.Trader.ID, math.MaxInt64, errDisconnected)
	}
}

// HandleDisconnect abandons the orders so far, if Options.CancelOnDisconnect is set.
func (a *application) HandleDisconnect() {
	if a.CancelOnDisconnect {
		a.journal.mutex.Lock()
		a.abandoned.lastID = max(a.abandoned.lastID, a.journal.state.LastID)
		a.journal.mutex.Unlock()
		a.cancelAbandonedOrders()
		a.abandoned.mutex.Lock()
		a.abandoned.isClosing = false
		a.abandoned.mutex.Unlock()
	}
}

// cancelAbandonedOrders returns the number of abandoned orders that are open or pending.
func (b *bridge) cancelAbandonedOrders() int {
	return b.abandoned.sendCancels(b.journal, b.client.SettledBatch(), func(tag int64, operations []client.Operation) error {
		return b.client.Enqueue(b.Trader.ID, tag, operations...)
	})
}

// retryCancels runs until ctx ends. It also enforces the orders' deadlines.
func (b *bridge) retryCancels(ctx context.Context) {
	for ticks := time.Tick(retryInterval); ctx.Err() == nil; {
		b.withdrawOverdueOrders()
		b.cancelAbandonedOrders()
		select {
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// waitForCancels returns once no abandoned order is left, the client or the journal has failed, or shutdownCancelTimeout has passed.
func (b *bridge) waitForCancels() {
	lastCount, deadline := 0, time.Time{}
	for orderCount := b.cancelAbandonedOrders(); orderCount > 0 && b.isRunning(); orderCount = b.cancelAbandonedOrders() {
		if orderCount != lastCount {
			lastCount, deadline = orderCount, time.Now().Add(shutdownCancelTimeout)
		} else if time.Now().After(deadline) {
			return
		}
		time.Sleep(retryInterval)
	}
}

// checkOrdersClosed fails if an abandoned order may be open, and logs each. The state of a failed journal does not show that.
func (b *bridge) checkOrdersClosed() error {
	if b.journal.hasFailed() {
		return nil
	}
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
