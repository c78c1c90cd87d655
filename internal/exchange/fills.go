package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// postFills runs step 3 for the task's traders.
func (t *traderTask) postFills() {
	executions := &t.exchange.scratch.executions
	t.trader = nil
	firstRecord := 0
	for group := range slices.Chunk(executions.getRange(t.ids.start, t.ids.end), prefetchGroupSize) {
		t.exchange.prefetchExecutions(group)
		for _, executed := range group {
			if t.trader == nil || executed.trader != t.id {
				t.selectTrader(int(executed.trader), int(executions.counts[executed.trader]))
				firstRecord = len(t.records)
			}
			if executed.quantity == 0 {
				t.closeOrder(executed.slot, protocol.CloseExpired)
			} else {
				t.postFill(executed)
			}
			t.trader.output.fillRecords = t.records[firstRecord:]
		}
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
	t.fillCount++
	if o.remaining == 0 {
		t.trader.orders.remove(executed.slot)
	} else if o.isOneBatch {
		t.closeOrder(executed.slot, protocol.CloseExpired)
	}
}
