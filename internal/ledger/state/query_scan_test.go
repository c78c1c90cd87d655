package state

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func scanAllPages(state *State, query ledgerrpc.Query, afterPage func(*ledgerrpc.Reply)) (orders []ledgerrpc.OpenOrder) {
	for reply := (ledgerrpc.Reply{HasMore: true}); reply.HasMore; afterPage(&reply) {
		reply = state.AnswerQuery(&query)
		orders, query.Trader, query.FirstOrderID = append(orders, reply.Orders...), reply.NextTrader, reply.NextOrderID
	}
	return orders
}

func TestOrderScansReflectOneBatchAcrossPages(t *testing.T) {
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 3)
	state, orderCount := New(Config{Genesis: generator.Genesis, Shards: allShards}), 0
	applyBatch := func(*ledgerrpc.Reply) { require.NoError(t, state.Apply(generator.GenerateBatch())) }
	for round := range 100 {
		query := ledgerrpc.Query{Kind: ledgerrpc.QueryInstrumentOrders, Batch: state.batch, Shard: 1, Trader: 1, Instruments: []protocol.InstrumentID{0}, Limit: 1}
		if round%2 == 0 {
			query.Kind, query.Instruments, query.Accounts = ledgerrpc.QueryAccountOrders, nil, []protocol.AccountID{2}
		}
		var expected []ledgerrpc.OpenOrder
		for trader := protocol.TraderID(1); int(trader) < len(state.traders); trader += 4 {
			expected = append(expected, state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrders, Batch: state.batch, Trader: trader}).Orders...)
		}
		expected = slices.DeleteFunc(expected, func(order ledgerrpc.OpenOrder) bool {
			return [...]bool{order.Account != 2, order.Instrument != 0}[round%2]
		})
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

func BenchmarkScanInstrumentOrders(b *testing.B) {
	for _, orderCount := range []uint64{100, 1_000_000} {
		b.Run(fmt.Sprint(orderCount, " orders in 3000 instruments"), func(b *testing.B) {
			state := New(Config{Genesis: protocoltest.NewGenesis(), Shards: allShards})
			for id := range orderCount {
				state.getOrders(1).putOrder(&ledgerrpc.OpenOrder{Order: protocol.Order{ClientOrderID: id, Instrument: protocol.InstrumentID(id % 3000)}, Remaining: 1})
			}
			pageCount, cost := 0, time.Duration(0)
			for b.Loop() {
				query := ledgerrpc.Query{Kind: ledgerrpc.QueryInstrumentOrders, Trader: 1, Instruments: []protocol.InstrumentID{7}}
				scanAllPages(state, query, func(page *ledgerrpc.Reply) { pageCount, cost = pageCount+1, cost+page.Cost })
			}
			b.ReportMetric(float64(pageCount)/float64(b.N), "pages/op")
			b.ReportMetric(float64(cost)/float64(b.N), "charged-ns/op")
		})
	}
}
