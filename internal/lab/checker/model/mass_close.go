package model

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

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

func (t *trader) closeWithdrawnOrders() {
	for ; len(t.withdrawnOrders) > 0 && t.massCloseCount < 16_384; t.massCloseCount++ {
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
