package rest

import (
	"context"
	"slices"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/clientcore"
	"kiwara.example/kiwara/internal/trader/trading"
	"kiwara.example/kiwara/internal/trader/witness"
)

// resolveHandle reports a keyed order as applied if another bridge's envelope for its key and window has opened it.
// The handle's own envelope then has no effect, but a retry under a new key would trade twice.
func (s *server) resolveHandle(ctx context.Context, text client.Handle) (trading.Resolution, error) {
	resolution, err := s.service.Resolve(ctx, text)
	// After any other result, the handle's envelope holds the nonce.
	if err != nil || resolution.Result != client.StatusNonceReused.String() && resolution.Result != client.StatusExpired.String() {
		return resolution, err
	}
	handle, err := clientcore.ParseHandle(s.service.Client.Network(), string(text))
	if err != nil || handle.Nonce >= 1<<keyedNonceBits {
		return resolution, err
	}
	batches, err := witness.ReadTwice(ctx, s.keyedOrders.witnesses, func(ctx context.Context, sdk *client.Client) (uint64, error) {
		return findWindowOpening(ctx, sdk, handle, resolution.Batch)
	})
	if err != nil {
		return trading.Resolution{}, err
	}
	// The bridge's own client has settled resolution.Batch, so its reads include the opening.
	if batch := slices.Max(batches); batch != 0 {
		return trading.Resolution{State: string(client.ResolvedApplied), Result: client.ResultOK.String(), Batch: batch}, nil
	}
	return resolution, nil
}

// findWindowOpening returns the batch of handle's window, up to lastBatch, that opened the order whose ID gives handle's nonce, or 0.
func findWindowOpening(ctx context.Context, sdk *client.Client, handle *clientcore.Handle, lastBatch uint64) (uint64, error) {
	if err := witness.WaitForBatch(ctx, sdk, lastBatch); err != nil {
		return 0, err
	}
	network := sdk.Network()
	firstBatch := handle.ExpiryBatch - min(handle.ExpiryBatch, computeWindowBatches(network)) + 1
	// A range that starts among skipped batches would get BATCH_LOST.
	for recovery := network.FindRecovery(firstBatch); recovery != nil; recovery = network.FindRecovery(firstBatch) {
		firstBatch = recovery.ResumeBatch
	}
	if firstBatch > lastBatch {
		return 0, nil
	}
	query := client.HistoryQuery{Trader: handle.Trader, FirstBatch: firstBatch, LastBatch: lastBatch, Kinds: []client.RecordKind{client.RecordOrderOpened}}
	for settlement, err := range sdk.ReadHistory(ctx, query) {
		if err != nil {
			return 0, err
		}
		for _, records := range settlement.Traders {
			for record := range records.All() {
				id := record.Order.ClientOrderID
				if record.Kind == client.RecordOrderOpened && id&keyedIDFlag != 0 && computeExclusion(network, id, handle.ExpiryBatch-1).Nonce == handle.Nonce {
					return settlement.Batch, nil
				}
			}
		}
	}
	return 0, nil
}
