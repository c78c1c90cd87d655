package exchange

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// matchAny is neither an account nor an instrument.
const matchAny = math.MaxUint32

// orderFilter selects orders by account and instrument, either of which may be matchAny.
type orderFilter struct {
	account    uint32
	instrument protocol.InstrumentID
}

func (f orderFilter) matches(o *order) bool {
	return (f.account == matchAny || f.account == o.account) && (f.instrument == matchAny || f.instrument == o.instrument)
}

// filterIndex makes the cost of a cancel-all follow the orders that it closes. With a scan, one trader could make a
// batch cost its quota times its open orders. The index is built on demand and dropped when most of it is stale, so
// traders that never use cancel-all do not pay for it.
type filterIndex struct {
	// slots lists, for each filter, every slot that holds a matching order, and possibly slots that held one earlier.
	slots      map[orderFilter][]uint32
	addedCount int
}

func (x *filterIndex) addOrder(slot uint32, o *order) {
	x.addedCount++
	for _, filter := range [...]orderFilter{{o.account, o.instrument}, {o.account, matchAny}, {matchAny, o.instrument}, {matchAny, matchAny}} {
		x.slots[filter] = append(x.slots[filter], slot)
	}
}

func (t *traderTask) cancelAllOrders(operation *protocol.Operation) protocol.ResultCode {
	filter := orderFilter{matchAny, matchAny}
	if operation.FilterByInstrument {
		if !t.exchange.hasInstrument(operation.Instrument) {
			return protocol.ResultUnknownInstrument
		}
		filter.instrument = operation.Instrument
	}
	if operation.FilterByAccount {
		if !t.exchange.isOwner(t.id, operation.Account) {
			return protocol.ResultUnknownAccount
		}
		filter.account = uint32(operation.Account)
	}
	t.closeOrders(t.trader.orders.takeMatchingSlots(filter), protocol.CloseCancelled)
	return protocol.ResultOK
}

// takeMatchingSlots returns the slots of the open orders that match filter, which the caller must close.
func (s *orderStore) takeMatchingSlots(filter orderFilter) []uint32 {
	if s.byFilter == nil {
		s.byFilter = &filterIndex{slots: map[orderFilter][]uint32{}}
		for _, slot := range s.listOpenSlots() {
			s.byFilter.addOrder(slot, &s.slots[slot])
		}
	}
	slots := s.byFilter.slots[filter]
	delete(s.byFilter.slots, filter)
	return slices.DeleteFunc(slots, func(slot uint32) bool { return s.slots[slot].remaining == 0 || !filter.matches(&s.slots[slot]) })
}
