package clientcore

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// flushEnvelopeCount is the count at which a message's cost is negligible beside its signatures.
	flushEnvelopeCount = 64
	// flushOperationCount is the size at which an envelope leaves early, so that a heavy sender's bytes do
	// not all reach the matchers just before a cut. It fills a size class, so the envelope has no padding.
	flushOperationCount = 128
	// retriesPerBatch is how often the queue examines the envelopes that wait for credit.
	retriesPerBatch = 8
	// maxFlushDelay bounds the wait for a flush, so that a long batch interval does not use up deliveryTimeout.
	maxFlushDelay = 2 * time.Second
	// maxJoinAge is the age up to which an envelope that waits accepts operations. Each restarts its deliveryTimeout.
	maxJoinAge = 250 * time.Millisecond
)

// queue is the only component that holds operations. Each trader's operations wait in order, in unsealed envelopes.
//
// A flush seals every trader's envelopes up to the first that has an obstacle: no recent cut, no subkeys, an
// earlier envelope's retry, no credit or no quota. The flushSchedule decides when to flush. An envelope is refused deliveryTimeout
// after its last operation joined it.
type queue struct {
	clock    *clock
	view     *chainView
	failover *failover
	subkeys  *subkeyFetcher
	finisher *finisher
	credit   creditLimiter
	quotas   quotaLimiter
	schedule flushSchedule

	maxOperations int
	// holdsDuringOverload is Config.HoldsDuringOverload.
	holdsDuringOverload bool
	// seal fills in the signed fields, and emit takes ownership of the sealed envelopes of one flush.
	seal func(envelope *Envelope, now time.Time)
	emit func(envelopes []*Envelope)

	// traders have queued envelopes.
	traders []*traderState
	// newEnvelopeCount counts the envelopes since the last flush.
	newEnvelopeCount int
	// hasObstacle is set if the last flush left an envelope.
	hasObstacle bool
	// Each flush increments flushCount, which voids the scheduled one.
	isFlushScheduled bool
	flushCount       uint64
}

// addOperations returns an index that counts the withdrawn operations.
func (q *queue) addOperations(trader *traderState, tag int64, operations []protocol.Operation) (envelope *Envelope, firstIndex int, err error) {
	isCancelOnly, hasLongKind := classifyOperations(operations)
	envelope = trader.getOpenEnvelope()
	if envelope != nil && q.canAppend(envelope, len(operations), hasLongKind) {
		firstIndex = len(envelope.Tags)
	}
	addedUnits := computeCreditUnits(firstIndex+len(operations)) - computeCreditUnits(firstIndex)
	// An operation that fits the padding is paid for, unless the envelope was accepted only as a cancel.
	if !q.holdsDuringOverload && (addedUnits > 0 || envelope.CancelOnly && !isCancelOnly) {
		if err := q.credit.checkAdmission(trader, isCancelOnly, q.clock); err != nil {
			return nil, 0, err
		}
	}
	if firstIndex == 0 {
		envelope = q.openEnvelope(trader)
	} else if q.hasObstacle {
		envelope.joinedAt = q.clock.Now()
	}
	submittedIndex := envelope.GetSubmittedRange().EndIndex
	if isCancelOnly {
		envelope.addCancelRange(OperationRange{submittedIndex, submittedIndex + len(operations)})
	}
	for i := range operations {
		envelope.Body = operations[i].Append(envelope.Body)
		envelope.Tags = append(envelope.Tags, tag)
	}
	envelope.hasLongKind = envelope.hasLongKind || hasLongKind
	envelope.CancelOnly = envelope.CancelOnly && isCancelOnly
	envelope.queuedUnits += addedUnits
	trader.credit.queuedUnits += addedUnits
	switch {
	case q.newEnvelopeCount >= flushEnvelopeCount, firstIndex < flushOperationCount && len(envelope.Tags) >= flushOperationCount:
		q.flush()
	case !q.isFlushScheduled:
		q.scheduleFlush(q.schedule.computeDelay(envelope.queuedAt, q.credit.getBundleBatches(envelope.queuedAt)))
	}
	return envelope, submittedIndex, nil
}

