package trading

import (
	"cmp"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// traderRun applies the operations of one trader at a time, the current trader, and writes to the buffers of its task.
type traderRun struct {
	*Task
	*workerScratch
	id          protocol.TraderID
	trader      *portfolio.Trader
	participant *Participant
	usage       batchUsage
}

// workerScratch holds the buffers of step 1 that no output refers to. A worker's next task finds them in its cache.
type workerScratch struct {
	newOrders newOrders
	// reservations lists what the trader's new orders and debits reserve until its last operation has run.
	reservations []reservation
	outcomes     []protocol.Outcome
	results      []protocol.ResultCode
	// requests has the recorded session requests of the current body.
	requests []guardedRange
	// group receives the envelopes that are not prepared in advance, and singleOrder a unique or amended order.
	group, singleOrder bodyGroup
}

func (s *Step) takeWorkerScratch() *workerScratch {
	if scratch, isPooled := s.workerScratches.Get().(*workerScratch); isPooled {
		return scratch
	}
	return &workerScratch{newOrders: newOrders{set: portfolio.NewOrderSet(s.HashSeed), positions: portfolio.NewPositionTable(s.HashSeed)}}
}

// applyTrader runs step 1 for p, and sets its output.
func (t *traderRun) applyTrader(p *Participant) {
	step := t.step
	t.id, t.trader = p.ID, step.GetWritableTrader(p.ID)
	t.usage = batchUsage{}
	t.participant, t.outcomes, t.results = p, t.outcomes[:0], t.results[:0]
	envelopes := container.GetSpan(step.Input.Envelopes, p.envelopes)
	if len(envelopes) > 0 {
		t.startRestingAllowance()
	}
	t.resetNewOrders()
	firstRecord, firstChange, firstResting := len(t.Records.Data), len(t.BookChanges.Messages), len(t.RestingOrders)
	firstClosed, firstClosure := len(t.closedOrders), len(t.ClosureRecords)

	t.expireOrders()
	t.expireCallOrders()
	t.closeBarredOrders()
	if len(envelopes) > 0 {
		t.applyEnvelopes(envelopes)
	}
	step.UpdateDueTime(p.ID)

	p.OperationRecords, p.operationCount, p.hasRun = container.NewSpan(firstRecord, len(t.Records.Data)), uint32(len(t.results)), true
	p.bookChanges, p.RestingOrders = container.NewSpan(firstChange, len(t.BookChanges.Messages)), container.NewSpan(firstResting, len(t.RestingOrders))
	p.closedOrders, p.ClosureRecords = container.NewSpan(firstClosed, len(t.closedOrders)), container.NewSpan(firstClosure, len(t.ClosureRecords))
	t.OperationCount += len(t.results)
	if p.Effects != nil && len(p.Effects.RegistryOperations) > 0 {
		p.Effects.Outcomes, t.outcomes, t.results = t.outcomes, nil, nil
	}
	p.OutcomeRecords = t.Records.AddOutcomes(t.outcomes)
}

func (t *traderRun) applyEnvelopes(envelopes []protocol.BatchEnvelope) {
	t.outcomes = container.ResizeZeroed(t.outcomes, len(envelopes))
	for i := range envelopes {
		envelope, outcome := &envelopes[i], &t.outcomes[i]
		outcome.Nonce, outcome.IDPrefix, outcome.Status = envelope.Nonce, protocol.EnvelopeIDPrefix(envelope.ID[:]), t.classifyEnvelope(envelope)
	}
	t.applyWithholdingRule(envelopes)
	for i := range envelopes {
		if operations := t.bodies.takeNext(t.step, &t.group); t.outcomes[i].Status == protocol.OutcomeApplied {
			t.applyBody(operations, &envelopes[i], &t.outcomes[i])
		}
	}
	t.applyHistoryRule(envelopes)
	t.releaseReservations()
}

// classifyEnvelope returns the status of envelope, assuming that its body is well formed.
func (t *traderRun) classifyEnvelope(envelope *protocol.BatchEnvelope) protocol.OutcomeStatus {
	keyIndex := t.trader.FindKey(envelope.Key)
	switch {
	case envelope.Verdict == protocol.VerdictOverQuota:
		return protocol.OutcomeOverQuota
	case envelope.Verdict == protocol.VerdictNonceReused:
		return protocol.OutcomeNonceReused
	case keyIndex < 0 || t.trader.Keys[keyIndex].ReadOnly || t.trader.Keys[keyIndex].IsExpired(t.step.Header.TimeMS):
		return protocol.OutcomeKeyRevoked
	case !envelope.Revealed:
		return protocol.OutcomeUnrevealed
	case t.trader.Keys[keyIndex].Scope != nil:
		t.usage.hasScopedKey = true
	}
	return protocol.OutcomeApplied
}

func (t *traderRun) applyBody(operations []preparedOperation, envelope *protocol.BatchEnvelope, outcome *protocol.Outcome) {
	if len(operations) == 0 {
		outcome.Status = protocol.OutcomeMalformed
		return
	}
	firstResult, scope := len(t.results), t.findScope(envelope)
	for index := 0; index < len(operations); index++ {
		if upcoming := index + operationPrefetchDistance; upcoming < cap(operations) && t.participant.weight > groupWeight {
			t.prefetchOrderCheck(&operations[:upcoming+1][upcoming])
		}
		if scope != nil {
			if refusedCount := t.refuseOutsideScope(scope, new(operations[index].decode(envelope.Body))); refusedCount > 0 {
				index += refusedCount - 1
				continue
			}
		}
		var code protocol.ResultCode
		switch operation := &operations[index]; operation.kind {
		case protocol.OperationPlaceOrder:
			code = t.placeOrder(operation, envelope.Body)
		case protocol.OperationCancelOrder:
			code = t.cancelOrder(operation.targetOrderID)
		case protocol.OperationReplaceOrder:
			code = t.recordOrderResult(operation.kind, operation.order.ClientOrderID, t.replaceOrder(operation))
		case protocol.OperationSessionRequest:
			index += t.startRequest(new(operation.decode(envelope.Body)))
			continue
		default:
			code = t.checkOtherOperation(operation, envelope)
			if code == protocol.ResultOK {
				decoded := operation.decode(envelope.Body)
				code = t.applyOtherOperation(&decoded, outcome, index)
			}
		}
		t.results = append(t.results, code)
	}
	t.finishRequests()
	outcome.Results = t.results[firstResult:]
	t.Records.MarkBoundary()
}

// checkOtherOperation makes the checks that precede an operation's own. It decodes few operations, so that a flood is refused cheaply.
func (t *traderRun) checkOtherOperation(operation *preparedOperation, envelope *protocol.BatchEnvelope) protocol.ResultCode {
	kind := operation.kind
	if kind.IsTrading() {
		return protocol.ResultOK
	}
	switch keyIndex := t.trader.FindKey(envelope.Key); {
	case t.trader.Keys[keyIndex].TradeOnly:
		return protocol.ResultNotAuthorized
	case t.isSafetyControl(operation, envelope.Body), t.admitNonOrderOperation(kind, keyIndex):
		return protocol.ResultOK
	case kind <= protocol.OperationRedeem && t.step.Version >= protocol.Rules6:
		// limit_exceeded would tell the sender of a retry that its movement ID is unused.
		decoded := operation.decode(envelope.Body)
		return cmp.Or(t.checkMovementID(&decoded), protocol.ResultLimitExceeded)
	}
	return protocol.ResultLimitExceeded
}

// applyOtherOperation applies an operation that preparation has only checked for its structure.
func (t *traderRun) applyOtherOperation(operation *protocol.Operation, outcome *protocol.Outcome, index int) protocol.ResultCode {
	switch kind := operation.Kind; {
	case kind == protocol.OperationCancelAll:
		return t.countOrderResult(t.cancelAllOrders(operation))
	case kind == protocol.OperationSetDeadManSwitch:
		return t.countOrderResult(t.setDeadManSwitch(operation.TimeoutMS))
	case kind == protocol.OperationPlaceUniqueOrder:
		return t.placeUniqueOrder(&operation.Order)
	case kind == protocol.OperationAmendOrder:
		return t.recordOrderResult(protocol.OperationReplaceOrder, operation.TargetOrderID, t.amendOrder(operation.TargetOrderID, operation.Revision))
	case kind == protocol.OperationOpenSession:
		return t.countOrderResult(t.openSession(operation.SessionID, operation.Generation))
	case kind <= protocol.OperationRedeem:
		return t.moveAsset(operation)
	case operation.Flag == protocol.AccountBlocked && t.step.Version >= protocol.Rules6:
		code := t.decideBlock(operation.Account, operation.Enabled)
		if code != protocol.ResultOK {
			return code
		}
	}
	// Step 4 overwrites the result.
	effects := t.useEffects()
	effects.RegistryOperations = append(effects.RegistryOperations, RegistryOperation{*operation, t.id, outcome, index})
	return protocol.ResultOK
}

type reservation struct {
	amount  int64
	holding uint32
}

// reserveFunds makes amount unavailable to the current trader's later operations in the batch.
func (t *traderRun) reserveFunds(holding uint32, amount int64) {
	t.trader.Balances.Holdings[holding].Reserved += amount
	t.reservations = append(t.reservations, reservation{amount, holding})
}

// releaseReservations reverts every reserveFunds. Commit reserves again for the orders that are still open.
func (t *traderRun) releaseReservations() {
	holdings := t.trader.Balances.Holdings
	for _, reserved := range t.reservations {
		holdings[reserved.holding].Reserved -= reserved.amount
	}
	t.reservations = t.reservations[:0]
}
