package trading

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// planEndedCalls makes participants of the traders with orders in the books of State.EndedCalls.
func (s *Step) planEndedCalls() {
	s.endedCalls = nil
	for _, id := range s.EndedCalls {
		s.endedCalls = s.planBookVisit(s.endedCalls, id)
	}
}

// missesItsCall takes an order with a call expiry, and reports whether its market is not in that call. replaced may be nil.
func (t *traderRun) missesItsCall(request *protocol.Order, replaced *portfolio.Order) bool {
	step := t.step
	if step.Version < protocol.Rules6 {
		return false
	}
	settings := step.Instruments[request.Instrument].Settings
	previousEndMS, hasMoved := step.PreviousCallEndsMS[request.Instrument]
	switch {
	case settings.Phase != protocol.PhaseCall:
		return true
	case request.ExpiryMS == protocol.ComputeCallExpiry(settings.PhaseEndMS), hasMoved && request.ExpiryMS == protocol.ComputeCallExpiry(previousEndMS):
		return false
	}
	// An open call order belongs to the current call, however often its end has moved.
	return replaced == nil || t.getRequest(t.findTarget(replaced.ClientOrderID)).ExpiryMS != request.ExpiryMS
}

// expireCallOrders closes the call orders of the calls that the previous batch has ended.
func (t *traderRun) expireCallOrders() {
	orders := &t.trader.Orders
	for _, id := range t.step.endedCalls[t.id] {
		if t.participant.isDeferred && !t.step.IsFinal {
			return
		}
		filter := portfolio.AnyAccount | portfolio.NewOrderFilter(0, id)
		slots := slices.DeleteFunc(orders.ListMatchingSlots(filter), func(slot uint32) bool { return !protocol.IsCallExpiry(orders.Slots.At(slot).ExpiryMS) })
		t.closeManyOrders(slots, nil, filter, protocol.CloseExpired)
	}
}
