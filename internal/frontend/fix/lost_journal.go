package fix

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
)

// cancelWithoutJournal fences the session and closes its orders, which it finds through the ownership. It uses
// a client of its own, because a blocked disk also blocks the bridge's. It gives up after shutdownCancelTimeout without
// a closure, or progress of the search.
func (b *bridge) cancelWithoutJournal(env environment) (err error) {
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	var ids []uint64
	defer func() {
		if err != nil {
			err = fmt.Errorf("orders may still be open despite --cancel-on-disconnect, %s, so use kiwara order cancel: %w",
				describeOpenOrders(ids), cmp.Or(context.Cause(ctx), err))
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
	search := orderSearch{
		owned: owned, sdk: sdk, trader: b.Trader.ID,
		onProgress: func() { timeout.Reset(shutdownCancelTimeout) },
		onOrder: func(id uint64) {
			_ = sdk.Enqueue(b.Trader.ID, cancelTag, client.NewCancelOrder(id)) // The next attempt repeats a failed cancel.
		},
	}
	err = b.retryOperation(ctx, sdk, "close every order of the session", func(ctx context.Context) error {
		_ = sdk.Drain(ctx) // The next call fails too.
		openIDs, err := search.findOpenOrders(ctx)
		if err == nil && len(openIDs) == 0 && mayHaveEarlierEnvelopes {
			timeout.Reset(shutdownCancelTimeout + computeOpenTimeout(sdk, countEarlierEnvelopeBatches(b.Network)))
			if err := sdk.WaitForEarlierEnvelopes(ctx); err != nil {
				return err
			}
			mayHaveEarlierEnvelopes = false
			openIDs, err = search.findOpenOrders(ctx)
		}
		if err == nil && len(openIDs) != len(ids) {
			timeout.Reset(shutdownCancelTimeout)
		}
		ids = openIDs
		if err == nil && len(ids) > 0 {
			return fmt.Errorf("%d are open", len(ids))
		}
		return err
	})
	err = cmp.Or(err, owned.earlierErr)
	if err == nil {
		b.Logger.Info("the journal is unusable, and every order of the session is closed")
	}
	return err
}

func describeOpenOrders(ids []uint64) string {
	if len(ids) == 0 {
		return "because the search for them is incomplete"
	}
	return fmt.Sprintf("among them %v", ids[:min(len(ids), maxNamedOrders)])
}
