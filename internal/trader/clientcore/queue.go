package clientcore

import (
	"errors"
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
	// largeEnvelopeOperations is the size from which a trader's next envelope is allocated at once.
	largeEnvelopeOperations = 32
	// retriesPerBatch is how often the queue examines the envelopes that wait for credit.
	retriesPerBatch = 8
	// maxFlushDelay bounds the wait for a flush, so that a long batch interval does not use up deliveryTimeout.
	maxFlushDelay = 2 * time.Second
	// maxCancelDelay bounds the wait of held cancels behind each other.
	maxCancelDelay = time.Minute
)

// queue is the only component that holds operations. Each trader's operations wait in order, in unsealed envelopes.
//
// A flush seals every trader's envelopes up to the first that has an obstacle: no recent cut, no subkeys, an
// earlier envelope's retry, no credit or no quota. The flushSchedule decides when to flush, and when a small envelope may leave.
// Each joinGroup is refused deliveryTimeout after its last operation, and its orders sooner if they lack credit, or
// lack quota and delay a cancel. Held cancels may wait longer for quota.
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
	// hasObstacle is set if an envelope had one at the last flush.
	hasObstacle bool
	// Each flush increments flushCount, which voids the scheduled one.
	isFlushScheduled bool
	flushCount       uint64
}

