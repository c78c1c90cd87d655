package exchange

import (
	"fmt"
	"slices"
)

// commit applies the executions and the postings of the final result to the task's traders.
func (t *traderTask) commit() {
	e := t.exchange
	for group := range slices.Chunk(e.scratch.executions.getRange(t.ids.start, t.ids.end), prefetchGroupSize) {
		e.prefetchExecutedOrders(group)
		e.prefetchRemovals(group)
		for _, executed := range group {
			t.selectTrader(executed.trader)
			t.commitExecution(executed)
		}
	}
	for _, effects := range t.effects {
		t.selectTrader(effects.sender)
		t.releaseDebits(effects)
	}
	t.commitPostings()
	for i := range t.participants {
		e.burstAverages[t.participants[i].id].addBatch(t.participants[i].burstCount)
	}
}

func (t *traderTask) commitExecution(executed execution) {
	o := &t.trader.orders.slots[executed.slot]
	if o.isOneBatch || executed.quantity == o.remaining {
		t.removeOrder(executed.slot)
		return
	}
	instrument := &t.exchange.instruments[o.instrument]
	previousReservation := o.computeReservation(instrument)
	_, o.feeCredit = computeFee(executed.computeNotional(instrument), instrument.FeeRatePPM, o.feeCredit)
	o.remaining -= executed.quantity
	t.trader.balances.holdings[o.holding].reserved += o.computeReservation(instrument) - previousReservation
}

// commitPostings must follow every change of a reservation, because it checks that each balance covers its own.
func (t *traderTask) commitPostings() {
	e := t.exchange
	t.addedBalanceCount = 0
	for i, posted := range t.postings {
		if i%prefetchGroupSize == 0 {
			e.prefetchPostings(t.postings[i:min(i+prefetchGroupSize, len(t.postings))])
		}
		owner := &e.traders[posted.trader]
		previousCount := owner.balances.countBalances()
		owner.balances.addBalance(posted.holding, posted.delta)
		t.addedBalanceCount += owner.balances.countBalances() - previousCount
		h := &owner.balances.holdings[posted.holding]
		if h.reserved < 0 || h.reserved > max(0, h.balance) {
			t.violation = fmt.Errorf("account %d has balance %d and reservation %d of asset %d", h.key.account(), h.balance, h.reserved, h.key.asset())
		}
		if i+1 == len(t.postings) || t.postings[i+1].trader != posted.trader {
			owner.freeEmptyHoldings()
		}
	}
}
