package clientcore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestCallOrderGetsATimeOnlyBeforeRules6(t *testing.T) {
	const endMS, intervalMS = 1_800_000_000_000, 5000
	callExpiryMS := protocol.ComputeCallExpiry(endMS)
	for rules, expectedMS := range map[protocol.RulesVersion]int64{protocol.Rules5: endMS + intervalMS + 2000, protocol.Rules6: callExpiryMS} {
		h := newEscrowHarness(t)
		h.core.view.network = testNetwork.Clone()
		protocoltest.Amend(h.core.view.network, 20, protocol.SetParameters("rules_version", fmt.Sprint(rules), "batch_interval_ms", fmt.Sprint(intervalMS)))
		operations := []protocol.Operation{
			{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{TimeInForce: protocol.GoodTillTime, ExpiryMS: endMS}},
			{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{TimeInForce: protocol.GoodTillTime, ExpiryMS: callExpiryMS}},
		}
		envelope, _, err := h.core.Submit(1, 0, operations...)
		require.NoError(t, err)
		sent := envelope.AppendOperations(nil)
		require.Equal(t, []int64{endMS, expectedMS}, []int64{sent[0].Order.ExpiryMS, sent[1].Order.ExpiryMS})
		require.Equal(t, callExpiryMS, operations[1].Order.ExpiryMS, "the caller's operation")
	}
}
