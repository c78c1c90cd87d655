package state

import (
	"iter"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/platform/idtable"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxOrderSlots bounds the work of one resize, and the orders that a page reads beyond its own.
	maxOrderSlots = 1024
	// A table with fewer than minUnmergedOrders joins its neighbor, unless that would give it more than maxMergedOrders.
	minUnmergedOrders = maxOrderSlots / 4
	maxMergedOrders   = maxOrderSlots * 3 / 4
	// medianSampleCount is the number of IDs from which a split estimates their median.
	medianSampleCount = 31
)

// orderSet holds one trader's open orders in hash tables that each cover a range of
// client order IDs. An update costs one probe, and a page in ID order reads only its
// own tables. A nil set is empty.
type orderSet struct {
	// tables is increasing in firstID, which is 0 in the first.
	tables []orderTable
	// inlineTables backs tables until the first split, which saves a small trader a cache miss.
	inlineTables [1]orderTable
	// reserved is nil unless the set is large.
	reserved *reservationIndex
	// changedBatch is the last batch that changed an order, or 0 if that precedes every readable one.
	changedBatch uint64
}

// orderSets has one table for each shard, so that the traders of a slice are adjacent in memory.
type orderSets []idtable.Table[protocol.TraderID, orderSet]

func (s orderSets) findSet(trader protocol.TraderID) *orderSet {
	return s[protocol.ShardOf(trader, len(s))].Get(trader / protocol.TraderID(len(s)))
}

func (s orderSets) putSet(trader protocol.TraderID, set *orderSet) {
	s[protocol.ShardOf(trader, len(s))].Set(trader/protocol.TraderID(len(s)), set)
}

func newOrderSet(hashSeed uint64) *orderSet {
	set := &orderSet{inlineTables: [1]orderTable{{hashSeed: hashSeed, slots: allocateSlots(minOrderSlots)}}}
	set.tables = set.inlineTables[:]
	return set
}

func (s *orderSet) findTableIndex(clientOrderID uint64) int {
	index := 0
	for count := len(s.tables); count > 1; count -= count / 2 {
		if s.tables[index+count/2].firstID <= clientOrderID {
			index += count / 2
		}
	}
	return index
}

// emptyTable is never modified.
var emptyTable = orderTable{slots: make([]ledgerrpc.OpenOrder, 1)}

// findTable returns the table whose range has clientOrderID, and the last ID of that range.
func (s *orderSet) findTable(clientOrderID uint64) (table *orderTable, lastID uint64) {
	if s == nil {
		return &emptyTable, math.MaxUint64
	}
	index := s.findTableIndex(clientOrderID)
	if index+1 == len(s.tables) {
		return &s.tables[index], math.MaxUint64
	}
	return &s.tables[index], s.tables[index+1].firstID - 1
}

func (s *orderSet) prefetchOrder(clientOrderID uint64) {
	s.tables[s.findTableIndex(clientOrderID)].prefetchOrder(clientOrderID)
}

// getOrder returns an order without Remaining lots if clientOrderID is not open.
func (s *orderSet) getOrder(clientOrderID uint64) ledgerrpc.OpenOrder {
	if s == nil {
		return ledgerrpc.OpenOrder{}
	}
	table := &s.tables[s.findTableIndex(clientOrderID)]
	return table.slots[table.findIndex(clientOrderID)]
}

// putOrder adds or replaces an order, unless it has no remaining lots.
func (s *orderSet) putOrder(order *ledgerrpc.OpenOrder) {
	if order.Remaining == 0 {
		return
	}
	tableIndex := s.findTableIndex(order.ClientOrderID)
	table := &s.tables[tableIndex]
	switch table.putOrder(order); {
	case 4*table.count <= 3*len(table.slots):
	case len(table.slots) < maxOrderSlots:
		table.resize(2 * len(table.slots))
	default:
		s.splitTable(tableIndex)
	}
}

func (s *orderSet) splitTable(index int) {
	full, sample := s.tables[index], make([]uint64, 0, medianSampleCount)
	for order := range full.iterateOrders {
		if sample = append(sample, order.ClientOrderID); len(sample) == medianSampleCount {
			break
		}
	}
	slices.Sort(sample)
	low := orderTable{firstID: full.firstID, hashSeed: full.hashSeed, slots: allocateSlots(maxOrderSlots)}
	high := orderTable{firstID: sample[len(sample)/2], hashSeed: full.hashSeed, slots: allocateSlots(maxOrderSlots)}
	for order := range full.iterateOrders {
		if order.ClientOrderID < high.firstID {
			low.putOrder(order)
		} else {
			high.putOrder(order)
		}
	}
	releaseSlots(full.slots)
	s.tables = slices.Replace(s.tables, index, index+1, low, high)
}

// removeOrder removes the order in a slot, and frees memory in proportion.
func (s *orderSet) removeOrder(tableIndex, slotIndex int) {
	table := &s.tables[tableIndex]
	table.removeAt(slotIndex)
	if len(s.tables) == 1 {
		if 8*table.count < len(table.slots) && len(table.slots) > minShrunkOrderSlots {
			table.resize(len(table.slots) / 2)
		}
		return
	}
	if table.count >= minUnmergedOrders {
		return
	}
	if low := max(tableIndex-1, 0); s.tables[low].count+s.tables[low+1].count <= maxMergedOrders {
		s.mergeTables(low)
	}
}

// removeOrdersIf calls shouldRemove once for each order.
func (s *orderSet) removeOrdersIf(shouldRemove func(*ledgerrpc.OpenOrder) bool) {
	var removedIDs []uint64
	for _, table := range s.tables {
		for order := range table.iterateOrders {
			if shouldRemove(order) {
				removedIDs = append(removedIDs, order.ClientOrderID)
			}
		}
	}
	for _, id := range removedIDs {
		index := s.findTableIndex(id)
		s.removeOrder(index, s.tables[index].findIndex(id))
	}
}

// mergeTables joins the table at index and the next one.
func (s *orderSet) mergeTables(index int) {
	larger, smaller := s.tables[index], s.tables[index+1]
	if larger.count < smaller.count {
		larger, smaller = smaller, larger
	}
	for order := range smaller.iterateOrders {
		larger.putOrder(order)
	}
	releaseSlots(smaller.slots)
	larger.firstID = s.tables[index].firstID
	s.tables = slices.Replace(s.tables, index, index+2, larger)
}

func (s *orderSet) countOrders() (count int) {
	for i := 0; s != nil && i < len(s.tables); i++ {
		count += s.tables[i].count
	}
	return count
}

// iterateFrom yields the orders from firstID on, in increasing ID order.
func (s *orderSet) iterateFrom(firstID uint64) iter.Seq[*ledgerrpc.OpenOrder] {
	return func(yield func(*ledgerrpc.OpenOrder) bool) {
		if s == nil {
			return
		}
		ids := make([]uint64, 0, 64)
		for index := s.findTableIndex(firstID); index < len(s.tables); index, ids = index+1, ids[:0] {
			table := &s.tables[index]
			for order := range table.iterateOrders {
				if order.ClientOrderID >= firstID {
					ids = append(ids, order.ClientOrderID)
				}
			}
			slices.Sort(ids)
			for _, id := range ids {
				if !yield(&table.slots[table.findIndex(id)]) {
					return
				}
			}
		}
	}
}
