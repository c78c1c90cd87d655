package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func sumReservations(state *State, trader protocol.TraderID) map[ledgerrpc.BalanceKey]int64 {
	sums := map[ledgerrpc.BalanceKey]int64{}
	for order := range state.orders.findSet(trader).iterateFrom(0) {
		listed := state.listings[order.Instrument]
		terms := protocol.Terms{Instrument: listed.instrument, FeeChanges: listed.settings.FeeChanges}
		asset, units := terms.ComputeReservation(&order.Order, order.Remaining, order.Batch)
		sums[ledgerrpc.BalanceKey{Account: order.Account, Asset: asset}] += units
	}
	return sums
}

// The trader grows under rules 2, and then trades through the upgrade, a change of fees, a restore, a sweep and a mass close.
func TestLargeTraderReadsItsReservationsWithoutAScan(t *testing.T) {
	t.Parallel()
	const maker, taker, firstAccount, upgradeBatch, maxAge = 1, 2, protocoltest.AccountsPerTrader, 5, 3
	genesis, random := protocoltest.NewGenesis(), rand.New(rand.NewPCG(1, 3))
	genesis.Parameters.RulesVersion, genesis.Parameters.MaxOpenOrdersPerTrader = protocol.Rules2, 1<<20
	for i := range genesis.Allocations {
		genesis.Allocations[i].Amount = 1 << 50
	}
	config := Config{Genesis: genesis, Shards: allShards}
	generator, state := ledgertest.NewGenerator(t, genesis, 1), New(config)
	protocoltest.Amend(generator.Network, upgradeBatch, protocol.SetParameters("rules_version", "3"))
	drawOrder := func(account protocol.AccountID, side protocol.Side, price, lots int64) protocol.Operation {
		return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
			ClientOrderID: random.Uint64(), Account: account, Instrument: protocol.InstrumentID(random.IntN(2)), Side: side,
			TimeInForce: protocol.GoodTillCancelled, Price: price, Quantity: lots,
		}}
	}
	expected, indexedCount, oldestBatch := []map[ledgerrpc.BalanceKey]int64{{}}, 0, uint64(0)
	for batch := uint64(1); batch <= 16; batch++ {
		operations := map[protocol.TraderID][]protocol.Operation{taker: {drawOrder(taker*protocoltest.AccountsPerTrader, protocol.SideSell, 1, 1001)}}
		for range 8000 {
			side := protocol.Side(random.IntN(2))
			operations[maker] = append(operations[maker], drawOrder(firstAccount+protocol.AccountID(random.IntN(2)), side, 1000*int64(1+side)+random.Int64N(500), 3))
		}
		switch batch {
		case 3, 7:
			operations[genesis.Administrator] = []protocol.Operation{{Kind: protocol.OperationSetMarket, Setting: protocol.SettingFeeRatePPM, Amount: int64(100 - 10*batch)}}
		case 10:
			operations[taker][0].Order.Quantity = 50_000
		case 12:
			operations[maker] = []protocol.Operation{{Kind: protocol.OperationCancelAll}}
		}
		applyAndCheckRoots(t, generator, state, operations)
		if batch == 8 {
			var err error
			state, err = Restore(config, state.TakeSnapshot(nil))
			require.NoError(t, err)
			oldestBatch = batch
		}
		expected = append(expected, sumReservations(state, maker))
		for readBatch := max(oldestBatch, batch-min(batch, maxAge)); readBatch <= batch; readBatch++ {
			query := ledgerrpc.Query{Kind: ledgerrpc.QueryAccountOrders, Shard: maker, Batch: readBatch, Trader: maker, Accounts: []protocol.AccountID{firstAccount + 1}}
			reply := state.AnswerQuery(&query)
			if len(reply.Balances) == 0 {
				require.True(t, readBatch < upgradeBatch || batch > 12, "the read of batch %d at %d scanned orders", readBatch, batch)
				continue
			}
			indexedCount++
			require.GreaterOrEqual(t, batch, uint64(upgradeBatch))
			require.Len(t, reply.Balances, 3)
			for _, sum := range reply.Balances {
				require.Equal(t, expected[readBatch][sum.Key()], sum.Amount, "batch %d at %d", readBatch, batch)
			}
		}
	}
	require.Greater(t, indexedCount, 20)
}
