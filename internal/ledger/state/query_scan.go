package state

import (
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const (
	// maxScannedRows ends a page of an order scan, so that it delays a batch no longer than a page of rows.
	maxScannedRows = 1 << 15
	// traderScanRows is what the search of one undo log for a trader counts as.
	traderScanRows = 8
)

// scanOrders answers a ledgerrpc.QueryAccountOrders.
func (r *read) scanOrders() (reply ledgerrpc.Reply) {
	nextID := r.scanTables(r.Trader, r.FirstOrderID, &reply)
	for nextID != 0 && r.scannedCount < maxScannedRows && len(reply.Orders) < r.GetPageRows() {
		nextID = r.scanTables(r.Trader, nextID, &reply)
	}
	reply.HasMore, reply.NextOrderID = nextID != 0, nextID
	return reply
}

// scanTables appends the selected orders of trader in a range of IDs from firstID. It returns the ID after
// that range, or 0 after the last.
func (r *read) scanTables(trader protocol.TraderID, firstID uint64, reply *ledgerrpc.Reply) (nextID uint64) {
	orders := r.state.orders.findSet(trader)
	if r.scannedCount++; orders == nil {
		return 0
	}
	tables, lastID := orders.tables[orders.findTableIndex(firstID):], uint64(math.MaxUint64)
	if maxCount := 1 + r.GetPageRows()/maxOrderSlots; len(tables) > maxCount {
		tables, lastID = tables[:maxCount], tables[maxCount].firstID-1
	}
	isSelected := func(order *ledgerrpc.OpenOrder) bool {
		return r.SelectsOrder(&order.Order) && order.Batch <= r.Batch && order.ClientOrderID >= firstID && order.ClientOrderID <= lastID
	}
	r.scannedCount += traderScanRows * len(r.state.getLaterLogs(r.Batch))
	changed := map[uint64]*ledgerrpc.OpenOrder{}
	for order := range iterateUndone(r, trader, (*undoLog).getOrders) {
		if isSelected(order) {
			changed[order.ClientOrderID] = order
		}
	}
	for i := range tables {
		r.scannedCount += len(tables[i].slots)
		for order := range tables[i].iterateOrders {
			if isSelected(order) && changed[order.ClientOrderID] == nil {
				reply.Orders = append(reply.Orders, *order)
			}
		}
	}
	if len(changed) > 0 {
		for _, id := range slices.Sorted(maps.Keys(changed)) {
			reply.Orders = append(reply.Orders, *changed[id])
		}
	}
	return lastID + 1
}
