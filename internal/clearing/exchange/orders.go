package exchange

import (
	"kiwara.example/kiwara/internal/protocol"
)

// order is an open order. A slot of orderStore is free if its remaining is 0.
type order struct {
	clientOrderID uint64
	price         int64
	remaining     int64
	// expiryMS is noDeadlineMS unless the order is good till a time.
	expiryMS int64
	batch    uint64
	// sequence orders the trader's orders of one batch.
	sequence   uint32
	account    uint32
	instrument protocol.InstrumentID
	// holding is the index of the balance that the order reserves.
	holding uint32
	// bookEntry is the order's index in its book. It is 0 until the order has reached an auction.
	bookEntry uint32
	feeCredit feeCredit
	heapLinks
	side       protocol.Side
	isOneBatch bool
}

// computeReservation returns the units that o reserves of the asset that it pays with.
func (o *order) computeReservation(instrument *instrument) int64 {
	if o.side == protocol.SideSell {
		return o.remaining * instrument.LotUnits
	}
	notional := o.remaining * o.price * instrument.TickUnits
	fee, _ := computeFee(notional, instrument.FeeRatePPM, o.feeCredit)
	return notional + fee
}

// reservedAsset returns the asset that an order on side pays with.
func (i *instrument) reservedAsset(side protocol.Side) protocol.AssetID {
	// Indexing replaces an unpredictable branch.
	return [...]protocol.AssetID{protocol.SideBuy: i.Quote, protocol.SideSell: i.Base}[side]
}

// toRank converts a limit price to a value that is higher for a better price on either side. It is its own inverse.
func toRank(side protocol.Side, price int64) int64 { return price * (1 - 2*int64(side)) }

// orderStore holds one trader's open orders. Slot numbers reach no output, so a restored store may assign others.
type orderStore struct {
	slots []order
	// cursor is where the search for a free slot continues.
	cursor          uint32
	byClientOrderID indexTable
	// heapRoots holds the best-priced order of each (account, instrument, side).
	heapRoots indexTable
	// byFilter is nil unless the trader has used cancel-all recently.
	byFilter *filterIndex
	expiries expiryQueue
}

func newOrderStore() orderStore { return orderStore{slots: make([]order, 1)} }

func (s *orderStore) readClientOrderID(slot uint32) uint64 { return s.slots[slot].clientOrderID }

// find returns the slot of an open order, or 0.
func (s *orderStore) find(clientOrderID uint64) uint32 {
	return s.byClientOrderID.get(clientOrderID, s.readClientOrderID)
}

func (s *orderStore) listOpenSlots() (slots []uint32) {
	for slot := range s.slots {
		if s.slots[slot].remaining > 0 {
			slots = append(slots, uint32(slot))
		}
	}
	return slots
}

// isMostlyStale reports whether an index that does not remove closed orders has grown enough to pay for a rebuild.
func (s *orderStore) isMostlyStale(entryCount int) bool { return entryCount > 2*len(s.slots) }

func (s *orderStore) needsNewSlot() bool { return 4*s.byClientOrderID.count >= 3*(len(s.slots)-1) }

// allocateSlot sweeps the slots in a circle, so that consecutive orders are adjacent in memory; following a free list
// costs a cache miss per order. It grows the list unless a quarter is free, so a search averages at most four steps.
func (s *orderStore) allocateSlot() uint32 {
	if s.needsNewSlot() {
		s.slots = append(s.slots, order{})
		return uint32(len(s.slots) - 1)
	}
	for {
		if s.cursor++; int(s.cursor) == len(s.slots) {
			s.cursor = 1
		}
		if s.slots[s.cursor].remaining == 0 {
			return s.cursor
		}
	}
}

// insert copies o to a free slot and returns that slot. It may reallocate s.slots.
func (s *orderStore) insert(o *order) uint32 {
	slot := s.allocateSlot()
	s.insertAt(slot, o)
	return slot
}

// insertAt copies o, which has no heap links, to slot, which must be free.
func (s *orderStore) insertAt(slot uint32, o *order) {
	s.slots[slot] = *o
	s.byClientOrderID.insert(o.clientOrderID, slot, s.readClientOrderID)
	s.pushHeap(slot)
	if o.expiryMS != noDeadlineMS {
		s.scheduleExpiry(slot)
	}
	if s.byFilter != nil {
		if s.byFilter.addOrder(slot, o); s.isMostlyStale(s.byFilter.addedCount) {
			s.byFilter = nil
		}
	}
}

func (s *orderStore) remove(slot uint32) {
	o := &s.slots[slot]
	s.byClientOrderID.remove(o.clientOrderID, slot)
	s.removeFromHeap(slot)
	o.remaining = 0
}
