package exchange

import (
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxCancelAllScans is the number of a trader's cancel-all operations per batch that scan all its orders. Later
	// ones use an index, which costs about as much to build. Without it, one trader could make a batch cost its
	// quota times its open orders.
	maxCancelAllScans = 32
	// matchAny is neither an account nor an instrument.
	matchAny = math.MaxUint32
)

// orderFilter selects orders by account and instrument, either of which may be matchAny.
type orderFilter struct {
	account    uint32
	instrument protocol.InstrumentID
}

func (f orderFilter) matches(o *order) bool {
	return (f.account == matchAny || f.account == o.account) && (f.instrument == matchAny || f.instrument == o.instrument)
}

// cancelAllIndex serves the cancel-all operations of one trader in one batch.
type cancelAllIndex struct {
	scanCount int
	// slots lists, for each filter, every slot that holds a matching order, and possibly slots that held one earlier.
	slots map[orderFilter][]uint32
	// indexedCount is the length of the prefix of traderTask.openedSlots that slots covers.
	indexedCount int
}

func (x *cancelAllIndex) addOrder(slot uint32, o *order) {
	if o.remaining == 0 {
		return
	}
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
	if t.cancelAll.scanCount < maxCancelAllScans {
		t.cancelAll.scanCount++
		t.closeMatchingOrders(protocol.CloseCancelled, filter.matches)
	} else {
		t.closeOrders(t.takeIndexedSlots(filter), protocol.CloseCancelled)
	}
	return protocol.ResultOK
}

// takeIndexedSlots returns the slots of the open orders that match filter, which the caller must close.
func (t *traderTask) takeIndexedSlots(filter orderFilter) []uint32 {
	index, orders := &t.cancelAll, t.trader.orders.slots
	if index.slots == nil {
		index.slots, index.indexedCount = map[orderFilter][]uint32{}, len(t.openedSlots)
		for slot := range orders {
			index.addOrder(uint32(slot), &orders[slot])
		}
	}
	for _, slot := range t.openedSlots[index.indexedCount:] {
		index.addOrder(slot, &orders[slot])
	}
	index.indexedCount = len(t.openedSlots)

	slots := index.slots[filter]
	delete(index.slots, filter)
	return slices.DeleteFunc(slots, func(slot uint32) bool { return orders[slot].remaining == 0 || !filter.matches(&orders[slot]) })
}
