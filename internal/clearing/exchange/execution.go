package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// executedEntry is an order that traded, or, with a quantity of 0, a one-batch order that did not. The remainder of a
// one-batch order has left the book either way.
type executedEntry struct {
	quantity, remaining int64
	index               uint32
}

// execution tells a trader what an auction did to consecutive orders of one account and side. Merging them spares a
// hot trader's task most of the work for its fills.
type execution struct {
	// paid includes fee, or received excludes it. All are 0 if nothing traded.
	paid, received, fee                int64
	paidAsset, receivedAsset, feeAsset protocol.AssetID
	trader                             protocol.TraderID
	account                            uint32
	// records refers to the buffer of the book task at taskIndex.
	records   span
	taskIndex uint16
	// isLasting is set if records is one fill of an order that is open before or after the batch.
	isLasting bool
}

func (x *execution) getPaidKey() holdingKey {
	return newHoldingKey(protocol.AccountID(x.account), x.paidAsset)
}

func (x *execution) getReceivedKey() holdingKey {
	return newHoldingKey(protocol.AccountID(x.account), x.receivedAsset)
}

func (e *Exchange) getExecutionRecords(x *execution) []byte {
	return getSpan(e.scratch.bookTasks[x.taskIndex].records, x.records)
}

// encodeExecutions consumes t.executedEntries, which belong to the book of id. Their records are in reverse order.
func (t *bookTask) encodeExecutions(id protocol.InstrumentID) outbox[execution] {
	e, first := t.exchange, len(t.executions.messages)
	b, instrument := &e.books[id], &e.instruments[id]
	var x *execution
	fill, fillCount := protocol.Fill{Instrument: id, Price: b.referencePrice}, 0
	for i, executed := range slices.Backward(t.executedEntries) {
		if i >= entryPrefetchDistance {
			memory.Prefetch(&b.entries[t.executedEntries[i-entryPrefetchDistance].index].next)
		}
		entry := &b.entries[executed.index]
		isLasting := !entry.isOneBatch && (executed.remaining > 0 || entry.batch != e.batch.header.Batch)
		if paidAsset := instrument.reservedAsset(entry.side); x == nil || isLasting || !x.canMerge(entry.account, paidAsset) {
			x = t.executions.allocate(e.findTaskIndex(entry.trader))
			x.paid, x.received, x.fee = 0, 0, 0
			x.paidAsset, x.receivedAsset, x.trader, x.account = paidAsset, instrument.reservedAsset(entry.side.Opposite()), entry.trader, entry.account
			x.feeAsset, x.records.start, x.taskIndex, x.isLasting = instrument.Quote, uint32(len(t.records)), t.index, isLasting
		}
		if executed.quantity > 0 {
			fill.ClientOrderID, fill.Account, fill.Side = entry.clientOrderID, protocol.AccountID(entry.account), entry.side
			fill.Quantity, fill.Remaining = executed.quantity, executed.remaining
			fillCount++
			fill.Fee = x.addFill(instrument, entry, b.referencePrice, executed.quantity)
			t.records = fill.Append(append(t.records, byte(protocol.RecordFill)))
		}
		if entry.isOneBatch && executed.remaining > 0 {
			closure := protocol.OrderClosure{ClientOrderID: entry.clientOrderID, Reason: protocol.CloseExpired, Remaining: executed.remaining}
			t.records = closure.Append(append(t.records, byte(protocol.RecordOrderClosed)))
		}
		x.records.end = uint32(len(t.records))
	}
	t.executedEntries, e.scratch.auctions[id].fillCount = t.executedEntries[:0], fillCount
	return t.executions.getSpan(newSpan(first, len(t.executions.messages)))
}

func (x *execution) canMerge(account uint32, paidAsset protocol.AssetID) bool {
	return x.account == account && x.paidAsset == paidAsset && !x.isLasting && x.records.end-x.records.start < boundaryIntervalBytes
}

// addFill returns the fill's fee. Nothing overflows: an auction's notional is at most what its buyers have reserved.
func (x *execution) addFill(instrument *instrument, entry *bookEntry, price, quantity int64) (fee int64) {
	notional, baseUnits := quantity*price*instrument.TickUnits, quantity*instrument.LotUnits
	fee, entry.feeCredit = computeFee(notional, instrument.getFeeRate(entry.batch), entry.feeCredit)
	if x.fee += fee; entry.side == protocol.SideBuy {
		x.paid, x.received = x.paid+notional+fee, x.received+baseUnits
	} else {
		x.paid, x.received = x.paid+baseUnits, x.received+notional-fee
	}
	return fee
}

// routeExecutions groups the executions by trader task, in instrument order.
func (e *Exchange) routeExecutions() {
	scratch := &e.scratch
	scratch.executionOutboxes = scratch.executionOutboxes[:0]
	for id := range scratch.auctions {
		if executions := &scratch.auctions[id].executions; len(executions.messages) > 0 {
			scratch.executionOutboxes = append(scratch.executionOutboxes, *executions)
		}
	}
	scratch.executions.route(len(scratch.traderRanges), scratch.executionOutboxes, nil)
}
