package exchange

import (
	"kiwara.example/kiwara/internal/protocol"
)

// traderOutput is what step 1 has produced for one trader. Its spans refer to the buffers of the trader's task.
type traderOutput struct {
	// outcomeRecords is empty if effects has the outcomes.
	operationRecords, outcomeRecords span
	bookChanges, closedOrders        span
	operationCount                   uint32
	effects                          *traderEffects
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
	// openedSlots is indexed by the sequence of the orders that this trader opened in the batch.
	openedSlots []uint32
	outcomes    []protocol.Outcome
	results     []protocol.ResultCode

	// These buffers grow during a batch, and back the traders' outputs.
	records      []byte
	bookChanges  outbox[bookChange]
	closedOrders []closedOrder
	effects      []*traderEffects

	operationCount int
	// staleWeight is the weight of the participants that the last applyParticipants left stale.
	staleWeight int
	// hasNewOutput is set if step 1 has run for a trader since the last result was built.
	hasNewOutput bool
	// routedCount is the length of bookChanges at the last auctions. staleInstruments lists the destinations of the
	// changes that were withdrawn since.
	routedCount      int
	staleInstruments []uint32

	postingState
	encoder sectionEncoder
}

func newTraderTask(e *Exchange) *traderTask {
	return &traderTask{exchange: e, encoder: newSectionEncoder(e.network.Parameters.ShardCount)}
}

func (t *traderTask) reset(ids idRange) {
	t.ids = ids
	t.records, t.closedOrders, t.effects, t.createdHoldingOwners = t.records[:0], t.closedOrders[:0], nil, t.createdHoldingOwners[:0]
	t.bookChanges.reset()
	t.operationCount, t.routedCount = 0, 0
}

// selectTrader makes id the current trader.
func (t *traderTask) selectTrader(id protocol.TraderID) { t.id, t.trader = id, &t.exchange.traders[id] }

// startRecord returns t.records followed by kind. The caller appends the payload and stores the result in t.records.
func (t *traderTask) startRecord(kind protocol.RecordKind) []byte {
	return append(t.records, byte(kind))
}

// applyParticipants runs step 1 for the stale participants that isReady selects, after a rollback of any earlier run.
func (t *traderTask) applyParticipants(isReady func(*participant) bool) {
	e := t.exchange
	t.selected, t.staleWeight = t.selected[:0], 0
	t.bodies.reset()
	for i := range t.participants {
		if p := &t.participants[i]; p.isStale && isReady(p) {
			t.selected = append(t.selected, p)
			t.bodies.addEnvelopes(p.envelopes)
		} else if p.isStale {
			t.staleWeight += int(e.scratch.traderWeights[p.id])
		}
	}
	for _, p := range t.selected {
		t.bodies.refillIfEmpty(e)
		t.rollBackTrader(p)
		t.applyTrader(p)
		if p.isStale, t.hasNewOutput = false, true; p.burstCount > 0 {
			p.runCount++
		}
	}
}

// applyTrader runs step 1 for p, and sets its output.
func (t *traderTask) applyTrader(p *participant) {
	e := t.exchange
	t.selectTrader(p.id)
	t.participant, t.outcomes, t.results = p, t.outcomes[:0], t.results[:0]
	firstRecord, firstChange, firstClosed := len(t.records), len(t.bookChanges.messages), len(t.closedOrders)

	t.expireOrders()
	if envelopes := getSpan(e.batch.input.Envelopes, p.envelopes); len(envelopes) > 0 {
		t.applyEnvelopes(envelopes)
	}
	e.updateDueTime(p.id)

	p.operationRecords, p.operationCount = newSpan(firstRecord, len(t.records)), uint32(len(t.results))
	p.bookChanges, p.closedOrders = newSpan(firstChange, len(t.bookChanges.messages)), newSpan(firstClosed, len(t.closedOrders))
	t.operationCount += len(t.results)
	if p.effects != nil && len(p.effects.registryOperations) > 0 {
		p.effects.outcomes, t.outcomes, t.results = t.outcomes, nil, nil
	}
	t.records = appendOutcomes(t.records, t.outcomes)
	p.outcomeRecords = newSpan(int(p.operationRecords.end), len(t.records))
}

func (t *traderTask) applyEnvelopes(envelopes []protocol.BatchEnvelope) {
	for i := range envelopes {
		envelope := &envelopes[i]
		t.outcomes = append(t.outcomes, protocol.Outcome{
			Nonce: envelope.Nonce, IDPrefix: protocol.EnvelopeIDPrefix(envelope.ID[:]), Status: t.classifyEnvelope(envelope),
		})
	}
	t.applyWithholdingRule(envelopes)
	for i := range envelopes {
		if operations := t.bodies.takeNext(t.exchange); t.outcomes[i].Status == protocol.OutcomeApplied {
			t.applyBody(operations, envelopes[i].Key, &t.outcomes[i])
		}
	}
	t.submitOpenedOrders()
}

// markStaleBooks sets isStale for each instrument whose changes from this task differ from those at the last call.
func (t *traderTask) markStaleBooks(isStale []bool) {
	for _, instruments := range [][]uint32{t.staleInstruments, t.bookChanges.destinations[t.routedCount:]} {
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
	switch {
	case envelope.Verdict == protocol.VerdictOverQuota:
		return protocol.OutcomeOverQuota
	case envelope.Verdict == protocol.VerdictNonceReused:
		return protocol.OutcomeNonceReused
	case t.trader.findKey(envelope.Key) < 0:
		return protocol.OutcomeKeyRevoked
	case !envelope.Revealed:
		return protocol.OutcomeUnrevealed
	}
	return protocol.OutcomeApplied
}

func (t *traderTask) applyBody(operations []protocol.Operation, key protocol.PublicKey, outcome *protocol.Outcome) {
	if len(operations) == 0 {
		outcome.Status = protocol.OutcomeMalformed
		return
	}
	isTradeOnly := t.trader.keys[t.trader.findKey(key)].TradeOnly
	firstResult := len(t.results)
	for index := range operations {
		code := protocol.ResultNotAuthorized
		if operation := &operations[index]; !isTradeOnly || operation.Kind.IsTrading() {
			code = t.applyOperation(operation, outcome, index)
		}
		t.results = append(t.results, code)
	}
	outcome.Results = t.results[firstResult:]
}

func (t *traderTask) applyOperation(operation *protocol.Operation, outcome *protocol.Outcome, index int) protocol.ResultCode {
	switch operation.Kind {
	case protocol.OperationPlaceOrder:
		return t.recordRejection(operation.Kind, operation.Order.ClientOrderID, t.placeOrder(&operation.Order, 0))
	case protocol.OperationCancelOrder:
		return t.recordRejection(operation.Kind, operation.TargetOrderID, t.cancelOrder(operation.TargetOrderID))
	case protocol.OperationReplaceOrder:
		return t.recordRejection(operation.Kind, operation.Order.ClientOrderID, t.replaceOrder(operation))
	case protocol.OperationCancelAll:
		return t.cancelAllOrders(operation)
	case protocol.OperationSetDeadManSwitch:
		return t.setDeadManSwitch(operation.TimeoutMS)
	case protocol.OperationTransfer, protocol.OperationIssue, protocol.OperationRedeem:
		return t.moveAsset(operation)
	default:
		// Step 4 overwrites the result.
		effects := t.useEffects()
		effects.registryOperations = append(effects.registryOperations, registryOperation{*operation, t.id, outcome, index})
		return protocol.ResultOK
	}
}
