package state

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// orderFilters holds one trader's withdrawals and sweeps in one batch.
type orderFilters struct {
	hasAll, hasExpiry bool
	accounts          map[protocol.AccountID]bool
	instruments       map[protocol.InstrumentID]bool
	// endedCalls has the instruments whose call orders are withdrawn.
	endedCalls map[protocol.InstrumentID]bool
	positions  map[position]bool
	sweeps     map[sweptSide]*protocol.Sweep
}

type sweptSide struct {
	instrument protocol.InstrumentID
	side       protocol.Side
}

type position struct {
	account    protocol.AccountID
	instrument protocol.InstrumentID
}

func newOrderFilters() *orderFilters {
	return &orderFilters{
		accounts: map[protocol.AccountID]bool{}, instruments: map[protocol.InstrumentID]bool{}, positions: map[position]bool{}, sweeps: map[sweptSide]*protocol.Sweep{},
		endedCalls: map[protocol.InstrumentID]bool{},
	}
}

func (s *orderFilters) addRecord(record *protocol.Record) {
	if record.Kind == protocol.RecordOrdersSwept {
		s.sweeps[sweptSide{record.Sweep.Instrument, record.Sweep.Side}] = new(record.Sweep)
	} else {
		s.addWithdrawal(record.Withdrawal)
	}
}

// addWithdrawal requires that an expiry has no account filter.
func (s *orderFilters) addWithdrawal(withdrawal protocol.Withdrawal) {
	switch {
	case withdrawal.IsExpiry && withdrawal.FilterByInstrument:
		s.endedCalls[withdrawal.Instrument] = true
	case withdrawal.IsExpiry:
		s.hasExpiry = true
	case withdrawal.FilterByAccount && withdrawal.FilterByInstrument:
		s.positions[position{withdrawal.Account, withdrawal.Instrument}] = true
	case withdrawal.FilterByAccount:
		s.accounts[withdrawal.Account] = true
	case withdrawal.FilterByInstrument:
		s.instruments[withdrawal.Instrument] = true
	default:
		s.hasAll = true
	}
}

// withdrawsOrder takes a time that does not depend on the number of withdrawals.
func (s *orderFilters) withdrawsOrder(order *ledgerrpc.OpenOrder, timeMS int64) bool {
	isExpired := order.TimeInForce == protocol.GoodTillTime && order.ExpiryMS <= timeMS
	isCallEnded := protocol.IsCallExpiry(order.ExpiryMS) && s.endedCalls[order.Instrument]
	return s.hasAll || isCallEnded || (isExpired && s.hasExpiry) || s.instruments[order.Instrument] || s.accounts[order.Account] || s.positions[position{order.Account, order.Instrument}]
}

func (s *orderFilters) sweepsOrder(order *ledgerrpc.OpenOrder) bool {
	sweep := s.sweeps[sweptSide{order.Instrument, order.Side}]
	return sweep != nil && sweep.SelectsOrder(order.Price, order.Batch)
}

// applyFilters takes the withdrawn orders out of their books, and removes the swept ones. Order scans of earlier batches
// see the flag of a withdrawal too, but no reader of theirs uses it.
func (a *sliceApplier) applyFilters(trader protocol.TraderID) error {
	if err := a.flushUpdates(); err != nil {
		return err
	}
	a.capture.saveTrader(trader)
	orders, filters := a.getOrders(trader), a.filters
	a.filters = nil
	if len(filters.sweeps) > 0 {
		a.undo.reserveOrderChanges(orders.countOrders())
	}
	orders.removeOrdersIf(func(order *ledgerrpc.OpenOrder) bool {
		switch {
		case order.Batch == a.batch || order.IsWithdrawn:
		case filters.withdrawsOrder(order, a.timeMS):
			a.capture.saveOrder(trader, order)
			a.changeLevel(trader, order, -order.Remaining)
			order.IsWithdrawn = true
		case filters.sweepsOrder(order):
			a.capture.saveOrder(trader, order)
			a.undo.orders.add(trader, order)
			a.changeLevel(trader, order, -order.Remaining)
			a.changeReservation(trader, orders, order, order.Remaining, 0)
			return true
		}
		return false
	})
	return nil
}
