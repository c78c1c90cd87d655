package model

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const minCallExpiryMS, maxCallExpiryMS = 200_000_000_000_000, 200_000_000_000_000 + 1<<43 - 1

func isCallOrder(request *protocol.Order) bool {
	return request.TimeInForce == protocol.GoodTillTime && request.ExpiryMS >= minCallExpiryMS && request.ExpiryMS <= maxCallExpiryMS
}

// recordCallEnd follows each update of the phase of b. It keeps the last two ends, and only one before rules 6.
func (m *Model) recordCallEnd(b *book) {
	if !b.isInCall() {
		return
	}
	ends := slices.Compact(append(b.publishedEndsMS, b.phase.PhaseEndMS))
	keptCount := 1
	if m.hasRules6() {
		keptCount = min(2, len(ends))
	}
	b.publishedEndsMS = ends[len(ends)-keptCount:]
}

// missesCall reports whether request is a call order that names no running call. replaced may be nil.
func (m *Model) missesCall(request *protocol.Order, replaced *order) bool {
	if !m.hasRules6() || !isCallOrder(request) {
		return false
	}
	b := m.books[request.Instrument]
	keepsExpiry := replaced != nil && replaced.ExpiryMS == request.ExpiryMS
	namesEnd := slices.ContainsFunc(b.publishedEndsMS, func(endMS int64) bool { return request.ExpiryMS == min(minCallExpiryMS+endMS, maxCallExpiryMS) })
	return !b.isInCall() || !keepsExpiry && !namesEnd
}

func (m *Model) activateCallOrderOwners() {
	if len(m.endedCalls) == 0 {
		return
	}
	for _, t := range m.traders {
		t.active = t.active || len(t.orders) > 0
	}
}

func (m *Model) expireCallOrders(t *trader) {
	for _, id := range m.endedCalls {
		m.closeSelected(t, protocol.CloseExpired, func(o *order) bool { return o.Instrument == id && isCallOrder(&o.Order) })
	}
}
