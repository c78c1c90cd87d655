package model

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const maxMassCloseOrders = 16_384

// closeSelected closes or withdraws the orders of t that isSelected accepts.
func (m *Model) closeSelected(t *trader, reason protocol.CloseReason, isSelected func(*order) bool) {
	for _, o := range t.orders {
		switch {
		case o.withdrawalReason != 0 || !isSelected(o):
		case o.batch == m.batch || !m.hasRules2():
			t.closeOrder(o, reason)
		default:
			o.withdrawalReason, t.withdrawnOrders = reason, append(t.withdrawnOrders, o)
			t.changedOrders = append(t.changedOrders, orderChange{o, o.Instrument})
		}
	}
	slices.SortFunc(t.withdrawnOrders, func(a, b *order) int { return cmp.Compare(a.ClientOrderID, b.ClientOrderID) })
	t.closeWithdrawnOrders()
}

// closeOldWithdrawnOrders closes those from before rules 3, during a transition.
func (m *Model) closeOldWithdrawnOrders(t *trader) {
	if len(t.withdrawnOrders) == 0 || !m.network.IsWithdrawalTransition(m.batch) {
		return
	}
	t.withdrawnOrders = slices.DeleteFunc(t.withdrawnOrders, func(o *order) bool {
		if t.massCloseCount >= maxMassCloseOrders || m.network.RulesAt(o.batch) >= protocol.Rules3 {
			return false
		}
		t.closeOrder(o, o.withdrawalReason)
		t.massCloseCount++
		return true
	})
}

func (t *trader) closeWithdrawnOrders() {
	for ; len(t.withdrawnOrders) > 0 && t.massCloseCount < maxMassCloseOrders; t.massCloseCount++ {
		t.closeOrder(t.withdrawnOrders[0], t.withdrawnOrders[0].withdrawalReason)
		t.withdrawnOrders = t.withdrawnOrders[1:]
	}
}

// getTradableQuantity returns what the order should add to its price level.
func (o *order) getTradableQuantity() int64 {
	if o.withdrawalReason != 0 {
		return 0
	}
	return o.Quantity
}
