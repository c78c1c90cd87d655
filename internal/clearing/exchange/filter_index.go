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
	lists map[orderFilter]*filterList
	// memberships is indexed by slot. listsByID makes it free of pointers.
	memberships [][filtersPerOrder]membership
	listsByID   []*filterList
	freeIDs     []uint32
	// addedCount counts the orders that were added since the last use.
	addedCount int
}

// filterList holds the orders that match one filter, of which there is at least one.
type filterList struct {
	// slots has 0 for a closed order. slots[:withdrawnLength] has only closed and withdrawn orders.
	slots                      []uint32
	openCount, withdrawnLength int32
	id                         uint32
}

// membership locates an order in one of its lists.
type membership struct{ listID, position uint32 }

func (x *filterIndex) addOrder(slot uint32, o *order) {
	x.addedCount++
	for int(slot) >= len(x.memberships) {
		appendZero(&x.memberships)
	}
	for i, filter := range listMatchingFilters(o) {
		list := x.useList(filter)
		x.memberships[slot][i] = membership{list.id, uint32(len(list.slots))}
		list.slots, list.openCount = append(list.slots, slot), list.openCount+1
	}
}

func (x *filterIndex) useList(filter orderFilter) *filterList {
	if list := x.lists[filter]; list != nil {
		return list
	}
	if len(x.freeIDs) == 0 {
		x.freeIDs, x.listsByID = append(x.freeIDs, uint32(len(x.listsByID))), append(x.listsByID, nil)
	}
	list := &filterList{id: x.freeIDs[len(x.freeIDs)-1]}
	x.lists[filter], x.listsByID[list.id], x.freeIDs = list, list, x.freeIDs[:len(x.freeIDs)-1]
	return list
}

func (x *filterIndex) removeOrder(slot uint32, o *order) {
	for i, member := range x.memberships[slot] {
		list := x.listsByID[member.listID]
		list.slots[member.position] = 0
		if list.openCount--; list.openCount == 0 {
			delete(x.lists, listMatchingFilters(o)[i])
			x.listsByID[list.id], x.freeIDs = nil, append(x.freeIDs, list.id)
		} else if int(list.openCount) < len(list.slots)/4 {
			x.compactList(list, i)
		}
	}
}

// compactList takes the index of the list's filter in listMatchingFilters.
func (x *filterIndex) compactList(list *filterList, filterIndex int) {
	list.slots, list.withdrawnLength = slices.Clone(slices.DeleteFunc(list.slots, func(slot uint32) bool { return slot == 0 })), 0
	for position, slot := range list.slots {
		x.memberships[slot][filterIndex].position = uint32(position)
	}
}

func (s *orderSet) useFilterIndex() *filterIndex {
	if s.byFilter == nil {
		s.byFilter = &filterIndex{lists: map[orderFilter]*filterList{}}
		for _, slot := range s.listOpenSlots() {
			s.byFilter.addOrder(slot, &s.slots[slot])
		}
	}
	s.byFilter.addedCount = 0
	return s.byFilter
}

// findFilterList returns nil if no order matches filter.
func (s *orderSet) findFilterList(filter orderFilter) *filterList {
	if s.countOrders() == 0 {
		return nil
	}
	return s.useFilterIndex().lists[filter]
}

// listMatchingSlots returns, in ascending order, the slots of the orders that match filter and are not withdrawn.
func (s *orderSet) listMatchingSlots(filter orderFilter) []uint32 {
	list := s.findFilterList(filter)
	if list == nil {
		return nil
	}
	slots := sortDistinctSlots(slices.Clone(list.slots[list.withdrawnLength:]), len(s.slots))
	return slices.DeleteFunc(slots, func(slot uint32) bool { return slot == 0 || s.slots[slot].withdrawalReason != 0 })
}
