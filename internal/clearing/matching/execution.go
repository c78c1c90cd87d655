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
	"kiwara.example/kiwara/internal/protocol/codec"
)

// typicalFillBytes is enough for the record of a fill with a random client order ID.
const typicalFillBytes = 28

// executedEntry is an order that traded, or, with a quantity of 0, a one-batch order that did not. The remainder of a
// one-batch order has left the book either way.
type executedEntry struct {
	quantity, remaining int64
	index               uint32
}

// Execution tells a trader what an auction did to consecutive orders of one side. Merging them spares a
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
	// IsLasting is set if records has only fills of orders that are open before or after the batch.
	IsLasting bool
	// HasSeveralAccounts is set only with IsLasting. The amounts of each account must then be read from the records.
	HasSeveralAccounts bool
}

// GetPaidKey returns the holding that x debits.
func (x *Execution) GetPaidKey() portfolio.HoldingKey {
	return portfolio.NewHoldingKey(protocol.AccountID(x.account), x.paidAsset)
}

// GetReceivedKey returns the holding that x credits.
func (x *Execution) GetReceivedKey() portfolio.HoldingKey {
	return portfolio.NewHoldingKey(protocol.AccountID(x.account), x.receivedAsset)
}

// CountRecordBytes returns the length of the records of x.
func (x *Execution) CountRecordBytes() int { return int(x.records.End - x.records.Start) }

// GetExecutionRecords returns the encoded fills and closures of x.
func (s *Step) GetExecutionRecords(x *Execution) []byte {
	return container.GetSpan(s.tasks[x.taskIndex].records, x.records)
}

// encodeExecutions consumes t.executedEntries, which belong to the book of id. Their records are in reverse order.
func (t *task) encodeExecutions(id protocol.InstrumentID) routing.Outbox[Execution] {
	step, first := t.step, len(t.executions.Messages)
	b, instrument := &step.Books[id], &step.Instruments[id]
	t.records = container.Reserve(t.records, typicalFillBytes*len(t.executedEntries))
	var x *Execution
	fill, fillCount := protocol.Fill{Instrument: id, Price: b.ReferencePrice}, 0
	for i, executed := range slices.Backward(t.executedEntries) {
		if i >= book.EntryPrefetchDistance {
			memory.Prefetch(&b.Entries.At(t.executedEntries[i-book.EntryPrefetchDistance].index).Next)
		}
		entry := b.Entries.At(executed.index)
		isLasting := !entry.IsOneBatch && (executed.remaining > 0 || entry.Batch != step.Header.Batch)
		paidAsset := instrument.ReservedAsset(entry.Side)
		if x == nil || !x.canMerge(entry, paidAsset, isLasting) {
			x = t.executions.Allocate(step.traderStep.FindTaskIndex(entry.Trader))
			x.Paid, x.Received, x.Fee, x.HasSeveralAccounts = 0, 0, 0, false
			x.paidAsset, x.receivedAsset, x.Trader, x.account = paidAsset, instrument.ReservedAsset(entry.Side.Opposite()), entry.Trader, entry.Account
			x.FeeAsset, x.records.Start, x.taskIndex, x.IsLasting = instrument.Quote, uint32(len(t.records)), t.index, isLasting
		} else if x.account != entry.Account {
			x.HasSeveralAccounts = true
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

func (x *Execution) canMerge(entry *book.Entry, paidAsset protocol.AssetID, isLasting bool) bool {
	hasSameOwner := x.account == entry.Account || (isLasting && x.Trader == entry.Trader)
	return hasSameOwner && x.paidAsset == paidAsset && x.IsLasting == isLasting && x.CountRecordBytes() < trading.BoundaryIntervalBytes
}

// VisitFills passes each fill of x, which must be lasting, to visit.
func (s *Step) VisitFills(x *Execution, visit func(fill protocol.Fill)) {
	for decoder := codec.NewDecoder(s.GetExecutionRecords(x)); decoder.Remaining() > 0; {
		decoder.Uint8() // The kind of record.
		visit(protocol.ReadFill(decoder))
	}
}

// addFill returns the fill's fee. Nothing overflows: an auction's notional is at most what its buyers have reserved.
func (x *Execution) addFill(instrument *market.Instrument, entry *book.Entry, price, quantity int64) (fee int64) {
	fee, entry.FeeCredit = market.ComputeFee(quantity*price*instrument.TickUnits, instrument.GetFeeRate(entry.Batch), entry.FeeCredit)
	paid, received := instrument.ComputeFillAmounts(entry.Side, price, quantity, fee)
	x.Paid, x.Received, x.Fee = x.Paid+paid, x.Received+received, x.Fee+fee
	return fee
}
