package exchange

import (
	"sort"

	"kiwara.example/kiwara/internal/protocol"
)

// traderOutput is what the running batch has produced for one trader. It is zero between batches.
type traderOutput struct {
	// These lists alias the buffers of the trader's task.
	outcomes                      []protocol.Outcome
	operationRecords, fillRecords []byte

	// registrations is nil unless a key or an account of the trader changed.
	registrations *traderRegistrations
}

// traderTask processes a range of traders. During a parallel phase it writes only to those traders and to itself;
// effects on anything else wait in its lists until the phase ends.
type traderTask struct {
	exchange *Exchange
	ids      idRange
	bodies   bodyQueue

	// id and trader are the trader being processed.
	id     protocol.TraderID
	trader *trader
	// openedSlots is indexed by the sequence of the orders that this trader opened in the batch.
	openedSlots []uint32

	// These buffers grow during a batch, and back the traders' outputs.
	outcomes []protocol.Outcome
	results  []protocol.ResultCode
	records  []byte

	bookChanges        outbox[bookChange]
	credits            []credit
	quotaUpdates       []protocol.AdmissionUpdate
	registryOperations []registryOperation

	encoder   sectionEncoder
	fillCount int
}

func newTraderTask(e *Exchange) *traderTask {
	return &traderTask{exchange: e, encoder: newSectionEncoder(e.network.Parameters.ShardCount)}
}

func (t *traderTask) reset(ids idRange) {
	t.ids = ids
	t.outcomes, t.results, t.records, t.fillCount = t.outcomes[:0], t.results[:0], t.records[:0], 0
	t.quotaUpdates, t.registryOperations = nil, nil
}

// selectTrader makes id the current trader, about accessCount of whose orders will be used.
func (t *traderTask) selectTrader(id, accessCount int) {
	t.id, t.trader = protocol.TraderID(id), &t.exchange.traders[id]
	t.exchange.scratch.isActive[id] = true
	if accessCount >= prefetchGroupSize {
		prefetchIfDense(t.trader.orders.slots, accessCount)
	}
}

// startRecord returns t.records followed by kind. The caller appends the payload and stores the result in t.records.
func (t *traderTask) startRecord(kind protocol.RecordKind) []byte {
	return append(t.records, byte(kind))
}

// applyEnvelopes runs step 1 for each trader of the task that has an envelope or a deadline that may be due.
func (t *traderTask) applyEnvelopes(envelopes []protocol.BatchEnvelope) {
	e := t.exchange
	findFirst := func(id int) int {
		return sort.Search(len(envelopes), func(i int) bool { return int(envelopes[i].Trader) >= id })
	}
	envelopes = envelopes[findFirst(t.ids.start):findFirst(t.ids.end)]
	t.bodies.undecoded = envelopes
	for id := t.ids.start; id < t.ids.end; id++ {
		count := 0
		for count < len(envelopes) && int(envelopes[count].Trader) == id {
			count++
		}
		if count > 0 || e.dueTimesMS[id] <= e.header.TimeMS {
			t.bodies.refillIfEmpty(e)
			t.selectTrader(id, int(e.scratch.traderWeights[id]))
			t.applyTrader(envelopes[:count])
			envelopes = envelopes[count:]
		}
	}
	t.bodies.undecoded = nil // Even an empty slice would retain the input.
}

func (t *traderTask) applyTrader(envelopes []protocol.BatchEnvelope) {
	output := &t.trader.output
	firstOutcome, firstRecord := len(t.outcomes), len(t.records)
	for i := range envelopes {
		envelope := &envelopes[i]
		t.outcomes = append(t.outcomes, protocol.Outcome{
			Nonce: envelope.Nonce, IDPrefix: protocol.EnvelopeIDPrefix(envelope.ID[:]), Status: t.classifyEnvelope(envelope),
		})
	}
	output.outcomes = t.outcomes[firstOutcome:]

	t.expireOrders()
	if len(envelopes) > 0 {
		t.applyWithholdingRule(envelopes)
	}
	for i := range envelopes {
		if operations := t.bodies.takeNext(t.exchange); output.outcomes[i].Status == protocol.OutcomeApplied {
			t.applyBody(operations, envelopes[i].Key, &output.outcomes[i])
		}
	}
	t.submitOpenedOrders()

	output.operationRecords = t.records[firstRecord:]
	t.exchange.updateDueTime(t.id)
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
		t.registryOperations = append(t.registryOperations, registryOperation{*operation, t.id, outcome, index})
		return protocol.ResultOK
	}
}