// classifyOperations returns the values of Envelope.CancelOnly and Envelope.hasLongKind for operations.
func classifyOperations(operations []protocol.Operation) (isCancelOnly, hasLongKind bool) {
	isCancelOnly = true
	for i := range operations {
		operation := &operations[i]
		isCancelOnly = isCancelOnly && operation.Kind.IsCancel()
		hasLongKind = hasLongKind || operation.Kind != protocol.OperationPlaceOrder && operation.HasLongKind()
	}
	return isCancelOnly, hasLongKind
}

// canAppend reports whether envelope is recent and, with its padding, still fits the trader's quota after addedCount more operations.
func (q *queue) canAppend(envelope *Envelope, addedCount int, hasLongKind bool) bool {
	if q.hasObstacle && q.clock.Now().Sub(envelope.queuedAt) > maxJoinAge {
		return false
	}
	count := len(envelope.Tags) + addedCount
	return count <= q.maxOperations && q.quotas.estimateSlots(count, envelope.hasLongKind || hasLongKind) <= q.quotas.getQuota(&envelope.sender.quota)
}

// openEnvelope makes one allocation that also holds the body and the tag of a typical single order.
// A heavy sender's envelope gets the capacity of its previous one.
func (q *queue) openEnvelope(trader *traderState) *Envelope {
	storage := new(struct {
		envelope Envelope
		body     [40]byte
		tags     [1]int64
	})
	envelope := &storage.envelope
	envelope.Trader, envelope.sender, envelope.CancelOnly = trader.ID, trader, true
	envelope.Body, envelope.Tags = protocol.AppendBody(storage.body[:0]), storage.tags[:0]
	if trader.lastOperationCount >= largeEnvelopeOperations {
		envelope.Body = slices.Grow(envelope.Body, trader.lastOperationCount*protocol.ShortSlotBytes)
		envelope.Tags = make([]int64, 0, trader.lastOperationCount)
	}
	envelope.queuedAt = q.clock.Now()
	envelope.joinedAt = envelope.queuedAt
	if len(trader.queued) == 0 {
		q.traders = append(q.traders, trader)
	}
	trader.queued = append(trader.queued, envelope)
	q.newEnvelopeCount++
	return envelope
}

func (q *queue) scheduleFlush(delay time.Duration) {
	if delay <= 0 {
		q.flush()
		return
	}
	q.isFlushScheduled = true
	flushCount := q.flushCount
	q.clock.schedule(min(delay, maxFlushDelay), func() {
		if q.flushCount == flushCount {
			q.flush()
		}
	})
}

// retryFlush follows an event that may have removed an obstacle.
func (q *queue) retryFlush() {
	if q.hasObstacle {
		q.flush()
	}
}

func (q *queue) flush() {
	now := q.clock.Now()
	for _, trader := range q.traders {
		memory.PrefetchValue(trader)
	}
	for _, trader := range q.traders {
		memory.PrefetchValue(trader.queued[0])
		memory.PrefetchValue(trader.Key)
	}
	if q.view.isCutStale(now) {
		q.failover.primary.sendProbe()
	}
	sealed := make([]*Envelope, 0, max(q.newEnvelopeCount, len(q.traders)))
	q.traders = slices.DeleteFunc(q.traders, func(trader *traderState) bool {
		sealed = q.sealEnvelopes(sealed, trader, now)
		return len(trader.queued) == 0
	})
	q.newEnvelopeCount, q.isFlushScheduled, q.hasObstacle = 0, false, len(q.traders) > 0
	q.flushCount++
	q.schedule.observeFlush(sealed, now)
	q.emit(sealed)
	if q.hasObstacle {
		q.subkeys.sendRequests(now)
		q.scheduleFlush(q.view.getBatchInterval() / retriesPerBatch)
	}
}

// sealEnvelopes appends to sealed the envelopes of trader that can leave, and refuses those that may not wait.
func (q *queue) sealEnvelopes(sealed []*Envelope, trader *traderState, now time.Time) []*Envelope {
	q.credit.refillAccount(trader, now)
	q.refuseExcess(trader, now)
	q.refuseDuringOutage(trader)
	takenCount := 0
	for _, envelope := range trader.queued {
		if !envelope.isFinal() && envelope.Err == nil {
			obstacle := q.findObstacle(envelope, now)
			isOverdue := now.Sub(envelope.joinedAt) >= deliveryTimeout
			if q.failover.primary.isKeyReadOnly(trader) {
				q.finisher.refuseLater(envelope, errReadOnlyKey)
			} else if isOverdue || q.failover.isTooDistant() && q.view.getRevealWindow() > 0 {
				q.finisher.refuseLater(envelope, cmp.Or[error](obstacle, trader.lastObstacle, errNoGateway))
			} else if obstacle != nil {
				trader.lastObstacle = obstacle
				break
			} else {
				q.sealEnvelope(envelope, now)
				sealed = append(sealed, envelope)
			}
		}
		envelope.removeQueuedUnits()
		takenCount++
	}
	clear(trader.queued[:takenCount])
	if takenCount == len(trader.queued) {
		trader.queued, trader.lastObstacle = trader.queued[:0], nil
	} else {
		trader.queued = trader.queued[takenCount:]
	}
	return sealed
}

