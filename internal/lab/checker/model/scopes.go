package model

import (
	"math/big"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

func (m *Model) hasExpired(key protocol.TraderKey) bool {
	return key.Scope != nil && m.isDue(key.Scope.ExpiryMS)
}

func (m *Model) revokeExpiredKeys() {
	for _, t := range m.traders {
		if !slices.ContainsFunc(t.keys, m.hasExpired) {
			continue
		}
		for _, key := range slices.Clone(t.keys) {
			if m.hasExpired(key) {
				t.active = true
				t.revokeKey(key.Key)
			}
		}
	}
}

// coversOrders reports whether scope has every order that matches the filters, each of which may be nil.
func coversOrders(scope *protocol.KeyScope, account *protocol.AccountID, instrument *protocol.InstrumentID) bool {
	lowest, highest := protocol.AccountID(0), protocol.AccountID(maxAccountCount-1)
	if account != nil {
		lowest, highest = *account, *account
	}
	return lowest >= scope.FirstAccount && highest <= scope.LastAccount &&
		(scope.Instruments == nil || (instrument != nil && slices.Contains(scope.Instruments, *instrument)))
}

// isOutsideScope takes an order operation, and the scope of its key or nil.
func (m *Model) isOutsideScope(t *trader, scope *protocol.KeyScope, operation *protocol.Operation) bool {
	if scope == nil {
		return false
	}
	request := operation.Order
	switch kind := operation.Kind; {
	case kind == protocol.OperationCancelOrder || kind == protocol.OperationReplaceOrder || kind == protocol.OperationAmendOrder:
		target := t.orders[operation.TargetOrderID]
		if target == nil || target.withdrawalReason != 0 {
			return false
		}
		if isCovered := coversOrders(scope, &target.Account, &target.Instrument); !isCovered || kind == protocol.OperationCancelOrder {
			return !isCovered
		}
		if kind == protocol.OperationAmendOrder {
			request, _ = m.reviseOrder(target, operation.Revision)
		}
	case kind == protocol.OperationPlaceUniqueOrder && m.hasRules6() && t.uniqueOrders.firstBatches[request.ClientOrderID] != 0:
		return !coversOrders(scope, &request.Account, &request.Instrument)
	case !kind.OpensOrder():
		account, instrument := &operation.Account, &operation.Instrument
		if !operation.FilterByAccount || scope.LastAccount-scope.FirstAccount == maxAccountCount-1 {
			account = nil
		}
		if !operation.FilterByInstrument {
			instrument = nil
		}
		return !coversOrders(scope, account, instrument)
	}
	return !coversOrders(scope, &request.Account, &request.Instrument) || m.exceedsOrderValue(&request, scope.MaxOrderValue)
}

// exceedsOrderValue is false for an order with an invalid market or size.
func (m *Model) exceedsOrderValue(request *protocol.Order, maxValue int64) bool {
	if maxValue == 0 || int(request.Instrument) >= len(m.books) {
		return false
	}
	b := m.books[request.Instrument]
	value := new(big.Int).Mul(new(big.Int).Mul(big.NewInt(request.Quantity), big.NewInt(request.Price)), big.NewInt(b.TickUnits))
	hasValidQuantity := request.Quantity >= 1 && request.Quantity <= min(1<<32, 1<<62/b.LotUnits)
	return hasValidQuantity && value.Cmp(big.NewInt(maxValue)) > 0 && value.Cmp(big.NewInt(1<<62)) <= 0
}

// applyScopedOperation is applyOperation under the scope of its key, which may be nil.
func (m *Model) applyScopedOperation(t *trader, scope *protocol.KeyScope, operation *protocol.Operation) protocol.ResultCode {
	if !m.isOutsideScope(t, scope, operation) {
		return m.applyOperation(t, operation)
	}
	rejection := protocol.OrderRejection{ClientOrderID: operation.Order.ClientOrderID | operation.TargetOrderID, Operation: operation.Kind, Code: protocol.ResultNotAuthorized}
	switch operation.Kind {
	case protocol.OperationPlaceOrder, protocol.OperationCancelOrder:
	case protocol.OperationPlaceUniqueOrder:
		rejection.Operation = protocol.OperationPlaceOrder
	case protocol.OperationReplaceOrder:
		rejection.ClientOrderID = operation.Order.ClientOrderID
	case protocol.OperationAmendOrder:
		rejection.Operation = protocol.OperationReplaceOrder
	default:
		return protocol.ResultNotAuthorized
	}
	t.records = rejection.Append(t.beginRecord(protocol.RecordOrderRejected))
	return protocol.ResultNotAuthorized
}
