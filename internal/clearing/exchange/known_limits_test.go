package exchange

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// firstCreatedAccount follows the accounts of the genesis.
const firstCreatedAccount = 16

// applyOperations clears a batch with one more envelope, and returns its results.
func (h *harness) applyOperations(trader protocol.TraderID, operations ...protocol.Operation) []protocol.ResultCode {
	envelope := h.submit(trader, operations...)
	h.clearBatch()
	return h.observer.outcomes[envelope.Nonce].Results
}

// The orders never fill, so they pay no fee, and each adds two records to the history.
func TestOrdersThatOnlyAddHistoryThrottleTheirSender(t *testing.T) {
	const ordersPerBatch, batchCount = 32, 200
	h := newHarness(t)
	h.expectResults("ok ok", 0, setLimit(1, protocol.LimitHistoryRate, 1), setLimit(1, protocol.LimitQuotaSlots, 2*ordersPerBatch))
	var operations []protocol.Operation
	for id := range uint64(ordersPerBatch) {
		operations = append(operations, placeOrder(id+1, 2, buy, 1, 1), cancelOrder(id+1))
	}
	for range batchCount {
		require.Equal(t, slices.Repeat([]protocol.ResultCode{protocol.ResultOK}, len(operations)), h.applyOperations(1, operations...))
	}
	knownissue.ExpectFailure(t, 416, func(t testing.TB) { require.True(t, h.exchange.batch.Traders[1].IsThrottled) })
}
