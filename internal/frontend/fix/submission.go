package fix

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quickfixgo/enum"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// The bridge submits each request once, in the order of arrival. Only the SDK holds and retries it, except for a
// cancel that a cut has rejected as over_quota.

// These leave room for the session request in a power of two.
const (
	maxBundleOperations = protocol.MaxBodyOperations - 1
	// A bundle of a mass cancel spends little of the quota on its session request, and fits a quota that is reduced.
	maxMassCancelOperations = 32 - 1
)

// bundle is consecutive requests of one message that share an envelope, and so a batch.
type bundle struct {
	// The operations of the requests have the IDs from firstID to lastID.
	firstID, lastID uint64
	// isGuarded is set if a session request precedes them. Only the cancels of a starting bridge have none.
	isGuarded  bool
	operations []client.Operation
	// deadline is set if the bundle has an order.
	deadline time.Time
}

// guardedTagFlag is added to the tag of a guarded bundle. It is above every ID.
const guardedTagFlag = 1 << 62

func (b *bundle) getTag() int64 {
	if b.isGuarded {
		return int64(b.firstID | guardedTagFlag)
	}
	return int64(b.firstID)
}

// appendOperations appends the operations of r, whose targets are in the state.
func (s *state) appendOperations(operations []client.Operation, r *request) []client.Operation {
	switch {
	case r.Order == nil:
		for _, targetID := range r.listTargetIDs() {
			operations = append(operations, client.NewCancelOrder(s.Orders[targetID].ClientOrderID))
		}
	case r.TargetID == 0:
		operations = append(operations, client.NewPlaceOrder(r.Order.Order))
	default:
		target := s.Orders[r.TargetID]
		operations = append(operations, client.NewReplaceOrder(target.ClientOrderID, r.Order.Order))
		// A fill that the request does not include then fails the replace, instead of letting the order exceed OrderQty.
		operations[len(operations)-1].TargetQuantity = target.TotalLots - r.Order.FilledLots
	}
	return operations
}

func (t *translator) listBundles(arrivalTime time.Time) (bundles []bundle) {
	maxOperationCount := uint64(maxBundleOperations)
	if t.message.GetType() == enum.MsgType_ORDER_MASS_CANCEL_REQUEST {
		maxOperationCount = maxMassCancelOperations
	}
	for _, requests := range t.groupRequests(maxOperationCount) {
		built := t.state.buildBundle(requests, t.getRequestID())
		if slices.ContainsFunc(requests, func(r *request) bool { return r.Order != nil }) {
			built.deadline = arrivalTime.Add(requestTimeout)
		}
		bundles = append(bundles, built)
	}
	return bundles
}

// groupRequests divides the requests between symbols, so that a symbol's cancels and quotes share an envelope,
// unless they alone exceed maxOperationCount.
func (t *translator) groupRequests(maxOperationCount uint64) (groups [][]*request) {
	requests := t.entry.Requests
	getInstrument := func(r *request) client.InstrumentID { return cmp.Or(r.Order, t.state.Orders[r.TargetID]).Instrument }
	first, entryStart := 0, 0
	for index, r := range requests {
		if getInstrument(r) != getInstrument(requests[entryStart]) {
			entryStart = index
		}
		for _, end := range []int{entryStart, index} {
			if end > first && r.getLastOperationID()-requests[first].ID >= maxOperationCount {
				groups, first = append(groups, requests[first:end]), end
			}
		}
	}
	if first < len(requests) {
		groups = append(groups, requests[first:])
	}
	return groups
}

// buildBundle takes the ClOrdID or QuoteID of the requests' message.
func (s *state) buildBundle(requests []*request, messageID string) bundle {
	generation := s.Session.OwnGeneration
	built := bundle{firstID: requests[0].ID, lastID: requests[len(requests)-1].getLastOperationID(), isGuarded: generation != 0}
	described := reference{messageType: requests[0].messageType, firstID: built.firstID, clOrdID: messageID}
	operations := make([]client.Operation, 1, 1+len(requests)) // The first is the session request.
	for _, r := range requests {
		operations = s.appendOperations(operations, r)
		if r.Order != nil {
			described.orderID, described.hasDayOrder = r.Order.OrderID, described.hasDayOrder || r.Order.IsDayOrder
		}
	}
	built.operations = operations[1:]
	if built.isGuarded {
		operations[0] = client.NewSessionRequest(generation, len(built.operations), described.encode())
		built.operations = operations
	}
	return built
}

// submitBundles sends requests that are durable. Those that follow the end of the client are left to the next start.
func (b *bridge) submitBundles(bundles []bundle) {
	var refusal error
	var refusedIDs []uint64
	b.abandoned.mutex.Lock()
	now := time.Now()
	for _, submitted := range bundles {
		err := b.submitBundle(&submitted, now)
		if err != nil && b.client.Err() == nil {
			refusal, refusedIDs = err, submitted.appendIDs(refusedIDs)
		}
	}
	b.abandoned.mutex.Unlock()
	if refusal != nil {
		b.failRequests(refusal, refusedIDs...)
	}
}

// submitBundle requires abandoned.mutex.
func (b *bridge) submitBundle(submitted *bundle, now time.Time) error {
	switch {
	case submitted.deadline.IsZero():
	case b.abandoned.isClosing:
		return errDisconnected
	case !now.Before(submitted.deadline):
		return errRequestTimeout
	default:
		b.deadlines.addDeadline(submitted.deadline, submitted.getTag())
	}
	return b.client.Enqueue(b.Trader.ID, submitted.getTag(), submitted.operations...)
}

