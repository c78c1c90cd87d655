package exchange

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var scopedKey = protocoltest.DeriveKey("scoped", 0).PublicKey()

func addScopedKey(scope protocol.KeyScope) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationAddKey, Key: scopedKey, TradeOnly: true, Scope: &scope}
}

// expectScopedResults is expectResults for trader 1 under scopedKey.
func (h *harness) expectScopedResults(expected string, operations ...protocol.Operation) protocol.OutcomeStatus {
	h.t.Helper()
	envelope := h.submit(1, operations...)
	envelope.Key = scopedKey
	h.clearBatch()
	outcome := h.observer.outcomes[envelope.Nonce]
	require.Equal(h.t, "["+expected+"]", fmt.Sprintf("%v", outcome.Results))
	return outcome.Status
}

func TestScopeLimitsAccountsMarketsAndValue(t *testing.T) {
	h := newHarness(t)
	h.expectResults("ok ok ok", 1, placeOrder(1, 2, buy, 1, 100), setInstrument(1, placeOrder(2, 3, buy, 1, 100)),
		addScopedKey(protocol.KeyScope{FirstAccount: 3, LastAccount: 3, Instruments: []protocol.InstrumentID{0}, MaxOrderValue: 1000 * h.genesis.Instruments[0].TickUnits}))
	h.exchange = h.restoreReplica(3)
	const refused = "not_authorized "
	h.expectScopedResults(strings.Repeat(refused, 4)+"invalid_quantity ok",
		placeOrder(3, 2, buy, 1, 100), setInstrument(1, placeOrder(3, 3, buy, 1, 100)), placeOrder(3, 3, buy, 11, 91),
		moveUSD(protocol.OperationTransfer, 3, 2, 1), placeOrder(3, 3, buy, 0, 100), placeOrder(3, 3, buy, 10, 100))
	h.expectScopedResults(strings.Repeat(refused, 6)+"unknown_order",
		cancelOrder(1), cancelOrder(2), replaceOrder(1, placeOrder(4, 3, buy, 1, 100)), replaceOrder(3, placeOrder(4, 3, buy, 11, 100)),
		amendOrder(1, "1", "1", ""), amendOrder(3, "1000", "1000", ""), cancelOrder(9))

	cancelAll := protocol.Operation{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: 3, FilterByInstrument: true}
	allMarkets, allAccounts := cancelAll, cancelAll
	allMarkets.FilterByInstrument, allAccounts.FilterByAccount, allAccounts.Account = false, false, 0
	h.expectScopedResults(strings.Repeat(refused, 6)+"ok", allMarkets, allAccounts,
		protocol.Operation{Kind: protocol.OperationSetDeadManSwitch}, openSession(1, 1), guardOperations(1, 1), cancelOrder(3), cancelAll)
	require.Equal(t, []uint64{1, 2}, h.listOpenOrderIDs())
}

func TestExpiredKeyIsRevoked(t *testing.T) {
	h, scope := newHarness(t), protocol.KeyScope{LastAccount: protocol.MaxAccounts - 1, ExpiryMS: batchIntervalMS}
	h.expectResults("invalid_time", 1, addScopedKey(scope))
	scope.ExpiryMS = 4 * batchIntervalMS
	h.expectResults("ok", 1, addScopedKey(scope))
	h.expectScopedResults("ok ok", placeOrder(1, 2, buy, 1, 100), openSession(1, 1))
	h.exchange = h.restoreReplica(3)
	require.Equal(t, protocol.OutcomeKeyRevoked, h.expectScopedResults("", cancelOrder(1)))
	require.Len(t, h.observer.records[protocol.RecordKeyRevoked], 1)
	require.Len(t, h.exchange.batch.Traders[1].Keys, 1)
	require.Equal(t, []uint64{1}, h.listOpenOrderIDs())
}

func TestRules4HasNoScopesAnd16Keys(t *testing.T) {
	h := newHarness(t, useRules(protocol.Rules4))
	require.Equal(t, protocol.OutcomeMalformed, h.expectResults("", 1, addScopedKey(protocol.KeyScope{})).Status)
	var additions []protocol.Operation
	for i := range protocol.MaxKeysBeforeRules5 {
		additions = append(additions, protocol.Operation{Kind: protocol.OperationAddKey, Key: protocoltest.DeriveKey("spare", i).PublicKey()})
	}
	h.expectResults(strings.Repeat("ok ", len(additions)-1)+"limit_exceeded", 1, additions...)
}
