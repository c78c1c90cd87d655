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
	hasGuard := false
	for i := range operations {
		if err := validateOperation(&operations[i], rules); err != nil {
			return fmt.Errorf("operations[%d]: %w", i, err)
		}
		hasGuard = hasGuard || operations[i].Kind == protocol.OperationSessionRequest || operations[i].Kind == protocol.OperationApprove
	}
	err := protocol.CheckRange("the number of operations", len(operations), 1, maxCount)
	if err != nil || !hasGuard {
		return err
	}
	// A request or an approval that guarded more than its submission would also guard another caller's operations.
	return checkEncoding(operations...)
}

func validateOperation(operation *protocol.Operation, rules protocol.RulesVersion) error {
	switch kind, order := operation.Kind, &operation.Order; {
	case kind >= protocol.OperationPlaceOrder && kind <= protocol.OperationSetDeadManSwitch &&
		order.Side <= protocol.SideSell && order.TimeInForce <= protocol.GoodTillTime && (!order.PostOnly || rules >= protocol.Rules5):
		return nil
	case order.Side > protocol.SideSell: // Its encoding could be that of a post-only order.
		return fmt.Errorf("side %d is undefined", order.Side)
	case operation.GetMinRules() > rules:
		return fmt.Errorf("this %s needs rules version %d, but the network has version %d", kind, operation.GetMinRules(), rules)
	case kind == protocol.OperationRegisterAsset && operation.NewAsset == nil:
		return errors.New("NewAsset is nil")
	case kind == protocol.OperationListInstrument && operation.NewInstrument == nil:
		return errors.New("NewInstrument is nil")
	case kind == protocol.OperationAmendOrder && operation.Revision == nil:
		return errors.New("an amend_order has no Revision")
	case kind == protocol.OperationSchedulePhase && operation.Transition == nil:
		return errors.New("a schedule_phase has no Transition")
	case operation.Scope != nil && operation.Scope.Validate() != nil:
		return operation.Scope.Validate()
	case kind == protocol.OperationSessionRequest, kind == protocol.OperationApprove:
		return nil // Its encoding is valid only together with its operations.
	}
	return cmp.Or(protocol.ValidateReference(operation.Reference), checkEncoding(*operation))
}

func checkEncoding(operations ...protocol.Operation) error {
	var reader protocol.BodyReader
	reader.Reset(protocol.AppendBody(nil, operations...))
	for reader.Next() {
	}
	return reader.Finish()
}
