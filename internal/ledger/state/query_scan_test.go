package state

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func scanAllPages(state *State, query ledgerrpc.Query, afterPage func(*ledgerrpc.Reply)) (orders []ledgerrpc.OpenOrder) {
	for reply := (ledgerrpc.Reply{HasMore: true}); reply.HasMore; afterPage(&reply) {
		reply = state.AnswerQuery(&query)
		orders, query.FirstOrderID = append(orders, reply.Orders...), reply.NextOrderID
	}
	return orders
}

func TestOrderScansReflectOneBatchAcrossPages(t *testing.T) {
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 3)
	state, orderCount := New(Config{Genesis: generator.Genesis, Shards: allShards}), 0
	applyBatch := func(*ledgerrpc.Reply) { require.NoError(t, state.Apply(generator.GenerateBatch())) }
	for round := range 100 {
		query := ledgerrpc.Query{Kind: ledgerrpc.QueryAccountOrders, Batch: state.batch, Shard: 1, Trader: 1, Accounts: []protocol.AccountID{2}, Limit: 1}
		expected := state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrders, Batch: state.batch, Trader: 1}).Orders
		expected = slices.DeleteFunc(expected, func(order ledgerrpc.OpenOrder) bool { return order.Account != 2 })
		applyBatch(nil)
		require.ElementsMatch(t, expected, scanAllPages(state, query, applyBatch), "round %d", round)
		orderCount += len(expected)
	}
	require.Greater(t, orderCount, 20)
}

func TestOrderScanPagesALargeTrader(t *testing.T) {
	state, expected := New(Config{Genesis: newGenesisWithRules(protocol.Rules2), Shards: allShards}), make([]ledgerrpc.OpenOrder, 30_000)
	for i := range expected {
		expected[i] = ledgerrpc.OpenOrder{Order: protocol.Order{ClientOrderID: uint64(i - len(expected))}, Remaining: 1}
		state.getOrders(1).putOrder(&expected[i])
	}
	orders := scanAllPages(state, ledgerrpc.Query{Kind: ledgerrpc.QueryAccountOrders, Trader: 1, Accounts: []protocol.AccountID{0}}, func(page *ledgerrpc.Reply) {
		require.Less(t, len(page.Orders), 2*ledgerrpc.MaxPageRows)
	})
	slices.SortFunc(orders, func(a, b ledgerrpc.OpenOrder) int { return cmp.Compare(a.ClientOrderID, b.ClientOrderID) })
	require.Equal(t, expected, orders)
}
