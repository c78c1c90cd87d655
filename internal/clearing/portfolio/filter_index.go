package portfolio

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxUnindexedOrders bounds the cost of building a FilterIndex: a trader with more orders always has one.
	maxUnindexedOrders = 1 << 16
	// maxScannedSlots is the size up to which a scan is faster than an index.
	maxScannedSlots = 64
)

// OrderFilter selects orders by account, in its upper half, and by instrument. A half of all ones matches any.
type OrderFilter uint64

// The wildcard filters.
const (
	AnyInstrument OrderFilter = math.MaxUint32
	AnyAccount                = AnyInstrument << 32
	AnyOrder                  = AnyAccount | AnyInstrument
)

// listWildcards has the filters whose orders are kept in a slotList.
var listWildcards = [...]OrderFilter{AnyAccount, AnyInstrument}

// NewOrderFilter returns the filter of one account and one instrument.
func NewOrderFilter(account uint32, instrument protocol.InstrumentID) OrderFilter {
	return OrderFilter(account)<<32 | OrderFilter(instrument)
}

func (o *Order) getFilter() OrderFilter { return NewOrderFilter(o.Account, o.Instrument) }

// selectsOrder is false for a free slot and for a withdrawn order.
func (f OrderFilter) selectsOrder(o *Order) bool {
	filter := o.getFilter()
	return o.Remaining > 0 && o.WithdrawalReason == 0 && (f == AnyOrder || f == filter || f == filter|AnyAccount || f == filter|AnyInstrument)
}

// FilterIndex makes the cost of a cancel-all follow the orders that it closes. With a scan, one trader could make a
// batch cost its quota times its open orders. A small trader's index is built on demand and dropped when it is unused,
// so those that never use cancel-all do not pay for it. Withdrawn orders are not in it.
//
// The orders of an account or of an instrument are in an array, which is read without dependent cache misses. There may
// be as many pairs of both as orders, so those of a pair form a doubly linked list, which needs no allocation.
type FilterIndex struct {
	lists map[OrderFilter]*slotList
	// pairHeads is keyed by filter.
	pairHeads container.IndexTable
	// entries is indexed by slot.
	entries    container.PagedList[filterEntry]
	orderCount int
	// addedCount counts the orders that were added since the last use.
	addedCount int
}

type filterEntry struct {
	// listIndexes matches listWildcards.
	listIndexes [len(listWildcards)]uint32
	// previous is 0 at the head of a pair's list.
	previous, next uint32
}

// slotList has a 0 for each removed order, and at most as many of those as orders.
type slotList struct {
	slots      []uint32
	orderCount int
}

func (s *OrderSet) readFilter(slot uint32) uint64 { return uint64(s.Slots.At(slot).getFilter()) }

// clearFilterIndex keeps the memory of the entries.
func (s *OrderSet) clearFilterIndex() {
	x := s.ByFilter
	x.lists, x.pairHeads, x.orderCount = map[OrderFilter]*slotList{}, container.NewIndexTable(s.Positions.seed), 0
}

func (s *OrderSet) addToFilterIndex(slot uint32) {
	x, filter := s.ByFilter, s.Slots.At(slot).getFilter()
	for int(slot) >= x.entries.GetLength() {
		x.entries.AppendStale()
	}
	x.addedCount++
	x.orderCount++
	entry := x.entries.At(slot)
	for kind, wildcard := range listWildcards {
		list := x.lists[filter|wildcard]
		if list == nil {
			list = &slotList{}
			x.lists[filter|wildcard] = list
		}
		entry.listIndexes[kind] = uint32(len(list.slots))
		*container.AppendStale(&list.slots) = slot
		list.orderCount++
	}
	head := x.pairHeads.Get(uint64(filter), s.readFilter)
	entry.previous, entry.next = 0, head
	if head == 0 {
		x.pairHeads.Insert(uint64(filter), slot, s.readFilter)
	} else {
		x.pairHeads.Replace(uint64(filter), head, slot)
		x.entries.At(head).previous = slot
	}
}

