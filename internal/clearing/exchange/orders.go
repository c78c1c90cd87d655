package exchange

import (
	"kiwara.example/kiwara/internal/protocol"
)

// order is an open order. A slot of an orderSet is free if its remaining is 0.
type order struct {
	// A self-trade heap reads the fields of this group, which are adjacent so that they usually share a cache line.
	price int64
	heapLinks
	account    uint32
	instrument protocol.InstrumentID
	side       protocol.Side
	// withdrawalReason is 0 unless a mass close has taken the order out of its book.
	withdrawalReason protocol.CloseReason

	clientOrderID uint64
	remaining     int64
	// holding is the index of the balance that the order reserves.
	holding uint32
	// bookEntry is the order's index in its book. It is 0 until the order has outlasted an auction.
	bookEntry uint32
	feeCredit feeCredit
	// sequence orders the trader's orders of one batch.
	sequence uint32
	// expiryMS is noDeadlineMS unless the order is good till a time.
	expiryMS int64
	batch    uint64
	// quantity is the original one. It is 0 for an order of rules 1, whose snapshots lack it.
	quantity int64
}

// setRequest sets the fields of a zero order that request determines.
func (o *order) setRequest(request *protocol.Order, batch uint64, rules protocol.RulesVersion) {
	o.price, o.account, o.instrument, o.side = request.Price, uint32(request.Account), request.Instrument, request.Side
	o.clientOrderID, o.remaining, o.batch, o.expiryMS = request.ClientOrderID, request.Quantity, batch, noDeadlineMS
	if request.TimeInForce == protocol.GoodTillTime {
		o.expiryMS = request.ExpiryMS
	}
	if rules >= protocol.Rules2 {
		o.quantity = request.Quantity
	}
}

// computeReservation returns the units that o reserves of the asset that it pays with.
func (o *order) computeReservation(instrument *instrument) int64 {
	credit := o.feeCredit
	if instrument.reservesFullFee {
		credit = 0
	}
	return instrument.computeReservation(o.side, o.price, o.remaining, credit, o.batch)
}

func (i *instrument) computeReservation(side protocol.Side, price, quantity int64, credit feeCredit, batch uint64) int64 {
	notional := quantity * price * i.TickUnits
	fee, _ := computeFee(notional, i.getFeeRate(batch), credit)
	return [...]int64{protocol.SideBuy: notional + fee, protocol.SideSell: quantity * i.LotUnits}[side]
}

// reservedAsset returns the asset that an order on side pays with.
func (i *instrument) reservedAsset(side protocol.Side) protocol.AssetID {
	// Indexing replaces an unpredictable branch.
	return [...]protocol.AssetID{protocol.SideBuy: i.Quote, protocol.SideSell: i.Base}[side]
}

// toRank converts a limit price to a value that is higher for a better price on either side. It is its own inverse.
func toRank(side protocol.Side, price int64) int64 { return price * (1 - 2*int64(side)) }

// orderSet holds some of one trader's open orders. Slot numbers reach no output, so a restored set may assign others.
type orderSet struct {
	slots           pagedList[order]
	byClientOrderID indexTable
	positions       positionTable
	// maxOrderID is at least every client order ID in the set. Most traders' IDs increase, so it saves a lookup.
	maxOrderID uint64
	// byFilter is nil unless the set is large or a cancel-all has used it recently.
	byFilter *filterIndex
}

func newOrderSet(hashSeed uint32) orderSet {
	return orderSet{slots: pagedList[order]{first: make([]order, 1)}, byClientOrderID: indexTable{seed: hashSeed}, positions: newPositionTable(hashSeed)}
}

// reset empties s, and gives its tables the capacity for orderCount orders.
func (s *orderSet) reset(orderCount int) {
	s.slots, s.byFilter = pagedList[order]{first: s.slots.first[:1]}, nil
	s.byClientOrderID.reset(orderCount)
	s.positions.reset(orderCount)
}

func (s *orderSet) countOrders() int { return int(s.byClientOrderID.count) }

func (s *orderSet) readClientOrderID(slot uint32) uint64 { return s.slots.at(slot).clientOrderID }

