package trading

import (
	"math"

	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

// newOrders follows the orders that the current trader has opened in the running batch. Few of them are ever looked up,
// so it keeps only bounds on their IDs and prices, and builds the set when those cannot answer a query.
type newOrders struct {
	count int
	// firstChange is the index in Task.BookChanges from which the insertions are the trader's.
	firstChange            int
	minOrderID, maxOrderID uint64
	// positions has bounds only.
	positions portfolio.PositionTable
	// set is valid if isIndexed is set. The Entry of each of its orders is the index of the order's book change.
	set       portfolio.OrderSet
	isIndexed bool
}

func (t *traderRun) resetNewOrders() {
	n := &t.newOrders
	n.count, n.firstChange, n.minOrderID, n.maxOrderID, n.isIndexed = 0, len(t.BookChanges.Messages), math.MaxUint64, 0, false
	n.positions.Reset(int(t.participant.weight))
	n.positions.MergedAccountBits = t.trader.Orders.Positions.MergedAccountBits
}

// useNewOrderSet returns the current trader's new orders that are open.
func (t *traderRun) useNewOrderSet() *portfolio.OrderSet {
	n := &t.newOrders
	if !n.isIndexed {
		n.isIndexed = true
		n.set.Reset(int(t.participant.weight))
		n.set.Positions.MergedAccountBits = n.positions.MergedAccountBits
		for index := n.firstChange; index < len(t.BookChanges.Messages); index++ {
			if t.BookChanges.Messages[index].Kind != book.ChangeRemove {
				t.indexNewOrder(index)
			}
		}
	}
	return &n.set
}

func (t *traderRun) indexNewOrder(changeIndex int) {
	set, change := &t.newOrders.set, &t.BookChanges.Messages[changeIndex]
	slot := set.AppendSlot()
	o := set.Slots.At(slot)
	o.Price, o.Account, o.Side = market.ToRank(change.Side, change.Rank), change.Account, change.Side
	o.Instrument, o.Batch = protocol.InstrumentID(t.BookChanges.Destinations[changeIndex]), t.step.Header.Batch
	o.ClientOrderID, o.Remaining, o.BookEntry = change.ClientOrderID, change.Remaining, uint32(changeIndex)
	set.IndexOrder(slot)
}

// findNewOrder returns a slot of t.newOrders.set, or 0.
func (t *traderRun) findNewOrder(clientOrderID uint64) uint32 {
	if clientOrderID > t.newOrders.maxOrderID || clientOrderID < t.newOrders.minOrderID {
		return 0
	}
	return t.useNewOrderSet().Find(clientOrderID)
}

// crossesNewOrder reports whether request would cross a new order of its position. It may assume that request is opened.
func (t *traderRun) crossesNewOrder(request *protocol.Order, positionHash uint32) bool {
	if !t.newOrders.isIndexed {
		p := t.newOrders.positions.FindOrCreate(t.newOrders.positions.NewKey(uint32(request.Account), request.Instrument), positionHash)
		if p.AddPrice(request.Side, request.Price); !p.MayCross(request) {
			return false
		}
	}
	return t.useNewOrderSet().CrossesOwnOrder(request)
}

// openOrder sends an order that has passed checkOrder to its book.
func (t *traderRun) openOrder(operation *preparedOperation) {
	request, n := &operation.order, &t.newOrders
	change := t.BookChanges.Allocate(uint32(request.Instrument))
	if change.SetInsertion(t.id, request); !change.IsOneBatch() {
		change.TaskIndex, change.Index = uint16(t.IDs.Index), uint32(len(t.RestingOrders))
		t.addRestingOrder(request, operation.holding)
		t.usage.restingAllowance--
	}
	n.count, n.minOrderID, n.maxOrderID = n.count+1, min(n.minOrderID, request.ClientOrderID), max(n.maxOrderID, request.ClientOrderID)
	if n.isIndexed {
		t.indexNewOrder(len(t.BookChanges.Messages) - 1)
	}
	t.reserveFunds(operation.holding, operation.reservation)
}

func (t *traderRun) addRestingOrder(request *protocol.Order, holding uint32) {
	o := container.AppendStale(&t.RestingOrders)
	*o = state.OwnedOrder{}
	o.SetRequest(request, t.step.Header.Batch, t.step.Version)
	o.Trader, o.Holding, o.Sequence = t.id, holding, uint32(len(t.RestingOrders))
}

// removeNewOrder reverts openOrder. A resting order that never reaches its book is not committed.
func (t *traderRun) removeNewOrder(slot uint32) {
	o := t.newOrders.set.Slots.At(slot)
	instrument := &t.step.Instruments[o.Instrument]
	t.reserveFunds(t.trader.Balances.Find(protocol.AccountID(o.Account), instrument.ReservedAsset(o.Side)), -o.ComputeReservation(instrument))
	t.BookChanges.Destinations[o.BookEntry] = routing.NoDestination
	t.newOrders.set.Remove(slot)
	t.newOrders.count--
}
