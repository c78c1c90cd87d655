package exchange

import "kiwara.example/kiwara/internal/protocol"

// feeCredit is what an order has overpaid through rounding, in millionths of a unit. It replaces the cumulative
// notional of the fee rule, which could overflow for a sell that fills far above its limit.
type feeCredit uint32

// computeFee returns the fee for a further notional, and the order's credit after paying it.
func computeFee(notional int64, ratePPM uint32, credit feeCredit) (int64, feeCredit) {
	fee, next := protocol.ComputeFee(notional, ratePPM, uint32(credit))
	return fee, feeCredit(next)
}

// reserveFullFees switches to the reservations of rules 2, which a reader of the ledger can compute from an order's
// remainder. It runs once, in the first batch of those rules after New or Restore.
func (e *Exchange) reserveFullFees() {
	for id := range e.traders {
		owner := &e.traders[id]
		for slot := range uint32(owner.orders.slots.getLength()) {
			if o := owner.orders.slots.at(slot); o.remaining > 0 && o.feeCredit != 0 {
				i := &e.instruments[o.instrument]
				owner.balances.holdings[o.holding].reserved += i.computeReservation(o.side, o.price, o.remaining, 0, o.batch) - o.computeReservation(i)
			}
		}
	}
	for id := range e.instruments {
		e.instruments[id].reservesFullFee = true
	}
	e.reservesFullFee = true
}
