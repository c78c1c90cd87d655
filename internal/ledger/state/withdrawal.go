package state

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// withdrawalSet holds one trader's withdrawals in one batch.
type withdrawalSet struct {
	hasAll, hasExpiry bool
	accounts          map[protocol.AccountID]bool
	instruments       map[protocol.InstrumentID]bool
	positions         map[position]bool
}

type position struct {
	account    protocol.AccountID
	instrument protocol.InstrumentID
}

func newWithdrawalSet() *withdrawalSet {
	return &withdrawalSet{accounts: map[protocol.AccountID]bool{}, instruments: map[protocol.InstrumentID]bool{}, positions: map[position]bool{}}
}

// add requires that an expiry has no other filter.
func (s *withdrawalSet) add(withdrawal protocol.Withdrawal) {
	switch {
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

// selectsOrder takes a time that does not depend on the number of withdrawals.
func (s *withdrawalSet) selectsOrder(order *ledgerrpc.OpenOrder, timeMS int64) bool {
	isExpired := order.TimeInForce == protocol.GoodTillTime && order.ExpiryMS <= timeMS
	return s.hasAll || (isExpired && s.hasExpiry) || s.instruments[order.Instrument] || s.accounts[order.Account] || s.positions[position{order.Account, order.Instrument}]
}

// applyWithdrawals takes the orders that a.withdrawals selects out of their books. Order scans of earlier batches see
// the flag too, but no reader of theirs uses it.
func (a *sliceApplier) applyWithdrawals(trader protocol.TraderID) error {
	if err := a.flushUpdates(); err != nil {
		return err
	}
	for _, table := range a.getOrders(trader).tables {
		for order := range table.iterateOrders {
			if order.Batch < a.batch && !order.IsWithdrawn && a.withdrawals.selectsOrder(order, a.timeMS) {
				a.changeLevel(trader, order, -order.Remaining)
				order.IsWithdrawn = true
			}
		}
	}
	a.withdrawals = nil
	return nil
}
