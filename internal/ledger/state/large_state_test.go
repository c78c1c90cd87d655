package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// BenchmarkLargeState reports the slowest Apply while a trader opens a million orders at distinct prices, and while they end.
func BenchmarkLargeState(b *testing.B) {
	const batchCount, batchOrders, minPrice, priceCount, maker, buyer = 16, 1 << 16, 1000, 1 << 24, 1, 2
	newOrder := func(trader protocol.TraderID, id uint64, side protocol.Side, price, lots int64) protocol.Operation {
		account := protocol.AccountID(trader) * protocoltest.AccountsPerTrader
		return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
			ClientOrderID: id, Account: account, Side: side, TimeInForce: protocol.GoodTillCancelled, Price: price, Quantity: lots,
		}}
	}
	for name, ending := range map[string]map[protocol.TraderID][]protocol.Operation{
		"cancel_all": {maker: {{Kind: protocol.OperationCancelAll}}},
		"sweep":      {buyer: {newOrder(buyer, 1, protocol.SideBuy, minPrice+priceCount, batchCount*batchOrders)}},
	} {
		b.Run(name, func(b *testing.B) {
			genesis, random := protocoltest.NewGenesis(), rand.New(rand.NewPCG(1, 1))
			genesis.Traders[maker].OpenOrders = batchCount * batchOrders
			for i := range genesis.Allocations {
				genesis.Allocations[i].Amount = 1 << 56
			}
			generator := ledgertest.NewGenerator(b, genesis, 1)
			for batch := range uint64(batchCount) {
				asks := make([]protocol.Operation, batchOrders)
				for i := range asks {
					asks[i] = newOrder(maker, batch*batchOrders+uint64(i), protocol.SideSell, minPrice+random.Int64N(priceCount), 1)
				}
				generator.ClearOperations(map[protocol.TraderID][]protocol.Operation{maker: asks})
			}
			generator.ClearOperations(ending)
			for b.Loop() {
				state, slowest := New(Config{Genesis: genesis, Shards: allShards}), map[string]time.Duration{}
				for index, entry := range generator.Entries {
					phase, start := "growth-ms", time.Now()
					if index == batchCount {
						phase = "end-ms"
						require.Equal(b, batchCount*batchOrders, state.orders.findSet(maker).countOrders())
					}
					require.NoError(b, state.Apply(entry))
					slowest[phase] = max(slowest[phase], time.Since(start))
				}
				for phase, duration := range slowest {
					b.ReportMetric(duration.Seconds()*1000, phase)
				}
			}
		})
	}
}
