package clientcore

import (
	"cmp"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const longSlotWeight = protocol.MaxBodyBytesPerSlot / protocol.ShortSlotBytes

var errNoQuota = newError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, "the trader's earlier operations used its quota_slots for %s", deliveryTimeout)

// quotaWindow keeps a trader's unacknowledged slots within its quota for one batch. No cut can then find more,
// whenever it is made, so a large submission is spread over batches without a verdict of over_quota.
type quotaWindow struct {
	usedSlots int
	// slots is the quota, and lastReadSlots its latest reading. Both are 0 until a trader needs more than one full envelope.
	slots, lastReadSlots int
	// nextReadBatch is the first cut at which the quota is read again.
	nextReadBatch uint64
}

func (w *quotaWindow) getSlots() int { return cmp.Or(w.slots, protocol.MaxBodyOperations) }

// quotaReader reads the quotas of the traders that they limit.
type quotaReader struct {
	view     *chainView
	requests *requestTable
	// onRead follows each reading.
	onRead    func()
	isReading bool
}

// checkEnvelope returns an error if the unsealed envelope must wait for acknowledgments.
func (r *quotaReader) checkEnvelope(envelope *Envelope) error {
	window := &envelope.sender.quota
	slots := 1 << protocol.SizeClassFor(len(envelope.Tags))
	if r.view.header.Epoch != 0 && envelope.hasLongKind {
		slots *= longSlotWeight
	}
	// Gateways report a trader's limits from rules 3 on.
	if window.usedSlots == 0 || window.usedSlots+slots <= window.getSlots() || r.view.network.RulesAt(r.view.cutBatch) < protocol.Rules3 {
		return nil
	}
	if !r.isReading && r.view.cutBatch >= window.nextReadBatch {
		r.readQuota(envelope.sender)
	}
	return errNoQuota
}

func (r *quotaReader) readQuota(trader *traderState) {
	request := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetTrader{GetTrader: &kiwarav1.GetTrader{Trader: uint32(trader.ID), Limit: 1}}}
	_, err := r.requests.startQuery(request, func(reply *kiwarav1.ServerMessage, err error) {
		r.isReading = false
		if err != nil {
			trader.quota.nextReadBatch = r.view.cutBatch + 1
			return
		}
		r.applyLimits(&trader.quota, reply.GetTrader().GetLimits())
		r.onRead()
	})
	r.isReading = err == nil
}

// applyLimits adopts a higher quota only at its second reading, since verdicts use that of max_unsettled_batches ago.
func (r *quotaReader) applyLimits(window *quotaWindow, limits []*kiwarav1.Limit) {
	parameters := r.view.network.ParametersAt(r.view.cutBatch + 1)
	slots := int(parameters.TraderQuotaSlots)
	for _, limit := range limits {
		if protocol.LimitKind(limit.Kind) == protocol.LimitQuotaSlots && limit.Value != 0 {
			slots = int(limit.Value)
		}
	}
	window.slots = min(slots, cmp.Or(window.lastReadSlots, slots))
	window.lastReadSlots = slots
	window.nextReadBatch = r.view.cutBatch + parameters.MaxUnsettledBatches
}

// releaseQuota follows the last answer to an envelope. After over_quota, the quota is read again.
func (e *Envelope) releaseQuota() {
	if e.Status == StatusOverQuota {
		e.sender.quota = quotaWindow{usedSlots: e.sender.quota.usedSlots}
	}
	e.sender.quota.usedSlots -= e.quotaSlots
	e.quotaSlots = 0
}