func (q *queue) sealEnvelope(envelope *Envelope, now time.Time) {
	q.seal(envelope, now)
	envelope.sender.lastOperationCount = len(envelope.Tags)
	envelope.sender.order.lastSealed = envelope
	envelope.sender.credit.balance -= float64(envelope.CreditUnits())
	envelope.reserveQuota()
}

// findObstacle returns the reason why envelope cannot be sealed now.
func (q *queue) findObstacle(envelope *Envelope, now time.Time) error {
	// The reply to a probe that followed the envelope is as recent as the round trip allows.
	if q.view.isCutStale(now) && envelope.queuedAt.Sub(q.view.currentAt) > time.Millisecond {
		return errNoGateway
	}
	if err := q.failover.checkRoundTrip(q.view.getRevealWindow()); err != nil {
		return err
	}
	if err := q.subkeys.checkTrader(envelope.sender, now); err != nil {
		return err
	}
	if err := envelope.sender.order.checkNewEnvelope(q.view); err != nil {
		return err
	}
	if err := q.credit.checkBalance(envelope.sender, envelope.sender.credit.balance, envelope.CancelOnly, now); err != nil {
		return err
	}
	return q.quotas.checkEnvelope(envelope)
}

// listRefusable returns the envelopes of trader that a lack of credit may refuse before their deliveryTimeout.
// A queue that holds refuses only the orders that would delay a cancel.
func (q *queue) listRefusable(trader *traderState) []*Envelope {
	if !q.holdsDuringOverload {
		return trader.queued
	}
	for index, envelope := range slices.Backward(trader.queued) {
		if !envelope.isFinal() && envelope.Err == nil && envelope.hasCancelSubmission() {
			return trader.queued[:index+1]
		}
	}
	return nil
}

// refuseExcess refuses, during an overload, the envelopes that the next batch's credit does not cover.
func (q *queue) refuseExcess(trader *traderState, now time.Time) {
	if !q.credit.isOverloaded(now) {
		return
	}
	available := trader.credit.balance + getShare(q.credit.getCredit(now), trader.ID)
	for _, envelope := range q.listRefusable(trader) {
		if envelope.isFinal() || envelope.Err != nil {
			continue
		}
		switch err := q.credit.checkBalance(trader, available, envelope.CancelOnly, now); {
		case err == nil, q.holdsDuringOverload && envelope.CancelOnly:
		case q.holdsDuringOverload, q.credit.checkBalance(trader, available, true, now) == nil:
			q.refuseExceptCancels(envelope, err)
		default:
			q.refuseEnvelope(envelope, err)
		}
		available -= float64(envelope.queuedUnits)
	}
}

// refuseDuringOutage also refuses the orders behind a cancel that waits, which would otherwise accumulate.
func (q *queue) refuseDuringOutage(trader *traderState) {
	err := q.credit.checkOutage(trader, false, q.clock)
	if err == nil {
		return
	}
	for _, envelope := range q.listRefusable(trader) {
		if !envelope.isFinal() && envelope.Err == nil && !envelope.CancelOnly {
			q.refuseExceptCancels(envelope, err)
		}
	}
}

func (q *queue) refuseEnvelope(envelope *Envelope, cause error) {
	q.finisher.refuseLater(envelope, cause)
	envelope.removeQueuedUnits()
}

// removeQueuedUnits follows the sealing or the refusal of e.
func (e *Envelope) removeQueuedUnits() {
	e.sender.credit.queuedUnits -= e.queuedUnits
	e.queuedUnits = 0
}

func (q *queue) listEnvelopes() (envelopes []*Envelope) {
	for _, trader := range q.traders {
		envelopes = append(envelopes, trader.queued...)
	}
	return envelopes
}
