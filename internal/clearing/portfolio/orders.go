package portfolio

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/protocol"
)

// NoExpiryMS is no order's expiry, because that follows some batch time.
const NoExpiryMS = 0

// Order is an open order. A slot of an OrderSet is free if its Remaining is 0.
type Order struct {
	// A self-trade heap reads the fields of this group, which are adjacent so that they usually share a cache line.
	Price int64
	HeapLinks
	Account    uint32
	Instrument protocol.InstrumentID
	Side       protocol.Side
	// WithdrawalReason is 0 unless a mass close has taken the order out of its book.
	WithdrawalReason protocol.CloseReason
	heapRun

	ClientOrderID uint64
	Remaining     int64
	// Holding is the index of the balance that the order reserves.
	Holding uint32
	// BookEntry is the order's index in its book. It is 0 until the order has outlasted an auction.
	BookEntry uint32
	FeeCredit market.FeeCredit
	// Sequence orders the trader's orders of one batch.
	Sequence uint32
	// ExpiryMS is NoExpiryMS unless the order is good till a time.
	ExpiryMS int64
	Batch    uint64
	// Quantity is the original one. It is 0 for an order of rules 1, whose snapshots lack it.
	Quantity int64
}

// SetRequest sets the fields of a zero order that request determines.
func (o *Order) SetRequest(request *protocol.Order, batch uint64, rules protocol.RulesVersion) {
	o.Price, o.Account, o.Instrument, o.Side = request.Price, uint32(request.Account), request.Instrument, request.Side
	o.ClientOrderID, o.Remaining, o.Batch, o.ExpiryMS = request.ClientOrderID, request.Quantity, batch, NoExpiryMS
	// Up to rules 3, the state has the largest expiry as none.
	if request.TimeInForce == protocol.GoodTillTime && (request.ExpiryMS != NoDeadlineMS || rules >= protocol.Rules4) {
		o.ExpiryMS = request.ExpiryMS
	}
	if rules >= protocol.Rules2 {
		o.Quantity = request.Quantity
	}
}

// ComputeReservation returns the units that o reserves of the asset that it pays with.
func (o *Order) ComputeReservation(instrument *market.Instrument) int64 {
	credit := o.FeeCredit
	if instrument.ReservesFullFee {
		credit = 0
	}
	return instrument.ComputeReservation(o.Side, o.Price, o.Remaining, credit, o.Batch)
}

// OrderSet holds some of one trader's open orders. Slot numbers reach no output, so a restored set may assign others.
type OrderSet struct {
	Slots           container.PagedList[Order]
	ByClientOrderID container.IndexTable
	Positions       PositionTable
	// MaxOrderID is at least every client order ID in the set. Most traders' IDs increase, so it saves a lookup.
	MaxOrderID uint64
	// ByFilter is nil unless the set is large or a cancel-all has used it recently.
	ByFilter *FilterIndex
}

// NewOrderSet returns an empty set.
func NewOrderSet(hashSeed uint32) OrderSet {
	return OrderSet{Slots: container.PagedList[Order]{First: make([]Order, 1)}, ByClientOrderID: container.NewIndexTable(hashSeed), Positions: NewPositionTable(hashSeed)}
}

// Reset empties s, and gives its tables the capacity for orderCount orders.
func (s *OrderSet) Reset(orderCount int) {
	s.Slots, s.ByFilter = container.PagedList[Order]{First: s.Slots.First[:1]}, nil
	s.ByClientOrderID.Reset(orderCount)
	s.Positions.Reset(orderCount)
}

// CountOrders returns the number of open orders, withdrawn ones included.
func (s *OrderSet) CountOrders() int { return s.ByClientOrderID.CountKeys() }

// ReadClientOrderID is the container.KeyReader of s.ByClientOrderID.
func (s *OrderSet) ReadClientOrderID(slot uint32) uint64 { return s.Slots.At(slot).ClientOrderID }

// Find returns the slot of an open order, or 0.
func (s *OrderSet) Find(clientOrderID uint64) uint32 {
	if clientOrderID > s.MaxOrderID {
		return 0
	}
	return s.ByClientOrderID.Get(clientOrderID, s.ReadClientOrderID)
}

func (s *OrderSet) listOpenSlots() (slots []uint32) {
	for slot := range uint32(s.Slots.GetLength()) {
		if s.Slots.At(slot).Remaining > 0 {
			slots = append(slots, slot)
		}
	}
	return slots
}

// AppendSlot returns a new, zero slot. It may reallocate s.Slots.
func (s *OrderSet) AppendSlot() uint32 {
	*s.Slots.AppendStale() = Order{}
	return uint32(s.Slots.GetLength() - 1)
}

// IndexOrder adds the order at slot, which has no heap links, to the indexes.
func (s *OrderSet) IndexOrder(slot uint32) {
	s.ByClientOrderID.Insert(s.Slots.At(slot).ClientOrderID, slot, s.ReadClientOrderID)
	s.MaxOrderID = max(s.MaxOrderID, s.Slots.At(slot).ClientOrderID)
	s.pushHeap(slot)
	if s.ByFilter != nil && s.Slots.At(slot).WithdrawalReason == 0 {
		s.addToFilterIndex(slot)
	}
}