// find returns the slot of an open order, or 0.
func (s *orderSet) find(clientOrderID uint64) uint32 {
	if clientOrderID > s.maxOrderID {
		return 0
	}
	return s.byClientOrderID.get(clientOrderID, s.readClientOrderID)
}

func (s *orderSet) listOpenSlots() (slots []uint32) {
	for slot := range uint32(s.slots.getLength()) {
		if s.slots.at(slot).remaining > 0 {
			slots = append(slots, slot)
		}
	}
	return slots
}

// appendSlot returns a new, zero slot. It may reallocate s.slots.
func (s *orderSet) appendSlot() uint32 {
	*s.slots.appendStale() = order{}
	return uint32(s.slots.getLength() - 1)
}

// indexOrder adds the order at slot, which has no heap links, to the indexes.
func (s *orderSet) indexOrder(slot uint32) {
	s.byClientOrderID.insert(s.slots.at(slot).clientOrderID, slot, s.readClientOrderID)
	s.maxOrderID = max(s.maxOrderID, s.slots.at(slot).clientOrderID)
	s.pushHeap(slot)
	if s.byFilter != nil {
		s.addToFilterLists(slot)
	}
}

func (s *orderSet) remove(slot uint32) {
	o := s.slots.at(slot)
	s.byClientOrderID.remove(o.clientOrderID, slot)
	s.removeFromHeap(slot)
	if s.byFilter != nil {
		s.removeFromFilterLists(slot)
	}
	o.remaining = 0
}

// orderStore is an orderSet that lasts: it reuses slots, and queues the orders that close without an operation.
type orderStore struct {
	orderSet
	// cursor is where the search for a free slot continues.
	cursor uint32
	// expiries is keyed by time, and may have stale entries. withdrawn is keyed by client order ID.
	expiries, withdrawn slotQueue
}

// isMostlyStale reports whether an index has had enough additions to pay for a rebuild.
func (s *orderStore) isMostlyStale(additionCount int) bool {
	return additionCount > 2*s.slots.getLength()
}

func (s *orderStore) needsNewSlot() bool { return 4*s.countOrders() >= 3*(s.slots.getLength()-1) }

// allocateSlot sweeps the slots in a circle, so that consecutive orders are adjacent in memory; following a free list
// costs a cache miss per order. It grows the list unless a quarter is free, so a search averages at most four steps.
func (s *orderStore) allocateSlot() uint32 {
	if s.needsNewSlot() {
		return s.appendSlot()
	}
	for {
		if s.cursor++; int(s.cursor) == s.slots.getLength() {
			s.cursor = 1
		}
		if s.slots.at(s.cursor).remaining == 0 {
			return s.cursor
		}
	}
}

// insert copies o to a free slot and returns that slot. It may reallocate s.slots.
func (s *orderStore) insert(o *order) uint32 {
	slot := s.allocateSlot()
	*s.slots.at(slot) = *o
	s.slots.at(slot).heapLinks = heapLinks{}
	s.indexOrder(slot)
	if o.withdrawalReason != 0 {
		s.withdrawn.push(queuedSlot{o.clientOrderID, slot})
	} else if o.expiryMS != noDeadlineMS {
		s.scheduleExpiry(slot)
	}
	if s.countOrders() > maxUnindexedOrders {
		s.useFilterIndex()
	} else if s.byFilter != nil && s.isMostlyStale(s.byFilter.addedCount) {
		s.byFilter = nil
	}
	return slot
}

// insertOrder adds o to the trader's orders, and reserves its funds.
func (t *trader) insertOrder(o *order, instrument *instrument) uint32 {
	t.balances.holdings[o.holding].reserved += o.computeReservation(instrument)
	return t.orders.insert(o)
}

// removeOrder releases the reservation of the order at slot, and frees the slot.
func (t *trader) removeOrder(slot uint32, instrument *instrument) {
	o := t.orders.slots.at(slot)
	t.balances.holdings[o.holding].reserved -= o.computeReservation(instrument)
	t.orders.remove(slot)
}
