package client

import (
	"context"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Handle names an envelope whose status is unknown. It is printable, holds no secret and never expires.
type Handle string

// ResolvedState summarizes a Resolution.
type ResolvedState string

// The resolved states. After ResolvedRejected and ResolvedExpired, it is safe to submit the operations again.
const (
	// ResolvedApplied: at least one operation of the envelope took effect.
	ResolvedApplied ResolvedState = "applied"
	// ResolvedRejected: the matchers rejected the envelope, or clearing rejected all of its operations.
	ResolvedRejected ResolvedState = "rejected"
	// ResolvedExpired: no batch admitted the envelope, and none can, according to two gateways, one and the ledger nodes, or the client's only one.
	ResolvedExpired ResolvedState = "expired"
)

// Resolution is what became of the envelope that a Handle names.
type Resolution struct {
	State ResolvedState
	// Status is the envelope's final status, and Batch decided it.
	Status Status
	Batch  uint64
	// Codes has one entry per operation if Status is StatusApplied. The handle of an EnvelopeError
	// selects the operations of that submission, to which the indexes of Creations are relative too.
	Codes     []ResultCode
	Creations []Creation
}

// Resolve waits until the envelope that handle names has an outcome or has expired. Any client of the
// envelope's trader can call it, in any process and at any later time. If a gateway's denial of an outcome needs a
// confirmation, and neither a second gateway nor the ledger nodes give it, the error is an *EnvelopeError with StatusUnknown.
func (c *Client) Resolve(ctx context.Context, handle Handle) (*Resolution, error) {
	parsed, err := clientcore.ParseHandle(c.Network(), string(handle))
	if err != nil {
		return nil, err
	}
	query := HistoryQuery{Trader: parsed.Trader, FirstBatch: parsed.FirstBatch, Kinds: []RecordKind{RecordOutcome}}
	for ; query.FirstBatch <= parsed.ExpiryBatch; query.FirstBatch = query.LastBatch + 1 {
		if err := c.waitUntilSettled(ctx, query.FirstBatch); err != nil {
			return nil, err
		}
		query.LastBatch = min(parsed.ExpiryBatch, c.SettledBatch())
		for settlement, err := range readPages(ctx, query, c.readHistoryPage) {
			if err != nil {
				return nil, err
			}
			if resolution := findResolution(parsed, settlement); resolution != nil {
				return resolution, nil
			}
		}
	}
	switch result, err := c.connection.ConfirmExpiry(ctx, parsed); {
	case err != nil:
		return nil, err
	case result.Err != nil:
		return nil, &EnvelopeError{Status: StatusUnknown, Cause: result.Err, Handle: handle}
	case result.Outcome != nil:
		return newResolution(parsed, result.Batch, result.Outcome), nil
	}
	return &Resolution{State: ResolvedExpired, Status: StatusExpired, Batch: parsed.ExpiryBatch}, nil
}

func findResolution(handle *clientcore.Handle, settlement *Settlement) *Resolution {
	for _, records := range settlement.Traders {
		for record := range clientcore.TraderRecords(records).All() {
			if record.Kind == RecordOutcome && handle.MatchesOutcome(&record.Outcome) {
				return newResolution(handle, settlement.Batch, &record.Outcome)
			}
		}
	}
	return nil
}

func newResolution(handle *clientcore.Handle, batch uint64, outcome *protocol.Outcome) *Resolution {
	resolution := &Resolution{State: ResolvedRejected, Status: Status(outcome.Status), Batch: batch}
	resolution.Codes, resolution.Creations = selectResults(handle.GetOperations(outcome), outcome.Results, outcome.Creations)
	if slices.ContainsFunc(resolution.Codes, isSuccess) {
		resolution.State = ResolvedApplied
	}
	return resolution
}

// WaitForEarlierEnvelopes waits until every envelope that was sent before the call has settled or
// expired, provided that its client had no greater Config.ExpiryBatches. After a crash, call it before
// concluding from a query that an operation did not take effect.
//
// It needs cuts from after the call, so it waits while the network is stopped, and as much longer as this machine's clock is ahead.
func (c *Client) WaitForEarlierEnvelopes(ctx context.Context) error {
	// The margin covers this machine's clock being behind by a cut's delivery time.
	return c.waitBeyondCurrentCut(ctx, c.Network().Parameters.MaxUnsettledBatches+c.connection.ExpiryBatches())
}

// WaitForEarlierBatches waits until the client's reads include every batch that any client saw before the call.
// Like WaitForEarlierEnvelopes, it needs a cut from after the call.
func (c *Client) WaitForEarlierBatches(ctx context.Context) error {
	return c.waitBeyondCurrentCut(ctx, 0)
}

// waitBeyondCurrentCut waits until the network's last cut and batchCount further batches have settled.
func (c *Client) waitBeyondCurrentCut(ctx context.Context, batchCount uint64) error {
	bound := newCutBound(time.Now())
	return c.pollProgress(ctx, false, func(progress *kiwarav1.Progress, _ time.Time) bool {
		cutBatch, isKnown := bound.observeCut(c.connection.GetCertifiedCut(), time.Now())
		return isKnown && progress.SettledBatch >= cutBatch+batchCount
	})
}

// GetProgress returns the gateway's latest cut and settled batch, and brings SettledBatch up to date.
// The settled batch is never above the last certified cut.
func (c *Client) GetProgress(ctx context.Context) (*kiwarav1.Progress, error) {
	return c.queryProgress(ctx, false)
}

func (c *Client) queryProgress(ctx context.Context, needsOwnCut bool) (*kiwarav1.Progress, error) {
	body := &kiwarav1.ClientMessage_GetProgress{GetProgress: &kiwarav1.GetProgress{Certificate: true, OwnCut: needsOwnCut}}
	return clientconn.RunQuery(ctx, c.connection, &kiwarav1.ClientMessage{Body: body}, (*kiwarav1.ServerMessage).GetProgress)
}

func (c *Client) waitUntilSettled(ctx context.Context, batch uint64) error {
	return c.pollProgress(ctx, false, func(progress *kiwarav1.Progress, _ time.Time) bool { return progress.SettledBatch >= batch })
}

// computePollInterval keeps a long batch interval from delaying a result by one more interval.
func computePollInterval(parameters *protocol.Parameters) time.Duration {
	return min(parameters.BatchInterval(), time.Second)
}

// pollProgress returns once isReached accepts the gateway's progress. The settlement stream cannot replace it, because it skips batches.
func (c *Client) pollProgress(ctx context.Context, needsOwnCut bool, isReached func(progress *kiwarav1.Progress, queriedAt time.Time) bool) error {
	for {
		queriedAt := time.Now()
		progress, err := c.queryProgress(ctx, needsOwnCut)
		if err != nil || isReached(progress, queriedAt) {
			return err
		}
		select {
		case <-time.After(computePollInterval(c.Network().ParametersAt(progress.CutBatch + 1))):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
