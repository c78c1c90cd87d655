package model

import (
	"cmp"
	"maps"
	"slices"
)

type level struct {
	rank     int64
	quantity int64
	// orders is in order of arrival, and includes closedCount closed orders.
	orders      []*order
	closedCount int
}

func compareLevels(a, b *level) int { return cmp.Compare(a.rank, b.rank) }

// setBookedQuantity adds, updates or removes the order's entry in its level. updateSides must follow before b.sides is read.
func (b *book) setBookedQuantity(o *order, quantity int64) {
	if quantity == o.bookedQuantity {
		return
	}
	if o.bookedQuantity == 0 {
		o.level = b.findOrAddLevel(o)
		o.level.orders = append(o.level.orders, o)
	}
	l := o.level
	l.quantity += quantity - o.bookedQuantity
	o.bookedQuantity = quantity
	if quantity == 0 {
		l.closedCount++
	}
	if l.closedCount > len(l.orders)/2 {
		l.removeClosedOrders()
	}
	b.hasEmptyLevel = b.hasEmptyLevel || l.quantity == 0
}

func (b *book) findOrAddLevel(o *order) *level {
	levels, rank := b.sides[o.Side], rankPrice(o.Side, o.Price)
	if index, isFound := slices.BinarySearchFunc(levels, rank, func(l *level, rank int64) int { return cmp.Compare(l.rank, rank) }); isFound {
		return levels[index]
	}
	if b.addedLevels[o.Side] == nil {
		b.addedLevels[o.Side] = map[int64]*level{}
	}
	added := b.addedLevels[o.Side]
	if added[rank] == nil {
		added[rank] = &level{rank: rank}
	}
	return added[rank]
}

func (l *level) removeClosedOrders() {
	l.orders, l.closedCount = slices.DeleteFunc(l.orders, func(o *order) bool { return o.bookedQuantity == 0 }), 0
}

// updateSides inserts the added levels and removes the empty ones, in one pass each however many there are.
func (b *book) updateSides() {
	for side, added := range b.addedLevels {
		if len(added) > 0 {
			b.sides[side] = mergeLevels(b.sides[side], slices.SortedFunc(maps.Values(added), compareLevels))
			clear(added)
		}
		if b.hasEmptyLevel {
			b.sides[side] = slices.DeleteFunc(b.sides[side], func(l *level) bool { return l.quantity == 0 })
		}
	}
	b.hasEmptyLevel = false
}

// mergeLevels extends levels in place. Both lists are sorted.
func mergeLevels(levels, added []*level) []*level {
	end := len(levels)
	levels = append(levels, added...)
	for index, l := range slices.Backward(added) {
		start, _ := slices.BinarySearchFunc(levels[:end], l, compareLevels)
		copy(levels[start+index+1:], levels[start:end])
		levels[start+index], end = l, start
	}
	return levels
}