// addOperations returns an index that counts the withdrawn operations.
func (q *queue) addOperations(trader *traderState, tag int64, operations []protocol.Operation) (envelope *Envelope, firstIndex int, err error) {
	if !q.failover.canSend() {
		q.failover.pacer.submittedAt = q.clock.Now()
	}
	isCancelOnly, hasLongKind := classifyOperations(operations)
	envelope = trader.getOpenEnvelope()
	if envelope != nil && q.canAppend(envelope, len(operations), hasLongKind) {
		firstIndex = len(envelope.Tags)
	}
	addedUnits := computeCreditUnits(firstIndex+len(operations)) - computeCreditUnits(firstIndex)
	// An operation that fits the padding is paid for, unless the envelope was accepted only as a cancel.
	if !q.holdsDuringOverload && !isCancelOnly && (addedUnits > 0 || envelope.CancelOnly) {
		if err := q.credit.checkAdmission(trader, q.clock); err != nil {
			return nil, 0, err
		}
	}
	if firstIndex == 0 {
		envelope = q.openEnvelope(trader)
	} else if q.hasObstacle {
		q.recordJoin(envelope)
	}
	submittedIndex := envelope.GetSubmittedRange().EndIndex
	if isCancelOnly {
		ranges, submitted := &envelope.submissions, OperationRange{submittedIndex, submittedIndex + len(operations)}
		ranges.cancelRanges = appendRange(ranges.cancelRanges, submitted)
		if slices.ContainsFunc(operations, isOrderCancel) {
			ranges.orderCancelRanges = appendRange(ranges.orderCancelRanges, submitted)
			trader.quota.nextScanAt = time.Time{}
		}
	}
	for i := range operations {
		envelope.Body = operations[i].Append(envelope.Body)
		envelope.Tags = append(envelope.Tags, tag)
	}
	envelope.hasLongKind = envelope.hasLongKind || hasLongKind
	envelope.CancelOnly = envelope.CancelOnly && isCancelOnly
	envelope.charges.setQueuedUnits(&trader.credit, envelope.charges.queuedUnits+addedUnits)
	switch {
	case q.newEnvelopeCount >= flushEnvelopeCount, firstIndex < flushOperationCount && len(envelope.Tags) >= flushOperationCount:
		q.flush()
	case !q.isFlushScheduled:
		queuedAt := envelope.groups.oldest.queuedAt
		q.scheduleFlush(q.schedule.computeDelay(queuedAt, q.credit.getBundlePeriod(queuedAt)))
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

func isOrderCancel(operation protocol.Operation) bool {
	return operation.Kind == protocol.OperationCancelOrder || operation.Kind == protocol.OperationCancelAll
}

// canAppend reports whether envelope is recent or lacks a connection and, with its padding, still fits the trader's quota after addedCount more operations.
func (q *queue) canAppend(envelope *Envelope, addedCount int, hasLongKind bool) bool {
	if q.hasObstacle && q.failover.canSend() && !q.canJoin(&envelope.groups.oldest, q.clock.Now()) {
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
	envelope.groups.oldest = newJoinGroup(0, q.clock.Now())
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
	bundlePeriod := q.credit.getBundlePeriod(now)
	bundleDelay := q.schedule.computeBundleDelay(now, bundlePeriod)
	q.hasObstacle = false
	q.traders = slices.DeleteFunc(q.traders, func(trader *traderState) bool {
		sealed = q.sealEnvelopes(sealed, trader, now, bundleDelay > 0)
		return len(trader.queued) == 0
	})
	q.newEnvelopeCount, q.isFlushScheduled = 0, false
	q.flushCount++
	q.schedule.observeFlush(now, bundleDelay == 0 && len(sealed) > 0, bundlePeriod)
	q.emit(sealed)
	if q.hasObstacle {
		q.subkeys.sendRequests(now)
		q.scheduleFlush(q.view.getBatchInterval() / retriesPerBatch)
	} else if len(q.traders) > 0 && bundleDelay > 0 {
		q.scheduleFlush(bundleDelay)
	}
}

// sealEnvelopes appends to sealed the envelopes of trader that can leave, and refuses those that may not wait.
// If isBundling, it leaves a small envelope that accepts more operations.
func (q *queue) sealEnvelopes(sealed []*Envelope, trader *traderState, now time.Time, isBundling bool) []*Envelope {
	q.credit.refillAccount(trader, now)
	takenCount := 0
	for index, envelope := range trader.queued {
		if isBundling && envelope == trader.getOpenEnvelope() && len(envelope.Tags) < min(flushOperationCount, q.maxOperations) {
			break
		}
		if envelope.isWaiting() && q.credit.checkEnvelope(envelope) != nil {
			q.handleLackOfCredit(trader.queued[index:], now)
		}
		if envelope.isWaiting() && !q.quotas.hasRoom(&trader.quota, q.quotas.estimateEnvelope(envelope)) {
			q.handleLackOfQuota(trader.queued[index:], now)
		}
		if envelope.isWaiting() {
			obstacle := q.findObstacle(envelope, now)
			q.refuseOverdueGroups(envelope, obstacle, now)
			if q.failover.primary.isKeyReadOnly(trader) {
				q.finisher.refuseLater(envelope, errReadOnlyKey)
			} else if q.isOverdue(envelope, now) || q.failover.isTooDistant() && q.view.getRevealWindow() > 0 {
				q.finisher.refuseLater(envelope, trader.explainDelay(obstacle))
			} else if obstacle != nil {
				trader.lastObstacle, q.hasObstacle = obstacle, true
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
	if errors.Is(envelope.sender.lastObstacle, errNoQuota) {
		envelope.sender.quota.advancedAt = now
	}
	envelope.sender.lastOperationCount = len(envelope.Tags)
	envelope.sender.order.lastSealed = envelope
	q.credit.chargeEnvelope(envelope)
	envelope.reserveQuota()
}

// isOverdue spares cancels while the quota admits earlier envelopes, if the queue holds or the estimate has delayed them.
func (q *queue) isOverdue(envelope *Envelope, now time.Time) bool {
	group, window := &envelope.groups.oldest, &envelope.sender.quota
	mayWait := q.holdsDuringOverload || now.Sub(window.limitedAt) < deliveryTimeout
	if mayWait && envelope.CancelOnly && now.Sub(window.advancedAt) < deliveryTimeout {
		return now.Sub(group.joinedAt) >= maxCancelDelay
	}
	return group.isOverdue(now)
}

// findObstacle returns the reason why envelope cannot be sealed now.
func (q *queue) findObstacle(envelope *Envelope, now time.Time) error {
	// The reply to a probe that followed the envelope is as recent as the round trip allows.
	if q.view.isCutStale(now) && envelope.groups.oldest.queuedAt.Sub(q.view.currentAt) > time.Millisecond {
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
	if err := q.credit.checkEnvelope(envelope); err != nil {
		return err
	}
	return q.quotas.checkEnvelope(envelope)
}

// handleLackOfCredit takes one trader's envelopes, of which the first lacks credit. It refuses the orders that have waited
// too long, and all during a stall. A queue that holds refuses only those that delay a cancel.
func (q *queue) handleLackOfCredit(envelopes []*Envelope, now time.Time) {
	if !q.credit.isCurrent(now) {
		q.failover.primary.sendProbe()
	}
	for q.holdsDuringOverload && len(envelopes) > 0 && !envelopes[len(envelopes)-1].hasCancelSubmission() {
		envelopes = envelopes[:len(envelopes)-1]
	}
	isStalled := q.credit.isStalled(now)
	for _, envelope := range envelopes {
		if !isStalled && !q.credit.hasWaitedTooLong(envelope, now) {
			return
		}
		if envelope.isWaiting() && !envelope.CancelOnly {
			envelope.sender.credit.isShedding = true
			q.refuseExceptCancels(envelope, q.credit.getRefusal())
		}
	}
}

// handleLackOfQuota takes one trader's envelopes, of which the first lacks quota. Of the orders before a cancel of orders, it keeps
// only those that fit one batch together with the cancels. It also refuses the orders that are overdue behind cancels.
func (q *queue) handleLackOfQuota(envelopes []*Envelope, now time.Time) {
	window := &envelopes[0].sender.quota
	freeSlots := q.quotas.getQuota(window)
	if freeSlots < q.quotas.resolveQuota(window.ownSlots) {
		window.limitedAt = now
	}
	// Each acknowledgment and each refusal leads here, so a scan for each would be quadratic in len(envelopes).
	if now.Before(window.nextScanAt) {
		return
	}
	window.nextScanAt = now.Add(q.view.getBatchInterval() / retriesPerBatch)
	hasCancel, lastCancelIndex := false, -1
	for index, envelope := range envelopes {
		if !envelope.hasCancelSubmission() {
			continue
		}
		hasCancel = true
		if envelope.submissions.hasOrderCancel() && q.mayDisplaceOrders(envelope, now) {
			lastCancelIndex = index
		}
		if envelope.CancelOnly {
			freeSlots -= q.quotas.estimateEnvelope(envelope)
		}
	}
	for index, envelope := range envelopes {
		if !hasCancel || !envelope.isWaiting() || envelope.CancelOnly {
			continue
		}
		freeSlots -= q.quotas.estimateEnvelope(envelope)
		if index <= lastCancelIndex && freeSlots < 0 {
			q.refuseExceptCancels(envelope, errDelaysCancel)
		} else if envelope.groups.getNewest().isOverdue(now) {
			q.refuseExceptCancels(envelope, errNoQuota)
		}
	}
}

// mayDisplaceOrders gives a short burst the hold timeout to leave before the cancel in envelope, unless the queue holds.
func (q *queue) mayDisplaceOrders(envelope *Envelope, now time.Time) bool {
	return q.holdsDuringOverload || now.Sub(envelope.groups.oldest.queuedAt) >= q.credit.getHoldTimeout(now)
}

// isWaiting reports whether a queued envelope is neither refused nor withdrawn.
func (e *Envelope) isWaiting() bool { return !e.isFinal() && e.Err == nil }

func (q *queue) refuseEnvelope(envelope *Envelope, cause error) {
	q.finisher.refuseLater(envelope, cause)
	envelope.removeQueuedUnits()
}

// removeQueuedUnits follows the sealing or the refusal of e.
func (e *Envelope) removeQueuedUnits() {
	e.charges.setQueuedUnits(&e.sender.credit, 0)
}

func (q *queue) listEnvelopes() (envelopes []*Envelope) {
	for _, trader := range q.traders {
		envelopes = append(envelopes, trader.queued...)
	}
	return envelopes
}
