package exchange

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func setLimit(trader protocol.TraderID, kind protocol.LimitKind, value uint32) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSetLimit, Trader: trader, Limit: protocol.Limit{Kind: kind, Value: value}}
}

func transferWithID(id uint64, source, destination protocol.AccountID, amount int64) protocol.Operation {
	operation := moveUSD(protocol.OperationTransfer, source, destination, amount)
	operation.MovementID = id
	return operation
}

func (h *harness) expectQuotaUpdate(trader protocol.TraderID, quotaSlots uint32) {
	h.t.Helper()
	require.Equal(h.t, []protocol.AdmissionUpdate{{Kind: protocol.AdmissionSetQuota, Trader: trader, QuotaSlots: quotaSlots}}, h.result.AdmissionUpdates)
}

func TestRetriedTransferPaysOnce(t *testing.T) {
	h, transfer := newHarness(t), transferWithID(7, 2, 4, 100)
	h.expectResults("insufficient_funds ok already_applied", 1, transferWithID(7, 2, 4, 1<<60), transfer, transfer)
	h.exchange, h.skippedMS = h.restoreReplica(3), protocol.MovementIDRetentionMS-batchIntervalMS-1
	h.expectResults("already_applied movement_id_conflict", 1, transfer, transferWithID(7, 2, 4, 101))
	require.EqualValues(t, protocoltest.InitialBalance+100, h.getBalance(4, assetUSD))
	h.expectResults("ok", 2, transferWithID(7, 4, 2, 1))
	h.expectResults("ok", 1, transfer)
	h.expectResults("already_applied", 1, transfer)
	require.Equal(t, 1, new(h.exchange.batch.Traders[1].IDLogs[portfolio.MovementIDs].GetEntries()).GetLength())
}

func TestFullMovementLogRefusesAndForgetsNothing(t *testing.T) {
	h := newHarness(t)
	h.expectResults("ok", 0, setLimit(1, protocol.LimitMovementIDs, 2))
	h.expectResults("ok", 1, transferWithID(1, 2, 4, 1))
	h.expectResults("ok limit_exceeded already_applied ok", 1,
		transferWithID(2, 2, 4, 1), transferWithID(3, 2, 4, 1), transferWithID(1, 2, 4, 1), transferWithID(0, 2, 4, 1))
	h.skippedMS = protocol.MovementIDRetentionMS
	h.expectResults("ok", 1, transferWithID(3, 2, 4, 1))
}

func TestRules1RejectsRules2Bodies(t *testing.T) {
	h := newHarness(t, useRules1)
	for _, operation := range []protocol.Operation{transferWithID(1, 1, 4, 1), setLimit(1, protocol.LimitAccounts, 1)} {
		require.Equal(t, protocol.OutcomeMalformed, h.expectResults("", 0, operation).Status)
	}
}

func TestMovementsThatNetToZeroHaveRecords(t *testing.T) {
	h, payment := newHarness(t), transferWithID(9, 2, 6, 350)
	payment.Reference = "invoice 12"
	h.submit(0, moveUSD(protocol.OperationIssue, 0, 2, 100))
	h.submit(2, moveUSD(protocol.OperationTransfer, 4, 2, 250))
	h.expectResults("ok", 1, payment)
	require.Len(t, h.observer.records[protocol.RecordPosting], 3)
	require.Len(t, h.observer.records[protocol.RecordMovement], 6)
	require.Subset(t, h.observer.records[protocol.RecordMovement], []string{
		"movement {Kind:issuance Account:2 Counterparty:0 Asset:0 Amount:100 ID:0 Reference:}",
		"movement {Kind:transfer Account:2 Counterparty:6 Asset:0 Amount:-350 ID:9 Reference:invoice 12}",
		"movement {Kind:transfer Account:2 Counterparty:4 Asset:0 Amount:250 ID:0 Reference:}",
		"movement {Kind:transfer Account:6 Counterparty:2 Asset:0 Amount:350 ID:9 Reference:invoice 12}",
	})
}

