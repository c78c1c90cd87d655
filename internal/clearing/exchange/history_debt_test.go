package exchange

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// firstCreatedAccount follows the accounts of the genesis.
const firstCreatedAccount = 16

// applyOperations clears a batch with one more envelope, and returns its results.
func (h *harness) applyOperations(trader protocol.TraderID, operations ...protocol.Operation) []protocol.ResultCode {
	envelope := h.submit(trader, operations...)
	h.clearBatch()
	return h.observer.outcomes[envelope.Nonce].Results
}

// The trader has the funds for one interval's orders. After an outage, a gateway puts those of eight intervals into one batch.
func TestBacklogOfAnOutageThrottlesNoTrader(t *testing.T) {
	const ordersPerInterval, backlogIntervals = 12, 8
	h := newHarness(t)
	h.expectResults("ok ok", 0, setLimit(1, protocol.LimitHistoryRate, 1), setLimit(1, protocol.LimitQuotaSlots, 128))
	listOrders := func(intervalCount uint64) (orders []protocol.Operation) {
		for id := range intervalCount * ordersPerInterval {
			order := placeOrder(id+1, 2, buy, 1, protocoltest.InitialBalance/(ordersPerInterval+1))
			order.Order.TimeInForce = protocol.OneBatch
			orders = append(orders, order)
		}
		return orders
	}
	for range backlogIntervals {
		require.Equal(t, slices.Repeat([]protocol.ResultCode{protocol.ResultOK}, ordersPerInterval), h.applyOperations(1, listOrders(1)...))
	}
	require.Zero(t, h.exchange.batch.Traders[1].HistoryDebt)
	h.skippedMS += (backlogIntervals - 1) * batchIntervalMS
	require.Contains(t, h.applyOperations(1, listOrders(backlogIntervals)...), protocol.ResultInsufficientFunds)
	require.False(t, h.exchange.batch.Traders[1].IsThrottled)
	for range backlogIntervals {
		h.applyOperations(1, listOrders(1)...)
	}
	require.Zero(t, h.exchange.batch.Traders[1].HistoryDebt, "successful orders repay the debt before another outage")
}

// The orders never fill, so they pay no fee, and each adds two records to the history.
func TestOrdersThatOnlyAddHistoryThrottleTheirSender(t *testing.T) {
	const quotaSlots, maxVolumeDebt = 64, 8192
	h := newHarness(t)
	h.expectResults("ok ok", 0, setLimit(1, protocol.LimitHistoryRate, 1), setLimit(1, protocol.LimitQuotaSlots, quotaSlots))
	var operations []protocol.Operation
	for id := range uint64(quotaSlots / 2) {
		operations = append(operations, placeOrder(id+1, 2, buy, 1, 1), cancelOrder(id+1))
	}
	for batchIndex := range maxVolumeDebt/(quotaSlots-1) + 1 {
		require.False(t, h.exchange.batch.Traders[1].IsThrottled, "after %d batches", batchIndex)
		h.exchange = h.restoreReplica(1)
		require.Equal(t, slices.Repeat([]protocol.ResultCode{protocol.ResultOK}, len(operations)), h.applyOperations(1, operations...))
	}
	h.expectQuotaUpdate(1, 1)

	for range quotaSlots {
		h.clearBatch()
	}
	h.expectResults("ok", 1, operations[0])
	h.expectQuotaUpdate(1, quotaSlots)
}
