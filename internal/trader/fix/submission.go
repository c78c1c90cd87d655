package fix

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
)

// overloadRetryTimeout is how long after its arrival a request that a gateway refused as overloaded is submitted
// again. It equals the time for which the SDK holds a request while no gateway is reachable.
const overloadRetryTimeout = 5 * time.Second

// buildOperations returns the operations of a request, which must share an envelope, or nil if it is not pending.
func (s *state) buildOperations(id uint64) (operations []client.Operation) {
	switch r := s.Requests[id]; {
	case r == nil:
	case r.Order == nil:
		for _, targetID := range r.listTargetIDs() {
			operations = append(operations, client.NewCancelOrder(targetID))
		}
	case r.TargetID == 0:
		operations = append(operations, client.NewPlaceOrder(r.Order.Order))
	default:
		operations = append(operations, client.NewReplaceOrder(r.TargetID, r.Order.Order))
		// A fill that the request does not include then fails the replace, instead of letting the order exceed OrderQty.
		operations[0].TargetQuantity = s.Orders[r.TargetID].TotalLots - r.Order.FilledLots
	}
	return operations
}

// bundle holds the IDs of requests that share an envelope, and so a batch. Its first ID tags its operations.
type bundle []uint64

// submitBundles sends requests that are durable. Those that follow Client.Close are left to the next start.
func (b *bridge) submitBundles(bundles []bundle) {
	for _, ids := range bundles {
		operations := readState(b.journal, func(s *state) (operations []client.Operation) {
			for _, id := range ids {
				operations = append(operations, s.buildOperations(id)...)
			}
			return operations
		})
		if operations == nil {
			continue
		}
		if len(ids) > 1 {
			b.bundles.Store(ids[0], ids)
		}
		if err := b.client.Enqueue(b.Trader.ID, int64(ids[0]), operations...); err != nil && !errors.Is(err, client.ErrClosed) {
			b.handleFailure(err, []bundle{b.takeBundle(ids[0])})
		}
	}
}

// takeBundle returns the submitted bundle with firstID.
func (b *bridge) takeBundle(firstID uint64) bundle {
	if ids, isStored := b.bundles.LoadAndDelete(firstID); isStored {
		return ids.(bundle)
	}
	return bundle{firstID}
}

// handleEnvelope retries or fails the requests of an envelope that was not applied.
func (b *bridge) handleEnvelope(envelope *client.Envelope) {
	b.abandoned.handleEnvelope(envelope)
	b.superseded.handleEnvelope(envelope)
	var bundles []bundle
	for _, operationTag := range slices.Compact(slices.Clone(envelope.Tags)) {
		if operationTag > 0 {
			bundles = append(bundles, b.takeBundle(uint64(operationTag)))
		}
	}
	if bundles == nil {
		return
	}
	switch envelope.Status {
	case client.StatusUnknown:
		if b.client.Err() == nil && !errors.Is(envelope.Err, client.ErrClosed) { // Otherwise the next start resolves it.
			b.handleUnknownStatus(envelope, bundles)
		}
	case client.StatusApplied:
		b.appliedCancelIDs = append(b.appliedCancelIDs, b.listPendingCancels(bundles)...)
		b.lastAppliedID = max(b.lastAppliedID, slices.Max(slices.Concat(bundles...)))
	default:
		b.handleFailure(&client.EnvelopeError{Status: envelope.Status, Batch: envelope.Batch, Cause: envelope.Err}, bundles)
	}
}

func (b *bridge) listPendingCancels(bundles []bundle) []uint64 {
	return readState(b.journal, func(s *state) []uint64 {
		return slices.DeleteFunc(slices.Concat(bundles...), func(id uint64) bool { return s.Requests[id] == nil || s.Requests[id].Order != nil })
	})
}

// handleUnknownStatus takes an envelope that can no longer take effect, but may have. Its orders await resolveEnvelope.
// Its cancels fail, because a pending one suppresses those of a MassQuote, and a repetition is safe.
func (b *bridge) handleUnknownStatus(envelope *client.Envelope, bundles []bundle) {
	b.Logger.Warn("requests have an unknown status; check it with kiwara resolve", "handle", envelope.Handle, "error", envelope.Err)
	b.failRequests(&client.EnvelopeError{Status: envelope.Status, Cause: envelope.Err}, b.listPendingCancels(bundles)...)
	go b.resolveEnvelope(envelope.Handle, slices.Concat(bundles...))
}

// resolveEnvelope rejects the requests with ids once the gateways show that their envelope had no effect.
// If the client stops first, they are left to the next start.
func (b *bridge) resolveEnvelope(handle client.Handle, ids []uint64) {
	for b.client.Err() == nil {
		resolution, err := b.client.Resolve(context.Background(), handle)
		switch {
		case err != nil:
			time.Sleep(historyRetryInterval)
			continue
		case resolution.State == client.ResolvedApplied:
			b.Logger.Error("a gateway omitted the outcome of requests, whose orders stay Pending New; reconcile them with kiwara statement", "handle", handle, "batch", resolution.Batch)
		case resolution.Status == client.StatusApplied:
			b.failRequests(fmt.Errorf("batch %d rejected the envelope's operations with %v", resolution.Batch, slices.Compact(resolution.Codes)), ids...)
		default:
			b.failRequests(&client.EnvelopeError{Status: resolution.Status, Batch: resolution.Batch}, ids...)
		}
		return
	}
}

// handleFailure may submit a request a second time, because a refused envelope is final and had no effect.
func (b *bridge) handleFailure(err error, bundles []bundle) {
	refusal, _ := errors.AsType[*client.Error](err)
	retryTime := time.Now().Add(max(retryInterval, time.Duration(refusal.GetRetryAfterMs())*time.Millisecond))
	if retried := b.failUnlessRetriable(err, bundles, retryTime); retried != nil {
		// A cancel may arrive during the delay.
		time.AfterFunc(time.Until(retryTime), func() { b.submitBundles(b.failUnlessRetriable(err, retried, retryTime)) })
	}
}

// failUnlessRetriable returns the requests that it has not failed. It divides a MassQuote, because a later one
// supersedes its orders and relies on its cancels.
func (b *bridge) failUnlessRetriable(err error, bundles []bundle, retryTime time.Time) (retried []bundle) {
	var failedIDs []uint64
	for _, ids := range bundles {
		var retriedIDs bundle
		for _, id := range ids {
			if client.IsOverloaded(err) && readState(b.journal, func(s *state) bool { return s.canRetry(id, retryTime) && !b.isAbandonedOrder(s, id) }) {
				retriedIDs = append(retriedIDs, id)
			} else {
				failedIDs = append(failedIDs, id)
			}
		}
		if retriedIDs != nil {
			retried = append(retried, retriedIDs)
		}
	}
	if failedIDs != nil {
		b.failRequests(err, failedIDs...)
	}
	return retried
}

func (b *bridge) isAbandonedOrder(s *state, id uint64) bool {
	o := s.Requests[id].Order
	return o != nil && o.OrderID <= b.abandoned.lastID.Load()
}

// canRetry is false for an order that a cancel has named, because the cancel would overtake it.
func (s *state) canRetry(id uint64, retryTime time.Time) bool {
	r := s.Requests[id]
	return r != nil && retryTime.Sub(time.UnixMilli(r.TimeMS)) <= overloadRetryTimeout && !r.isCancelTarget
}