// appendIDs appends the IDs of the operations, which include those of the requests.
func (b *bundle) appendIDs(ids []uint64) []uint64 {
	for id := b.firstID; id <= b.lastID; id++ {
		ids = append(ids, id)
	}
	return ids
}

// decodeBundle returns the bundle with the first of tags, without its operations, and the number of its tags.
func decodeBundle(tags []int64) (decoded bundle, tagCount int) {
	for tagCount < len(tags) && tags[tagCount] == tags[0] {
		tagCount++
	}
	decoded = bundle{firstID: uint64(tags[0] &^ guardedTagFlag), isGuarded: tags[0]&guardedTagFlag != 0}
	decoded.lastID = decoded.firstID + uint64(tagCount) - 1
	if decoded.isGuarded {
		decoded.lastID--
	}
	return decoded, tagCount
}

// handleEnvelope fails the requests of an envelope that was not applied, and notes those that may have no record.
func (b *bridge) handleEnvelope(envelope *client.Envelope) {
	b.abandoned.handleEnvelope(envelope)
	isAuthorized := func(code client.ResultCode) bool { return code != client.ResultNotAuthorized }
	var failedIDs []uint64
	var overQuotaIDs [][]uint64
	for index := 0; index < len(envelope.Tags); {
		decoded, tagCount := decodeBundle(envelope.Tags[index:])
		switch {
		case envelope.Tags[index] <= 0:
		case envelope.Status == client.StatusOverQuota && decoded.isGuarded:
			overQuotaIDs = append(overQuotaIDs, decoded.appendIDs(nil))
		case envelope.Status != client.StatusApplied:
			failedIDs = decoded.appendIDs(failedIDs)
		case !decoded.isGuarded:
			b.unguardedIDs = decoded.appendIDs(b.unguardedIDs)
		case !slices.ContainsFunc(envelope.Results[index:index+tagCount], isAuthorized):
			b.unauthorizedIDs = decoded.appendIDs(b.unauthorizedIDs)
		}
		index += tagCount
	}
	if overQuotaIDs != nil {
		failedIDs = append(failedIDs, b.retryCancelBundles(overQuotaIDs)...)
	}
	switch {
	case failedIDs == nil:
	case envelope.Status != client.StatusUnknown:
		b.failRequests(&client.EnvelopeError{Status: envelope.Status, Batch: envelope.Batch, Cause: envelope.Err}, failedIDs...)
	case b.client.Err() == nil && !errors.Is(envelope.Err, client.ErrClosed): // Otherwise the next start resolves it.
		b.handleUnknownStatus(envelope, failedIDs)
	}
}

// failUnrecordedRequests follows a settlement, which has resolved the requests of its envelopes that have a record.
func (b *bridge) failUnrecordedRequests() {
	isPending := func(*request) bool { return true }
	if ids := b.filterRequests(b.unguardedIDs, isPending); len(ids) > 0 {
		b.failRequests(errors.New(client.ResultUnknownOrder.String()), ids...)
	}
	if ids := b.filterRequests(b.unauthorizedIDs, isPending); len(ids) > 0 {
		b.failRequests(errors.New("the exchange has ended this bridge's session"), ids...)
		b.stopServing(errEvicted)
	}
	b.unguardedIDs, b.unauthorizedIDs = nil, nil
}

// filterRequests returns the elements of ids whose requests are pending and satisfy isSelected.
func (b *bridge) filterRequests(ids []uint64, isSelected func(*request) bool) []uint64 {
	return readState(b.journal, func(s *state) []uint64 {
		return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return s.Requests[id] == nil || !isSelected(s.Requests[id]) })
	})
}

// handleUnknownStatus takes an envelope that can no longer take effect, but may have. Its cancels fail, because a
// repetition is safe. Its orders are rejected once the gateways show that it had no effect, or else by the next start.
func (b *bridge) handleUnknownStatus(envelope *client.Envelope, ids []uint64) {
	b.Logger.Warn("requests have an unknown status; check it with kiwara resolve", "handle", envelope.Handle, "error", envelope.Err)
	b.failRequests(&client.EnvelopeError{Status: envelope.Status, Cause: envelope.Err}, b.filterRequests(ids, func(r *request) bool { return r.Order == nil })...)
	go b.retryOperation(context.Background(), b.client, "resolve an envelope", func(ctx context.Context) error { //nolint:errcheck // It fails once the client stops.
		resolution, err := b.client.Resolve(ctx, envelope.Handle)
		switch {
		case err != nil:
		case resolution.State == client.ResolvedApplied:
			b.Logger.Error("a gateway omitted the outcome of requests, whose orders stay Pending New; reconcile them with kiwara statement",
				"handle", envelope.Handle, "batch", resolution.Batch)
		case resolution.Status == client.StatusApplied:
			b.failRequests(fmt.Errorf("batch %d rejected the envelope's operations with %v", resolution.Batch, slices.Compact(resolution.Codes)), ids...)
		default:
			b.failRequests(&client.EnvelopeError{Status: resolution.Status, Batch: resolution.Batch}, ids...)
		}
		return err
	})
}
