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
	if err == nil && resolution.State != string(client.ResolvedApplied) {
		resolution, err = s.resolveKeyedTransfer(ctx, text, resolution)
	}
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
	query := client.HistoryQuery{Trader: handle.Trader, FirstBatch: firstBatch, LastBatch: lastBatch, Kinds: []client.RecordKind{client.RecordOrderOpened}}
	return findRecordBatch(ctx, sdk, query, func(record *client.Record) bool {
		id := record.Order.ClientOrderID
		return record.Kind == client.RecordOrderOpened && id&keyedIDFlag != 0 && computeExclusion(network, id, handle.ExpiryBatch-1).Nonce == handle.Nonce
	})
}

// findRecordBatch returns the first batch of query that has a record for which isMatch is true, or 0.
func findRecordBatch(ctx context.Context, sdk *client.Client, query client.HistoryQuery, isMatch func(*client.Record) bool) (uint64, error) {
	// A range that starts among skipped batches would get BATCH_LOST.
	network := sdk.Network()
	for recovery := network.FindRecovery(query.FirstBatch); recovery != nil; recovery = network.FindRecovery(query.FirstBatch) {
		query.FirstBatch = recovery.ResumeBatch
	}
	if query.FirstBatch > query.LastBatch {
		return 0, nil
	}
	for settlement, err := range sdk.ReadHistory(ctx, query) {
		if err != nil {
			return 0, err
		}
		for _, records := range settlement.Traders {
			for record := range records.All() {
				if isMatch(record) {
					return settlement.Batch, nil
				}
			}
		}
	}
	return 0, nil
}
