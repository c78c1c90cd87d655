package exchange

import (
	"kiwara.example/kiwara/internal/protocol"
)

// postingState is a task's part of step 3. That step computes records and postings, and leaves the orders and the
// balances to Commit, so it can be repeated.
type postingState struct {
	// These lists are what remains of the task's input. Executions are prefetched a group at a time.
	unencodedParticipants  []participant
	unprefetchedExecutions []execution
	prefetchedCount        int

	// These lists serve one trader at a time. changedHoldings has every holding whose delta is not 0. It may list
	// others, and may list one twice.
	fillRecords     []byte
	changedHoldings []holdingReference

	postings []netPosting
	fees     []movement
	// createdHoldingOwners has one element for each holding that the step created.
	createdHoldingOwners []protocol.TraderID
	fillCount            int
	// addedBalanceCount is the change in the number of non-zero balances. Commit sets it.
	addedBalanceCount int
	// assetSums is the sum of the postings of each asset.
	assetSums []int64
	violation error
}

type holdingReference struct {
	key   holdingKey
	index uint32
}

type netPosting struct {
	trader  protocol.TraderID
	holding uint32
	delta   int64
}

// startPosting discards the outputs of any earlier run of step 3.
func (t *traderTask) startPosting() {
	t.removeCreatedHoldings()
	t.unencodedParticipants = t.participants
	t.unprefetchedExecutions = t.exchange.scratch.executions.getRange(t.ids.start, t.ids.end)
	t.postings, t.fees, t.fillCount = t.postings[:0], t.fees[:0], 0
	t.assetSums = resizeZeroed(t.assetSums, len(t.exchange.assets))
	t.encoder.reset()
}

func (t *traderTask) postAndEncodeTraders() {
	scratch := &t.exchange.scratch
	for id := protocol.TraderID(t.ids.start); int(id) < t.ids.end; id++ {
		hasPostings := scratch.executions.counts[id]+scratch.movements.counts[id] > 0
		if hasPostings {
			t.postTrader(id)
		}
		isNewTrader := int(id) >= len(scratch.traderWeights)
		if p := t.takeParticipant(id); p != nil || hasPostings || isNewTrader {
			t.encodeTrader(id, p)
		}
	}
}

// takeParticipant returns the participant of id, or nil. Calls must be in ascending order of id.
func (t *traderTask) takeParticipant(id protocol.TraderID) (p *participant) {
	if len(t.unencodedParticipants) > 0 && t.unencodedParticipants[0].id == id {
		p, t.unencodedParticipants = &t.unencodedParticipants[0], t.unencodedParticipants[1:]
	}
	return p
}

// postTrader makes id the current trader, and adds its movements and fills to the deltas of its holdings.
func (t *traderTask) postTrader(id protocol.TraderID) {
	t.selectTrader(id)
	t.postMovements(t.exchange.scratch.movements.getMessages(int(id)))
	for _, executed := range t.exchange.scratch.executions.getMessages(int(id)) {
		t.prefetchNextExecution()
		o := &t.trader.orders.slots[executed.slot]
		if executed.quantity > 0 {
			t.postFill(o, executed)
		}
		if o.isOneBatch && executed.quantity < o.remaining {
			closure := protocol.OrderClosure{ClientOrderID: o.clientOrderID, Reason: protocol.CloseExpired, Remaining: o.remaining - executed.quantity}
			t.fillRecords = closure.Append(append(t.fillRecords, byte(protocol.RecordOrderClosed)))
		}
	}
}

func (t *traderTask) postFill(o *order, executed execution) {
	instrument, account := &t.exchange.instruments[o.instrument], protocol.AccountID(o.account)
	notional, baseUnits := executed.computeNotional(instrument), executed.quantity*instrument.LotUnits
	fee, _ := computeFee(notional, instrument.FeeRatePPM, o.feeCredit)
	paid, received := notional+fee, baseUnits
	if o.side == protocol.SideSell {
		paid, received = baseUnits, notional-fee
	}
	t.post(o.holding, -paid)
	t.post(t.findOrCreateHolding(newHoldingKey(account, instrument.reservedAsset(o.side.Opposite()))), received)
	t.addFee(newHoldingKey(t.exchange.feeAccount, instrument.Quote), fee)

	fill := protocol.Fill{
		ClientOrderID: o.clientOrderID, Account: account, Instrument: o.instrument, Side: o.side,
		Price: executed.price, Quantity: executed.quantity, Remaining: o.remaining - executed.quantity, Fee: fee,
	}
	t.fillRecords = fill.Append(append(t.fillRecords, byte(protocol.RecordFill)))
	t.fillCount++
}

// addFee merges consecutive fees of one asset, so that a task's fees usually take one entry.
func (t *traderTask) addFee(key holdingKey, fee int64) {
	if last := len(t.fees) - 1; last >= 0 && t.fees[last].key == key {
		t.fees[last].amount += fee
	} else if fee > 0 {
		t.fees = append(t.fees, movement{key, fee})
	}
}

func (t *traderTask) postMovements(movements []movement) {
	for _, moved := range movements {
		t.post(t.findOrCreateHolding(moved.key), moved.amount)
	}
}

func (t *traderTask) findOrCreateHolding(key holdingKey) uint32 {
	index, isNew := t.trader.balances.findOrCreate(key)
	if isNew {
		t.createdHoldingOwners = append(t.createdHoldingOwners, t.id)
	}
	return index
}

// post adds amount to the delta of the current trader's holding at index, which must not be 0.
func (t *traderTask) post(index uint32, amount int64) {
	h := &t.trader.balances.holdings[index]
	if h.delta == 0 {
		t.changedHoldings = append(t.changedHoldings, holdingReference{h.key, index})
	}
	h.delta += amount
}
