package matching

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// executedEntry is an order that traded, or, with a quantity of 0, a one-batch order that did not. The remainder of a
// one-batch order has left the book either way.
type executedEntry struct {
	quantity, remaining int64
	index               uint32
}

// Execution tells a trader what an auction did to consecutive orders of one account and side. Merging them spares a
// hot trader's task most of the work for its fills.
type Execution struct {
	// Paid includes Fee, or Received excludes it. All are 0 if nothing traded.
	Paid, Received, Fee                int64
	paidAsset, receivedAsset, FeeAsset protocol.AssetID
	Trader                             protocol.TraderID
	account                            uint32
	// records refers to the buffer of the book task at taskIndex.
	records   container.Span
	taskIndex uint16
	// IsLasting is set if records is one fill of an order that is open before or after the batch.
	IsLasting bool
}

// GetPaidKey returns the holding that x debits.
func (x *Execution) GetPaidKey() portfolio.HoldingKey {
	return portfolio.NewHoldingKey(protocol.AccountID(x.account), x.paidAsset)
}

// GetReceivedKey returns the holding that x credits.
func (x *Execution) GetReceivedKey() portfolio.HoldingKey {
	return portfolio.NewHoldingKey(protocol.AccountID(x.account), x.receivedAsset)
}

// GetExecutionRecords returns the encoded fills and closures of x.
func (s *Step) GetExecutionRecords(x *Execution) []byte {
	return container.GetSpan(s.tasks[x.taskIndex].records, x.records)
}

// encodeExecutions consumes t.executedEntries, which belong to the book of id. Their records are in reverse order.
func (t *task) encodeExecutions(id protocol.InstrumentID) routing.Outbox[Execution] {
	step, first := t.step, len(t.executions.Messages)
	b, instrument := &step.Books[id], &step.Instruments[id]
	var x *Execution
	fill, fillCount := protocol.Fill{Instrument: id, Price: b.ReferencePrice}, 0
	for i, executed := range slices.Backward(t.executedEntries) {
		if i >= book.EntryPrefetchDistance {
			memory.Prefetch(&b.Entries[t.executedEntries[i-book.EntryPrefetchDistance].index].Next)
		}
		entry := &b.Entries[executed.index]
		isLasting := !entry.IsOneBatch && (executed.remaining > 0 || entry.Batch != step.Header.Batch)
		if paidAsset := instrument.ReservedAsset(entry.Side); x == nil || isLasting || !x.canMerge(entry.Account, paidAsset) {
			x = t.executions.Allocate(step.traderStep.FindTaskIndex(entry.Trader))
			x.Paid, x.Received, x.Fee = 0, 0, 0
			x.paidAsset, x.receivedAsset, x.Trader, x.account = paidAsset, instrument.ReservedAsset(entry.Side.Opposite()), entry.Trader, entry.Account
			x.FeeAsset, x.records.Start, x.taskIndex, x.IsLasting = instrument.Quote, uint32(len(t.records)), t.index, isLasting
		}
		if executed.quantity > 0 {
			fill.ClientOrderID, fill.Account, fill.Side = entry.ClientOrderID, protocol.AccountID(entry.Account), entry.Side
			fill.Quantity, fill.Remaining = executed.quantity, executed.remaining
			fillCount++
			fill.Fee = x.addFill(instrument, entry, b.ReferencePrice, executed.quantity)
			t.records = fill.Append(append(t.records, byte(protocol.RecordFill)))
		}
		if entry.IsOneBatch && executed.remaining > 0 {
			closure := protocol.OrderClosure{ClientOrderID: entry.ClientOrderID, Reason: protocol.CloseExpired, Remaining: executed.remaining}
			t.records = closure.Append(append(t.records, byte(protocol.RecordOrderClosed)))
		}
		x.records.End = uint32(len(t.records))
	}
	t.executedEntries, step.Auctions[id].fillCount = t.executedEntries[:0], fillCount
	return t.executions.GetSpan(container.NewSpan(first, len(t.executions.Messages)))
}

func (x *Execution) canMerge(account uint32, paidAsset protocol.AssetID) bool {
	return x.account == account && x.paidAsset == paidAsset && !x.IsLasting && x.records.End-x.records.Start < trading.BoundaryIntervalBytes
}

// addFill returns the fill's fee. Nothing overflows: an auction's notional is at most what its buyers have reserved.
func (x *Execution) addFill(instrument *market.Instrument, entry *book.Entry, price, quantity int64) (fee int64) {
	notional, baseUnits := quantity*price*instrument.TickUnits, quantity*instrument.LotUnits
	fee, entry.FeeCredit = market.ComputeFee(notional, instrument.GetFeeRate(entry.Batch), entry.FeeCredit)
	if x.Fee += fee; entry.Side == protocol.SideBuy {
		x.Paid, x.Received = x.Paid+notional+fee, x.Received+baseUnits
	} else {
		x.Paid, x.Received = x.Paid+baseUnits, x.Received+notional-fee
	}
	return fee
}