// Remove frees slot.
func (s *OrderSet) Remove(slot uint32) {
	o := s.Slots.At(slot)
	s.ByClientOrderID.Remove(o.ClientOrderID, slot)
	s.removeFromHeap(slot)
	if s.ByFilter != nil && o.WithdrawalReason == 0 {
		s.removeFromFilterIndex(slot)
	}
	o.Remaining = 0
}

// OrderStore is an OrderSet that lasts: it reuses slots, and queues the orders that close without an operation.
type OrderStore struct {
	OrderSet
	// cursor is where the search for a free slot continues.
	cursor  uint32
	owner   protocol.TraderID
	copiers *[]Copier
	// Expiries is keyed by time, and may have stale entries. Withdrawn is keyed by client order ID.
	Expiries, Withdrawn container.SlotQueue
}

// isMostlyStale reports whether an index has had enough additions to pay for a rebuild.
func (s *OrderStore) isMostlyStale(additionCount int) bool {
	return additionCount > 2*s.Slots.GetLength()
}

func (s *OrderStore) needsNewSlot() bool { return 4*s.CountOrders() >= 3*(s.Slots.GetLength()-1) }

// allocateSlot sweeps the slots in a circle, so that consecutive orders are adjacent in memory; following a free list
// costs a cache miss per order. It grows the list unless a quarter is free, so a search averages at most four steps.
func (s *OrderStore) allocateSlot() uint32 {
	if s.needsNewSlot() {
		return s.AppendSlot()
	}
	for {
		if s.cursor++; int(s.cursor) == s.Slots.GetLength() {
			s.cursor = 1
		}
		if s.Slots.At(s.cursor).Remaining == 0 {
			return s.cursor
		}
	}
}

// insert copies o to a free slot and returns that slot. It may reallocate s.Slots.
func (s *OrderStore) insert(o *Order) uint32 {
	slot := s.allocateSlot()
	s.makeSlotWritable(slot)
	*s.Slots.At(slot) = *o
	s.Slots.At(slot).HeapLinks, s.Slots.At(slot).heapRun = HeapLinks{}, heapRun{}
	s.IndexOrder(slot)
	if o.WithdrawalReason != 0 {
		s.Withdrawn.Push(container.QueuedSlot{Key: o.ClientOrderID, Slot: slot})
	} else if o.ExpiryMS != NoExpiryMS {
		s.scheduleExpiry(slot)
	}
	if s.CountOrders() > maxUnindexedOrders {
		s.useFilterIndex()
	} else if s.ByFilter != nil && s.isMostlyStale(s.ByFilter.addedCount) {
		s.ByFilter = nil
	}
	return slot
}

// WithdrawOrders queues the orders at slots, which are not yet withdrawn, in s.Withdrawn, and passes each to visit.
func (s *OrderStore) WithdrawOrders(slots []uint32, reason protocol.CloseReason, visit func(*Order)) {
	needsUnlinking := s.ByFilter != nil && len(slots) < s.ByFilter.orderCount
	if s.ByFilter != nil && !needsUnlinking {
		s.clearFilterIndex()
	}
	// The queue is moved only once, however many filters withdraw the rest.
	s.Withdrawn = slices.Grow(s.Withdrawn, s.CountOrders()-len(s.Withdrawn))
	for group := range slices.Chunk(slots, container.PrefetchGroupSize) {
		s.prefetchWithdrawals(group, needsUnlinking)
		for _, slot := range group {
			if needsUnlinking {
				s.removeFromFilterIndex(slot)
			}
			s.makeSlotWritable(slot)
			o := s.Slots.At(slot)
			o.WithdrawalReason = reason
			s.Withdrawn.Push(container.QueuedSlot{Key: o.ClientOrderID, Slot: slot})
			visit(o)
		}
	}
}

// Compact frees the unused slots and table space of s.
func (s *OrderStore) Compact() {
	compacted := OrderStore{OrderSet: NewOrderSet(s.Positions.seed)}
	compacted.Positions.MergedAccountBits = s.Positions.MergedAccountBits
	for _, slot := range s.listOpenSlots() {
		compacted.insert(s.Slots.At(slot))
	}
	compacted.SetCopiers(s.owner, s.copiers)
	*s = compacted
}

// GetRequest returns o as it was placed.
func (o *Order) GetRequest() protocol.Order {
	request := protocol.Order{
		ClientOrderID: o.ClientOrderID, Account: protocol.AccountID(o.Account), Instrument: o.Instrument, Side: o.Side,
		TimeInForce: protocol.GoodTillCancelled, Price: o.Price, Quantity: o.Quantity,
	}
	if o.ExpiryMS != NoExpiryMS {
		request.TimeInForce, request.ExpiryMS = protocol.GoodTillTime, o.ExpiryMS
	}
	return request
}
