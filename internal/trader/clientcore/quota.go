package clientcore

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const longSlotWeight = protocol.MaxBodyBytesPerSlot / protocol.ShortSlotBytes

var (
	errNoQuota      = newError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, "the trader's earlier operations used its quota_slots for %s", deliveryTimeout)
	errDelaysCancel = newError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, "the trader's earlier operations used its quota_slots, and a later cancel may not wait")
)

// quotaWindow counts the slots of a trader's envelopes that a future cut can admit. While they are within
// its quota for one batch, no cut can find more, so a large submission is spread over batches without over_quota.
type quotaWindow struct {
	usedSlots int
	// ownSlots is the trader's own quota, and 0 for the network's default.
	ownSlots int
	// lastReadSlots is the latest reading of the quota, and 0 before the first.
	lastReadSlots int
	// nextReadBatch is the first cut at which the quota is read again.
	nextReadBatch uint64
	// wasExceeded is set from a verdict of over_quota until the next reading. The quota is unknown meanwhile.
	wasExceeded bool
	estimate    quotaEstimate
	// advancedAt is when an envelope last left a queue that waited for the quota.
	advancedAt time.Time
	// limitedAt is when an envelope last lacked room while the estimate was below the quota.
	limitedAt time.Time
	// nextScanAt is when handleLackOfQuota examines the queue again. A new cancel clears it.
	nextScanAt time.Time
}

// quotaLimiter applies the traders' quotas. It learns them at authentication, and reads those that limit a trader again.
type quotaLimiter struct {
	view     *chainView
	roster   *roster
	requests *requestTable
	// onRead follows each reading.
	onRead    func()
	isReading bool
}

// getQuota returns the slots that the trader's envelopes may use now.
func (l *quotaLimiter) getQuota(window *quotaWindow) int {
	return window.estimate.limitQuota(l.resolveQuota(window.ownSlots), l.view.cutBatch)
}

// resolveQuota replaces an ownSlots of 0 by the default. Verdicts use that of max_unsettled_batches ago.
func (l *quotaLimiter) resolveQuota(ownSlots int) int {
	if ownSlots != 0 {
		return ownSlots
	}
	nextBatch := l.view.cutBatch + 1
	parameters := l.view.network.ParametersAt(nextBatch)
	earlier := l.view.network.ParametersAt(nextBatch - min(nextBatch, parameters.MaxUnsettledBatches))
	return int(min(parameters.TraderQuotaSlots, earlier.TraderQuotaSlots))
}

// estimateSlots returns an upper bound on the slots of an unsealed envelope, unless selectPadding finds room to raise its size class.
func (l *quotaLimiter) estimateSlots(operationCount int, hasLongKind bool) int {
	slots := 1 << protocol.SizeClassFor(operationCount)
	if l.view.header.Epoch != 0 && hasLongKind {
		return slots * longSlotWeight
	}
	return slots
}

func (l *quotaLimiter) estimateEnvelope(envelope *Envelope) int {
	return l.estimateSlots(len(envelope.Tags), envelope.hasLongKind)
}

// hasRoom is true for an empty window, so that a submission beyond the quota gets its verdict.
func (l *quotaLimiter) hasRoom(window *quotaWindow, slots int) bool {
	isWithinQuota := !window.wasExceeded && window.usedSlots+slots <= l.getQuota(window)
	// Gateways report a trader's quota from rules 3 on.
	return window.usedSlots == 0 || isWithinQuota || l.view.network.RulesAt(l.view.cutBatch) < protocol.Rules3
}

// checkEnvelope returns an error if the unsealed envelope must wait for acknowledgments.
func (l *quotaLimiter) checkEnvelope(envelope *Envelope) error {
	window := &envelope.sender.quota
	hasRoom := l.hasRoom(window, l.estimateEnvelope(envelope))
	if !l.isReading && (window.wasExceeded || !hasRoom) && l.view.cutBatch >= window.nextReadBatch {
		l.readQuota(envelope.sender)
	}
	if !hasRoom {
		return errNoQuota
	}
	return nil
}

