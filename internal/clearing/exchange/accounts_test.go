package exchange

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestIncomingFundsAreSpendableFromTheNextBatch(t *testing.T) {
	h := newHarness(t)
	spend := moveUSD(protocol.OperationTransfer, 1, 2, 50)
	h.expectResults("ok insufficient_funds", 0, moveUSD(protocol.OperationIssue, 0, 1, 50), spend)
	h.expectResults("ok insufficient_funds", 0, spend, spend)
}

func TestMovementValidation(t *testing.T) {
	h := newHarness(t)
	h.expectResults("unknown_asset not_authorized unknown_account unknown_account unknown_account invalid_amount ok", 1,
		protocol.Operation{Kind: protocol.OperationTransfer, Asset: 3},
		moveUSD(protocol.OperationIssue, 0, 2, 1),
		moveUSD(protocol.OperationTransfer, 4, 2, 1),
		moveUSD(protocol.OperationRedeem, 4, 0, 1),
		moveUSD(protocol.OperationTransfer, 2, 16, 1),
		moveUSD(protocol.OperationTransfer, 2, 4, -1),
		moveUSD(protocol.OperationRedeem, 2, 0, protocoltest.InitialBalance))
	h.expectResults("insufficient_funds ok limit_exceeded", 0,
		moveUSD(protocol.OperationTransfer, 0, 2, 1),
		moveUSD(protocol.OperationIssue, 0, 2, math.MaxInt64+h.getBalance(0, assetUSD)),
		moveUSD(protocol.OperationIssue, 0, 2, 1))
	require.Equal(t, int64(-math.MaxInt64), h.getBalance(0, assetUSD))
}

func TestEnvelopeStatuses(t *testing.T) {
	for _, test := range []struct {
		expected protocol.OutcomeStatus
		modify   func(*protocol.BatchEnvelope)
	}{
		{protocol.OutcomeOverQuota, func(e *protocol.BatchEnvelope) { e.Verdict = protocol.VerdictOverQuota }},
		{protocol.OutcomeNonceReused, func(e *protocol.BatchEnvelope) { e.Verdict = protocol.VerdictNonceReused }},
		{protocol.OutcomeKeyRevoked, func(e *protocol.BatchEnvelope) { e.Key[0]++ }},
		{protocol.OutcomeUnrevealed, func(e *protocol.BatchEnvelope) { e.Revealed = false }},
		{protocol.OutcomeMalformed, func(e *protocol.BatchEnvelope) { e.Body = append(e.Body, 0) }},
		{protocol.OutcomeMalformed, func(e *protocol.BatchEnvelope) { e.SizeClass = 0 }},
		{protocol.OutcomeMalformed, func(e *protocol.BatchEnvelope) { e.CancelOnly = true }},
	} {
		h := newHarness(t)
		envelope := h.submit(1, placeOrder(1, 2, buy, 1, 100), cancelOrder(2))
		test.modify(envelope)
		h.clearBatch()
		require.Equal(t, test.expected, h.observer.outcomes[envelope.Nonce].Status)
		require.Empty(t, h.listOpenOrderIDs())
	}
}

func TestAdministratorCreatesAMarket(t *testing.T) {
	h := newHarness(t)
	key := protocoltest.DeriveKey("trader", 8).PublicKey()
	registrations := []protocol.Operation{
		{Kind: protocol.OperationRegisterTrader, Key: key},
		{Kind: protocol.OperationRegisterAsset, NewAsset: &protocol.Asset{Symbol: "CCC", IssuerAccount: 16}},
		{Kind: protocol.OperationListInstrument, NewInstrument: &protocol.Instrument{Symbol: "CCC-USD", Base: 3, LotUnits: 1, TickUnits: 1}},
	}
	h.expectResults("not_authorized not_authorized not_authorized", 1, registrations...)
	outcome := h.expectResults("ok ok ok", 0, registrations...)
	require.Equal(t, []protocol.Creation{{ID: 8, Account: 16}, {Index: 1, ID: 3}, {Index: 2, ID: 2}}, outcome.Creations)
	require.Equal(t, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionAddKey, Trader: 8, Key: key}}, h.result.AdmissionUpdates)
	require.Len(t, h.observer.records[protocol.RecordAssetRegistered], h.genesis.Parameters.ShardCount)

	h.expectResults("duplicate_symbol duplicate_symbol invalid_key invalid_definition invalid_definition", 0, registrations[1], registrations[2],
		protocol.Operation{Kind: protocol.OperationRegisterTrader, Key: protocol.PublicKey{1}},
		protocol.Operation{Kind: protocol.OperationRegisterAsset, NewAsset: &protocol.Asset{Symbol: "DDD", IssuerAccount: 17}},
		protocol.Operation{Kind: protocol.OperationListInstrument, NewInstrument: &protocol.Instrument{Symbol: "DDD", Base: 1}})

	h.expectResults("ok", 8, protocol.Operation{Kind: protocol.OperationCreateAccount})
	require.Equal(t, []string{"account_created 17", "account_created 17"}, h.observer.records[protocol.RecordAccountCreated])
	h.expectResults("ok", 8, protocol.Operation{Kind: protocol.OperationIssue, Asset: 3, Destination: 17, Amount: 5})
	h.submit(1, setInstrument(2, placeOrder(1, 2, buy, 5, 10)))
	h.expectResults("ok", 8, setInstrument(2, placeOrder(1, 17, sell, 5, 10)))
	require.EqualValues(t, 50, h.getBalance(17, assetUSD))
}

