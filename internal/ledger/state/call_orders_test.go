package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestLevelsOmitWithdrawnCallOrders(t *testing.T) {
	const administrator, trader, account = 0, 1, protocoltest.AccountsPerTrader
	const endMS, withdrawnCount, batchOrderCount = 1_000_000, 40, 4096
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1)
	state := New(Config{Genesis: generator.Genesis, Shards: allShards})
	applyOperations := func(sender protocol.TraderID, operations ...protocol.Operation) {
		applyAndCheckRoots(t, generator, state, map[protocol.TraderID][]protocol.Operation{sender: operations})
	}
	setCallEnd := func(instrument protocol.InstrumentID, timeMS int64) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationSetMarket, Instrument: instrument, Setting: protocol.SettingCallUntilMS, Amount: timeMS}
	}
	applyOperations(administrator, setCallEnd(0, endMS), setCallEnd(1, endMS))
	operations := make([]protocol.Operation, 1<<14+withdrawnCount+2)
	for id := range operations {
		operations[id] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
			ClientOrderID: uint64(id), Account: account, TimeInForce: protocol.GoodTillTime, ExpiryMS: protocol.ComputeCallExpiry(endMS), Price: 1, Quantity: 1,
		}}
	}
	operations[0].Order.ExpiryMS, operations[1].Order.Instrument = endMS, 1
	for placed := range slices.Chunk(operations, batchOrderCount) {
		applyOperations(trader, placed...)
	}
	applyOperations(administrator, setCallEnd(0, 0))
	applyAndCheckRoots(t, generator, state, nil) // The call's auction.
	applyAndCheckRoots(t, generator, state, nil)

	require.Equal(t, withdrawnCount+2, state.orders.findSet(trader).countOrders(), "the withdrawn orders are still open")
	expected := ledgerrpc.Depth{protocol.SideBuy: {{Rank: -1, Quantity: 1}}}
	for instrument := range protocol.InstrumentID(2) {
		require.Equal(t, expected, readAllLevels(t, state, newLevelQuery(state.batch, instrument, 7)), "instrument %d", instrument)
	}
}
