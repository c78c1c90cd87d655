package matching

import (
	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// typicalFillBytes is enough for the record of a fill with a random client order ID.
const typicalFillBytes = 28

// maxEncoders bounds the cores that encode the executions of one auction.
const maxEncoders = 8

// guessedAccountCount consecutive accounts of one trader need one execution each, however their fills alternate.
const guessedAccountCount = 1 << 14

// executedEntry is an order that traded, or, with a quantity of 0, a one-batch order that did not. The remainder of a
// one-batch order has left the book either way.
type executedEntry struct {
	quantity, remaining int64
	index               uint32
}

// Execution tells a trader what an auction did to consecutive orders of one side. Merging them spares a
// hot trader's task most of the work for its fills.
type Execution struct {
	// The amounts are those of account. They may include its fills in the records of the auction's later executions.
	// Paid includes Fee, or Received excludes it. All are 0 if nothing traded.
	Paid, Received, Fee                int64
	paidAsset, receivedAsset, FeeAsset protocol.AssetID
	Trader                             protocol.TraderID
	account                            uint32
	// records refers to the buffer of the encoder at encoderIndex of the book task at taskIndex.
	records      container.Span
	taskIndex    uint16
	encoderIndex uint8
	// IsLasting is set if records has only fills of orders that are open before or after the batch.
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

// CountRecordBytes returns the length of the records of x.
func (x *Execution) CountRecordBytes() int { return x.records.GetLength() }

// GetExecutionRecords returns the encoded fills and closures of x.
func (s *Step) GetExecutionRecords(x *Execution) []byte {
	return container.GetSpan(s.tasks[x.taskIndex].encoders[x.encoderIndex].records, x.records)
}

// executionEncoder turns executed entries into records and messages. Its buffers grow during a batch.
type executionEncoder struct {
	step       *Step
	taskIndex  uint16
	index      uint8
	records    []byte
	executions routing.Outbox[Execution]
	// accountExecutions guesses, by the low bits of an account, the index of its execution in the current auction.
	accountExecutions *[guessedAccountCount]uint32
}

// encodeExecutions consumes t.executedEntries, which belong to the book of id. Their records are in reverse order.
func (t *task) encodeExecutions(id protocol.InstrumentID, output *AuctionOutput) {
	const minEncoderEntries = 1 << 14
	entries, encoderCount := t.executedEntries, min(len(t.encoders), len(t.executedEntries)/minEncoderEntries)
	t.executedEntries, output.LaterExecutions = entries[:0], nil
	if encoderCount <= 1 {
		output.Executions, output.fillCount = t.encoders[0].encodeEntries(id, entries)
		return
	}
	outboxes, fillCounts := make([]routing.Outbox[Execution], encoderCount), make([]int, encoderCount)
	parallel.Low.Run(encoderCount, routing.CountWorkers(), func(i int) {
		start, end := len(entries)*(encoderCount-1-i)/encoderCount, len(entries)*(encoderCount-i)/encoderCount
		outboxes[i], fillCounts[i] = t.encoders[i].encodeEntries(id, entries[start:end])
	})
	output.Executions, output.LaterExecutions, output.fillCount = outboxes[0], outboxes[1:], 0
	for _, count := range fillCounts {
		output.fillCount += count
	}
}

func (e *executionEncoder) encodeEntries(id protocol.InstrumentID, entries []executedEntry) (_ routing.Outbox[Execution], fillCount int) {
	step, first := e.step, len(e.executions.Messages)
	b, instrument := &step.Books[id], &step.Instruments[id]
	records := container.Reserve(e.records, typicalFillBytes*len(entries))
	// x takes the records, and payer the amounts.
	var x, payer *Execution
	fill := protocol.Fill{Instrument: id, Price: b.ReferencePrice}
	for i := len(entries) - 1; i >= 0; i-- {
		if i >= book.EntryPrefetchDistance {
			memory.Prefetch(&b.Entries.At(entries[i-book.EntryPrefetchDistance].index).Next)
		}
		executed := &entries[i]
		entry := b.Entries.At(executed.index)
		isLasting := !entry.IsOneBatch && (executed.remaining > 0 || entry.Batch != step.Header.Batch)
		paidAsset := instrument.ReservedAsset(entry.Side)
		switch {
		case x == nil || !x.canMerge(entry.Trader, paidAsset, isLasting):
			payer = nil
		case x.account == entry.Account:
			payer = x
		default:
			payer = e.findAccountExecution(first, entry.Account, paidAsset)
		}
		if payer == nil {
			x = e.executions.Allocate(step.traderStep.FindTaskIndex(entry.Trader))
			x.Paid, x.Received, x.Fee = 0, 0, 0
			x.paidAsset, x.receivedAsset, x.Trader, x.account = paidAsset, instrument.ReservedAsset(entry.Side.Opposite()), entry.Trader, entry.Account
			x.FeeAsset, x.records.Start, x.taskIndex, x.encoderIndex, x.IsLasting = instrument.Quote, uint32(len(records)), e.taskIndex, e.index, isLasting
			payer = x
		}
		if executed.quantity > 0 {
			fill.ClientOrderID, fill.Account, fill.Side = entry.ClientOrderID, protocol.AccountID(entry.Account), entry.Side
			fill.Quantity, fill.Remaining = executed.quantity, executed.remaining
			fillCount++
			fill.Fee = payer.addFill(instrument, entry, b.ReferencePrice, executed.quantity)
			records = fill.Append(append(records, byte(protocol.RecordFill)))
		}
		if entry.IsOneBatch && executed.remaining > 0 {
			closure := protocol.OrderClosure{ClientOrderID: entry.ClientOrderID, Reason: protocol.CloseExpired, Remaining: executed.remaining}
			records = closure.Append(append(records, byte(protocol.RecordOrderClosed)))
		}
		x.records.End = uint32(len(records))
	}
	e.records = records
	return e.executions.GetSpan(container.NewSpan(first, len(e.executions.Messages))), fillCount
}

func (x *Execution) canMerge(trader protocol.TraderID, paidAsset protocol.AssetID, isLasting bool) bool {
	return x.Trader == trader && x.paidAsset == paidAsset && x.IsLasting == isLasting && x.CountRecordBytes() < trading.BoundaryIntervalBytes
}

// findAccountExecution returns an execution from the index first on in which account has traded, or nil if the caller
// must add the next one for it. Adding amounts to an earlier fill keeps the order in which holdings are created.
func (e *executionEncoder) findAccountExecution(first int, account uint32, paidAsset protocol.AssetID) *Execution {
	const minExecutions = 64
	executions := e.executions.Messages
	if len(executions)-first < minExecutions {
		return nil
	}
	if e.accountExecutions == nil {
		e.accountExecutions = new([guessedAccountCount]uint32)
	}
	guess := &e.accountExecutions[int(account)%len(e.accountExecutions)]
	if index := int(*guess); index >= first && index < len(executions) {
		if x := &executions[index]; x.account == account && x.paidAsset == paidAsset && x.Paid > 0 {
			return x
		}
	}
	*guess = uint32(len(executions))
	return nil
}

// addFill returns the fill's fee. Nothing overflows: an auction's notional is at most what its buyers have reserved.
func (x *Execution) addFill(instrument *market.Instrument, entry *book.Entry, price, quantity int64) (fee int64) {
	fee, entry.FeeCredit = market.ComputeFee(quantity*price*instrument.TickUnits, instrument.GetFeeRate(entry.Batch), entry.FeeCredit)
	paid, received := instrument.ComputeFillAmounts(entry.Side, price, quantity, fee)
	x.Paid, x.Received, x.Fee = x.Paid+paid, x.Received+received, x.Fee+fee
	return fee
}
