package rest

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// affectsOperation is the definition of a conflict in docs/rest.md.
func affectsOperation(operation, other *protocol.Operation) bool {
	opensOrder := other.Kind == protocol.OperationPlaceOrder || other.Kind == protocol.OperationReplaceOrder
	switch operation.Kind {
	case protocol.OperationCancelOrder, protocol.OperationCancelAll:
		return opensOrder && operation.CancelsOrder(&other.Order)
	case protocol.OperationPlaceOrder, protocol.OperationReplaceOrder:
		return opensOrder && operation.Order.ClientOrderID == other.Order.ClientOrderID
	case protocol.OperationTransfer:
		return opensOrder && (operation.Account == other.Order.Account || operation.Destination == other.Order.Account)
	default:
		return operation.Kind == other.Kind
	}
}

func TestIndexedConflictsEqualPairwiseOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kinds := []protocol.OperationKind{
		protocol.OperationPlaceOrder, protocol.OperationReplaceOrder, protocol.OperationCancelOrder,
		protocol.OperationCancelAll, protocol.OperationTransfer, protocol.OperationSetDeadManSwitch,
	}
	generateSet := func() *operationSet {
		operations := make([]protocol.Operation, 1+random.IntN(3))
		for i := range operations {
			operations[i] = protocol.Operation{
				Kind: kinds[random.IntN(len(kinds))], TargetOrderID: random.Uint64N(4), FilterByAccount: random.IntN(2) == 0, FilterByInstrument: random.IntN(2) == 0,
				Account: protocol.AccountID(random.IntN(4)), Destination: protocol.AccountID(random.IntN(4)), Instrument: protocol.InstrumentID(random.IntN(3)),
				Order: protocol.Order{ClientOrderID: random.Uint64N(4), Account: protocol.AccountID(random.IntN(4)), Instrument: protocol.InstrumentID(random.IntN(3))},
			}
		}
		return newOperationSet(operations)
	}
	for range 5000 {
		first, second := generateSet(), generateSet()
		var isConflict, isCancelled bool
		for _, a := range first.list {
			for _, b := range second.list {
				isConflict = isConflict || affectsOperation(&a, &b) || affectsOperation(&b, &a)
				isCancelled = isCancelled || a.Kind.IsCancel() && !b.Kind.IsCancel() && affectsOperation(&a, &b)
			}
		}
		require.Equal(t, isConflict, hasConflict(first, second))
		require.Equal(t, isCancelled, first.cancelsOrderOf(second))
	}
}
