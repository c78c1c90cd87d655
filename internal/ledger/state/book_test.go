package state

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

func newLevelQuery(batch uint64, instrument protocol.InstrumentID, limit int) ledgerrpc.Query {
	return ledgerrpc.Query{
		Kind: ledgerrpc.QueryLevels, Batch: batch, ExtraShards: allShards[1:], Instruments: []protocol.InstrumentID{instrument},
		FirstRanks: [2]int64{math.MinInt64, math.MinInt64}, Limit: limit,
	}
}

func readAllLevels(t *testing.T, state *State, query ledgerrpc.Query) (depth ledgerrpc.Depth) {
	for {
		sent := query.Message()
		received, err := ledgerrpc.DecodeQuery(sent.Payload)
		require.NoError(t, err)
		page, err := ledgerrpc.DecodeReply(new(state.AnswerQuery(received)).Message().Payload)
		require.NoError(t, err)
		require.NoError(t, page.Status.Err())
		if page.Levels.CountLevels() == 0 {
			return depth
		}
		for side, levels := range page.Levels {
			if depth[side] = append(depth[side], levels...); len(levels) > 0 {
				query.FirstRanks[side] = levels[len(levels)-1].Rank + 1
			}
		}
	}
}

func sumOpenOrders(state *State, instrument protocol.InstrumentID) (depth ledgerrpc.Depth) {
	quantities := [2]map[int64]int64{{}, {}}
	for trader := range state.traders {
		for order := range state.orders.findSet(trader).iterateFrom(0) {
			if order.Instrument == instrument {
				quantities[order.Side][ledgerrpc.ComputeRank(order.Side, order.Price)] += order.Remaining
			}
		}
	}
	for side := range depth {
		for _, rank := range slices.Sorted(maps.Keys(quantities[side])) {
			depth[side] = append(depth[side], ledgerrpc.RankedLevel{Rank: rank, Quantity: quantities[side][rank]})
		}
	}
	return depth
}

func TestLevelsReflectAnyRecentBatch(t *testing.T) {
	const maxAge = 20
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 5)
	state, expected, levelCount := New(Config{Genesis: generator.Genesis, Shards: allShards}), []ledgerrpc.Depth{{}}, 0
	for range 200 {
		require.NoError(t, state.Apply(generator.GenerateBatch()))
		expected = append(expected, sumOpenOrders(state, 0))
		levelCount += expected[state.batch].CountLevels()
		for batch := state.batch - min(state.batch, maxAge); batch <= state.batch; batch++ {
			require.Equal(t, expected[batch], readAllLevels(t, state, newLevelQuery(batch, 0, 1+int(batch%3))), "batch %d at %d", batch, state.batch)
		}
	}
	require.Greater(t, levelCount, 200)

	replayed := New(Config{Genesis: generator.Genesis, Shards: allShards})
	replayed.PrepareReplay(state.batch)
	for _, entry := range generator.Entries {
		require.NoError(t, replayed.Apply(entry))
		reply := replayed.AnswerQuery(new(newLevelQuery(replayed.batch, 0, 1)))
		require.Equal(t, replayed.batch+uint64(state.minVersionCount) >= state.batch, reply.Status == ledgerrpc.StatusOK)
	}
	for batch := state.batch - uint64(state.minVersionCount); batch <= state.batch; batch++ {
		require.Equal(t, expected[batch], readAllLevels(t, replayed, newLevelQuery(batch, 0, 2)), "batch %d after a replay", batch)
	}
}

