package state

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func readLevelChanges(t *testing.T, state *State, firstBatch, lastBatch uint64) *ledgerrpc.Reply {
	query := ledgerrpc.Query{
		Kind: ledgerrpc.QueryLevelChanges, FirstBatch: firstBatch, Batch: lastBatch, ExtraShards: allShards[1:], Instruments: []protocol.InstrumentID{0, 1, 999},
	}
	reply, err := ledgerrpc.DecodeReply(new(state.AnswerQuery(&query)).Message().Payload)
	require.NoError(t, err)
	require.NoError(t, reply.Status.Err())
	return reply
}

// The gateway also relies on market data in every batch that changes a book.
func TestLevelChangesLeadFromEachBookToTheNext(t *testing.T) {
	const rangeLength = 3
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 5)
	state, books, changeCount := New(Config{Genesis: generator.Genesis, Shards: allShards}), [][2]ledgerrpc.Depth{{}}, 0
	for range 200 {
		require.NoError(t, state.Apply(generator.GenerateBatch()))
		books = append(books, [2]ledgerrpc.Depth{sumOpenOrders(state, 0), sumOpenOrders(state, 1)})
		for _, changes := range readLevelChanges(t, state, state.batch, state.batch).LevelChanges {
			require.Equal(t, state.batch, state.listings[changes.Instrument].latest.batch)
		}
		lastBatch := state.batch - state.batch%40
		firstBatch := max(lastBatch, rangeLength) + 1 - rangeLength
		reply := readLevelChanges(t, state, firstBatch, lastBatch)
		require.Equal(t, min(max(int(lastBatch)-int(state.batch)+state.minVersionCount, 0), rangeLength, int(lastBatch)), int(reply.ScannedCount))
		for batch := lastBatch + 1 - reply.ScannedCount; batch <= lastBatch; batch++ {
			sum := books[batch-1]
			for _, changes := range reply.LevelChanges {
				for side := 0; side < len(changes.Levels) && changes.Batch == batch; side++ {
					sum[changes.Instrument][side] = append([]ledgerrpc.RankedLevel(nil), ledgerrpc.MergeLevels(sum[changes.Instrument][side], changes.Levels[side], math.MaxInt)...)
					changeCount += len(changes.Levels[side])
				}
			}
			require.Equal(t, books[batch], sum, "batch %d at %d", batch, state.batch)
		}
	}
	require.Greater(t, changeCount, 200)
}

func TestTooManyLevelChangesOmitOnlyTheirBook(t *testing.T) {
	const batchOrderCount, traderCount = 4096, 2
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 1)
	state := New(Config{Genesis: generator.Genesis, Shards: allShards})
	newBid := func(trader protocol.TraderID, id int, instrument protocol.InstrumentID) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
			ClientOrderID: uint64(id), Account: protocol.AccountID(trader) * protocoltest.AccountsPerTrader, Instrument: instrument, TimeInForce: protocol.GoodTillCancelled, Price: 1, Quantity: 1,
		}}
	}
	for firstID := 0; traderCount*firstID <= ledgerrpc.MaxLevelChanges; firstID += batchOrderCount {
		operations := map[protocol.TraderID][]protocol.Operation{}
		for trader := protocol.TraderID(1); trader <= traderCount; trader++ {
			for id := range batchOrderCount {
				operations[trader] = append(operations[trader], newBid(trader, firstID+id, 0))
			}
		}
		require.NoError(t, state.Apply(generator.ClearOperations(operations)))
	}
	cancelAll := []protocol.Operation{{Kind: protocol.OperationCancelAll}}
	require.NoError(t, state.Apply(generator.ClearOperations(map[protocol.TraderID][]protocol.Operation{1: cancelAll, 2: cancelAll, 3: {newBid(3, 1, 1)}})))
	require.Equal(t, []ledgerrpc.LevelChanges{
		{Batch: state.batch, IsOmitted: true}, {Batch: state.batch, Instrument: 1, Levels: ledgerrpc.Depth{{{Rank: -1, Quantity: 1}}}},
	}, readLevelChanges(t, state, state.batch, state.batch).LevelChanges)
	require.Equal(t, state.batch, state.listings[0].latest.batch)
	for range 5 {
		require.NoError(t, state.Apply(generator.ClearOperations(nil)))
		require.Empty(t, readLevelChanges(t, state, state.batch, state.batch).LevelChanges, "a withdrawn order leaves its book once")
	}
}