func TestRepeatedRegistrationReturnsTheSameTrader(t *testing.T) {
	h, key := newHarness(t), protocoltest.DeriveKey("trader", 8).PublicKey()
	register, expected := protocol.Operation{Kind: protocol.OperationRegisterTrader, Key: key}, []protocol.Creation{{ID: 8, Account: 16}}
	// Another trader's copy of the public key does not make it the registered trader.
	h.expectResults("ok", 1, protocol.Operation{Kind: protocol.OperationAddKey, Key: key})
	require.Equal(t, expected, h.expectResults("ok", 0, register).Creations)
	h.exchange = h.restoreReplica(3)
	require.Equal(t, expected, h.expectResults("ok", 0, register).Creations)
	require.Len(t, h.exchange.batch.Traders, 9)
	h.expectResults("ok ok", 8, protocol.Operation{Kind: protocol.OperationAddKey, Key: protocoltest.DeriveKey("spare", 0).PublicKey()},
		protocol.Operation{Kind: protocol.OperationRevokeKey, Key: key})
	h.expectResults("duplicate_key", 0, register)
}

func TestAdministratorSetsLimits(t *testing.T) {
	h := newHarness(t)
	h.expectResults("not_authorized", 1, setLimit(1, protocol.LimitQuotaSlots, 5))
	h.expectResults("unknown_trader invalid_amount ok", 0, setLimit(8, protocol.LimitQuotaSlots, 5),
		setLimit(1, protocol.LimitQuotaSlots, protocol.MaxLimitValue+1), setLimit(1, protocol.LimitQuotaSlots, 5))
	h.expectQuotaUpdate(1, 5)
	require.Equal(t, []string{"limit_changed {Kind:quota_slots Value:5}"}, h.observer.records[protocol.RecordLimitChanged])

	h.expectResults("ok ok", 0, setLimit(1, protocol.LimitOpenOrders, 1), setLimit(1, protocol.LimitAccounts, 2))
	h.expectResults("ok limit_exceeded limit_exceeded", 1,
		placeOrder(1, 2, buy, 1, 1), placeOrder(2, 2, buy, 1, 1), protocol.Operation{Kind: protocol.OperationCreateAccount})
	h.expectResults("ok", 0, setLimit(1, protocol.LimitOpenOrders, 0))
	h.expectResults("ok", 1, placeOrder(2, 2, buy, 1, 1))
}

func TestNewBalancesCountAgainstTheirCreator(t *testing.T) {
	const first, second, third, genesisBalances = 16, 17, 18, 6
	h := newHarness(t)
	h.expectResults("ok ok", 0, setLimit(2, protocol.LimitSponsoredBalances, 1), setLimit(1, protocol.LimitBalances, genesisBalances+1))
	h.expectResults("ok ok ok", 1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCreateAccount}}, 3)...)
	h.expectResults("ok limit_exceeded ok", 2, transferWithID(0, 4, first, 1), transferWithID(0, 4, second, 1), transferWithID(0, 4, 2, 1))
	h.exchange = h.restoreReplica(3)
	h.expectResults("limit_exceeded", 2, transferWithID(0, 4, second, 1))

	// The recipient's own allowance is intact.
	h.expectResults("ok", 1, transferWithID(0, 2, second, 1000))
	h.expectResults("limit_exceeded limit_exceeded ok ok", 1,
		transferWithID(0, 2, third, 1), placeOrder(1, second, buy, 1, 1), placeOrder(1, 2, buy, 1, 1), transferWithID(0, first, 2, 1))
	h.expectResults("ok", 2, transferWithID(0, 4, third, 1))
}

func TestNonOrderOperationsAreBoundedInEachBatch(t *testing.T) {
	h := newHarness(t)
	h.expectResults("ok", 0, setLimit(1, protocol.LimitHistoryRate, 1))
	h.expectResults(strings.Repeat("ok ", rules.BurstRateMultiple)+"limit_exceeded", 1,
		slices.Repeat([]protocol.Operation{transferWithID(0, 2, 4, 1)}, rules.BurstRateMultiple+1)...)
	h.expectResults(strings.Repeat("unknown_key ", rules.MaxKeyChangesPerBatch)+"limit_exceeded", 1,
		slices.Repeat([]protocol.Operation{{Kind: protocol.OperationRevokeKey}}, rules.MaxKeyChangesPerBatch+1)...)
}

func TestRejectedOperationsThrottleTheirSender(t *testing.T) {
	const rate = 2
	h, failures := newHarness(t, useRules(protocol.Rules3)), slices.Repeat([]protocol.Operation{cancelOrder(1)}, rules.DebtRateMultiple)
	h.expectResults("ok", 0, setLimit(1, protocol.LimitHistoryRate, rate))
	for range rate {
		h.submit(1, failures...)
		h.clearBatch()
		require.Empty(t, h.result.AdmissionUpdates)
	}
	h.submit(1, failures[:6*rate]...)
	h.clearBatch()
	h.expectQuotaUpdate(1, rate)

	h.exchange = h.restoreReplica(3)
	h.clearBatch()
	h.expectResults("ok", 1, placeOrder(1, 2, buy, 1, 1))
	require.Empty(t, h.result.AdmissionUpdates)
	h.expectResults("ok unknown_order", 1, cancelOrder(1), cancelOrder(1))
	h.expectQuotaUpdate(1, h.genesis.Parameters.TraderQuotaSlots)
}

