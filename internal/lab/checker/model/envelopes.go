package model

import (
	"cmp"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

var operationBuffers = sync.Pool{New: func() any { return new([]protocol.Operation) }}

// applyEnvelopes is the first step of a batch for one trader. If it sets t.isSerial, it has done nothing else.
func (m *Model) applyEnvelopes(t *trader) {
	buffer := operationBuffers.Get().(*[]protocol.Operation)
	defer operationBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for index := range t.envelopes {
		for _, upcoming := range listUpcoming(t.envelopes, index) {
			memory.PrefetchSlice(upcoming.Body)
		}
		envelope, start := &t.envelopes[index], len(*buffer)
		status := m.openEnvelope(t, envelope, buffer)
		t.outcomes = append(t.outcomes, protocol.Outcome{
			Nonce: envelope.Nonce, IDPrefix: protocol.EnvelopeIDPrefix(envelope.ID[:]),
			Status: status, Results: make([]protocol.ResultCode, len(*buffer)-start),
		})
	}
	if !t.isSerial && hasMovement(*buffer) {
		t.isSerial, t.outcomes = true, t.outcomes[:0]
		return
	}
	m.startRestingAllowance(t)
	m.expireOrders(t)
	m.expireCallOrders(t)
	m.closeBarredOrders(t)
	m.applyWithholdingRule(t)

	operations, orderSuccessCount := *buffer, 0
	for envelopeIndex := range t.outcomes {
		outcome, keyIndex := &t.outcomes[envelopeIndex], t.findKey(t.envelopes[envelopeIndex].Key)
		for index := 0; index < len(outcome.Results); index++ {
			switch operation := &operations[index]; {
			case t.keys[keyIndex].TradeOnly && !operation.Kind.IsTrading():
				outcome.Results[index] = protocol.ResultNotAuthorized
			case !m.isSafetyControl(t, operation) && m.exceedsBatchLimit(t, operation.Kind, keyIndex):
				outcome.Results[index] = protocol.ResultLimitExceeded
				if m.hasRules6() && operation.MovementID != 0 {
					outcome.Results[index] = cmp.Or(t.movementIDs.checkID(operation, m.timeMS), protocol.ResultLimitExceeded)
				}
			case operation.Kind == protocol.OperationSessionRequest:
				end := index + 1 + operation.GuardedCount
				m.applyRequest(t, t.keys[keyIndex].Scope, operations[index:end], outcome.Results[index:end])
				index = end - 1
			case operation.Flag == protocol.AccountBlocked && m.hasRules6():
				outcome.Results[index] = m.startBlock(t, registration{*operation, outcome, index})
			case operation.Kind >= protocol.OperationCreateAccount && !operation.Kind.IsTrading():
				t.registrations = append(t.registrations, registration{*operation, outcome, index})
			default:
				outcome.Results[index] = m.applyScopedOperation(t, t.keys[keyIndex].Scope, operation)
			}
		}
		for index, result := range outcome.Results {
			if result == protocol.ResultOK && operations[index].Kind.IsTrading() {
				orderSuccessCount++
			}
		}
		operations = operations[len(outcome.Results):]
	}
	m.applyHistoryRule(t, orderSuccessCount)
}

func hasMovement(operations []protocol.Operation) bool {
	for index := range operations {
		if kind := operations[index].Kind; kind >= protocol.OperationTransfer && kind <= protocol.OperationRedeem {
			return true
		}
	}
	return false
}

// findKey returns the index of key in t.keys, or -1.
func (t *trader) findKey(key protocol.PublicKey) int {
	return slices.IndexFunc(t.keys, func(registered protocol.TraderKey) bool { return registered.Key == key })
}

// openEnvelope returns the envelope's status and, if it is applied, appends its
// operations to buffer.
func (m *Model) openEnvelope(t *trader, envelope *protocol.BatchEnvelope, buffer *[]protocol.Operation) protocol.OutcomeStatus {
	rules := m.rules
	switch {
	case envelope.Verdict == protocol.VerdictOverQuota:
		return protocol.OutcomeOverQuota
	case envelope.Verdict == protocol.VerdictNonceReused:
		return protocol.OutcomeNonceReused
	case t.findKey(envelope.Key) < 0 || t.keys[t.findKey(envelope.Key)].ReadOnly || m.hasExpired(t.keys[t.findKey(envelope.Key)]):
		return protocol.OutcomeKeyRevoked
	case !envelope.Revealed:
		return protocol.OutcomeUnrevealed
	}
	extended, err := protocol.DecodeBody(*buffer, envelope.Body)
	if err != nil || len(extended)-len(*buffer) > 1<<envelope.SizeClass {
		return protocol.OutcomeMalformed
	}
	for index := len(*buffer); index < len(extended); index++ {
		operation := &extended[index]
		needsRules2 := operation.Kind >= protocol.OperationSetLimit || operation.ReadOnly || operation.MovementID != 0 || operation.Reference != ""
		needsRules5 := operation.Kind > protocol.OperationCancelKeyReplacement || operation.Limit.Kind >= protocol.LimitUniqueOrderIDs ||
			operation.Order.PostOnly || operation.Scope != nil || operation.Setting > protocol.SettingDelisted || operation.NewAsset != nil && operation.NewAsset.Restricted
		if (envelope.CancelOnly && !operation.Kind.IsCancel()) || (needsRules2 && rules < protocol.Rules2) || (needsRules5 && rules < protocol.Rules5) {
			return protocol.OutcomeMalformed
		}
	}
	*buffer = extended
	return protocol.OutcomeApplied
}

func (m *Model) applyOperation(t *trader, operation *protocol.Operation) protocol.ResultCode {
	rejection := protocol.OrderRejection{ClientOrderID: operation.Order.ClientOrderID, Operation: operation.Kind}
	switch operation.Kind {
	case protocol.OperationPlaceOrder:
		rejection.Code = m.placeOrder(t, &operation.Order, nil)
	case protocol.OperationReplaceOrder:
		rejection.Code = m.replaceOrder(t, operation)
	case protocol.OperationCancelOrder:
		rejection.ClientOrderID, rejection.Code = operation.TargetOrderID, t.cancelOrder(operation.TargetOrderID)
	case protocol.OperationPlaceUniqueOrder:
		rejection.Operation, rejection.Code = protocol.OperationPlaceOrder, m.placeUniqueOrder(t, &operation.Order)
	case protocol.OperationAmendOrder:
		rejection.ClientOrderID, rejection.Operation = operation.TargetOrderID, protocol.OperationReplaceOrder
		rejection.Code = m.amendOrder(t, operation.TargetOrderID, operation.Revision)
	case protocol.OperationOpenSession:
		return m.openSession(t, operation.SessionID, operation.Generation)
	case protocol.OperationCancelAll:
		return m.cancelAll(t, operation)
	case protocol.OperationSetDeadManSwitch:
		return m.setDeadManSwitch(t, operation.TimeoutMS)
	default:
		return m.moveAssets(t, operation)
	}
	if rejection.Code != protocol.ResultOK && rejection.Code != protocol.ResultAlreadyApplied {
		t.records = rejection.Append(t.beginRecord(protocol.RecordOrderRejected))
	}
	return rejection.Code
}
