package exchange

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// maxUnindexedOrders bounds the cost of building a filterIndex: a trader with more orders always has one.
const maxUnindexedOrders = 1 << 16

// orderFilter selects orders by account, in its upper half, and by instrument. A half of all ones matches any.
type orderFilter uint64

const (
	anyInstrument orderFilter = math.MaxUint32
	anyAccount                = anyInstrument << 32
	anyOrder                  = anyAccount | anyInstrument
)

// filterWildcards is indexed by a filter's kind.
var filterWildcards = [...]orderFilter{anyOrder, anyAccount, anyInstrument, 0}

func newOrderFilter(account uint32, instrument protocol.InstrumentID) orderFilter {
	return orderFilter(account)<<32 | orderFilter(instrument)
}

func (f orderFilter) getKind() int {
	return slices.IndexFunc(filterWildcards[:], func(wildcard orderFilter) bool { return f&wildcard == wildcard })
}

// getFilterKey returns the filter of kind that matches o.
func (o *order) getFilterKey(kind int) uint64 {
	return uint64(newOrderFilter(o.account, o.instrument) | filterWildcards[kind])
}

// filterIndex makes the cost of a cancel-all follow the orders that it closes. With a scan, one trader could make a
// batch cost its quota times its open orders. A small trader's index is built on demand and dropped when it is unused,
// so those that never use cancel-all do not pay for it.
//
// The orders of each filter form a doubly linked list.
type filterIndex struct {
	// heads is indexed by kind, and keyed by filter.
	heads [len(filterWildcards)]indexTable
	// links is indexed by slot and kind.
	links pagedList[[len(filterWildcards)]filterLinks]
	// addedCount counts the orders that were added since the last use.
	addedCount int
}

// filterLinks has a previous of 0 at a head, and of detachedHead at the first order of a detached list.
type filterLinks struct{ previous, next uint32 }

const detachedHead = math.MaxUint32

func (s *orderSet) findFilterHead(kind int, key uint64) uint32 {
	return s.byFilter.heads[kind].get(key, func(slot uint32) uint64 { return s.slots.at(slot).getFilterKey(kind) })
}

func (s *orderSet) addToFilterLists(slot uint32) {
	x := s.byFilter
	for x.addedCount++; int(slot) >= x.links.getLength(); {
		clear(x.links.appendStale()[:])
	}
	for kind := range x.heads {
		key := s.slots.at(slot).getFilterKey(kind)
		if head := s.findFilterHead(kind, key); head == 0 {
			x.links.at(slot)[kind] = filterLinks{}
			x.heads[kind].insert(key, slot, func(slot uint32) uint64 { return s.slots.at(slot).getFilterKey(kind) })
		} else {
			next := x.links.at(head)[kind].next
			x.links.at(slot)[kind], x.links.at(head)[kind].next, x.links.at(next)[kind].previous = filterLinks{head, next}, slot, slot
		}
	}
}

func (s *orderSet) removeFromFilterLists(slot uint32) {
	x := s.byFilter
	for kind, links := range x.links.at(slot) {
		switch x.links.at(links.next)[kind].previous = links.previous; {
		case links.previous == detachedHead:
		case links.previous != 0:
			x.links.at(links.previous)[kind].next = links.next
		case links.next != 0:
			x.heads[kind].replace(s.slots.at(slot).getFilterKey(kind), slot, links.next)
		default:
			x.heads[kind].remove(s.slots.at(slot).getFilterKey(kind), slot)
		}
	}
}

func (s *orderSet) useFilterIndex() {
	if s.byFilter == nil {
		s.byFilter = &filterIndex{}
		for kind := range s.byFilter.heads {
			s.byFilter.heads[kind].seed = s.positions.seed
		}
		for _, slot := range s.listOpenSlots() {
			s.addToFilterLists(slot)
		}
	}
	s.byFilter.addedCount = 0
}

// detachFilterList keeps later lookups of filter from visiting its orders, all of which must be withdrawn.
func (s *orderSet) detachFilterList(filter orderFilter) {
	if s.byFilter == nil {
		return
	}
	kind := filter.getKind()
	if head := s.findFilterHead(kind, uint64(filter)); head != 0 {
		s.byFilter.heads[kind].remove(uint64(filter), head)
		s.byFilter.links.at(head)[kind].previous = detachedHead
	}
}

// listMatchingSlots returns the slots of the orders that match filter and are not withdrawn.
func (s *orderSet) listMatchingSlots(filter orderFilter) (slots []uint32) {
	if s.countOrders() == 0 {
		return nil
	}
	s.useFilterIndex()
	kind := filter.getKind()
	head := s.findFilterHead(kind, uint64(filter))
	if head != 0 && filter == anyOrder && s.countOrders()*maxElementsPerAccess >= s.slots.getLength() {
		return s.listUnwithdrawnSlots()
	}
	for slot := head; slot != 0; slot = s.byFilter.links.at(slot)[kind].next {
		slots = append(slots, slot)
	}
	return slices.DeleteFunc(slots, func(slot uint32) bool { return s.slots.at(slot).withdrawalReason != 0 })
}

func (s *orderSet) listUnwithdrawnSlots() []uint32 {
	slots := make([]uint32, 0, s.countOrders())
	for slot := range uint32(s.slots.getLength()) {
		if o := s.slots.at(slot); o.remaining > 0 && o.withdrawalReason == 0 {
			slots = append(slots, slot)
		}
	}
	return slots
}