func TestMassCloseTakesEffectAtOnceAndIsRecordedInBoundedSteps(t *testing.T) {
	const orderCount, expiryMS = 7, 2 * batchIntervalMS
	for reason, trigger := range map[protocol.CloseReason]protocol.Operation{
		protocol.CloseCancelled:     {Kind: protocol.OperationCancelAll},
		protocol.CloseDeadManSwitch: {Kind: protocol.OperationSetDeadManSwitch, TimeoutMS: 1},
		protocol.CloseExpired:       {Kind: protocol.OperationSetDeadManSwitch},
	} {
		h := newHarness(t)
		h.exchange.batch.Thresholds.MassCloseOrders = 3
		h.submit(1, trigger)
		for id := uint64(orderCount); id > 0; id-- {
			if order := placeOrder(id, 2, buy, 1, 100); reason == protocol.CloseExpired {
				h.submit(1, setExpiry(expiryMS, order))
			} else {
				h.submit(1, order)
			}
		}
		h.clearBatch()

		h.submit(2, placeOrder(9, 4, sell, 1, 100))
		h.expectResults("ok unknown_order duplicate_order_id ok", 1,
			protocol.Operation{Kind: protocol.OperationCancelAll}, cancelOrder(7), placeOrder(7, 2, buy, 1, 1), placeOrder(1, 2, buy, 1, 1))
		require.Zero(t, h.result.FillCount)
		require.Equal(t, []uint64{1, 4, 5, 6, 7, 9}, h.listOpenOrderIDs())

		h.exchange = h.restoreReplica(3)
		h.clearBatch()
		require.Equal(t, []uint64{1, 7, 9}, h.listOpenOrderIDs())
		h.clearBatch()
		require.Equal(t, []string{fmt.Sprintf("order_closed {ClientOrderID:7 Reason:%s Remaining:1}", reason)}, h.observer.records[protocol.RecordOrderClosed])
	}
}

func TestHotTradersRecordsAreSpreadOverTheShards(t *testing.T) {
	const envelopeCount = 6
	h := newHarness(t)
	h.submit(2, placeOrder(1, 4, sell, envelopeCount*protocol.MaxBodyOperations, 1))
	for envelope := range uint64(envelopeCount) {
		operations := make([]protocol.Operation, protocol.MaxBodyOperations)
		for i := range operations {
			operations[i] = placeOrder(envelope<<20|uint64(i), 2, buy, 1+int64(i/1000), 1)
		}
		h.submit(1, operations...)
	}
	h.clearBatch()
	var lengths []int
	for _, slice := range h.result.Slices {
		lengths = append(lengths, len(slice))
	}
	require.NotEmpty(t, h.listOpenOrderIDs())
	require.Less(t, slices.Max(lengths), slices.Min(lengths)*11/10)
}

func TestReplaceKeepsToALoweredLimit(t *testing.T) {
	for version, expected := range map[protocol.RulesVersion]string{protocol.Rules3: "ok", protocol.Rules4: "limit_exceeded"} {
		h := newHarness(t, useRules(version))
		h.expectResults("ok ok ok", 1, placeOrder(1, 2, buy, 1, 1), placeOrder(2, 2, buy, 1, 1), placeOrder(3, 2, buy, 1, 1))
		h.expectResults("ok", 0, setLimit(1, protocol.LimitOpenOrders, 2))
		h.expectResults(expected+" ok ok", 1, replaceOrder(1, placeOrder(1, 2, buy, 1, 1)), cancelOrder(2), replaceOrder(3, placeOrder(4, 2, buy, 1, 1)))
	}
}

func TestOtherOperationsDoNotLimitAnObjection(t *testing.T) {
	for version, expected := range map[protocol.RulesVersion]string{protocol.Rules3: "limit_exceeded", protocol.Rules4: "unknown_key"} {
		h := newHarness(t, useRules(version))
		h.expectResults("ok", 0, setLimit(1, protocol.LimitHistoryRate, 1))
		transfer := transferWithID(0, 2, 3, 1)
		h.expectResults("ok ok ok ok "+expected, 1, transfer, transfer, transfer, transfer, protocol.Operation{Kind: protocol.OperationCancelKeyReplacement})
	}
}
