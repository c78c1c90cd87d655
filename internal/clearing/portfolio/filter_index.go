package portfolio

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

// maxUnindexedOrders bounds the cost of building a FilterIndex: a trader with more orders always has one.
const maxUnindexedOrders = 1 << 16

// OrderFilter selects orders by account, in its upper half, and by instrument. A half of all ones matches any.
type OrderFilter uint64

// The wildcard filters.
const (
	AnyInstrument OrderFilter = math.MaxUint32
	AnyAccount                = AnyInstrument << 32
	AnyOrder                  = AnyAccount | AnyInstrument
)

// filterWildcards is indexed by a filter's kind.
var filterWildcards = [...]OrderFilter{AnyOrder, AnyAccount, AnyInstrument, 0}

// NewOrderFilter returns the filter of one account and one instrument.
func NewOrderFilter(account uint32, instrument protocol.InstrumentID) OrderFilter {
	return OrderFilter(account)<<32 | OrderFilter(instrument)
}

func (f OrderFilter) getKind() int {
	return slices.IndexFunc(filterWildcards[:], func(wildcard OrderFilter) bool { return f&wildcard == wildcard })
}

// getFilterKey returns the filter of kind that matches o.
func (o *Order) getFilterKey(kind int) uint64 {
	return uint64(NewOrderFilter(o.Account, o.Instrument) | filterWildcards[kind])
}

// FilterIndex makes the cost of a cancel-all follow the orders that it closes. With a scan, one trader could make a
// batch cost its quota times its open orders. A small trader's index is built on demand and dropped when it is unused,
// so those that never use cancel-all do not pay for it.
//
// The orders of each filter form a doubly linked list.
type FilterIndex struct {
	// heads is indexed by kind, and keyed by filter.
	heads [len(filterWildcards)]container.IndexTable
	// Links is indexed by slot and kind.
	Links container.PagedList[[len(filterWildcards)]FilterLinks]
	// addedCount counts the orders that were added since the last use.
	addedCount int
}

// FilterLinks has a previous of 0 at a head, and of detachedHead at the first order of a detached list.
type FilterLinks struct{ previous, next uint32 }

const detachedHead = math.MaxUint32

func (s *OrderSet) findFilterHead(kind int, key uint64) uint32 {
	return s.ByFilter.heads[kind].Get(key, func(slot uint32) uint64 { return s.Slots.At(slot).getFilterKey(kind) })
}

func (s *OrderSet) addToFilterLists(slot uint32) {
	x := s.ByFilter
	for x.addedCount++; int(slot) >= x.Links.GetLength(); {
		clear(x.Links.AppendStale()[:])
	}
	for kind := range x.heads {
		key := s.Slots.At(slot).getFilterKey(kind)
		if head := s.findFilterHead(kind, key); head == 0 {
			x.Links.At(slot)[kind] = FilterLinks{}
			x.heads[kind].Insert(key, slot, func(slot uint32) uint64 { return s.Slots.At(slot).getFilterKey(kind) })
		} else {
			next := x.Links.At(head)[kind].next
			x.Links.At(slot)[kind], x.Links.At(head)[kind].next, x.Links.At(next)[kind].previous = FilterLinks{head, next}, slot, slot
		}
	}
}

func (s *OrderSet) removeFromFilterLists(slot uint32) {
	x := s.ByFilter
	for kind, links := range x.Links.At(slot) {
		switch x.Links.At(links.next)[kind].previous = links.previous; {
		case links.previous == detachedHead:
		case links.previous != 0:
			x.Links.At(links.previous)[kind].next = links.next
		case links.next != 0:
			x.heads[kind].Replace(s.Slots.At(slot).getFilterKey(kind), slot, links.next)
		default:
			x.heads[kind].Remove(s.Slots.At(slot).getFilterKey(kind), slot)
		}
	}
}

func (s *OrderSet) useFilterIndex() {
	if s.ByFilter == nil {
		s.ByFilter = &FilterIndex{}
		for kind := range s.ByFilter.heads {
			s.ByFilter.heads[kind] = container.NewIndexTable(s.Positions.seed)
		}
		for _, slot := range s.listOpenSlots() {
			s.addToFilterLists(slot)
		}
	}
	s.ByFilter.addedCount = 0
}

// DetachFilterList keeps later lookups of filter from visiting its orders, all of which must be withdrawn.
func (s *OrderSet) DetachFilterList(filter OrderFilter) {
	if s.ByFilter == nil {
		return
	}
	kind := filter.getKind()
	if head := s.findFilterHead(kind, uint64(filter)); head != 0 {
		s.ByFilter.heads[kind].Remove(uint64(filter), head)
		s.ByFilter.Links.At(head)[kind].previous = detachedHead
	}
}

// ListMatchingSlots returns the slots of the orders that match filter and are not withdrawn.
func (s *OrderSet) ListMatchingSlots(filter OrderFilter) (slots []uint32) {
	if s.CountOrders() == 0 {
		return nil
	}
	s.useFilterIndex()
	kind := filter.getKind()
	head := s.findFilterHead(kind, uint64(filter))
	if head != 0 && filter == AnyOrder && s.CountOrders()*container.MaxElementsPerAccess >= s.Slots.GetLength() {
		return s.listUnwithdrawnSlots()
	}
	for slot := head; slot != 0; slot = s.ByFilter.Links.At(slot)[kind].next {
		slots = append(slots, slot)
	}
	return slices.DeleteFunc(slots, func(slot uint32) bool { return s.Slots.At(slot).WithdrawalReason != 0 })
}

func (s *OrderSet) listUnwithdrawnSlots() []uint32 {
	slots := make([]uint32, 0, s.CountOrders())
	for slot := range uint32(s.Slots.GetLength()) {
		if o := s.Slots.At(slot); o.Remaining > 0 && o.WithdrawalReason == 0 {
			slots = append(slots, slot)
		}
	}
	return slots
}