func TestHaltTakesEffectFromTheNextBatch(t *testing.T) {
	h := newHarness(t)
	h.submit(0, protocol.Operation{Kind: protocol.OperationSetHalt, Halted: true})
	h.expectResults("ok", 1, placeOrder(1, 2, buy, 1, 100))
	h.submit(0, protocol.Operation{Kind: protocol.OperationSetHalt})
	h.expectResults("instrument_halted ok", 1, placeOrder(2, 2, buy, 1, 100), cancelOrder(1))
	h.expectResults("ok", 1, placeOrder(2, 2, buy, 1, 100))
}

func TestTradeOnlyKey(t *testing.T) {
	h := newHarness(t)
	fullKey, tradeOnlyKey := protocoltest.DeriveKey("trader", 1).PublicKey(), protocoltest.DeriveKey("trader", 100).PublicKey()
	add := protocol.Operation{Kind: protocol.OperationAddKey, Key: tradeOnlyKey, TradeOnly: true}
	h.expectResults("ok duplicate_key last_key", 1, add, add, protocol.Operation{Kind: protocol.OperationRevokeKey, Key: fullKey})

	restricted := h.submit(1, placeOrder(1, 2, buy, 1, 100), moveUSD(protocol.OperationTransfer, 2, 4, 1), add)
	restricted.Key = tradeOnlyKey
	revoke := protocol.Operation{Kind: protocol.OperationRevokeKey, Key: tradeOnlyKey}
	h.expectResults("ok unknown_key", 1, revoke, revoke)
	require.Equal(t, "[ok not_authorized not_authorized]", fmt.Sprintf("%v", h.observer.outcomes[restricted.Nonce].Results))
	require.Equal(t, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionRevokeKey, Trader: 1, Key: tradeOnlyKey}}, h.result.AdmissionUpdates)

	late := h.submit(1, cancelOrder(1))
	late.Key = tradeOnlyKey
	h.clearBatch()
	require.Equal(t, protocol.OutcomeKeyRevoked, h.observer.outcomes[late.Nonce].Status)
}

func TestKeyCountIsBounded(t *testing.T) {
	var additions []protocol.Operation
	for i := range protocol.MaxKeysPerTrader {
		additions = append(additions, protocol.Operation{Kind: protocol.OperationAddKey, Key: protocoltest.DeriveKey("trader", 100+i).PublicKey()})
	}
	newHarness(t).expectResults(strings.Repeat("ok ", protocol.MaxKeysPerTrader-1)+"limit_exceeded", 1, additions...)
}

func TestExcusedMissCostsNoFeeAndNoFreeIncident(t *testing.T) {
	h := newHarness(t, func(genesis *protocol.Genesis) {
		genesis.Parameters.RulesVersion, genesis.Parameters.MaxUnsettledBatches, genesis.Parameters.FreeWithholdingIncidents = protocol.Rules2, 2, 1
	})
	missReveals := func(isWithholding bool) []string {
		excused := h.submit(1, cancelOrder(1))
		excused.Revealed, excused.Excused, excused.Gateway, excused.SizeClass = false, true, 1, 3
		expected := fmt.Sprintf("excused_miss {Nonce:%d Gateway:1}", excused.Nonce)
		h.submit(1, cancelOrder(1)).Revealed = !isWithholding
		h.clearBatch()
		require.Equal(t, []string{expected}, h.observer.records[protocol.RecordExcusedMiss])
		return h.observer.records[protocol.RecordWithholdingCharge]
	}
	for _, isWithholding := range []bool{false, false, false, false, true, true} {
		require.Empty(t, missReveals(isWithholding))
	}
	require.Equal(t, []string{"withholding_charge {Due:1 Paid:1 QuotaSlots:262144}"}, missReveals(true))
}

