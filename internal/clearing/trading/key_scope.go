package trading

import (
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// findScope returns the scope of an applied envelope's key, or nil.
func (t *traderRun) findScope(envelope *protocol.BatchEnvelope) *protocol.KeyScope {
	if !t.usage.hasScopedKey {
		return nil
	}
	return t.trader.Keys[t.trader.FindKey(envelope.Key)].Scope
}

// refuseOutsideScope appends the results of operation and of those that it guards unless scope allows it, and returns their number.
func (t *traderRun) refuseOutsideScope(scope *protocol.KeyScope, operation *protocol.Operation) (refusedCount int) {
	if !operation.Kind.IsTrading() || t.isInScope(scope, operation) {
		return 0
	}
	switch operation.Kind {
	case protocol.OperationPlaceOrder, protocol.OperationPlaceUniqueOrder:
		t.recordOrderResult(protocol.OperationPlaceOrder, operation.Order.ClientOrderID, protocol.ResultNotAuthorized)
	case protocol.OperationReplaceOrder, protocol.OperationAmendOrder:
		t.recordOrderResult(protocol.OperationReplaceOrder, operation.GetOpenedOrderID(), protocol.ResultNotAuthorized)
	case protocol.OperationCancelOrder:
		t.recordOrderResult(operation.Kind, operation.TargetOrderID, protocol.ResultNotAuthorized)
	}
	for range 1 + operation.GuardedCount {
		t.results = append(t.results, protocol.ResultNotAuthorized)
	}
	return 1 + operation.GuardedCount
}

// isInScope takes an order operation. One with an unknown target is left to fail as such.
func (t *traderRun) isInScope(scope *protocol.KeyScope, operation *protocol.Operation) bool {
	switch operation.Kind {
	case protocol.OperationPlaceOrder:
		return t.allowsOrder(scope, &operation.Order)
	case protocol.OperationPlaceUniqueOrder:
		return t.allowsOrder(scope, &operation.Order) || t.allowsRetry(scope, &operation.Order)
	case protocol.OperationCancelOrder, protocol.OperationReplaceOrder, protocol.OperationAmendOrder:
		location := t.findTarget(operation.TargetOrderID)
		return location.slot == 0 || t.allowsChange(scope, location, operation)
	}
	// The dead-man switch and the sessions concern all of the trader's orders, like a cancel-all without filters.
	return (scope.HasAllAccounts() || (operation.FilterByAccount && scope.HasAccount(operation.Account))) &&
		(len(scope.Instruments) == 0 || (operation.FilterByInstrument && scope.HasInstrument(operation.Instrument)))
}

// allowsRetry ignores the notional of a unique order whose ID is used, because a client may price each copy anew.
func (t *traderRun) allowsRetry(scope *protocol.KeyScope, request *protocol.Order) bool {
	_, isUsed := t.findUsedID(portfolio.UniqueOrderIDs, request.ClientOrderID)
	return isUsed && t.step.Version >= protocol.Rules6 && scope.HasAccount(request.Account) && scope.HasInstrument(request.Instrument)
}

func (t *traderRun) allowsChange(scope *protocol.KeyScope, location orderLocation, operation *protocol.Operation) bool {
	switch target := t.getOrder(location); {
	case !scope.HasAccount(protocol.AccountID(target.Account)) || !scope.HasInstrument(target.Instrument):
		return false
	case operation.Kind == protocol.OperationAmendOrder:
		return t.allowsOrder(scope, new(t.buildAmendedOrder(location, operation.Revision)))
	}
	return operation.Kind == protocol.OperationCancelOrder || t.allowsOrder(scope, &operation.Order)
}

// allowsOrder leaves an order without a valid notional to fail as such.
func (t *traderRun) allowsOrder(scope *protocol.KeyScope, request *protocol.Order) bool {
	switch {
	case !scope.HasAccount(request.Account) || !scope.HasInstrument(request.Instrument):
		return false
	case scope.MaxOrderValue == 0 || !t.step.HasInstrument(request.Instrument):
		return true
	}
	instrument := &t.step.Instruments[request.Instrument]
	return instrument.CheckOrderSize(request.Price, request.Quantity) != protocol.ResultOK || request.Price*request.Quantity*instrument.TickUnits <= scope.MaxOrderValue
}