// tryReserve precedes each copy of envelope. It reports false if the envelope has released its slots, and others use them.
func (l *quotaLimiter) tryReserve(envelope *Envelope) bool {
	if envelope.charges.quotaSlots == 0 && !l.hasRoom(&envelope.sender.quota, envelope.QuotaSlots()) {
		return false
	}
	envelope.reserveQuota()
	return true
}

// applyAnnouncement takes a trader's own quota from Authenticated.
func (l *quotaLimiter) applyAnnouncement(window *quotaWindow, ownSlots int) {
	if window.ownSlots == 0 && window.lastReadSlots == 0 || ownSlots < l.resolveQuota(window.ownSlots) {
		window.ownSlots = ownSlots
	}
}

// observeLimit adopts a quota that batch has lowered, before verdicts use it. It ignores the old records of a replay.
func (l *quotaLimiter) observeLimit(id protocol.TraderID, limit protocol.Limit, batch uint64) {
	trader := l.roster.findTrader(id)
	if trader == nil || limit.Kind != protocol.LimitQuotaSlots || batch+l.view.network.Parameters.MaxUnsettledBatches < l.view.cutBatch {
		return
	}
	if window := &trader.quota; l.resolveQuota(int(limit.Value)) < l.resolveQuota(window.ownSlots) {
		window.ownSlots, window.lastReadSlots = int(limit.Value), l.resolveQuota(int(limit.Value))
	}
}

func (l *quotaLimiter) readQuota(trader *traderState) {
	request := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetTrader{GetTrader: &kiwarav1.GetTrader{Trader: uint32(trader.ID), Limit: 1}}}
	_, err := l.requests.startQuery(request, func(reply *kiwarav1.ServerMessage, err error) {
		l.isReading = false
		if err != nil {
			trader.quota.nextReadBatch = l.view.cutBatch + 1
			return
		}
		l.applyLimits(&trader.quota, reply.GetTrader().GetLimits())
		l.onRead()
	})
	l.isReading = err == nil
}

// applyLimits adopts a higher quota only at its second reading, since verdicts use that of max_unsettled_batches ago.
func (l *quotaLimiter) applyLimits(window *quotaWindow, limits []*kiwarav1.Limit) {
	var ownSlots int
	for _, limit := range limits {
		if protocol.LimitKind(limit.Kind) == protocol.LimitQuotaSlots {
			ownSlots = int(limit.Value)
		}
	}
	slots := l.resolveQuota(ownSlots)
	if slots < l.resolveQuota(window.ownSlots) { // That explains the verdicts.
		window.estimate.slots = 0
	}
	if slots <= max(l.resolveQuota(window.ownSlots), window.lastReadSlots) {
		window.ownSlots = ownSlots
	}
	window.lastReadSlots, window.wasExceeded = slots, false
	window.nextReadBatch = l.view.cutBatch + l.view.network.ParametersAt(l.view.cutBatch+1).MaxUnsettledBatches
}

func (e *Envelope) reserveQuota() {
	e.charges.setQuotaSlots(&e.sender.quota, e.QuotaSlots())
}

// releaseQuota is called once no future cut can admit e.
func (e *Envelope) releaseQuota() {
	window := &e.sender.quota
	if e.Status == StatusOverQuota {
		window.wasExceeded, window.lastReadSlots, window.nextReadBatch = true, 0, 0
	}
	switch slots := e.charges.quotaSlots; {
	case slots == 0:
	case e.Status == StatusOverQuota:
		window.estimate.observeRejection(slots, e.Batch)
	case e.Verdict.Code == protocol.VerdictAdmitted:
		window.estimate.observeAdmission(slots, e.Verdict.Batch)
	case e.Status == StatusApplied:
		window.estimate.observeAdmission(slots, e.Batch)
	}
	e.charges.setQuotaSlots(window, 0)
	e.charges.setReserveUnits(&e.sender.credit, 0)
}

// releaseQuotaIfIdle follows the refusal or the rejection of one copy, and the decision on a retry.
func (e *Envelope) releaseQuotaIfIdle() {
	if e.delivery.isIdle() {
		e.releaseQuota()
	}
}
