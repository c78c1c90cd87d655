package exchange

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const emptiedAccountCount = 200

// emptyNewBalances funds and then empties emptiedAccountCount new accounts of trader 1.
func (h *harness) emptyNewBalances() {
	h.applyOperations(1, slices.Repeat([]protocol.Operation{{Kind: protocol.OperationCreateAccount}}, emptiedAccountCount)...)
	var credits, debits []protocol.Operation
	for account := range protocol.AccountID(emptiedAccountCount) {
		credits = append(credits, transferWithID(0, 2, firstCreatedAccount+account, 1))
		debits = append(debits, transferWithID(0, firstCreatedAccount+account, 2, 1))
	}
	for _, transfers := range [][]protocol.Operation{credits, debits} {
		require.Equal(h.t, slices.Repeat([]protocol.ResultCode{protocol.ResultOK}, emptiedAccountCount), h.applyOperations(1, transfers...))
	}
}

func TestEmptiedBalancesAreFreed(t *testing.T) {
	h := newHarness(t)
	initialCount := len(h.exchange.batch.Traders[1].Balances.Holdings)
	h.emptyNewBalances()
	require.Len(t, h.exchange.batch.Traders[1].Balances.Holdings, initialCount)
}

func TestRules4FreeTheEmptiedBalancesOfAnIdleTrader(t *testing.T) {
	const amendedBatch, checkIntervalBatches = 10, 32
	h := newHarness(t, useRules(protocol.Rules3))
	protocoltest.Amend(h.exchange.batch.Network, amendedBatch, protocol.SetParameters("rules_version", "4"))
	h.emptyNewBalances()
	h.expectResults("ok", 1, transferWithID(0, 2, firstCreatedAccount+emptiedAccountCount-1, 5))
	h.expectResults("ok", 1, placeOrder(1, firstCreatedAccount+emptiedAccountCount-1, buy, 1, 1))
	balances := &h.exchange.batch.Traders[1].Balances
	require.EqualValues(t, emptiedAccountCount-1, balances.EmptyCount)

	pending, expected := h.exchange.Snapshot(), h.restoreReplica(2).Snapshot().Append(nil)
	replica := h.restoreReplica(3)
	for h.exchange.Header().Batch < amendedBatch+checkIntervalBatches {
		_, err := replica.ApplyBatch(h.clearBatch())
		require.NoError(t, err)
	}
	require.Zero(t, balances.EmptyCount)
	require.Equal(t, expected, pending.Append(nil))
	require.Equal(t, replica.Snapshot().Append(nil), h.exchange.Snapshot().Append(nil))
	h.expectResults("ok ok", 1, cancelOrder(1), transferWithID(0, firstCreatedAccount+emptiedAccountCount-1, 2, 5))
}
