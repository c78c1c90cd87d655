package state

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// withdrawalSet holds one trader's withdrawals in one batch. The zero value is empty.
type withdrawalSet map[protocol.Withdrawal]bool

func (s *withdrawalSet) add(withdrawal protocol.Withdrawal) {
	if *s == nil {
		*s = withdrawalSet{}
	}
	(*s)[withdrawal] = true
}

// selectsOrder takes a time that does not depend on the number of withdrawals. An expiry has no other filter.
func (s withdrawalSet) selectsOrder(order *ledgerrpc.OpenOrder, timeMS int64) bool {
	isExpired := order.TimeInForce == protocol.GoodTillTime && order.ExpiryMS <= timeMS
	return s[protocol.Withdrawal{}] || (isExpired && s[protocol.Withdrawal{IsExpiry: true}]) ||
		s[protocol.Withdrawal{FilterByInstrument: true, Instrument: order.Instrument}] ||
		s[protocol.Withdrawal{FilterByAccount: true, Account: order.Account}] ||
		s[protocol.Withdrawal{FilterByAccount: true, Account: order.Account, FilterByInstrument: true, Instrument: order.Instrument}]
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
