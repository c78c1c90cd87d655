package clientcore

import (
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The matchers cannot order an envelope with an Exclusion among its client's others, because its nonce tells no position.
// So a cancel of one of its orders waits until no copy of it can be admitted after that cancel, and then ends its retries.

var (
	// ErrExclusionExpired is the cause of StatusRefused if Exclusion.ExpiryBatch was cut before the envelope could be sealed.
	ErrExclusionExpired = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the last batch that could admit the envelope has been cut")
	// ErrExclusionCancelled is the cause of StatusRefused if Exclusion.IsCancelled was set before the envelope could be sealed.
	ErrExclusionCancelled = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "a later request cancels the order, so it was not placed")

	errUnansweredOrder = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"an earlier order with an idempotency key had no verdict for %s, and could open after its cancel", deliveryTimeout)
)

// Exclusion fixes an envelope's nonce and expiry. The matchers admit at most one of a trader's envelopes with equal
// values, whichever clients send them, and reject the others as nonce_reused.
type Exclusion struct {
	// Nonce also orders the envelope within its batch. A client may have only one pending envelope with it.
	Nonce uint64
	// ExpiryBatch may be at most Config.ExpiryBatches after the last cut.
	ExpiryBatch uint64
	// IsCancelled may be nil. The caller sets it before it submits a cancel that must not precede the envelope's order.
	IsCancelled *atomic.Bool
}

// checkSeal returns an error if an envelope with x, which may be nil, must be refused instead of sealed after cutBatch.
func (x *Exclusion) checkSeal(cutBatch uint64) error {
	switch {
	case x == nil:
		return nil
	case x.IsCancelled != nil && x.IsCancelled.Load():
		return ErrExclusionCancelled
	case x.ExpiryBatch <= cutBatch:
		return ErrExclusionExpired
	}
	return nil
}

// exclusiveOrder is an order in a sealed envelope with an Exclusion.
type exclusiveOrder struct {
	envelope *Envelope
	order    protocol.Order
}

// exclusiveOrders are those of one trader that a future cut may admit.
type exclusiveOrders []exclusiveOrder

// listCancelledBy returns the envelopes that a cut after cutBatch can admit, and whose orders an operation of later cancels.
func (o *exclusiveOrders) listCancelledBy(later *Envelope, cutBatch uint64) (cancelled []*Envelope) {
	*o = slices.DeleteFunc(*o, func(entry exclusiveOrder) bool {
		return entry.envelope.isFinal() || entry.envelope.isAcknowledged() || entry.envelope.ExpiryBatch <= cutBatch
	})
	if len(*o) == 0 {
		return nil
	}
	operations := slices.DeleteFunc(later.AppendOperations(nil), func(operation protocol.Operation) bool { return !operation.Kind.IsCancel() })
	for _, entry := range *o {
		if slices.ContainsFunc(operations, func(operation protocol.Operation) bool { return operation.CancelsOrder(&entry.order) }) {
			cancelled = append(cancelled, entry.envelope)
		}
	}
	return cancelled
}

// checkCancels returns an error if the unsealed envelope cancels an order of which a gateway may hold a copy.
func (o *exclusiveOrders) checkCancels(envelope *Envelope, cutBatch uint64) error {
	if slices.ContainsFunc(o.listCancelledBy(envelope, cutBatch), func(earlier *Envelope) bool { return !earlier.isSkipped || earlier.unansweredCopyCount > 0 }) {
		return errUnansweredOrder
	}
	return nil
}

func (o *exclusiveOrders) observeSeal(envelope *Envelope, cutBatch uint64) {
	for _, earlier := range o.listCancelledBy(envelope, cutBatch) {
		earlier.isCancelled = true
	}
	if envelope.exclusion == nil {
		return
	}
	for _, operation := range envelope.AppendOperations(nil) {
		if operation.Kind == protocol.OperationPlaceOrder {
			*o = append(*o, exclusiveOrder{envelope, operation.Order})
		}
	}
}
