package modelexchange

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/client"
)

// OpenOrder is an order in the book.
type OpenOrder struct {
	client.Order
	Remaining   int64
	OpenedBatch uint64
}

type orderKey struct {
	trader        client.TraderID
	clientOrderID uint64
}

func (e *Exchange) applyRecord(batch uint64, records client.TraderRecords, record *client.Record) {
	switch record.Kind {
	case client.RecordOutcome:
		applied := e.envelopes[record.Outcome.Nonce]
		applied.Status, applied.Batch, applied.Settled = record.Outcome.Status, batch, records
		applied.Results, applied.Creations = slices.Clone(record.Outcome.Results), record.Outcome.Creations
	case client.RecordOrderOpened:
		e.openOrders[orderKey{records.Trader, record.Order.ClientOrderID}] = &OpenOrder{record.Order, record.Order.Quantity, batch}
	case client.RecordOrderClosed:
		delete(e.openOrders, orderKey{records.Trader, record.Closure.ClientOrderID})
	case client.RecordFill:
		key := orderKey{records.Trader, record.Fill.ClientOrderID}
		e.openOrders[key].Remaining = record.Fill.Remaining
		if record.Fill.Remaining == 0 {
			delete(e.openOrders, key)
		}
	}
}

// ListOpenOrders returns the orders of trader after the last batch, by increasing client order ID.
func (e *Exchange) ListOpenOrders(trader client.TraderID) []OpenOrder {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.listOpenOrders(trader)
}

func (e *Exchange) listOpenOrders(trader client.TraderID) (orders []OpenOrder) {
	for key, order := range e.openOrders {
		if key.trader == trader {
			orders = append(orders, *order)
		}
	}
	slices.SortFunc(orders, func(a, b OpenOrder) int { return cmp.Compare(a.ClientOrderID, b.ClientOrderID) })
	return orders
}

// ListSettlements returns the batches with a record of trader, and only its records.
func (e *Exchange) ListSettlements(trader client.TraderID) []*client.Settlement {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.listSettlements(trader, 1, e.getLastBatch())
}

func (e *Exchange) listSettlements(trader client.TraderID, firstBatch, lastBatch uint64) (settlements []*client.Settlement) {
	for batch := max(firstBatch, 1); batch <= min(lastBatch, e.getLastBatch()); batch++ {
		selected := e.selectRecords(batch, []client.Trader{{ID: trader}})
		if len(selected.Traders) > 0 {
			settlements = append(settlements, selected)
		}
	}
	return settlements
}

func (e *Exchange) selectRecords(batch uint64, traders []client.Trader) *client.Settlement {
	selected := *e.history[batch-1]
	selected.Traders = slices.DeleteFunc(slices.Clone(selected.Traders), func(records client.TraderRecords) bool {
		return !slices.ContainsFunc(traders, func(trader client.Trader) bool { return trader.ID == records.Trader })
	})
	return &selected
}
