package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// applyAndCheckRoots compares the ledger's state with the exchange's after each batch. A difference
// that a trader could cause would stop every ledger node.
func applyAndCheckRoots(t *testing.T, generator *ledgertest.Generator, state *State, operations map[protocol.TraderID][]protocol.Operation) {
	require.NoError(t, state.Apply(generator.ClearOperations(operations)))
	scan := func(visitor shardstate.Visitor) error { return state.TakeSnapshot(nil).Scan(len(allShards), visitor) }
	require.NoError(t, generator.CertifyState().CheckShards(generator.Network, allShards, scan))
}

func TestRandomOperationsGiveTheRootsOfTheExchange(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.RulesVersion = protocol.Rules1
		generator, state := ledgertest.NewGenerator(t, genesis, seed), New(Config{Genesis: genesis, Shards: allShards})
		protocoltest.Amend(generator.Network, 1+20*seed, protocol.SetParameters("rules_version", "2"))
		protocoltest.Amend(generator.Network, 100, protocol.SetParameters("rules_version", "3"))
		protocoltest.Amend(generator.Network, 151, protocol.SetParameters("rules_version", "4"))
		source := protocoltest.OperationSource{Random: rand.New(rand.NewPCG(seed, 1))}
		for batch := range 175 {
			operations := map[protocol.TraderID][]protocol.Operation{}
			for trader := range protocol.TraderID(protocoltest.TraderCount) {
				count := source.Random.IntN(12)
				if batch%25 == int(trader) {
					count = 5000 // These events need parts.
				}
				for range count {
					operations[trader] = append(operations[trader], source.DrawOperation(trader, int64(200*batch)))
				}
				if generator.Network.RulesAt(uint64(batch)) >= protocol.Rules2 {
					operations[trader] = append(operations[trader], source.DrawRules2Operation(trader))
				}
			}
			applyAndCheckRoots(t, generator, state, operations)
		}
	}
}

func TestMassCloseOverSeveralBatchesGivesTheRootsOfTheExchange(t *testing.T) {
	const trader, orderCount = 2, 60_000
	genesis := protocoltest.NewGenesis()
	generator, state := ledgertest.NewGenerator(t, genesis, 1), New(Config{Genesis: genesis, Shards: allShards})
	var orders []protocol.Operation
	for id := range uint64(orderCount) {
		order := protocol.Order{ClientOrderID: id, Account: 2 * trader, TimeInForce: protocol.GoodTillTime, ExpiryMS: 1 << 40, Price: 1, Quantity: 1}
		orders = append(orders, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: order})
	}
	cancelAll := []protocol.Operation{{Kind: protocol.OperationCancelAll}}
	var orderCounts []int
	for _, operations := range [][]protocol.Operation{orders, cancelAll, orders[orderCount-100:], orders[:100], cancelAll, nil, nil} {
		applyAndCheckRoots(t, generator, state, map[protocol.TraderID][]protocol.Operation{trader: operations})
		orderCounts = append(orderCounts, state.orders.findSet(trader).countOrders())
	}
	require.Equal(t, orderCount, orderCounts[0])
	require.Positive(t, orderCounts[1])
	require.Zero(t, orderCounts[6])
}

// Each round rests orders of two traders in two batches on both sides of two books, and then sweeps most of them.
func TestSweepsGiveTheRootsOfTheExchange(t *testing.T) {
	t.Parallel()
	const maker, otherMaker, taker, batchOrders, middlePrice, priceCount = 1, 2, 3, 20_000, 1000, 20
	genesis, random := protocoltest.NewGenesis(), rand.New(rand.NewPCG(1, 2))
	for i := range genesis.Allocations {
		genesis.Allocations[i].Amount = 1 << 50
	}
	genesis.Traders[maker].OpenOrders = 1 << 20
	generator, state := ledgertest.NewGenerator(t, genesis, 1), New(Config{Genesis: genesis, Shards: allShards})
	newOrder := func(trader protocol.TraderID, instrument protocol.InstrumentID, side protocol.Side, price, lots int64) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
			ClientOrderID: random.Uint64(), Account: protocol.AccountID(trader)*protocoltest.AccountsPerTrader + protocol.AccountID(random.IntN(2)),
			Instrument: instrument, Side: side, TimeInForce: protocol.GoodTillCancelled, Price: price, Quantity: lots,
		}}
	}
	// The first book has only asks, and the second only bids.
	drawOrders := func(trader protocol.TraderID, count int) (orders []protocol.Operation) {
		for range count / 2 {
			orders = append(orders,
				newOrder(trader, 0, protocol.SideSell, middlePrice+random.Int64N(priceCount), 2), newOrder(trader, 1, protocol.SideBuy, middlePrice-random.Int64N(priceCount), 2))
		}
		return orders
	}
	for round, c := range []struct {
		lots               int64
		cancelsAccount     bool
		expectedSweepCount int
	}{{30_001, false, 2}, {35_000, true, 0}, {1 << 20, false, 2}} {
		for range 2 {
			applyAndCheckRoots(t, generator, state, map[protocol.TraderID][]protocol.Operation{maker: drawOrders(maker, batchOrders), otherMaker: drawOrders(otherMaker, 100)})
		}
		operations := map[protocol.TraderID][]protocol.Operation{
			maker: drawOrders(maker, 1000),
			taker: {newOrder(taker, 0, protocol.SideBuy, 2*middlePrice, c.lots), newOrder(taker, 1, protocol.SideSell, 1, c.lots)},
		}
		operations[taker][0].Order.TimeInForce, operations[taker][1].Order.TimeInForce = protocol.OneBatch, protocol.OneBatch
		if c.cancelsAccount {
			operations[maker] = append(operations[maker], protocol.Operation{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: maker * protocoltest.AccountsPerTrader})
		}
		previousDepth, previousCount := sumOpenOrders(state, 0), state.orders.findSet(maker).countOrders()
		applyAndCheckRoots(t, generator, state, operations)
		require.Equal(t, c.expectedSweepCount, countSweeps(generator.Entries[state.batch-1].Slices[maker].Data), "round %d", round)
		require.Less(t, state.orders.findSet(maker).countOrders(), previousCount/2)
		require.Equal(t, previousDepth, readAllLevels(t, state, newLevelQuery(state.batch-1, 0, 7)))
		require.Equal(t, previousCount, countOrdersAt(state, maker, state.batch-1))
		applyAndCheckRoots(t, generator, state, nil)
		require.Equal(t, sumOpenOrders(state, 0), readAllLevels(t, state, newLevelQuery(state.batch, 0, 7)))
	}
}

func countSweeps(slice []byte) (count int) {
	var records protocol.RecordReader
	for sections := protocol.NewSliceReader(slice); sections.Next(); {
		for records.Reset(&sections.Section); records.Next(); {
			if records.Kind == protocol.RecordOrdersSwept {
				count++
			}
		}
	}
	return count
}

func countOrdersAt(state *State, trader protocol.TraderID, batch uint64) (count int) {
	query := ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrders, Shard: protocol.ShardOf(trader, len(allShards)), Trader: trader, Batch: batch}
	for {
		page := state.AnswerQuery(&query)
		count += len(page.Orders)
		if !page.HasMore {
			return count
		}
		query.FirstOrderID = page.Orders[len(page.Orders)-1].ClientOrderID + 1
	}
}
