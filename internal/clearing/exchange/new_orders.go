package exchange

import (
	"math"

	"kiwara.example/kiwara/internal/protocol"
)

// newOrders follows the orders that the current trader has opened in the running batch. Few of them are ever looked up,
// so it keeps only bounds on their IDs and prices, and builds the set when those cannot answer a query.
type newOrders struct {
	count int
	// firstChange is the index in traderTask.bookChanges from which the insertions are the trader's.
	firstChange            int
	minOrderID, maxOrderID uint64
	// positions has bounds only.
	positions positionTable
	// set is valid if isIndexed is set. The bookEntry of each of its orders is the index of the order's book change.
	set       orderSet
	isIndexed bool
}

func (t *traderTask) resetNewOrders() {
	n := &t.newOrders
	n.count, n.firstChange, n.minOrderID, n.maxOrderID, n.isIndexed = 0, len(t.bookChanges.messages), math.MaxUint64, 0, false
	n.positions.reset(int(t.participant.weight))
}

// useNewOrderSet returns the current trader's new orders that are open.
func (t *traderTask) useNewOrderSet() *orderSet {
	n := &t.newOrders
	if !n.isIndexed {
		n.isIndexed = true
		n.set.reset(int(t.participant.weight))
		for index := n.firstChange; index < len(t.bookChanges.messages); index++ {
			if t.bookChanges.messages[index].kind != changeRemove {
				t.indexNewOrder(index)
			}
		}
	}
	return &n.set
}

func (t *traderTask) indexNewOrder(changeIndex int) {
	set, change := &t.newOrders.set, &t.bookChanges.messages[changeIndex]
	slot := set.appendSlot()
	o := set.slots.at(slot)
	o.price, o.account, o.side = toRank(change.side, change.rank), change.account, change.side
	o.instrument, o.batch = protocol.InstrumentID(t.bookChanges.destinations[changeIndex]), t.exchange.batch.header.Batch
	o.clientOrderID, o.remaining, o.bookEntry = change.clientOrderID, change.remaining, uint32(changeIndex)
	set.indexOrder(slot)
}

// findNewOrder returns a slot of t.newOrders.set, or 0.
func (t *traderTask) findNewOrder(clientOrderID uint64) uint32 {
	if clientOrderID > t.newOrders.maxOrderID || clientOrderID < t.newOrders.minOrderID {
		return 0
	}
	return t.useNewOrderSet().find(clientOrderID)
}

// crossesNewOrder reports whether request would cross a new order of its account. It may assume that request is opened.
func (t *traderTask) crossesNewOrder(request *protocol.Order, positionHash uint32) bool {
	if !t.newOrders.isIndexed {
		p := t.newOrders.positions.findOrCreate(newPositionKey(uint32(request.Account), request.Instrument), positionHash)
		if p.addPrice(request.Side, request.Price); !p.mayCross(request) {
			return false
		}
	}
	return t.useNewOrderSet().crossesOwnOrder(request)
}

// openOrder sends an order that has passed checkOrder to its book.
func (t *traderTask) openOrder(operation *preparedOperation) {
	request, n := &operation.order, &t.newOrders
	change := t.bookChanges.allocate(uint32(request.Instrument))
	if change.setInsertion(t.id, request); change.kind == changeInsertResting {
		change.taskIndex, change.index = uint16(t.ids.index), uint32(len(t.restingOrders))
		t.addRestingOrder(request, operation.holding)
		t.usage.restingAllowance--
	}
	n.count, n.minOrderID, n.maxOrderID = n.count+1, min(n.minOrderID, request.ClientOrderID), max(n.maxOrderID, request.ClientOrderID)
	if n.isIndexed {
		t.indexNewOrder(len(t.bookChanges.messages) - 1)
	}
	t.reserveFunds(operation.holding, operation.reservation)
}

func (t *traderTask) addRestingOrder(request *protocol.Order, holding uint32) {
	o, batch := appendStale(&t.restingOrders), &t.exchange.batch
	*o = ownedOrder{}
	o.setRequest(request, batch.header.Batch, batch.rules)
	o.trader, o.holding, o.sequence = t.id, holding, uint32(len(t.restingOrders))
}

// removeNewOrder reverts openOrder. A resting order that never reaches its book is not committed.
func (t *traderTask) removeNewOrder(slot uint32) {
	o := t.newOrders.set.slots.at(slot)
	instrument := &t.exchange.instruments[o.instrument]
	t.reserveFunds(t.trader.balances.find(protocol.AccountID(o.account), instrument.reservedAsset(o.side)), -o.computeReservation(instrument))
	t.bookChanges.destinations[o.bookEntry] = noDestination
	t.newOrders.set.remove(slot)
	t.newOrders.count--
}
