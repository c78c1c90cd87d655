package exchange

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// matchAny is neither an account nor an instrument.
	matchAny = math.MaxUint32
	// maxUnindexedOrders bounds the cost of building a filterIndex: a trader with more orders always has one.
	maxUnindexedOrders = 1 << 16
	filtersPerOrder    = 4
)

// orderFilter selects orders by account and instrument, either of which may be matchAny.
type orderFilter struct {
	account    uint32
	instrument protocol.InstrumentID
}

func listMatchingFilters(o *order) [filtersPerOrder]orderFilter {
	return [...]orderFilter{{o.account, o.instrument}, {o.account, matchAny}, {matchAny, o.instrument}, {matchAny, matchAny}}
}

// filterIndex makes the cost of a cancel-all follow the orders that it closes. With a scan, one trader could make a
// batch cost its quota times its open orders. A small trader's index is built on demand and dropped when it is unused,
// so those that never use cancel-all do not pay for it.
type filterIndex struct {
	// slots lists each filter's matching orders. It may lack withdrawn ones.
	slots map[orderFilter][]uint32
	// positions is indexed by slot, and holds the order's index in the list of each of its filters.
	positions [][filtersPerOrder]uint32
	// addedCount counts the orders that were added since the last use.
	addedCount int
}

func (x *filterIndex) addOrder(slot uint32, o *order) {
	x.addedCount++
	x.positions = append(x.positions, make([][filtersPerOrder]uint32, max(0, int(slot)+1-len(x.positions)))...)
	for i, filter := range listMatchingFilters(o) {
		slots := x.slots[filter]
		x.slots[filter], x.positions[slot][i] = append(slots, slot), uint32(len(slots))
	}
}

func (x *filterIndex) removeOrder(slot uint32, o *order) {
	for i, filter := range listMatchingFilters(o) {
		switch slots, position := x.slots[filter], x.positions[slot][i]; {
		case int(position) >= len(slots) || slots[position] != slot:
		case len(slots) == 1:
			delete(x.slots, filter)
		default:
			last := slots[len(slots)-1]
			slots[position], x.positions[last][i], x.slots[filter] = last, position, slots[:len(slots)-1]
		}
	}
}

func (s *orderSet) useFilterIndex() *filterIndex {
	if s.byFilter == nil {
		s.byFilter = &filterIndex{slots: map[orderFilter][]uint32{}}
		for _, slot := range s.listOpenSlots() {
			s.byFilter.addOrder(slot, &s.slots[slot])
		}
	}
	s.byFilter.addedCount = 0
	return s.byFilter
}

// listMatchingSlots returns, in ascending order, the slots of the orders that match filter and are not withdrawn.
func (s *orderSet) listMatchingSlots(filter orderFilter) []uint32 {
	if s.countOrders() == 0 {
		return nil
	}
	slots := sortDistinctSlots(slices.Clone(s.useFilterIndex().slots[filter]), len(s.slots))
	return slices.DeleteFunc(slots, func(slot uint32) bool { return s.slots[slot].withdrawalReason != 0 })
}
