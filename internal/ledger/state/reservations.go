package state

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// minIndexedTables is the size of an orderSet from which a scan of it is slower than a page of any other read.
const minIndexedTables = maxScannedRows / maxOrderSlots

// reservationIndex sums what a large trader's orders reserve, so that a read of its balances does not scan them.
type reservationIndex struct {
	// units has no zero and no empty map.
	units map[protocol.AccountID]map[protocol.AssetID]int64
	// firstBatch is the oldest batch that the undo logs can restore it to.
	firstBatch uint64
}

func (x *reservationIndex) addUnits(account protocol.AccountID, asset protocol.AssetID, units int64) {
	assets := x.units[account]
	if assets == nil {
		assets = map[protocol.AssetID]int64{}
		x.units[account] = assets
	}
	assets[asset] += units
	if assets[asset] == 0 {
		delete(assets, asset)
	}
	if len(assets) == 0 {
		delete(x.units, account)
	}
}

// useReservationIndex returns nil for a small set, and before rules 3. It builds or drops the index as needed.
func (s *State) useReservationIndex(orders *orderSet) *reservationIndex {
	switch {
	case len(orders.tables) < minIndexedTables/2:
		orders.reserved = nil
	case orders.reserved == nil && len(orders.tables) >= minIndexedTables && len(s.terms) > 0:
		orders.reserved = &reservationIndex{map[protocol.AccountID]map[protocol.AssetID]int64{}, orders.changedBatch}
		for _, table := range orders.tables {
			for order := range table.iterateOrders {
				asset, units := s.terms[order.Instrument].ComputeReservation(&order.Order, order.Remaining, order.Batch)
				orders.reserved.addUnits(order.Account, asset, units)
			}
		}
	}
	return orders.reserved
}

// changeReservation must precede each change of an order's remaining lots.
func (a *sliceApplier) changeReservation(trader protocol.TraderID, orders *orderSet, order *ledgerrpc.OpenOrder, previousLots, remainingLots int64) {
	if orders.changedBatch != a.batch {
		a.useReservationIndex(orders)
		orders.changedBatch = a.batch
	}
	if orders.reserved == nil {
		return
	}
	terms := &a.terms[order.Instrument]
	asset, previousUnits := terms.ComputeReservation(&order.Order, previousLots, order.Batch)
	_, units := terms.ComputeReservation(&order.Order, remainingLots, order.Batch)
	orders.reserved.addUnits(order.Account, asset, units-previousUnits)
	a.undo.reservations.add(trader, &ledgerrpc.Balance{Account: order.Account, Asset: asset, Amount: previousUnits - units})
}

// readAccountOrders answers with the sums of the reservations if it can, and otherwise with a page of orders.
func (r *read) readAccountOrders() (reply ledgerrpc.Reply) {
	orders := r.state.orders.findSet(r.Trader)
	if orders == nil || r.FirstOrderID != 0 || r.state.useReservationIndex(orders) == nil || r.Batch < orders.reserved.firstBatch {
		return r.scanOrders()
	}
	selected := reservationIndex{units: map[protocol.AccountID]map[protocol.AssetID]int64{}}
	for _, account := range r.Accounts {
		selected.units[account] = maps.Clone(orders.reserved.units[account])
	}
	for undone := range iterateUndone(r, r.Trader, (*undoLog).getReservations) {
		if _, isQueried := slices.BinarySearch(r.Accounts, undone.Account); isQueried {
			selected.addUnits(undone.Account, undone.Asset, undone.Amount)
		}
	}
	for _, account := range r.Accounts {
		for _, asset := range slices.Sorted(maps.Keys(selected.units[account])) {
			reply.Balances = append(reply.Balances, ledgerrpc.Balance{Account: account, Asset: asset, Amount: selected.units[account][asset]})
		}
	}
	return reply
}
