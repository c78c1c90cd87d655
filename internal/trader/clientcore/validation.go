package clientcore

import (
	"cmp"
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

// validateOperations checks that operations have a decodable encoding, since one malformed
// operation would fail every other operation that is bundled with it.
func validateOperations(operations []protocol.Operation, maxCount int, rules protocol.RulesVersion) error {
	for i := range operations {
		if err := validateOperation(&operations[i], rules); err != nil {
			return fmt.Errorf("operations[%d]: %w", i, err)
		}
	}
	return protocol.CheckRange("the number of operations", len(operations), 1, maxCount)
}

func validateOperation(operation *protocol.Operation, rules protocol.RulesVersion) error {
	switch kind, order := operation.Kind, &operation.Order; {
	case kind.IsTrading() && order.Side <= protocol.SideSell && order.TimeInForce <= protocol.GoodTillTime:
		return nil
	case operation.GetMinRules() > rules:
		return fmt.Errorf("movement IDs, references, limits, controls and read-only keys need rules version %d, but the network has version %d", operation.GetMinRules(), rules)
	case kind == protocol.OperationRegisterAsset && operation.NewAsset == nil:
		return errors.New("NewAsset is nil")
	case kind == protocol.OperationListInstrument && operation.NewInstrument == nil:
		return errors.New("NewInstrument is nil")
	}
	_, err := protocol.DecodeBody(nil, protocol.AppendBody(nil, *operation))
	return cmp.Or(protocol.ValidateReference(operation.Reference), err)
}
