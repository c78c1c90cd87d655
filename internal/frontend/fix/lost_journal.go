package fix

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
)

// cancelWithoutJournal fences the session and closes its orders, which it finds through the ownership. It uses
// a client of its own, because a blocked disk also blocks the bridge's. It gives up once no order has closed for shutdownCancelTimeout.
func (b *bridge) cancelWithoutJournal(env environment) (err error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	var ids []uint64
	defer func() {
		if err != nil {
			err = fmt.Errorf("orders may still be open despite --cancel-on-disconnect, among them %v, so use kiwara order cancel: %w",
				ids[:min(len(ids), maxNamedOrders)], cmp.Or(context.Cause(ctx), err))
		}
	}()
	owned := b.ownership.Load()
	if owned.sessionID == 0 && len(owned.earlierIDs) == 0 {
		return owned.earlierErr
	}
	timeout := time.AfterFunc(shutdownCancelTimeout, func() { cancel(fmt.Errorf("no order has closed for %s", shutdownCancelTimeout)) })
	defer timeout.Stop()
	const cancelTag = 1
	// A low quota can spread the cancels of one attempt over more than the timeout.
	observeClosures := func(envelope *client.Envelope) {
		if slices.Contains(envelope.Tags, cancelTag) && slices.Contains(envelope.Results, client.ResultOK) {
			timeout.Reset(shutdownCancelTimeout)
		}
	}
	sdk, err := env.dial(ctx, client.Config{Network: b.Network, Traders: []client.Trader{b.Trader}, HoldsDuringOverload: true, OnEnvelope: observeClosures})
	if err != nil {
		return err
	}
	defer sdk.Close()
	if owned.sessionID != 0 {
		if _, _, err := b.openSession(ctx, sdk, owned.sessionID, func(uint64) {}); err != nil {
			return err
		}
	}
	// No generation fences the envelopes of release 0.5.0.
	mayHaveEarlierEnvelopes := len(owned.earlierIDs) > 0
	err = b.retryOperation(ctx, sdk, "close every order of the session", func(ctx context.Context) error {
		for _, id := range ids {
			_ = sdk.Enqueue(b.Trader.ID, cancelTag, client.NewCancelOrder(id)) // The next attempt repeats a failed cancel.
		}
		_ = sdk.Drain(ctx) // The next call fails too.
		openIDs, err := owned.listOpenOrders(ctx, sdk, b.Trader.ID)
		if err == nil && len(openIDs) == 0 && mayHaveEarlierEnvelopes {
			timeout.Reset(shutdownCancelTimeout + computeOpenTimeout(sdk, countEarlierEnvelopeBatches(b.Network)))
			if err := sdk.WaitForEarlierEnvelopes(ctx); err != nil {
				return err
			}
			mayHaveEarlierEnvelopes = false
			openIDs, err = owned.listOpenOrders(ctx, sdk, b.Trader.ID)
		}
		if err != nil {
			return err
		}
		if len(openIDs) != len(ids) {
			timeout.Reset(shutdownCancelTimeout)
		}
		ids = openIDs
		if len(ids) > 0 {
			return fmt.Errorf("%d are open", len(ids))
		}
		return nil
	})
	err = cmp.Or(err, owned.earlierErr)
	if err == nil {
		b.Logger.Info("the journal is unusable, and every order of the session is closed")
	}
	return err
}

// listOpenOrders returns the client order IDs of the directory's open orders.
func (o *ownership) listOpenOrders(ctx context.Context, sdk exchange, trader client.TraderID) (ids []uint64, err error) {
	open, err := sdk.GetOpenOrders(ctx, trader)
	if err != nil {
		return nil, err
	}
	idsByBatch := map[uint64][]uint64{}
	for _, listed := range open.Orders {
		idsByBatch[listed.OpenedBatch] = append(idsByBatch[listed.OpenedBatch], listed.Order.ClientOrderId)
	}
	for _, batch := range slices.Sorted(maps.Keys(idsByBatch)) {
		for settlement, err := range sdk.ReadHistory(ctx, client.HistoryQuery{Trader: trader, FirstBatch: batch, LastBatch: batch}) {
			if err != nil {
				return nil, err
			}
			isOwn := o.findOpenings(settlement.Traders[0])
			ids = append(ids, slices.DeleteFunc(idsByBatch[batch], func(id uint64) bool { return !isOwn[id] })...)
		}
	}
	return ids, nil
}

// findOpenings tells, by client order ID, whether the directory's request caused the last opening in records.
func (o *ownership) findOpenings(records client.TraderRecords) map[uint64]bool {
	isOwn, operationCount := map[uint64]bool{}, 0
	var replacedID uint64
	for record := range records.All() {
		if record.Kind == client.RecordOrderOpened {
			// Only another client's replace keeps the ID.
			id := record.Order.ClientOrderID
			isOwn[id] = operationCount > 0 || o.earlierIDs[id] && id != replacedID
		}
		replacedID = 0
		switch {
		case record.Kind == client.RecordSessionRequest && record.Request.SessionID == o.sessionID:
			operationCount = record.Request.OperationCount
		case record.Kind == client.RecordOrderClosed && record.Closure.Reason == client.CloseReplaced:
			replacedID = record.Closure.ClientOrderID
		default:
			operationCount--
		}
	}
	return isOwn
}
