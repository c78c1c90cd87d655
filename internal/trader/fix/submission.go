package fix

import (
	"errors"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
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

// submitRequests sends requests that are durable. Those that follow Client.Close are left to the next start.
func (b *bridge) submitRequests(ids []uint64) {
	for _, id := range ids {
		operations := readState(b.journal, func(s *state) []client.Operation { return s.buildOperations(id) })
		if operations == nil {
			continue
		}
		if err := b.client.Enqueue(b.Trader.ID, int64(id), operations...); err != nil && !errors.Is(err, client.ErrClosed) {
			b.handleFailure(err, []int64{int64(id)})
		}
	}
}

// handleEnvelope retries or fails the requests of an envelope that was not applied. StatusUnknown is left to the
// next start.
func (b *bridge) handleEnvelope(envelope *client.Envelope) {
	switch envelope.Status {
	case client.StatusUnknown:
	case client.StatusApplied:
		for i, operation := range envelope.AppendOperations(nil) {
			if operation.Kind == protocol.OperationCancelOrder {
				b.appliedCancelIDs = append(b.appliedCancelIDs, uint64(envelope.Tags[i]))
			}
		}
	default:
		b.handleFailure(&client.EnvelopeError{Status: envelope.Status, Batch: envelope.Batch, Cause: envelope.Err}, envelope.Tags)
	}
}

// handleFailure may submit a request a second time, because a refused envelope is final and had no effect.
func (b *bridge) handleFailure(err error, tags []int64) {
	refusal, _ := errors.AsType[*client.Error](err)
	retryTime := time.Now().Add(max(retryInterval, time.Duration(refusal.GetRetryAfterMs())*time.Millisecond))
	var ids []uint64
	for _, operationTag := range slices.Compact(slices.Clone(tags)) {
		ids = append(ids, uint64(operationTag))
	}
	if ids = b.failUnlessRetriable(err, ids, retryTime); ids != nil {
		// A cancel may arrive during the delay.
		time.AfterFunc(time.Until(retryTime), func() { b.submitRequests(b.failUnlessRetriable(err, ids, retryTime)) })
	}
}

// failUnlessRetriable returns the requests that it has not failed.
func (b *bridge) failUnlessRetriable(err error, ids []uint64, retryTime time.Time) (retriedIDs []uint64) {
	var failedIDs []uint64
	for _, id := range ids {
		if client.IsOverloaded(err) && readState(b.journal, func(s *state) bool { return s.canRetry(id, retryTime) }) {
			retriedIDs = append(retriedIDs, id)
		} else {
			failedIDs = append(failedIDs, id)
		}
	}
	if failedIDs != nil {
		b.failRequests(err, failedIDs...)
	}
	return retriedIDs
}

// canRetry is false for an order that a cancel has named, because the cancel would overtake it.
func (s *state) canRetry(id uint64, retryTime time.Time) bool {
	r := s.Requests[id]
	return r != nil && retryTime.Sub(time.UnixMilli(r.TimeMS)) <= overloadRetryTimeout && !r.isCancelTarget
}
