package escrow_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// listValidValues returns operations with the shortest and the longest valid fields, and with every width of the sizes.
func listValidValues() (operations []protocol.Operation) {
	const maxID, maxAssetID = 1<<24 - 1, 1<<21 - 1
	for quantityBits := range 33 {
		quantity := int64(1) << quantityBits
		operations = append(operations, protocol.Operation{Order: protocol.Order{Price: 1, Quantity: quantity, ExpiryMS: 1}, TargetQuantity: quantity - 1}, protocol.Operation{
			Order: protocol.Order{
				ClientOrderID: math.MaxUint64, Account: protocol.MaxAccounts - 1, Instrument: maxID, Side: protocol.SideSell,
				Price: protocol.MaxOrderUnits / quantity, Quantity: quantity, ExpiryMS: math.MaxInt64,
			},
			TargetOrderID: math.MaxUint64, TargetQuantity: quantity, TimeoutMS: protocol.MaxDeadManTimeoutMS,
			FilterByAccount: true, FilterByInstrument: true, Instrument: maxID,
			Account: protocol.MaxAccounts - 1, Destination: protocol.MaxAccounts - 1, Asset: maxAssetID, Amount: math.MaxInt64,
		})
	}
	return operations
}

func TestCiphertextLengthDependsOnOperationKindsAlone(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	for name, test := range map[string]struct {
		kind                                   protocol.OperationKind
		timeInForce                            protocol.TimeInForce
		reference                              string
		expectedSlotBytes, expectedPackedBytes int
	}{
		"order":                {protocol.OperationPlaceOrder, protocol.GoodTillCancelled, "", 32, 24},
		"good-till-time order": {protocol.OperationPlaceOrder, protocol.GoodTillTime, "", 96, 32},
		"replacement":          {protocol.OperationReplaceOrder, protocol.OneBatch, "", 96, 37},
		"cancel":               {protocol.OperationCancelOrder, 0, "", 32, 9},
		"cancel all":           {protocol.OperationCancelAll, 0, "", 32, 24},
		"dead-man switch":      {protocol.OperationSetDeadManSwitch, 0, "", 32, 24},
		"transfer":             {protocol.OperationTransfer, 0, "", 32, 24},
		"annotated transfer":   {protocol.OperationTransfer, 0, "invoice 2030-01-31", 96, 96},
		"issuance":             {protocol.OperationIssue, 0, "", 32, 24},
	} {
		for _, operation := range listValidValues() {
			operation.Kind, operation.Order.TimeInForce, operation.Reference = test.kind, test.timeInForce, test.reference
			body := protocol.AppendBody(nil, operation, operation)
			envelope, key := sealBody(network, testEpoch, 1, 1, 1, body)
			require.Len(t, envelope.Ciphertext, 18+2*test.expectedSlotBytes, "%s: %+v", name, operation)
			require.Equal(t, body, openEnvelope(network, envelope, key))
			envelope, key = sealCompact(t, network, 1, operation, operation)
			require.Len(t, envelope.Ciphertext, protocol.KeyCheckBytes+2*test.expectedPackedBytes, "%s: %+v", name, operation)
			require.Equal(t, body, openEnvelope(network, envelope, key))
		}
	}
}