func TestWithholdingRule(t *testing.T) {
	h := newHarness(t, func(genesis *protocol.Genesis) {
		parameters := &genesis.Parameters
		parameters.MaxUnsettledBatches, parameters.FreeWithholdingIncidents, parameters.WithholdingWindowBatches = 2, 2, 10
		parameters.WithholdingFeePerSlot, parameters.TraderQuotaSlots = 3, 100
	})
	withholdOneOfNineSlots := func() []string {
		h.submit(1, cancelOrder(1)).Revealed = false
		h.submit(1, cancelOrder(1)).SizeClass = 3
		h.submit(1, cancelOrder(1)).Verdict = protocol.VerdictOverQuota
		h.clearBatch()
		return h.observer.records[protocol.RecordWithholdingCharge]
	}
	h.expectResults("ok", 1, reduceUSDBalance(2, 30))
	for range 4 {
		require.Empty(t, withholdOneOfNineSlots(), "two incidents of two batches are free")
	}
	require.Equal(t, []string{"withholding_charge {Due:27 Paid:27 QuotaSlots:100}"}, withholdOneOfNineSlots())
	require.Equal(t, []string{"withholding_charge {Due:27 Paid:3 QuotaSlots:4}"}, withholdOneOfNineSlots())
	require.Equal(t, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: 4}}, h.result.AdmissionUpdates)
	require.EqualValues(t, 30, h.getBalance(h.genesis.FeeAccount, assetUSD))

	for range 9 {
		h.expectResults("unknown_order", 1, cancelOrder(1))
		require.Empty(t, h.result.AdmissionUpdates)
	}
	require.Empty(t, withholdOneOfNineSlots(), "the earlier incidents have left the window")
	require.Equal(t, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionSetQuota, Trader: 1, QuotaSlots: 100}}, h.result.AdmissionUpdates)
}

func TestUnitsThatPassThroughManyAccountsLeaveBoundedHoldings(t *testing.T) {
	t.Parallel()
	const accountCount, assetCount, unitCount = 30_000, 3, 5000
	const firstAccount = protocoltest.TraderCount * protocoltest.AccountsPerTrader
	h := newHarness(t)
	replica := New(h.genesis, h.exchange.batch.Network, 1)
	applyOperations := func(operations []protocol.Operation) {
		for body := range slices.Chunk(operations, protocol.MaxBodyOperations) {
			h.submit(1, body...)
		}
		result, err := replica.ApplyBatch(h.clearBatch())
		require.NoError(t, err)
		require.Equal(t, h.result.Header, result.Header)
		snapshot := replica.Snapshot().Append(nil)
		require.Equal(t, h.exchange.Snapshot().Append(nil), snapshot)
		replica, err = Restore(h.genesis, h.exchange.batch.Network, snapshot, 2)
		require.NoError(t, err)
	}
	h.submit(0, setLimit(1, protocol.LimitHistoryRate, accountCount))
	applyOperations(nil)
	applyOperations(slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCreateAccount}}, accountCount))
	// The order reserves a holding that follows an empty one, so its index changes.
	applyOperations([]protocol.Operation{reduceUSDBalance(2, 0), placeOrder(1, 3, buy, 10, 100)})

	for start := firstAccount; start < firstAccount+accountCount; start += unitCount {
		var transfers []protocol.Operation
		for i := range unitCount * assetCount {
			destination, source := protocol.AccountID(start+i/assetCount), protocol.AccountID(3)
			if start > firstAccount {
				source = destination - unitCount
			}
			transfers = append(transfers, protocol.Operation{
				Kind: protocol.OperationTransfer, Account: source, Destination: destination, Asset: protocol.AssetID(i % assetCount), Amount: 1,
			})
		}
		applyOperations(transfers)
	}
	require.Less(t, len(h.exchange.batch.Traders[1].Balances.Holdings), 2*unitCount*assetCount)

	h.expectResults("ok", 2, placeOrder(1, 4, sell, 10, 100))
	require.EqualValues(t, 2*protocoltest.InitialBalance-unitCount-1001, h.getBalance(3, assetUSD))
}

func TestRules1BalanceLimitRefusesOnlyNewBalances(t *testing.T) {
	const first, second, third = 16, 17, 18
	h := newHarness(t, useRules1)
	h.expectResults("ok ok ok", 1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCreateAccount}}, 3)...)
	transfer := func(source, destination protocol.AccountID) protocol.Operation {
		return moveUSD(protocol.OperationTransfer, source, destination, 1000)
	}
	h.exchange.batch.BalanceCount = rules.Rules1BaseBalanceLimit + rules.Rules1BalanceLimitPerAccount*len(h.exchange.batch.Owners) - 1

	h.expectResults("ok", 2, transfer(4, first))
	h.expectResults("limit_exceeded ok", 2, transfer(4, second), transfer(4, 2))
	h.expectResults("ok ok", 1, placeOrder(1, first, buy, 1, 1), cancelOrder(1))

	h.exchange.batch.Traders[1].Balances.EmptyCount -= rules.Rules1TraderBalanceLimit
	h.expectResults("limit_exceeded ok", 1, placeOrder(1, first, buy, 1, 1), placeOrder(2, 2, buy, 1, 1))

	h.expectResults("ok", 1, transfer(first, 2))
	h.expectResults("ok", 2, transfer(4, second))
	h.expectResults("limit_exceeded", 2, transfer(4, third))
	h.expectResults("ok", 0, moveUSD(protocol.OperationIssue, 0, third, 1))
}
