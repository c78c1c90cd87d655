package fix

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
)

// cancelWithoutJournal fences the session and closes its orders, which it finds in the exchange's records alone. It uses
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
	sessionID := b.exchangeSessionID.Load()
	if sessionID == 0 {
		return errors.New("the directory names no session")
	}
	timeout := time.AfterFunc(shutdownCancelTimeout, func() { cancel(fmt.Errorf("no order has closed for %s", shutdownCancelTimeout)) })
	defer timeout.Stop()
	sdk, err := env.dial(ctx, client.Config{Network: b.Network, Traders: []client.Trader{b.Trader}, HoldsDuringOverload: true})
	if err != nil {
		return err
	}
	defer sdk.Close()
	if _, _, err := b.openSession(ctx, sdk, sessionID, func(uint64) {}); err != nil {
		return err
	}
	return b.retryOperation(ctx, sdk, "close every order of the session", func(ctx context.Context) error {
		for _, id := range ids {
			_ = sdk.Enqueue(b.Trader.ID, 0, client.NewCancelOrder(id)) // The next attempt repeats a failed cancel.
		}
		_ = sdk.Drain(ctx) // The next call fails too.
		openIDs, err := listSessionOrders(ctx, sdk, b.Trader.ID, sessionID)
		if err != nil {
			return err
		}
		if len(openIDs) == 0 {
			b.Logger.Info("the journal is unusable, and every order of the session is closed")
			return nil
		}
		if len(openIDs) != len(ids) {
			timeout.Reset(shutdownCancelTimeout)
		}
		ids = openIDs
		return fmt.Errorf("%d are open", len(ids))
	})
}

// listSessionOrders returns the client order IDs of the open orders that a request of the session opened.
func listSessionOrders(ctx context.Context, sdk exchange, trader client.TraderID, sessionID uint64) (ids []uint64, err error) {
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
			isOwn := findSessionOpenings(settlement.Traders[0], sessionID)
			ids = append(ids, slices.DeleteFunc(idsByBatch[batch], func(id uint64) bool { return !isOwn[id] })...)
		}
	}
	return ids, nil
}

// findSessionOpenings tells, by client order ID, whether a request of the session caused the last opening in records.
func findSessionOpenings(records client.TraderRecords, sessionID uint64) map[uint64]bool {
	isOwn, operationCount := map[uint64]bool{}, 0
	for record := range records.All() {
		if record.Kind == client.RecordOrderOpened {
			isOwn[record.Order.ClientOrderID] = operationCount > 0
		}
		switch {
		case record.Kind == client.RecordSessionRequest && record.Request.SessionID == sessionID:
			operationCount = record.Request.OperationCount
		case record.Kind != client.RecordOrderClosed || record.Closure.Reason != client.CloseReplaced:
			operationCount--
		}
	}
	return isOwn
}
