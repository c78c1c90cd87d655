package exchange

import "kiwara.example/kiwara/internal/protocol"

// postFills runs step 3 for the task's traders: it posts their executions and closes their one-batch orders, which
// the books have already dropped.
func (t *traderTask) postFills() {
	scratch := &t.exchange.scratch
	for id := t.ids.start; id < t.ids.end; id++ {
		if !scratch.isActive[id] && scratch.executions.counts[id] == 0 {
			continue
		}
		t.selectTrader(id)
		firstRecord := len(t.records)
		for _, executed := range scratch.executions.getMessages(id) {
			t.postFill(executed)
		}
		for _, slot := range t.trader.output.oneBatchSlots {
			if t.trader.orders.slots[slot].remaining > 0 {
				t.closeOrder(slot, protocol.CloseExpired)
			}
		}
		t.trader.output.fillRecords = t.records[firstRecord:]
	}
}

// postFill cannot overflow: a fill's notional is at most what the instrument's buyers have reserved.
func (t *traderTask) postFill(executed execution) {
	o, balances := &t.trader.orders.slots[executed.slot], &t.trader.balances
	instrument, account := &t.exchange.instruments[o.instrument], protocol.AccountID(o.account)
	notional, baseUnits := executed.quantity*executed.price*instrument.TickUnits, executed.quantity*instrument.LotUnits

	previousReservation := o.computeReservation(instrument)
	var fee int64
	fee, o.feeCredit = computeFee(notional, instrument.FeeRatePPM, o.feeCredit)
	o.remaining -= executed.quantity
	balances.holdings[o.holding].reserved += o.computeReservation(instrument) - previousReservation

	paid, received := notional+fee, baseUnits
	if o.side == protocol.SideSell {
		paid, received = baseUnits, notional-fee
	}
	balances.post(o.holding, -paid)
	balances.post(balances.findOrCreate(account, instrument.reservedAsset(o.side.Opposite())), received)
	t.addCredit(t.exchange.feeAccount, instrument.Quote, fee)

	fill := protocol.Fill{
		ClientOrderID: o.clientOrderID, Account: account, Instrument: o.instrument, Side: o.side,
		Price: executed.price, Quantity: executed.quantity, Remaining: o.remaining, Fee: fee,
	}
	t.records = fill.Append(t.startRecord(protocol.RecordFill))
	if o.remaining == 0 {
		t.trader.orders.remove(executed.slot)
	}
}