func (s *OrderSet) removeFromFilterIndex(slot uint32) {
	x, filter := s.ByFilter, s.Slots.At(slot).getFilter()
	x.orderCount--
	entry := x.entries.At(slot)
	for kind, wildcard := range listWildcards {
		list := x.lists[filter|wildcard]
		list.slots[entry.listIndexes[kind]] = 0
		list.orderCount--
		if list.orderCount == 0 {
			delete(x.lists, filter|wildcard)
		} else if len(list.slots) > 2*list.orderCount {
			x.compactList(list, kind)
		}
	}
	x.entries.At(entry.next).previous = entry.previous
	switch {
	case entry.previous != 0:
		x.entries.At(entry.previous).next = entry.next
	case entry.next != 0:
		x.pairHeads.Replace(uint64(filter), slot, entry.next)
	default:
		x.pairHeads.Remove(uint64(filter), slot)
	}
}

func (x *FilterIndex) compactList(list *slotList, kind int) {
	list.slots = list.appendSlots(nil)
	for index, slot := range list.slots {
		x.entries.At(slot).listIndexes[kind] = uint32(index)
	}
}

// appendSlots appends the slots of the orders of l, which may be nil.
func (l *slotList) appendSlots(slots []uint32) []uint32 {
	if l == nil {
		return slots
	}
	slots = slices.Grow(slots, l.orderCount)
	for _, slot := range l.slots {
		if slot != 0 {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (s *OrderSet) useFilterIndex() {
	if s.ByFilter == nil {
		s.ByFilter = &FilterIndex{}
		s.clearFilterIndex()
		for _, slot := range s.scanSlots(AnyOrder, s.CountOrders()) {
			s.addToFilterIndex(slot)
		}
	}
	s.ByFilter.addedCount = 0
}

// ListMatchingSlots returns, in no particular order, the slots of the orders that match filter and are not withdrawn.
func (s *OrderSet) ListMatchingSlots(filter OrderFilter) (slots []uint32) {
	if s.CountOrders() == 0 || s.Slots.GetLength() <= maxScannedSlots {
		return s.scanSlots(filter, s.CountOrders())
	}
	s.useFilterIndex()
	switch x := s.ByFilter; {
	case x.orderCount == 0:
	case filter == AnyOrder && x.orderCount*container.MaxElementsPerAccess >= s.Slots.GetLength():
		return s.scanSlots(filter, x.orderCount)
	case filter == AnyOrder:
		for listed, list := range x.lists {
			if listed&AnyAccount == AnyAccount {
				slots = list.appendSlots(slots)
			}
		}
	case filter&AnyAccount == AnyAccount || filter&AnyInstrument == AnyInstrument:
		return x.lists[filter].appendSlots(nil)
	default:
		return s.listPairSlots(filter)
	}
	return slots
}

// listPairSlots follows the list of the pair until it is clear that filtering its account's array is faster.
func (s *OrderSet) listPairSlots(filter OrderFilter) (slots []uint32) {
	x := s.ByFilter
	account := x.lists[filter|AnyInstrument]
	for slot := x.pairHeads.Get(uint64(filter), s.readFilter); slot != 0; slot = x.entries.At(slot).next {
		if len(slots)*container.MaxElementsPerAccess > account.orderCount {
			return slices.DeleteFunc(account.appendSlots(slots[:0]), func(slot uint32) bool { return s.Slots.At(slot).getFilter() != filter })
		}
		slots = append(slots, slot)
	}
	return slots
}

// scanSlots returns the slots that filter selects, of which there are at most maxCount.
func (s *OrderSet) scanSlots(filter OrderFilter, maxCount int) []uint32 {
	var slots []uint32
	for slot := uint32(1); int(slot) < s.Slots.GetLength() && len(slots) < maxCount; slot++ {
		if filter.selectsOrder(s.Slots.At(slot)) {
			slots = append(slices.Grow(slots, maxCount-len(slots)), slot)
		}
	}
	return slots
}
