package exchange

import (
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// traderOutput is what step 1 has produced for one trader. Its spans refer to the buffers of the trader's task.
type traderOutput struct {
	// outcomeRecords is empty if effects has the outcomes.
	operationRecords, outcomeRecords span
	bookChanges, restingOrders       span
	closedOrders, closureRecords     span
	operationCount                   uint32
	hasRun                           bool
	effects                          *traderEffects
}

// ownedOrder is an order outside its trader's orderStore.
type ownedOrder struct {
	order
	trader protocol.TraderID
}

// traderTask processes a range of traders. During a parallel phase it writes only to those traders and to itself;
// effects on anything else wait in its lists until the phase ends.
type traderTask struct {
	exchange     *Exchange
	ids          idRange
	participants []participant
	// selected lists the participants for which step 1 is about to run, and bodies queues their envelopes.
	selected []*participant
	bodies   bodyQueue

	// id and trader are the trader being processed. The other fields of this group serve it in step 1.
	id          protocol.TraderID
	trader      *trader
	participant *participant
	usage       batchUsage
	*workerScratch

	// These buffers grow during a batch, and back the traders' outputs.
	records     recordBuffer
	bookChanges outbox[bookChange]
	// withdrawals has the book entries of withdrawn orders, in a tenth of the space of book changes.
	withdrawals outbox[uint32]
	// restingOrders holds the new orders that may outlast the batch. Step 2 sets the bookEntry of those that do.
	restingOrders []ownedOrder
	// closureRecords locates the closures of earlier batches' orders. closedOrders has those that speculation closed.
	closureRecords []span
	closedOrders   []ownedOrder
	effects        []*traderEffects

	operationCount int
	// hasNewOutput is set if step 1 has run for a trader since the last result was built.
	hasNewOutput, hasDeferredParticipant bool
	// routedCount is the length of bookChanges at the last auctions. staleInstruments lists the destinations of the
	// changes that were discarded since.
	routedCount      int
	staleInstruments []uint32

	postingState
	encoder sectionEncoder
}

// workerScratch holds the buffers of step 1 that no output refers to. A worker's next task finds them in its cache.
type workerScratch struct {
	newOrders newOrders
	// reservations lists what the trader's new orders and debits reserve until its last operation has run.
	reservations []reservation
	outcomes     []protocol.Outcome
	results      []protocol.ResultCode
	group        bodyGroup
}

func (e *Exchange) takeWorkerScratch() *workerScratch {
	if scratch, isPooled := e.scratch.workerScratches.Get().(*workerScratch); isPooled {
		return scratch
	}
	return &workerScratch{newOrders: newOrders{set: newOrderSet(e.hashSeed), positions: newPositionTable(e.hashSeed)}}
}

func (t *traderTask) reset(ids idRange) {
	t.ids = ids
	t.restingOrders, t.closedOrders, t.closureRecords = t.restingOrders[:0], t.closedOrders[:0], t.closureRecords[:0]
	t.effects, t.createdHoldingOwners = nil, t.createdHoldingOwners[:0]
	t.records.reset()
	t.bookChanges.reset()
	t.withdrawals.reset()
	t.operationCount, t.routedCount, t.hasDeferredParticipant = 0, 0, false
}

// selectTrader makes id the current trader.
func (t *traderTask) selectTrader(id protocol.TraderID) {
	t.id, t.trader = id, t.exchange.getWritableTrader(id)
}

// selectParticipants queues the selected participants whose step 1 is out of date, and rolls back any earlier run.
func (t *traderTask) selectParticipants(isSelected func(protocol.TraderID) bool) {
	isFinal := t.exchange.batch.isFinal
	t.selected = t.selected[:0]
	t.bodies.reset()
	for i := range t.participants {
		p := &t.participants[i]
		isRequired := isFinal && (!p.hasRun || p.isDeferred)
		if isRequired || (!p.isDeferred && isSelected(p.id) && (t.observeReveals(p) || !p.hasRun)) {
			t.rollBackTrader(p)
			t.selected = append(t.selected, p)
			t.bodies.addEnvelopes(p.envelopes, t.exchange.scratch.summaries)
		}
	}
}

func (t *traderTask) applyParticipants() {
	t.workerScratch = t.exchange.takeWorkerScratch()
	for _, p := range t.selected {
		t.bodies.refillIfEmpty(t.exchange, &t.group)
		t.applyTrader(p)
		t.hasNewOutput = true
	}
	t.exchange.scratch.workerScratches.Put(t.workerScratch)
	t.workerScratch = nil
}

// applyTrader runs step 1 for p, and sets its output.
func (t *traderTask) applyTrader(p *participant) {
	e := t.exchange
	t.selectTrader(p.id)
	t.usage = batchUsage{}
	t.participant, t.outcomes, t.results = p, t.outcomes[:0], t.results[:0]
	envelopes := getSpan(e.batch.input.Envelopes, p.envelopes)
	if len(envelopes) > 0 {
		t.startRestingAllowance()
	}
	t.resetNewOrders()
	firstRecord, firstChange, firstResting := len(t.records.data), len(t.bookChanges.messages), len(t.restingOrders)
	firstClosed, firstClosure := len(t.closedOrders), len(t.closureRecords)

	t.expireOrders()
	t.closeBarredOrders()
	if len(envelopes) > 0 {
		t.applyEnvelopes(envelopes)
	}
	e.updateDueTime(p.id)

	p.operationRecords, p.operationCount, p.hasRun = newSpan(firstRecord, len(t.records.data)), uint32(len(t.results)), true
	p.bookChanges, p.restingOrders = newSpan(firstChange, len(t.bookChanges.messages)), newSpan(firstResting, len(t.restingOrders))
	p.closedOrders, p.closureRecords = newSpan(firstClosed, len(t.closedOrders)), newSpan(firstClosure, len(t.closureRecords))
	t.operationCount += len(t.results)
	if p.effects != nil && len(p.effects.registryOperations) > 0 {
		p.effects.outcomes, t.outcomes, t.results = t.outcomes, nil, nil
	}
	p.outcomeRecords = t.records.addOutcomes(t.outcomes)
}

func (t *traderTask) applyEnvelopes(envelopes []protocol.BatchEnvelope) {
	t.outcomes = resizeZeroed(t.outcomes, len(envelopes))
	for i := range envelopes {
		envelope, outcome := &envelopes[i], &t.outcomes[i]
		outcome.Nonce, outcome.IDPrefix, outcome.Status = envelope.Nonce, protocol.EnvelopeIDPrefix(envelope.ID[:]), t.classifyEnvelope(envelope)
	}
	t.applyWithholdingRule(envelopes)
	for i := range envelopes {
		if operations := t.bodies.takeNext(t.exchange, &t.group); t.outcomes[i].Status == protocol.OutcomeApplied {
			t.applyBody(operations, &envelopes[i], &t.outcomes[i])
		}
	}
	t.applyHistoryRule(envelopes)
	t.releaseReservations()
}

// markStaleBooks sets isStale for each instrument whose changes from this task differ from those at the last call.
func (t *traderTask) markStaleBooks(isStale []bool) {
	if !t.exchange.batch.hasRunAuctions {
		// Every book is stale.
		t.routedCount = len(t.bookChanges.destinations)
	}
	for _, instruments := range [][]uint32{t.staleInstruments, t.bookChanges.destinations[t.routedCount:], t.withdrawals.destinations} {
		for _, id := range instruments {
			if id != noDestination {
				isStale[id] = true
			}
		}
	}
	t.staleInstruments, t.routedCount = t.staleInstruments[:0], len(t.bookChanges.destinations)
}

// classifyEnvelope returns the status of envelope, assuming that its body is well formed.
func (t *traderTask) classifyEnvelope(envelope *protocol.BatchEnvelope) protocol.OutcomeStatus {
	switch keyIndex := t.trader.findKey(envelope.Key); {
	case envelope.Verdict == protocol.VerdictOverQuota:
		return protocol.OutcomeOverQuota
	case envelope.Verdict == protocol.VerdictNonceReused:
		return protocol.OutcomeNonceReused
	case keyIndex < 0 || t.trader.keys[keyIndex].ReadOnly:
		return protocol.OutcomeKeyRevoked
	case !envelope.Revealed:
		return protocol.OutcomeUnrevealed
	}
	return protocol.OutcomeApplied
}

func (t *traderTask) applyBody(operations []preparedOperation, envelope *protocol.BatchEnvelope, outcome *protocol.Outcome) {
	if len(operations) == 0 {
		outcome.Status = protocol.OutcomeMalformed
		return
	}
	firstResult := len(t.results)
	for index := range operations {
		if upcoming := index + operationPrefetchDistance; upcoming < cap(operations) && t.participant.weight > groupWeight {
			t.prefetchOrderCheck(&operations[:upcoming+1][upcoming])
		}
		var code protocol.ResultCode
		switch operation := &operations[index]; operation.kind {
		case protocol.OperationPlaceOrder:
			code = t.placeOrder(operation, envelope.Body)
		case protocol.OperationCancelOrder:
			code = t.cancelOrder(operation.targetOrderID)
		case protocol.OperationReplaceOrder:
			code = t.recordOrderResult(operation.kind, operation.order.ClientOrderID, t.replaceOrder(operation))
		default:
			if code = t.checkOtherOperation(operation.kind, envelope.Key); code == protocol.ResultOK {
				decoded := protocol.ReadOperation(codec.NewDecoder(getSpan(envelope.Body, operation.encoded)))
				code = t.applyOtherOperation(&decoded, outcome, index)
			}
		}
		t.results = append(t.results, code)
	}
	outcome.Results = t.results[firstResult:]
	t.records.markBoundary()
}

// checkOtherOperation makes the checks that need only the kind, so that a flood is refused cheaply.
func (t *traderTask) checkOtherOperation(kind protocol.OperationKind, key protocol.PublicKey) protocol.ResultCode {
	switch {
	case kind.IsTrading():
	case t.trader.keys[t.trader.findKey(key)].TradeOnly:
		return protocol.ResultNotAuthorized
	case !t.admitNonOrderOperation(kind):
		return protocol.ResultLimitExceeded
	}
	return protocol.ResultOK
}

// applyOtherOperation applies an operation that names no single order.
func (t *traderTask) applyOtherOperation(operation *protocol.Operation, outcome *protocol.Outcome, index int) protocol.ResultCode {
	switch kind := operation.Kind; {
	case kind == protocol.OperationCancelAll:
		return t.countOrderResult(t.cancelAllOrders(operation))
	case kind == protocol.OperationSetDeadManSwitch:
		return t.countOrderResult(t.setDeadManSwitch(operation.TimeoutMS))
	case kind <= protocol.OperationRedeem:
		return t.moveAsset(operation)
	}
	// Step 4 overwrites the result.
	effects := t.useEffects()
	effects.registryOperations = append(effects.registryOperations, registryOperation{*operation, t.id, outcome, index})
	return protocol.ResultOK
}

type reservation struct {
	amount  int64
	holding uint32
}

// reserveFunds makes amount unavailable to the current trader's later operations in the batch.
func (t *traderTask) reserveFunds(holding uint32, amount int64) {
	t.trader.balances.holdings[holding].reserved += amount
	t.reservations = append(t.reservations, reservation{amount, holding})
}

// releaseReservations reverts every reserveFunds. Commit reserves again for the orders that are still open.
func (t *traderTask) releaseReservations() {
	holdings := t.trader.balances.holdings
	for _, reserved := range t.reservations {
		holdings[reserved.holding].reserved -= reserved.amount
	}
	t.reservations = t.reservations[:0]
}
