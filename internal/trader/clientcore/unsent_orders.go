package clientcore

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// WithdrawOrders refuses with cause the submissions of traderID that have a tag up to lastTag, hold more than cancels, and
// have no copy at a gateway. A sealed envelope cannot be divided, so it is refused whole.
func (c *Core) WithdrawOrders(traderID protocol.TraderID, lastTag int64, cause error) {
	trader := c.roster.findTrader(traderID)
	if trader == nil {
		return
	}
	for _, envelope := range trader.queued {
		if !envelope.isWaiting() {
			continue
		}
		keptRanges, hasOrder := envelope.excludeOrders(lastTag)
		if hasOrder && len(keptRanges) == 0 {
			c.queue.refuseEnvelope(envelope, cause)
		} else if hasOrder {
			c.queue.splitEnvelope(envelope, keptRanges, cause)
		}
	}
	c.abandonEnvelopes(cause, func(envelope *Envelope) bool {
		if envelope.sender != trader || !envelope.isSealed() || envelope.mayTakeEffect() {
			return false
		}
		_, hasOrder := envelope.excludeOrders(lastTag)
		return hasOrder
	})
}

// excludeOrders reports whether e has an operation that WithdrawOrders selects, and then returns the submitted indexes of the others.
func (e *Envelope) excludeOrders(lastTag int64) (keptRanges []OperationRange, hasOrder bool) {
	if e.CancelOnly || !slices.ContainsFunc(e.Tags, func(tag int64) bool { return tag <= lastTag }) {
		return nil, false
	}
	cancelRanges, tags := e.submissions.cancelRanges, e.Tags
	for index := range e.GetSubmittedRange().EndIndex {
		if len(cancelRanges) > 0 && cancelRanges[0].EndIndex == index {
			cancelRanges = cancelRanges[1:]
		}
		if e.submissions.withdrawals.findCause(index) != nil {
			continue
		}
		isCancel := len(cancelRanges) > 0 && cancelRanges[0].containsIndex(index)
		switch last := len(keptRanges) - 1; {
		case !isCancel && tags[0] <= lastTag:
			hasOrder = true
		case last >= 0 && keptRanges[last].EndIndex == index:
			keptRanges[last].EndIndex++
		default:
			keptRanges = append(keptRanges, OperationRange{index, index + 1})
		}
		tags = tags[1:]
	}
	return keptRanges, hasOrder
}