// The first mass close of each case uses up the batch's closures, so the second only withdraws.
func TestLevelsOmitWithdrawnOrders(t *testing.T) {
	const trader, firstAccount, orderCount = 1, protocoltest.AccountsPerTrader, 1<<14 + 40
	cancelAll := protocol.Operation{Kind: protocol.OperationCancelAll, Account: firstAccount + 1}
	byAccount, byInstrument, byBoth := cancelAll, cancelAll, cancelAll
	byAccount.FilterByAccount, byInstrument.FilterByInstrument, byBoth.FilterByAccount, byBoth.FilterByInstrument = true, true, true, true
	for name, c := range map[string]struct {
		operations []protocol.Operation
		isKept     func(*protocol.Order) bool
	}{
		"expiry":     {nil, func(*protocol.Order) bool { return true }},
		"all":        {[]protocol.Operation{cancelAll}, func(*protocol.Order) bool { return false }},
		"instrument": {[]protocol.Operation{byInstrument}, func(*protocol.Order) bool { return false }},
		"account":    {[]protocol.Operation{byAccount}, func(order *protocol.Order) bool { return order.Account == firstAccount }},
		"both":       {[]protocol.Operation{byBoth}, func(order *protocol.Order) bool { return order.Account == firstAccount }},
	} {
		t.Run(name, func(t *testing.T) {
			const batchOrderCount, expiryMS = 4096, 1000
			generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1)
			config := Config{Genesis: generator.Genesis, Shards: allShards}
			state, operations := New(config), make([]protocol.Operation, orderCount)
			var expected ledgerrpc.Depth
			for id := range operations {
				order := protocol.Order{ClientOrderID: uint64(id), Account: firstAccount, TimeInForce: protocol.GoodTillTime, ExpiryMS: expiryMS, Price: 1, Quantity: 1}
				if rank := int64(id - orderCount - 1); id >= orderCount-20 {
					order.Account, order.TimeInForce, order.ExpiryMS, order.Price = firstAccount+protocol.AccountID(id%2), protocol.GoodTillCancelled, 0, -rank
					if c.isKept(&order) {
						expected[protocol.SideBuy] = append(expected[protocol.SideBuy], ledgerrpc.RankedLevel{Rank: rank, Quantity: 1})
					}
				}
				operations[id] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: order}
			}
			for placed := range slices.Chunk(operations, batchOrderCount) {
				require.NoError(t, state.Apply(generator.ClearOperations(map[protocol.TraderID][]protocol.Operation{trader: placed})))
			}
			before := sumOpenOrders(state, 0)
			require.Equal(t, orderCount, state.orders.findSet(trader).countOrders())
			later := protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: operations[orderCount-1].Order}
			later.Order.ClientOrderID, later.Order.Price = orderCount, 1
			expected[protocol.SideBuy] = append(expected[protocol.SideBuy], ledgerrpc.RankedLevel{Rank: -1, Quantity: 1})
			require.NoError(t, state.Apply(generator.ClearOperations(map[protocol.TraderID][]protocol.Operation{trader: append(c.operations, later)})))
			require.Equal(t, 41, state.orders.findSet(trader).countOrders(), "the withdrawn orders are still open")
			require.Equal(t, expected, readAllLevels(t, state, newLevelQuery(state.batch, 0, 7)))
			require.Equal(t, before, readAllLevels(t, state, newLevelQuery(state.batch-1, 0, 7)))

			snapshot := state.TakeSnapshot(nil)
			require.NoError(t, generator.CertifyState().CheckShards(generator.Network, allShards, func(visitor shardstate.Visitor) error { return snapshot.Scan(len(allShards), visitor) }))
			state, err := Restore(config, snapshot)
			require.NoError(t, err)
			require.Equal(t, expected, readAllLevels(t, state, newLevelQuery(state.batch, 0, 7)))
			require.NoError(t, state.Apply(generator.ClearOperations(nil)))
			require.Equal(t, expected, sumOpenOrders(state, 0))
			require.Equal(t, expected, readAllLevels(t, state, newLevelQuery(state.batch, 0, 7)))
		})
	}
}

func TestBookSideGrowsIntoBlocksAndEmptiesAgain(t *testing.T) {
	const rankCount = 20 * maxListedLevels
	side, expected, random := &bookSide{}, map[int64]int64{}, rand.New(rand.NewPCG(1, 1))
	// Reads of blocks are rare enough that changes also accumulate until a merge is due.
	requireLevels := func(inverseProbability int) {
		if side.deep != nil && random.IntN(inverseProbability) != 0 {
			return
		}
		firstRank, ranks := random.Int64N(rankCount), []int64{}
		side.visitFrom(firstRank, func(rank, quantity int64) bool {
			require.Equal(t, expected[rank], quantity)
			ranks = append(ranks, rank)
			return true
		})
		require.Equal(t, slices.DeleteFunc(append([]int64{}, slices.Sorted(maps.Keys(expected))...), func(rank int64) bool { return rank < firstRank }), ranks)
	}
	for _, inverseProbability := range []int{30, 500} {
		for len(expected) < rankCount/2 {
			rank := random.Int64N(rankCount)
			side.addQuantity(rank, 2)
			expected[rank] += 2
			requireLevels(inverseProbability)
		}
		require.Greater(t, len(side.deep.blocks), 5)
		for _, rank := range random.Perm(rankCount) {
			if lots := expected[int64(rank)]; lots > 0 {
				side.addQuantity(int64(rank), -1)
				side.addQuantity(int64(rank), 1-lots)
				delete(expected, int64(rank))
				requireLevels(inverseProbability)
			}
		}
		requireLevels(1)
		require.Nil(t, side.deep)
		require.Empty(t, side.list)
	}
}

func BenchmarkReadLevels(b *testing.B) {
	for _, levelCount := range []int64{1000, 1_000_000} {
		b.Run(fmt.Sprint("1000 of ", levelCount), func(b *testing.B) {
			state := New(Config{Genesis: protocoltest.NewGenesis(), Shards: allShards})
			for price := range levelCount {
				state.getBookSide(1, &ledgerrpc.OpenOrder{}).addQuantity(price, 1)
			}
			for query := newLevelQuery(0, 0, 1000); b.Loop(); {
				state.AnswerQuery(&query)
			}
		})
	}
}
