package state

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// OwnedOrder is an order outside its trader's OrderStore.
type OwnedOrder struct {
	portfolio.Order
	Trader protocol.TraderID
}

// InsertOrders adds those of orders that are open to their traders, which step 1 has made writable. A withdrawn order
// has no book entry after a restore.
func (s *State) InsertOrders(orders []OwnedOrder) {
	for group := range slices.Chunk(orders, container.PrefetchGroupSize) {
		orders = orders[len(group):]
		memory.PrefetchSlice(orders[:min(len(orders), container.PrefetchGroupSize)])
		s.prefetchInsertions(group)
		for i := range group {
			if o := &group[i]; o.BookEntry != 0 || o.WithdrawalReason != 0 {
				s.Traders[o.Trader].InsertOrder(&o.Order, &s.Instruments[o.Instrument])
				if o.ExpiryMS != portfolio.NoExpiryMS {
					s.DueTimes.SetTime(o.Trader, min(s.DueTimes.GetTime(o.Trader), o.ExpiryMS))
				}
			}
		}
	}
}

// prefetchInsertions prefetches what trader.InsertOrder touches.
func (s *State) prefetchInsertions(group []OwnedOrder) {
	for i := range group {
		if i == 0 || group[i].Trader != group[i-1].Trader {
			container.PrefetchElement(s.Traders, uint32(group[i].Trader))
		}
	}
	for i := range group {
		if o, owner := &group[i], &s.Traders[group[i].Trader]; o.BookEntry != 0 {
			memory.Prefetch(&owner.Balances.Holdings[o.Holding])
			memory.Prefetch(&s.Instruments[o.Instrument])
			owner.Orders.ByClientOrderID.Prefetch(o.ClientOrderID)
			if owner.Orders.Positions.PrefetchOrder(&o.Order); owner.Orders.ByFilter != nil {
				owner.Orders.ByFilter.PrefetchHead(&o.Order)
			}
			if i == 0 || o.Trader != group[i-1].Trader {
				owner.Orders.PrefetchFreeSlots()
			}
		}
	}
	for i := range group {
		if o, orders := &group[i], &s.Traders[group[i].Trader].Orders; o.BookEntry != 0 {
			if head := orders.Positions.Find(orders.Positions.GetKey(&o.Order)).Heads[o.Side]; head != 0 {
				memory.Prefetch(&orders.Slots.At(head).HeapLinks)
			}
		}
	}
}

// OrderTarget is an order that is about to be filled or closed.
type OrderTarget struct {
	Owner         *portfolio.Trader
	ClientOrderID uint64
	slot          uint32
}

// PrefetchOrders prefetches the order of each target, and sets its slot to a guess.
func PrefetchOrders(targets []OrderTarget) {
	for i := range targets {
		targets[i].Owner.Orders.ByClientOrderID.Prefetch(targets[i].ClientOrderID)
	}
	for i := range targets {
		target := &targets[i]
		target.slot = target.Owner.Orders.ByClientOrderID.Guess(target.ClientOrderID)
		memory.PrefetchValue(target.Owner.Orders.Slots.At(target.slot))
	}
}

// PrefetchTargets is PrefetchOrders, and also prefetches what closing those orders touches.
func (s *State) PrefetchTargets(targets []OrderTarget) {
	PrefetchOrders(targets)
	for i := range targets {
		target := &targets[i]
		if o := target.Owner.Orders.Slots.At(target.slot); target.slot != 0 {
			target.Owner.PrefetchRemoval(target.slot)
			memory.Prefetch(&s.Instruments[o.Instrument])
		}
	}
}
